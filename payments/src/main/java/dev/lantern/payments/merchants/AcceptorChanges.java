package dev.lantern.payments.merchants;

import dev.lantern.payments.acquirer.proto.AcquirerAccount;
import dev.lantern.payments.acquirer.proto.CardAcceptor;
import dev.lantern.payments.merchants.proto.AcceptorChange;
import dev.lantern.payments.merchants.proto.AccountChange;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Applies a change to what acquirers are told about a merchant. */
public final class AcceptorChanges {
  private AcceptorChanges() {}

  /** Returns the revision of the accounts that a new payment gets. It is never 0. */
  public static int getAccountRevision(CardAcceptor acceptor) {
    return acceptor.getAccountChangeCount() + 1;
  }

  /** A replaced account is kept, because a host finds a payment only under its original ids. */
  public static CardAcceptor applyChange(CardAcceptor old, AcceptorChange change) {
    int nextRevision = getAccountRevision(old) + 1;
    Map<String, AcquirerAccount> accounts = new TreeMap<>();
    old.getAccountsList().forEach(account -> accounts.put(account.getAcquirer(), account));
    for (AccountChange accountChange : change.getAccountsList()) {
      String acquirer = accountChange.getAcquirer();
      accounts.put(
          acquirer,
          applyChange(
              accounts.getOrDefault(acquirer, AcquirerAccount.getDefaultInstance()),
              accountChange,
              nextRevision));
    }
    accounts.values().removeIf(it -> it.getMerchantId().isEmpty() && it.getTerminalId().isEmpty());
    boolean hasChangedAccounts = !List.copyOf(accounts.values()).equals(old.getAccountsList());
    List<AcquirerAccount> replacedAccounts =
        old.getAccountsList().stream()
            .filter(account -> !accounts.containsValue(account))
            .map(account -> account.toBuilder().setEndRevision(nextRevision).build())
            .toList();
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
        .setAccountChangeCount(old.getAccountChangeCount() + (hasChangedAccounts ? 1 : 0))
        .addAllFormerAccounts(old.getFormerAccountsList())
        .addAllFormerAccounts(replacedAccounts)
        .build();
  }

  private static AcquirerAccount applyChange(
      AcquirerAccount old, AccountChange change, int nextRevision) {
    AcquirerAccount account =
        old.toBuilder()
            .setAcquirer(change.getAcquirer())
            .setMerchantId(change.hasMerchantId() ? change.getMerchantId() : old.getMerchantId())
            .setTerminalId(change.hasTerminalId() ? change.getTerminalId() : old.getTerminalId())
            .build();
    return account.equals(old) ? old : account.toBuilder().setFirstRevision(nextRevision).build();
  }
}
