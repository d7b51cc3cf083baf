package dev.lantern.acquirer.iso.dialect;

import dev.lantern.acquirer.iso.wire.WireFormat;
import dev.lantern.acquirer.link.CallContext;
import dev.lantern.acquirer.link.MerchantIdentity;
import dev.lantern.payments.acquirer.proto.CardAcceptor;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The description of one ISO 8583 host. Any thread may use it.
 *
 * @param requiredMerchantValues the variables that a sale uses and that have no default
 */
public record Dialect(
    WireFormat format,
    Map<MessageKind, MessageDefinition> messages,
    NetworkManagement networkManagement,
    @Nullable MacSettings mac,
    Set<Variable> requiredMerchantValues) {
  static final Set<Variable> MERCHANT_IDENTIFIERS =
      Set.of(Variable.MERCHANT_ID, Variable.TERMINAL_ID, Variable.MERCHANT_CATEGORY);

  /** Throws {@link IllegalArgumentException} if the host has no such message. */
  public MessageDefinition getMessage(MessageKind kind) {
    MessageDefinition message = messages.get(kind);
    if (message == null) {
      throw new IllegalArgumentException("the dialect lacks messages." + kind.getName());
    }
    return message;
  }

  /**
   * Throws {@link IllegalArgumentException} if a message could not carry the values of {@code
   * acceptor} and of its account at {@code acquirer}.
   */
  public void checkMerchant(String acquirer, CardAcceptor acceptor) {
    CallContext context = SampleCalls.createContext(acquirer, acceptor);
    messages.values().forEach(message -> message.checkMerchant(context));
  }

  /** Returns whether {@code merchant} has the identifiers that the host requires. */
  public boolean acceptsMerchant(MerchantIdentity merchant) {
    return isSatisfied(Variable.MERCHANT_ID, merchant.account().getMerchantId())
        && isSatisfied(Variable.TERMINAL_ID, merchant.account().getTerminalId())
        && isSatisfied(Variable.MERCHANT_CATEGORY, merchant.acceptor().getCategory());
  }

  private boolean isSatisfied(Variable variable, String value) {
    return !value.isEmpty() || !requiredMerchantValues.contains(variable);
  }
}
