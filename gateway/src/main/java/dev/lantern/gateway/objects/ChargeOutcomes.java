package dev.lantern.gateway.objects;

import static dev.lantern.gateway.objects.ObjectFields.writeNullableString;

import dev.lantern.gateway.request.ApiError;
import dev.lantern.gateway.request.DeclineAdvice;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonGenerator;

/** Writes the {@code outcome} of a Charge. */
final class ChargeOutcomes {
  private ChargeOutcomes() {}

  /** {@code decline} is null for an approved payment. */
  static void writeOutcome(JsonGenerator json, @Nullable ApiError decline) {
    DeclineAdvice advice = decline == null ? DeclineAdvice.NONE : decline.advice();
    json.writeObjectPropertyStart("outcome")
        .writeStringProperty("type", decline == null ? "authorized" : "issuer_declined")
        .writeStringProperty(
            "network_status", decline == null ? "approved_by_network" : "declined_by_network");
    writeNullableString(
        json, "reason", decline == null ? "" : Objects.requireNonNull(decline.declineCode()));
    writeNullableString(json, "advice_code", advice.adviceCode());
    writeNullableString(json, "network_decline_code", advice.networkDeclineCode());
    writeNullableString(json, "network_advice_code", advice.networkAdviceCode());
    json.writeEndObject();
  }
}
