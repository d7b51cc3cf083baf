package dev.lantern.cli;

import dev.lantern.cli.dev.DemoCommand;
import dev.lantern.cli.dev.DevCommand;
import dev.lantern.cli.ledger.LedgerCommand;
import dev.lantern.cli.load.BenchCommand;
import dev.lantern.cli.load.HistoryCommand;
import dev.lantern.cli.load.LoadCommand;
import dev.lantern.cli.load.VerifyCommand;
import dev.lantern.cli.merchant.MerchantCommand;
import dev.lantern.cli.payout.PayoutCommands;
import dev.lantern.cli.settlement.SettlementCommand;
import dev.lantern.common.OperationException;
import dev.lantern.common.runtime.Location;
import java.io.IOException;
import java.io.PrintStream;
import java.io.PrintWriter;
import java.io.UncheckedIOException;
import java.nio.file.AccessDeniedException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.FileSystemException;
import java.nio.file.NoSuchFileException;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.HelpCommand;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.ParseResult;
import picocli.CommandLine.ScopeType;
import picocli.CommandLine.TypeConversionException;
import picocli.CommandLine.UnmatchedArgumentException;
import tools.jackson.core.exc.JacksonIOException;

/** The {@code lantern} command. It exits with 0, 1 after a failure, or 2 after a usage error. */
@Command(
    name = "lantern",
    description = "A card payment processor that runs on two sites.",
    mixinStandardHelpOptions = true,
    versionProvider = Main.VersionProvider.class,
    scope = ScopeType.INHERIT)
public final class Main {
  private static final List<Class<?>> SUBCOMMANDS =
      List.of(
          DemoCommand.class,
          InitCommand.class,
          EdgeCommand.class,
          RelayCommand.class,
          GatewayCommand.class,
          StoreCommand.class,
          WitnessCommand.class,
          LogReplicaCommand.class,
          StatusCommand.class,
          SwitchoverCommand.class,
          ClusterCommand.class,
          AcquirerCommand.class,
          MerchantCommand.class,
          CardKeyCommand.class,
          SettlementCommand.class,
          PayoutCommands.class,
          LedgerCommand.class,
          BackupCommand.class,
          ErasureCommand.class,
          DevCommand.class,
          LoadCommand.class,
          VerifyCommand.class,
          HistoryCommand.class,
          BenchCommand.class,
          HelpCommand.class);

  private static final String REPLACEMENT_CHARACTER = "\uFFFD";

  private Main() {}

  public static void main(String[] arguments) {
    // File names, headers and messages are formatted with the default locale's digits.
    Locale.setDefault(Locale.ROOT);
    Logging.configureForCommand();
    System.exit(executeCommand(createCommandLine(arguments), System.out, arguments));
  }

  /** Returns the exit status, which is a failure if a write to {@code output} has failed. */
  static int executeCommand(CommandLine command, PrintStream output, String... arguments) {
    int status = command.execute(arguments);
    // A PrintStream hides a full disk, and the output may be the only copy of an API key.
    if (status == ExitCode.OK && output.checkError()) {
      command
          .getErr()
          .println("lantern: the command completed, but writing its standard output failed");
      return ExitCode.SOFTWARE;
    }
    return status;
  }

  /** Builds only the subcommand that {@code arguments} name, if any: all of them take 0.3 s. */
  static CommandLine createCommandLine(String... arguments) {
    List<Class<?>> named =
        SUBCOMMANDS.stream()
            .filter(type -> arguments.length > 0 && type != HelpCommand.class)
            .filter(type -> type.getAnnotation(Command.class).name().equals(arguments[0]))
            .toList();
    CommandLine root = new CommandLine(new Main());
    (named.isEmpty() ? SUBCOMMANDS : named).forEach(root::addSubcommand);
    return root.setCaseInsensitiveEnumValuesAllowed(true)
        .setUsageHelpAutoWidth(true)
        .setExpandAtFiles(false)
        .registerConverter(String.class, Main::requireDecodedText)
        .registerConverter(Location.class, Main::parseSite)
        .setParameterExceptionHandler(Main::reportUsageError)
        .setExecutionExceptionHandler(Main::reportFailure);
  }

  /** The JVM decodes arguments with the locale's encoding, and replaces what it cannot decode. */
  private static String requireDecodedText(String argument) {
    if (argument.contains(REPLACEMENT_CHARACTER)) {
      throw new TypeConversionException(
          "'" + argument + "' is not text in the locale's encoding; set LC_ALL=C.UTF-8");
    }
    return argument;
  }

  private static Location parseSite(String argument) {
    try {
      return Location.parseSite(argument);
    } catch (OperationException e) {
      throw new TypeConversionException(e.getMessage());
    }
  }

  /** Omits a command's list of options, which would scroll the cause off the screen. */
  private static int reportUsageError(ParameterException error, String[] unused) {
    CommandLine command = error.getCommandLine();
    String name = command.getCommandSpec().qualifiedName();
    PrintWriter errorOutput = command.getErr();
    errorOutput.println(name + ": " + error.getMessage());
    if (UnmatchedArgumentException.printSuggestions(error, errorOutput)
        || command.getSubcommands().isEmpty()) {
      errorOutput.println("Run '" + name + " --help' for the usage.");
    } else {
      command.usage(errorOutput);
    }
    errorOutput.flush();
    return ExitCode.USAGE;
  }

  /** Prints the cause of an expected failure, and the stack trace of a defect. */
  private static int reportFailure(Exception thrown, CommandLine command, ParseResult unused) {
    // Jackson wraps a failed write, such as one to a closed pipe.
    Throwable error =
        thrown instanceof JacksonIOException && thrown.getCause() instanceof IOException ioError
            ? ioError
            : thrown;
    StringBuilder message = new StringBuilder(command.getCommandSpec().qualifiedName());
    for (Throwable cause = error; cause != null; cause = cause.getCause()) {
      String suffix = ": " + describeCause(cause);
      // A wrapping exception's message can already end with that of its cause.
      if (!message.toString().endsWith(suffix)) {
        message.append(suffix);
      }
    }
    command.getErr().println(message);
    if (!(error instanceof OperationException
        || error instanceof IOException
        || error instanceof UncheckedIOException)) {
      error.printStackTrace(command.getErr());
    }
    command.getErr().flush();
    return ExitCode.SOFTWARE;
  }

  /** Adds the reason to the exceptions whose message is only a path. */
  private static String describeCause(Throwable cause) {
    String className = cause.getClass().getSimpleName();
    String message = Objects.requireNonNullElse(cause.getMessage(), className);
    return switch (cause) {
      case FileSystemException error when error.getReason() != null -> message;
      case NoSuchFileException _ -> message + ": no such file or directory";
      case AccessDeniedException _ -> message + ": permission denied";
      case FileAlreadyExistsException _ -> message + ": a file of that name exists";
      case FileSystemException _ -> message + ": " + className;
      default -> message;
    };
  }

  static final class VersionProvider implements CommandLine.IVersionProvider {
    @Override
    public String[] getVersion() {
      String version = Main.class.getPackage().getImplementationVersion();
      return new String[] {"lantern " + Objects.requireNonNullElse(version, "(unpackaged)")};
    }
  }
}
