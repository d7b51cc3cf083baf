package dev.lantern.payments.payout;

import dev.lantern.common.OperationException;
import dev.lantern.common.runtime.Topology;
import dev.lantern.payments.merchants.Merchant;
import dev.lantern.payments.merchants.MerchantDirectory;
import dev.lantern.payments.merchants.proto.ChunkResult;
import dev.lantern.payments.merchants.proto.MerchantCommand;
import dev.lantern.payments.operation.PayoutKeys;
import dev.lantern.payments.proto.BankAccount;
import dev.lantern.payments.proto.GetPayoutStatus;
import dev.lantern.payments.proto.ListOperations;
import dev.lantern.payments.proto.Listing;
import dev.lantern.payments.proto.OperationView;
import dev.lantern.payments.proto.PayoutStatus;
import dev.lantern.payments.proto.Posting;
import dev.lantern.payments.proto.ReadTransactions;
import dev.lantern.payments.proto.TransactionPage;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;

/**
 * Marks, in the system shard, the bank accounts that have returned a payout. No run pays them.
 *
 * @param format5Check returns whether every replica can apply a command of format 5
 */
public record ReturnedAccounts(ShardCaller shards, BooleanSupplier format5Check) {
  /** Bounds the reads that compete with payments. */
  private static final int MAX_OPEN_READ_COUNT = 32;

  /** Marks the destination of {@code payout}, if it has one, once for each payout. */
  public void markDestination(int merchant, Posting payout) {
    if (payout.getPayout().hasDestination()) {
      var unused = startMark(merchant, createMark(payout), format5Check.getAsBoolean(), "").get();
    }
  }

  /**
   * Marks the account of each return in the ledger that format 5 has not yet retained. Format 4
   * loses a mark when its account is set again. Its data does not tell that from an operator's
   * removal of the account, so such an account is marked again too.
   *
   * @return the numbers of the merchants whose returns are unreadable, and whom no run may pay
   */
  Set<Integer> restoreMarks(MerchantDirectory merchants, int runId, boolean hasFormat5) {
    Set<Integer> unreadableMerchants = new HashSet<>();
    List<Merchant> page = merchants.listMerchants(0, MAX_OPEN_READ_COUNT);
    while (!page.isEmpty()) {
      List<Supplier<TransactionPage>> reads =
          page.stream().map(merchant -> startRead(createRequest(merchant))).toList();
      List<Supplier<ChunkResult>> commands = new ArrayList<>();
      for (int index = 0; index < page.size(); index++) {
        Merchant merchant = page.get(index);
        Map<String, BankAccount> marksByPayoutId = getExistingMarks(merchant);
        if (!tryAddReturns(merchant, reads.get(index), marksByPayoutId)) {
          unreadableMerchants.add(merchant.number());
        }
        for (BankAccount mark : marksByPayoutId.values()) {
          commands.add(startMark(merchant.number(), mark, hasFormat5, "-run-" + runId));
        }
      }
      for (Supplier<ChunkResult> command : commands) {
        var unused = command.get();
      }
      page = merchants.listMerchants(page.getLast().number(), MAX_OPEN_READ_COUNT);
    }
    return unreadableMerchants;
  }

  /** An existing mark counts too, because retention can have deleted its return. */
  private static Map<String, BankAccount> getExistingMarks(Merchant merchant) {
    Map<String, BankAccount> marksByPayoutId = new LinkedHashMap<>();
    for (BankAccount account : merchant.details().getBilling().getBankAccountsList()) {
      if (!account.getReturnedPayoutId().isEmpty()) {
        marksByPayoutId.put(account.getReturnedPayoutId(), account);
      }
    }
    return marksByPayoutId;
  }

  /** Returns false if the read times out although the shard's leader answers other requests. */
  private boolean tryAddReturns(
      Merchant merchant,
      Supplier<TransactionPage> firstRead,
      Map<String, BankAccount> marksByPayoutId) {
    try {
      addReturns(merchant, firstRead.get(), marksByPayoutId);
      return true;
    } catch (OperationException e) {
      // An unavailable shard fails the run here, and not after a timeout for each merchant.
      int shard = PayoutKeys.getShard(merchant.number(), shards.getShardCount());
      var unused =
          shards
              .startCall(
                  shard, GetPayoutStatus.getDefaultInstance(), PayoutStatus.getDefaultInstance())
              .get();
      return false;
    }
  }

  private void addReturns(
      Merchant merchant, TransactionPage firstPage, Map<String, BankAccount> marksByPayoutId) {
    TransactionPage page = firstPage;
    while (true) {
      for (OperationView view : page.getViewsList()) {
        Posting failure = view.getOperation().getPosting();
        if (failure.getPayout().hasDestination()) {
          marksByPayoutId.put(failure.getSourceId(), createMark(failure));
        }
      }
      if (!page.hasResumeCursor()) {
        return;
      }
      page = startRead(TransactionPages.createNextRequest(createRequest(merchant), page)).get();
    }
  }

  private static ReadTransactions createRequest(Merchant merchant) {
    return ReadTransactions.newBuilder()
        .addPostingTypes(Posting.Type.PAYOUT_FAILURE)
        .setQuery(
            ListOperations.newBuilder()
                .setMerchant(merchant.number())
                .addListings(Listing.PAYOUT_EVENTS)
                .setOldestFirst(true)
                .setLimit(Integer.MAX_VALUE))
        .build();
  }

  private Supplier<TransactionPage> startRead(ReadTransactions request) {
    int shard = PayoutKeys.getShard(request.getQuery().getMerchant(), shards.getShardCount());
    return shards.startCall(shard, request, TransactionPage.getDefaultInstance());
  }

  private static BankAccount createMark(Posting payout) {
    return payout.getPayout().getDestination().toBuilder()
        .setReturnedPayoutId(payout.getSourceId())
        .build();
  }

  /**
   * An operation id takes effect once. In format 5 a payout has only one, so that neither a
   * repeated return nor {@link #restoreMarks} undoes a later removal of the account.
   */
  private Supplier<ChunkResult> startMark(
      int merchant, BankAccount mark, boolean hasFormat5, String format4IdSuffix) {
    String payoutId = mark.getReturnedPayoutId();
    MerchantCommand.Builder command =
        MerchantCommand.newBuilder()
            .setOperationId(
                hasFormat5 ? "retain-return-" + payoutId : "return-" + payoutId + format4IdSuffix);
    command
        .getChangeBillingBuilder()
        .addMerchantsBuilder()
        .setNumber(merchant)
        .setReturnedAccount(mark)
        .setRetainsReturnedAccount(hasFormat5);
    return shards.startCall(
        Topology.SYSTEM_SHARD, command.build(), ChunkResult.getDefaultInstance());
  }
}
