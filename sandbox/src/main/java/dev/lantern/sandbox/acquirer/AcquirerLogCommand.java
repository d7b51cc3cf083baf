package dev.lantern.sandbox.acquirer;

import dev.lantern.acquirer.json.EnumLabels;
import dev.lantern.common.Json;
import dev.lantern.payments.acquirer.AcquirerReferences;
import dev.lantern.sandbox.acquirer.AcquirerEvent.Type;
import java.io.BufferedOutputStream;
import java.io.FileDescriptor;
import java.io.FileOutputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.Locale;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import tools.jackson.core.JsonGenerator;
import tools.jackson.core.exc.JacksonIOException;

/** {@code lantern dev acquirer-log}. */
@Command(
    name = "acquirer-log",
    description = "Print the acquirer simulators' own records as JSON Lines.")
public final class AcquirerLogCommand implements Runnable {
  @Option(
      names = "--dir",
      paramLabel = "D",
      required = true,
      description = "The sandbox directory.")
  private Path directory = Path.of("");

  @Override
  public void run() {
    writeLog(
        directory.resolve(AcquirerLog.DIRECTORY_NAME),
        new BufferedOutputStream(new FileOutputStream(FileDescriptor.out), 1 << 16));
  }

  /** Writes one line for each event, and closes {@code output}. */
  static void writeLog(Path recordDirectory, OutputStream output) {
    try (JsonGenerator json =
        Json.MAPPER.writer().withRootValueSeparator("").createGenerator(output)) {
      AcquirerLog.readEvents(recordDirectory, event -> writeEvent(json, event));
    } catch (JacksonIOException e) {
      throw new UncheckedIOException("Cannot write the records", e.getCause());
    }
  }

  private static void writeEvent(JsonGenerator json, AcquirerEvent event) {
    json.writeStartObject();
    json.writeStringProperty("event", event.type().name().toLowerCase(Locale.ROOT));
    json.writeStringProperty("acquirer", event.acquirer());
    if (event.type() != Type.BATCH_CLOSED) {
      json.writeStringProperty("reference", AcquirerReferences.formatReference(event.reference()));
    }
    writeId(json, "transaction_id", event.transactionId());
    writeId(json, "original_transaction_id", event.originalTransactionId());
    if (!event.currency().isEmpty()) {
      json.writeNumberProperty("amount", event.amount());
      json.writeStringProperty("currency", event.currency());
    }
    switch (event.type()) {
      case AUTHORIZATION -> {
        json.writeBooleanProperty("authorization_only", event.authorizationOnly());
        writeCardUse(json, event.cardUse());
        writeDecision(json, event);
      }
      case CAPTURE, REFUND -> writeDecision(json, event);
      case INQUIRY -> json.writeBooleanProperty("rate_limited", event.rateLimited());
      case REVERSAL -> {
        json.writeBooleanProperty("matched", event.matched());
        if (event.partial()) {
          json.writeBooleanProperty("partial", true);
        }
        json.writeBooleanProperty("rate_limited", event.rateLimited());
      }
      case SETTLED, REFUND_SETTLED, BATCH_CLOSED, DISPUTE, DISPUTE_REVERSAL, DISPUTE_LOST ->
          json.writeStringProperty("batch_id", Long.toUnsignedString(event.batchId()));
    }
    if (!event.fault().isEmpty()) {
      json.writeStringProperty("fault", event.fault());
    }
    json.writeNumberProperty("received_at_ms", event.receivedAtMs());
    json.writeEndObject();
    json.writeRaw('\n');
  }

  private static void writeCardUse(JsonGenerator json, CardUse use) {
    if (use.usage() != null) {
      json.writeStringProperty("card_usage", EnumLabels.CARD_USAGES.getLabel(use.usage()));
      json.writeBooleanProperty("has_network_transaction_id", use.hasNetworkTransactionId());
    }
    if (use.isAuthenticated()) {
      json.writeBooleanProperty("three_d_secure", true);
    }
  }

  private static void writeDecision(JsonGenerator json, AcquirerEvent event) {
    json.writeBooleanProperty("approved", event.approved());
    if (event.respondedAtMs() == 0) {
      json.writeNullProperty("responded_at_ms");
    } else {
      json.writeNumberProperty("responded_at_ms", event.respondedAtMs());
    }
  }

  private static void writeId(JsonGenerator json, String name, long id) {
    if (id != 0) {
      json.writeStringProperty(name, Long.toString(id));
    }
  }
}
