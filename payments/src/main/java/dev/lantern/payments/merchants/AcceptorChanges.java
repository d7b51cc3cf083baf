package dev.lantern.payments.merchants;

import dev.lantern.payments.acquirer.proto.AcquirerAccount;
import dev.lantern.payments.acquirer.proto.CardAcceptor;
import dev.lantern.payments.merchants.proto.AcceptorChange;
import dev.lantern.payments.merchants.proto.AccountChange;
import java.util.Map;
import java.util.TreeMap;

/** Applies a change to what acquirers are told about a merchant. */
final class AcceptorChanges {
  private AcceptorChanges() {}

  static CardAcceptor applyChange(CardAcceptor old, AcceptorChange change) {
    Map<String, AcquirerAccount> accounts = new TreeMap<>();
    old.getAccountsList().forEach(account -> accounts.put(account.getAcquirer(), account));
    for (AccountChange accountChange : change.getAccountsList()) {
      String acquirer = accountChange.getAcquirer();
      accounts.put(
          acquirer,
          applyChange(
              accounts.getOrDefault(acquirer, AcquirerAccount.getDefaultInstance()),
              accountChange));
    }
    accounts.values().removeIf(it -> it.getMerchantId().isEmpty() && it.getTerminalId().isEmpty());
    return CardAcceptor.newBuilder()
        .setCategory(change.hasCategory() ? change.getCategory() : old.getCategory())
        .setDescriptorText(
            change.hasDescriptorText() ? change.getDescriptorText() : old.getDescriptorText())
        .setCity(change.hasCity() ? change.getCity() : old.getCity())
        .setCountry(change.hasCountry() ? change.getCountry() : old.getCountry())
        .setPostalCode(change.hasPostalCode() ? change.getPostalCode() : old.getPostalCode())
        .setEntryModeValue(
            change.hasEntryMode() ? change.getEntryModeValue() : old.getEntryModeValue())
        .addAllAccounts(accounts.values())
        .build();
  }

  private static AcquirerAccount applyChange(AcquirerAccount old, AccountChange change) {
    return AcquirerAccount.newBuilder()
        .setAcquirer(change.getAcquirer())
        .setMerchantId(change.hasMerchantId() ? change.getMerchantId() : old.getMerchantId())
        .setTerminalId(change.hasTerminalId() ? change.getTerminalId() : old.getTerminalId())
        .build();
  }
}
