package dev.lantern.acquirer.json;

import dev.lantern.payments.acquirer.AcquirerReferences;
import dev.lantern.payments.acquirer.TransactionIds;
import dev.lantern.payments.acquirer.proto.AcquirerTransaction;
import dev.lantern.payments.acquirer.proto.DisputeNotice;
import dev.lantern.payments.acquirer.proto.DisputeReason;
import dev.lantern.payments.acquirer.proto.DisputeStatus;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.regex.Pattern;
import tools.jackson.core.JsonGenerator;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;

/** The property {@code disputes} of a page of the dispute report. */
public final class JsonDisputes {
  private static final EnumLabels<DisputeStatus> STATUSES =
      new EnumLabels<>(DisputeStatus.values(), "DISPUTE_STATUS_");
  private static final EnumLabels<DisputeReason> REASONS =
      new EnumLabels<>(
          Arrays.stream(DisputeReason.values())
              .filter(reason -> reason != DisputeReason.UNRECOGNIZED)
              .toArray(DisputeReason[]::new),
          "DISPUTE_REASON_");
  private static final Pattern REASON_CODE = Pattern.compile("[0-9A-Za-z.]{0,16}");

  private JsonDisputes() {}

  /** Writes the property, unless {@code notices} is empty. */
  public static void writeNotices(JsonGenerator json, List<DisputeNotice> notices) {
    if (notices.isEmpty()) {
      return;
    }
    json.writeArrayPropertyStart("disputes");
    for (DisputeNotice notice : notices) {
      json.writeStartObject();
      json.writeStringProperty("id", notice.getId());
      json.writeStringProperty("status", STATUSES.getLabel(notice.getStatus()));
      json.writeStringProperty("reason", REASONS.getLabel(notice.getReason()));
      JsonText.writeText(json, "network_reason_code", notice.getNetworkReasonCode());
      json.writeNumberProperty("due_at_ms", notice.getDueAtMs());
      AcquirerTransaction charge = notice.getCharge();
      json.writeStringProperty(
          "reference", AcquirerReferences.formatReference(charge.getReference()));
      JsonText.writeTransactionId(json, charge.getTransactionId(), charge.getTransactionText());
      json.writeNumberProperty("amount", charge.getAmount());
      json.writeStringProperty("currency", charge.getCurrency());
      json.writeEndObject();
    }
    json.writeEndArray();
  }

  /** Reads the value of the property. A notice without an id or a known status is malformed. */
  static List<DisputeNotice> readNotices(JsonParser json) {
    List<DisputeNotice> notices = new ArrayList<>();
    JsonText.readArray(json, () -> notices.add(readNotice(json)));
    return notices;
  }

  private static DisputeNotice readNotice(JsonParser parser) {
    DisputeNotice.Builder notice = DisputeNotice.newBuilder().setStatusValue(-1);
    JsonText.readObject(
        parser,
        (name, json) -> {
          if (json.currentToken() != JsonToken.VALUE_NULL) {
            readProperty(name, json, notice);
          }
        });
    if (TransactionIds.toNumber(notice.getId()) == 0
        || notice.getStatus() == DisputeStatus.UNRECOGNIZED) {
      throw new IllegalArgumentException("A dispute needs an id and a status");
    }
    return notice.build();
  }

  private static void readProperty(String name, JsonParser json, DisputeNotice.Builder notice) {
    switch (name) {
      case "id" -> notice.setId(json.getString());
      case "status" -> notice.setStatus(STATUSES.parseLabel(json.getString()));
      case "reason" ->
          notice.setReason(
              REASONS.parseLabelOrDefault(json.getString(), DisputeReason.DISPUTE_REASON_GENERAL));
      case "network_reason_code" ->
          notice.setNetworkReasonCode(
              REASON_CODE.matcher(json.getString()).matches() ? json.getString() : "");
      case "due_at_ms" -> notice.setDueAtMs(json.getLongValue());
      default -> JsonRows.readTransactionProperty(name, json, notice.getChargeBuilder());
    }
  }
}
