package dev.lantern.acquirer.json;

import dev.lantern.payments.acquirer.proto.AcquirerResult.Status;
import dev.lantern.payments.acquirer.proto.CardChecks.Check;
import dev.lantern.payments.acquirer.proto.DeclineReason;
import dev.lantern.payments.acquirer.proto.StoredCredential.Usage;
import dev.lantern.payments.acquirer.proto.TransactionKind;
import java.util.HashMap;
import java.util.Locale;
import java.util.Map;

/** The JSON spelling of an enum's constants: lowercase and without the schema's prefix. */
public final class EnumLabels<E extends Enum<E>> {
  public static final EnumLabels<Status> STATUSES = new EnumLabels<>(Status.values(), "");
  public static final EnumLabels<DeclineReason> DECLINE_REASONS =
      new EnumLabels<>(DeclineReason.values(), "DECLINE_REASON_");
  public static final EnumLabels<TransactionKind> TRANSACTION_KINDS =
      new EnumLabels<>(TransactionKind.values(), "TRANSACTION_KIND_");
  public static final EnumLabels<Check> CHECKS = new EnumLabels<>(Check.values(), "");
  public static final EnumLabels<Usage> CARD_USAGES = new EnumLabels<>(Usage.values(), "");

  private final String[] labels;
  private final Map<String, E> constantsByLabel = new HashMap<>();

  EnumLabels(E[] constants, String prefix) {
    labels = new String[constants.length];
    for (E constant : constants) {
      String label = constant.name().replace(prefix, "").toLowerCase(Locale.ROOT);
      labels[constant.ordinal()] = label;
      constantsByLabel.put(label, constant);
    }
  }

  public String getLabel(E constant) {
    return labels[constant.ordinal()];
  }

  E parseLabelOrDefault(String label, E defaultConstant) {
    return constantsByLabel.getOrDefault(label, defaultConstant);
  }

  /** Returns the constant spelled {@code label}, which must exist. */
  public E parseLabel(String label) {
    E constant = constantsByLabel.get(label);
    if (constant == null) {
      throw new IllegalArgumentException("Unknown JSON enum label=" + label);
    }
    return constant;
  }
}
