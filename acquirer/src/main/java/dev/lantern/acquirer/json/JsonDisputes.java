package dev.lantern.acquirer.json;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.lantern.common.security.Sha256;
import dev.lantern.payments.acquirer.AcquirerReferences;
import dev.lantern.payments.acquirer.TransactionIds;
import dev.lantern.payments.acquirer.proto.AcquirerTransaction;
import dev.lantern.payments.acquirer.proto.DisputeNotice;
import dev.lantern.payments.acquirer.proto.DisputeReason;
import dev.lantern.payments.acquirer.proto.DisputeStatus;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.regex.Pattern;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tools.jackson.core.JsonGenerator;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.core.exc.InputCoercionException;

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

  private static final Logger LOG = LoggerFactory.getLogger(JsonDisputes.class);
  private static final int MALFORMED_HASH_BYTES = 8;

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

  /**
   * Reads the value of the property. A malformed notice must not stop the report, so it becomes one
   * that matches no charge, and raises an exception.
   */
  static List<DisputeNotice> readNotices(JsonParser json) {
    List<DisputeNotice> notices = new ArrayList<>();
    JsonText.readArray(json, () -> notices.add(readNotice(json)));
    return notices;
  }

  private static DisputeNotice readNotice(JsonParser parser) {
    DisputeNotice.Builder notice = DisputeNotice.newBuilder().setStatusValue(-1);
    Map<String, String> textsByName = new TreeMap<>();
    Set<String> invalidNames = new TreeSet<>();
    if (parser.currentToken() == JsonToken.START_OBJECT) {
      JsonText.readObject(
          parser,
          (name, json) -> {
            textsByName.put(name, json.getValueAsString(""));
            if (json.currentToken() != JsonToken.VALUE_NULL
                && !tryReadProperty(name, json, notice)) {
              invalidNames.add(name);
            }
          });
    } else {
      parser.skipChildren();
    }
    if (notice.getId().isEmpty()) {
      invalidNames.add("id");
    }
    if (notice.getStatus() == DisputeStatus.UNRECOGNIZED) {
      invalidNames.add("status");
    }
    return invalidNames.isEmpty()
        ? notice.build()
        : describeMalformedNotice(notice, textsByName, invalidNames);
  }

  /**
   * The id follows from the content, so that each malformed notice has one exception, and a
   * corrected one is booked as usual.
   */
  private static DisputeNotice describeMalformedNotice(
      DisputeNotice.Builder notice, Map<String, String> textsByName, Set<String> invalidNames) {
    byte[] digest = Sha256.createDigest().digest(textsByName.toString().getBytes(UTF_8));
    String id = "malformed-" + HexFormat.of().formatHex(digest, 0, MALFORMED_HASH_BYTES);
    LOG.error(
        "A dispute notice is malformed: id={} disputeId={} invalidProperties={}",
        id,
        notice.getId(),
        invalidNames);
    notice.getChargeBuilder().clearReference();
    return notice.setId(id).clearStatus().build();
  }

  private static boolean tryReadProperty(
      String name, JsonParser json, DisputeNotice.Builder notice) {
    try {
      readProperty(name, json, notice);
      return true;
    } catch (IllegalArgumentException | InputCoercionException malformed) {
      return false;
    }
  }

  private static void readProperty(String name, JsonParser json, DisputeNotice.Builder notice) {
    switch (name) {
      case "id" ->
          notice.setId(
              TransactionIds.toNumber(json.getValueAsString("")) == 0 ? "" : json.getString());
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
