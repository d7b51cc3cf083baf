package dev.lantern.cli.api;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.lantern.cli.fixture.Chromium;
import dev.lantern.cli.fixture.TestCluster;
import dev.lantern.common.Json;
import dev.lantern.sandbox.cluster.Launcher;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

/** Runs the programs in {@code examples/}, which use the official Stripe SDKs for Node and Java. */
final class StripeSdkIT {
  private static final Path EXAMPLES = Path.of("../examples").toAbsolutePath();
  private static final Duration TIMEOUT = Duration.ofMinutes(4);
  private static final List<String> NODE_COMMAND = List.of("node", "node/lifecycle.js");
  private static final List<String> JAVA_COMMAND =
      List.of(
          Path.of(System.getProperty("java.home"), "bin", "java").toString(),
          "-XX:TieredStopAtLevel=1",
          "--class-path",
          System.getProperty("java.class.path"),
          "java/src/main/java/Lifecycle.java");
  private static final String EXPECTED_OUTPUT =
      """
      stored card: visa 4242
      sale: succeeded 2000
      replay: same id true, replayed true
      changed request: idempotency_error
      retrieved: succeeded sale 4242
      decline: insufficient_funds requires_payment_method
      refund: succeeded 500
      refund: succeeded 1500
      charge: 2000 true
      checkout: requires_payment_method true
      first card: generic_decline true
      authorization: requires_capture 3000
      capture: succeeded 2500
      second capture: payment_intent_unexpected_state succeeded
      cancel: canceled abandoned
      approved payments: unneeded hold sale
      transactions: 2500 -1500 -500 2000
      latest event: payment_intent.canceled unneeded
      balance: 2500
      customer: Ada
      saved cards: succeeded succeeded 4242 4444
      renewal: succeeded
      detached card: payment_method_unexpected_state
      """;

  private record Program(Process process, Path outputFile, Path errorFile) {
    static Program start(ProcessBuilder builder, Path directory) throws IOException {
      Path outputFile = Files.createTempFile(directory, "example", ".out");
      Path errorFile = Files.createTempFile(directory, "example", ".err");
      builder.redirectOutput(outputFile.toFile()).redirectError(errorFile.toFile());
      return new Program(builder.start(), outputFile, errorFile);
    }

    String awaitOutput() throws IOException, InterruptedException {
      boolean hasExited = process.waitFor(TIMEOUT.toSeconds(), TimeUnit.SECONDS);
      String output = Files.readString(outputFile);
      assertThat(hasExited && process.exitValue() == 0)
          .as("%s%s", output, Files.readString(errorFile))
          .isTrue();
      return output;
    }

    void waitForStep(String step) {
      await()
          .atMost(TIMEOUT)
          .pollInterval(Duration.ofMillis(10))
          .until(() -> Files.readString(outputFile).contains(step) || !process.isAlive());
    }

    void sendSignal(String signal) {
      Launcher.sendSignal(signal, List.of(process.pid()), TIMEOUT).requireSuccess();
    }
  }

  @RegisterExtension final TestCluster cluster = new TestCluster();

  private final List<Program> programs = new ArrayList<>();

  @BeforeAll
  static void installAndTypeCheckNodeExample(@TempDir Path directory) throws Exception {
    String script = "(npm ls || npm ci --no-audit --no-fund) && npm run check";
    ProcessBuilder builder =
        new ProcessBuilder("sh", "-c", script).directory(EXAMPLES.resolve("node").toFile());
    Program.start(builder, directory).awaitOutput();
  }

  @AfterEach
  void stopPrograms() {
    programs.forEach(program -> program.process().destroyForcibly());
  }

  @Test
  void bothSdksRunTheLifecycleBeforeAndAcrossATakeover() throws Exception {
    startExamples();
    requireExpectedOutputs();

    // Three pairs, so that the site is lost during refunds, sales and the saving of cards.
    List<Program> customerPair = startPausedExamples("customer:");
    List<Program> refundPair = startPausedExamples("decline:");
    List<Program> salePair = startPausedExamples("stored card:");
    customerPair.forEach(program -> program.sendSignal("CONT"));
    refundPair.forEach(program -> program.sendSignal("CONT"));
    salePair.forEach(program -> program.sendSignal("CONT"));
    cluster.injectFault("kill a");
    assertThat(salePair).allMatch(program -> program.process().isAlive());
    requireExpectedOutputs();

    cluster.runCommand("settlement", "close");
    assertThat(sumSettledAmounts()).isEqualTo((2500L + 2 * 900) * programs.size());

    programs.add(startProgram(List.of("node", "node/webhooks.js"), 0));
    assertThat(programs.getLast().awaitOutput())
        .isEqualTo("verified event: same id true, description Café ☕\n");
  }

  @Test
  void theExampleShopTakesACardInItsFrameAndASavedCardAcrossATakeover() throws Exception {
    try (ExampleShopper shopper = openShop()) {
      shopper.startOrder();
      shopper.enterCard("4242424242424241");
      shopper.clickButton("pay");
      assertThat(shopper.awaitResult()).isEqualTo("Not paid. Check the card number.");
      shopper.saveScreenshot("card-field");
      shopper.enterCard("4000 0000 0000 9995");
      shopper.clickButton("pay");
      assertThat(shopper.awaitResult()).contains("insufficient funds");

      shopper.enterCard("4242424242424242");
      cluster.injectFault("kill a");
      shopper.clickButton("pay");
      assertThat(shopper.awaitResult()).isEqualTo("Paid. Thank you.");
      shopper.startOrder();
      shopper.clickButton("pay-saved");
      assertThat(shopper.awaitResult()).isEqualTo("Paid. Thank you.");
    }
    cluster.runCommand("settlement", "close");
    assertThat(sumSettledAmounts()).isEqualTo(2 * 2400);
  }

  @Test
  void theExampleShopChargesEachOrderOnceToTheCardThatTheShopperChose() throws Exception {
    try (ExampleShopper shopper = openShop()) {
      shopper.startOrder();
      shopper.enterCard("４２４２４２４２４２４２４２４２");
      shopper.blockRequests("*/status*");
      shopper.clickButton("pay");
      await().atMost(TIMEOUT).until(() -> shopper.getText("result").contains("does not respond"));
      shopper.blockRequests();
      assertThat(shopper.awaitResult()).isEqualTo("Paid. Thank you.");
      shopper.reloadPage();
      assertThat(shopper.awaitResult()).isEqualTo("Paid. Thank you.");

      shopper.startOrder();
      shopper.runInNewTab(() -> {
        shopper.startOrder();
        shopper.enterCard("5555555555554444");
        shopper.clickButton("pay");
        assertThat(shopper.awaitResult()).isEqualTo("Paid. Thank you.");
      });
      assertThat(shopper.getText("pay-saved")).isEqualTo("Pay with visa 4242");
      shopper.clickButton("pay-saved");
      assertThat(shopper.awaitResult()).isEqualTo("Paid. Thank you.");

      shopper.startOrder();
      shopper.mountUnresponsiveField();
      assertThat(shopper.awaitResult()).contains("The card field could not be loaded");
    }
    MerchantClient merchant = new MerchantClient(cluster, new OpenApiDocument(), 0);
    assertThat(merchant.get("/v1/payment_intents").listTexts("/latest_charge"))
        .filteredOn(charge -> charge.startsWith("ch_"))
        .map(charge ->
            merchant.get("/v1/charges/" + charge).getText("/payment_method_details/card/last4"))
        .containsExactlyInAnyOrder("4242", "4444", "4242");
  }

  private ExampleShopper openShop() throws IOException, InterruptedException {
    Chromium.assumeInstalled();
    programs.add(startProgram(List.of("node", "node/shop.js"), 0));
    programs.getLast().waitForStep("/\n");
    return new ExampleShopper(Files.readString(programs.getLast().outputFile()).strip());
  }

  private void startExamples() throws IOException {
    for (List<String> command : List.of(NODE_COMMAND, JAVA_COMMAND)) {
      programs.add(startProgram(command, programs.size()));
    }
  }

  /** Pauses each program after {@code step}, since one can finish before the other has started. */
  private List<Program> startPausedExamples(String step) throws IOException {
    for (List<String> command : List.of(NODE_COMMAND, JAVA_COMMAND)) {
      programs.add(startProgram(command, programs.size()));
      programs.getLast().waitForStep(step);
      programs.getLast().sendSignal("STOP");
    }
    return List.copyOf(programs.subList(programs.size() - 2, programs.size()));
  }

  private Program startProgram(List<String> command, int merchantIndex) throws IOException {
    ProcessBuilder builder = new ProcessBuilder(command).directory(EXAMPLES.toFile());
    builder
        .environment()
        .putAll(
            Map.of(
                "LANTERN_URL", cluster.getManifest().url(),
                "LANTERN_API_KEY", cluster.getApiKey(merchantIndex),
                "LANTERN_CA_FILE", cluster.getManifest().caCertificate(),
                "NODE_EXTRA_CA_CERTS", cluster.getManifest().caCertificate()));
    return Program.start(builder, cluster.getSandbox().getDirectory().getLogDirectory());
  }

  private void requireExpectedOutputs() throws IOException, InterruptedException {
    for (Program program : programs) {
      assertThat(program.awaitOutput()).isEqualTo(EXPECTED_OUTPUT);
    }
  }

  /** Returns charges minus refunds, from the acquirers' own records. */
  private long sumSettledAmounts() {
    return cluster
        .runCommand("dev", "acquirer-log")
        .lines()
        .map(Json.MAPPER::readTree)
        .mapToLong(record ->
            switch (record.path("event").asString()) {
              case "settled" -> record.path("amount").asLong();
              case "refund_settled" -> -record.path("amount").asLong();
              default -> 0;
            })
        .sum();
  }
}
