package dev.lantern.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.lantern.common.Json;
import dev.lantern.common.OperationException;
import java.io.IOException;
import java.io.PrintStream;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Path;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import picocli.CommandLine;
import picocli.CommandLine.Model.CommandSpec;

class MainTest {
  private static final String EXAMPLE_FILE = "src/dist/conf/lantern.yaml";

  @Test
  void everyCommandHasHelpAndItsOwnDescription() {
    CommandLine root = Main.createCommandLine();
    String[] inheritedDescription = root.getCommandSpec().usageMessage().description();

    assertThat(listDescendants(root))
        .isNotEmpty()
        .allSatisfy(command -> {
          assertThat(command.getUsageMessage()).contains("--help");
          assertThat(command.getCommandSpec().usageMessage().description())
              .as(command.getCommandSpec().qualifiedName())
              .isNotEqualTo(inheritedDescription);
        });
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          store --node x                          | 1 | Specify exactly one of --config FILE and --dir D
          store --node x --config missing.yaml    | 1 | Configuration file missing.yaml does not exist
          store --node x --config EXAMPLE         | 1 | its nodes are [a-gateway-1,
          store --node witness-1 --config EXAMPLE | 1 | Node witness-1 has role witness
          status --config EXAMPLE                 | 1 | admin.token does not exist
          history print missing.history           | 1 | missing.history: no such file or directory
          dev up --dir EXAMPLE                    | 1 | lantern.yaml: a file of that name exists
          demo --fault kill c                     | 1 | Unknown target 'c'
          demo --fault cut-witness third          | 1 | Unknown site 'third'
          store --config EXAMPLE                  | 2 | Missing required option
          merchant create --name Caf\uFFFD         | 2 | set LC_ALL=C.UTF-8
          store --node @EXAMPLE --config EXAMPLE  | 1 | '@src/dist/conf/lantern.yaml'
          switchover --to third                   | 2 | Unknown site 'third': expected a or b
          dev                                     | 2 | acquirer-log
          stor                                    | 2 | Did you mean
          """)
  void namesCauseWithoutStackTrace(String arguments, int expectedStatus, String expectedMessage) {
    StringWriter errorOutput = new StringWriter();
    String[] words = arguments.replace("EXAMPLE", EXAMPLE_FILE).split(" ");

    int status =
        Main.createCommandLine(words).setErr(new PrintWriter(errorOutput, true)).execute(words);

    assertThat(status).isEqualTo(expectedStatus);
    assertThat(errorOutput.toString()).contains(expectedMessage).doesNotContain("\tat ");
  }

  @Test
  void buildsOnlyTheNamedSubcommand() {
    assertThat(Main.createCommandLine("store", "--help").getSubcommands())
        .containsOnlyKeys("store");
  }

  @Test
  void printsUsageErrorWithoutOptionList() {
    StringWriter errorOutput = new StringWriter();

    Main.createCommandLine().setErr(new PrintWriter(errorOutput)).execute("dev", "up");

    assertThat(errorOutput.toString().lines())
        .containsExactly(
            "lantern dev up: Missing required option: '--dir=D'",
            "Run 'lantern dev up --help' for the usage.");
  }

  @Test
  void printsUsageForHelpCommand() {
    StringWriter output = new StringWriter();

    int status =
        Main.createCommandLine("help", "status")
            .setOut(new PrintWriter(output))
            .execute("help", "status");

    assertThat(status).isZero();
    assertThat(output.toString()).startsWith("Usage: lantern status");
  }

  @Test
  void failsWhenStandardOutputIsFull() throws IOException {
    StringWriter errorOutput = new StringWriter();
    try (PrintStream fullOutput = new PrintStream("/dev/full", UTF_8)) {
      CommandLine command =
          Main.createCommandLine()
              .setOut(new PrintWriter(fullOutput, true, UTF_8))
              .setErr(new PrintWriter(errorOutput, true));

      assertThat(Main.executeCommand(command, fullOutput, "--version")).isEqualTo(1);
    }
    assertThat(errorOutput.toString()).contains("writing its standard output failed");
  }

  @Test
  void reportsFailedJsonWriteWithoutStackTrace() {
    Runnable export = () -> Json.MAPPER.writeValue(Path.of("/dev/full"), "a payment");
    StringWriter errorOutput = new StringWriter();
    CommandLine command = Main.createCommandLine();
    command
        .addSubcommand("export", CommandSpec.wrapWithoutInspection(export))
        .setErr(new PrintWriter(errorOutput));

    assertThat(command.execute("export")).isEqualTo(1);
    assertThat(errorOutput.toString().lines())
        .singleElement()
        .asString()
        .startsWith("lantern export: ");
  }

  @ParameterizedTest
  @CsvSource({"Acquirer bank", "Acquirer bank: invalid key"})
  void printsEachCauseOnce(String outerMessage) {
    Runnable check =
        () -> {
          throw new OperationException(outerMessage, new IllegalArgumentException("invalid key"));
        };
    StringWriter errorOutput = new StringWriter();
    CommandLine command = Main.createCommandLine();
    command
        .addSubcommand("check", CommandSpec.wrapWithoutInspection(check))
        .setErr(new PrintWriter(errorOutput));

    assertThat(command.execute("check")).isEqualTo(1);
    assertThat(errorOutput.toString().lines())
        .containsExactly("lantern check: Acquirer bank: invalid key");
  }

  private static Stream<CommandLine> listDescendants(CommandLine command) {
    return command.getSubcommands().values().stream()
        .flatMap(child -> Stream.concat(Stream.of(child), listDescendants(child)));
  }
}
