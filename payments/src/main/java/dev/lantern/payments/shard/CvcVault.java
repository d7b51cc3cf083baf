package dev.lantern.payments.shard;

import com.google.protobuf.ByteString;
import com.google.protobuf.Message;
import dev.lantern.common.rpc.Rpc;
import dev.lantern.common.runtime.Cancellable;
import dev.lantern.common.runtime.Role;
import dev.lantern.common.runtime.Topology;
import dev.lantern.payments.proto.FindCvc;
import dev.lantern.payments.proto.KeepCvc;
import dev.lantern.payments.proto.KeptCvc;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One replica's encrypted CVCs, between the storing of a card and its first payment. They are in
 * memory only and no part of the replicated state, so a restart loses them.
 */
final class CvcVault implements Cancellable {
  /** For all shards together, since one store can have a replica of each. */
  private static final int MAX_CVC_COUNT = 200_000;

  private static final long SWEEP_PERIOD_NANOS = TimeUnit.MINUTES.toNanos(1);

  private record Entry(int merchant, ByteString encryptedCvc, long expiryNanos) {}

  private final int shard;
  private final PaymentShard.Environment environment;
  private final LinkedHashMap<Long, Entry> entriesByCard = new LinkedHashMap<>();
  private final List<Cancellable> handlers;
  private @Nullable Cancellable sweepTimer;

  /** The keys of {@link #entriesByCard}, oldest first. No set is empty. */
  private final Map<Integer, SequencedSet<Long>> cardsByMerchant = new HashMap<>();

  /** Loses its oldest CVC when the vault is full, so that a flood evicts only its own. */
  private int heaviestMerchant;

  CvcVault(int shard, PaymentShard.Environment environment) {
    this.shard = shard;
    this.environment = environment;
    Rpc rpc = environment.rpc();
    this.handlers =
        List.of(
            rpc.registerHandler(shard, KeepCvc.getDefaultInstance(), this::handleKeep),
            rpc.registerHandler(shard, FindCvc.getDefaultInstance(), this::handleFind));
  }

  @Override
  public void cancel() {
    handlers.forEach(Cancellable::cancel);
    if (sweepTimer != null) {
      sweepTimer.cancel();
    }
  }

  private void handleKeep(KeepCvc request, Consumer<Message> responder) {
    removeEntry(request.getCardHash());
    if (!request.getEncryptedCvc().isEmpty()) {
      // A copy, because the message's bytes can be part of a large network buffer.
      ByteString cvc = ByteString.copyFrom(request.getEncryptedCvc().toByteArray());
      long expiryNanos = environment.scheduler().getMonotonicNanos() + request.getLifetimeNanos();
      addEntry(request.getCardHash(), new Entry(request.getMerchant(), cvc, expiryNanos));
      evictExpiredEntries();
    }
    if (!request.getIsCopy()) {
      sendCopies(request.toBuilder().setIsCopy(true).build());
    }
    responder.accept(KeptCvc.getDefaultInstance());
  }

  private void handleFind(FindCvc query, Consumer<Message> responder) {
    Entry entry = entriesByCard.get(query.getCardHash());
    responder.accept(
        KeptCvc.newBuilder()
            .setEncryptedCvc(entry == null ? ByteString.EMPTY : entry.encryptedCvc())
            .build());
  }

  /** Any store can become the leader. A lost copy only leaves a payment without its CVC. */
  private void sendCopies(KeepCvc copy) {
    Rpc rpc = environment.rpc();
    for (Topology.Node store : environment.topology().getNodes(Role.STORE)) {
      if (!store.name().equals(rpc.getLocalAddress().node())) {
        Rpc.Call<KeptCvc> call = rpc.openCall(shard, copy, KeptCvc.getDefaultInstance(), _ -> {});
        call.sendTo(environment.topology().getShardAddress(store.name(), shard));
        call.cancel();
      }
    }
  }

  private void addEntry(long cardHash, Entry entry) {
    entriesByCard.put(cardHash, entry);
    SequencedSet<Long> cards =
        cardsByMerchant.computeIfAbsent(entry.merchant(), _ -> new LinkedHashSet<>());
    cards.add(cardHash);
    SequencedSet<Long> heaviestCards = cardsByMerchant.get(heaviestMerchant);
    if (heaviestCards == null || cards.size() > heaviestCards.size()) {
      heaviestMerchant = entry.merchant();
      heaviestCards = cards;
    }
    if (entriesByCard.size() > MAX_CVC_COUNT / environment.topology().getPaymentShardCount()) {
      removeEntry(heaviestCards.getFirst());
    }
  }

  private void removeEntry(long cardHash) {
    if (entriesByCard.remove(cardHash) instanceof Entry entry) {
      cardsByMerchant.computeIfPresent(
          entry.merchant(),
          (_, cards) -> {
            cards.remove(cardHash);
            return cards.isEmpty() ? null : cards;
          });
    }
  }

  private void evictExpiredEntries() {
    long nowNanos = environment.scheduler().getMonotonicNanos();
    while (!entriesByCard.isEmpty()
        && nowNanos - entriesByCard.firstEntry().getValue().expiryNanos() > 0) {
      removeEntry(entriesByCard.firstEntry().getKey());
    }
    if (sweepTimer == null && !entriesByCard.isEmpty()) {
      sweepTimer =
          environment
              .scheduler()
              .schedule(
                  SWEEP_PERIOD_NANOS,
                  () -> {
                    sweepTimer = null;
                    evictExpiredEntries();
                  });
    }
  }
}
