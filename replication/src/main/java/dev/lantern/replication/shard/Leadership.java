package dev.lantern.replication.shard;

import com.google.protobuf.ByteString;
import com.google.protobuf.Message;
import dev.lantern.common.rpc.RequestHandler;
import dev.lantern.replication.gateway.ShardClient;
import dev.lantern.replication.proto.ClusterView;
import java.util.function.Function;

/** A state machine's right to serve one shard in one term. Inert after the term ends. */
public interface Leadership {
  long getTerm();

  /** Returns the epoch that every entry of this term carries. */
  long getEpoch();

  /** Returns the newest witness state known to this store. */
  ClusterView getClusterView();

  /**
   * Appends {@code command} to the journal. Commands are batched and commit in proposal order.
   * Those applied before {@link StateMachine#stopLeading} are exactly a prefix of this term's
   * proposals.
   */
  void proposeCommand(ByteString command);

  /**
   * Returns whether new intents must be refused: uncommitted bytes, waiting grants or the tail are
   * at their limit.
   */
  boolean isAtCapacity();

  /**
   * Runs {@code onConfirmed} after a replication round that started after this call (R7), or never
   * if the term ends first. It writes nothing to the journal.
   */
  void confirmLeadership(Runnable onConfirmed);

  /**
   * Runs {@code onCopied} once a standby member has fsynced every entry that has been applied, or
   * the witnesses have recorded the standby as absent (P1). That can be within this call. It never
   * runs if the term ends first.
   */
  void awaitStandbyCopy(Runnable onCopied);

  /** Ends the term within this call, unless it has ended. The witnesses then start another. */
  void resignTerm();

  /** Serves {@link ShardClient} requests of the type of {@code prototype} until the term ends. */
  <M extends Message> void registerHandler(M prototype, RequestHandler<M> handler);

  /** Serves reads of mutable state, each after its own {@link #confirmLeadership}. */
  default <M extends Message> void registerConfirmedRead(M prototype, Function<M, Message> reader) {
    registerHandler(
        prototype,
        (query, responder) -> confirmLeadership(() -> responder.accept(reader.apply(query))));
  }
}
