package dev.lantern.gateway.request;

import tools.jackson.core.JsonGenerator;

/** What tells a merchant whether to repeat a declined payment. An unknown code is empty. */
public record DeclineAdvice(
    String adviceCode, String networkDeclineCode, String networkAdviceCode) {
  public static final DeclineAdvice NONE = new DeclineAdvice("", "", "");

  /** Writes the known codes into the current JSON object. */
  void writeProperties(JsonGenerator json) {
    writeCode(json, "advice_code", adviceCode);
    writeCode(json, "network_decline_code", networkDeclineCode);
    writeCode(json, "network_advice_code", networkAdviceCode);
  }

  private static void writeCode(JsonGenerator json, String name, String code) {
    if (!code.isEmpty()) {
      json.writeStringProperty(name, code);
    }
  }
}
