package dev.lantern.payments.shard;

import com.google.protobuf.ByteString;
import com.google.protobuf.Message;
import dev.lantern.common.rpc.RequestHandler;
import dev.lantern.payments.proto.BeginIntent;
import dev.lantern.payments.proto.RecordOutcome;
import dev.lantern.payments.settlement.proto.ResolveException;
import dev.lantern.payments.settlement.proto.SearchReference;
import dev.lantern.payments.settlement.proto.SettlementCommand;
import dev.lantern.replication.proto.ClusterView;
import dev.lantern.replication.segment.MissingSegmentException;
import dev.lantern.replication.shard.Leadership;
import java.util.List;

/**
 * The leadership of a replica that started its term with missing segments. It drops a request that
 * needs one of them, or whose command would hold up the commands behind it. The client retransmits
 * the request, and gives up with 503 if the segment stays unreachable.
 */
record IncompleteLeadership(Leadership delegate, AppliedState state) implements Leadership {
  /** Runs {@code task}, which changes nothing before its last read of a record, or drops it. */
  static void runUnlessMissing(Runnable task) {
    try {
      task.run();
    } catch (MissingSegmentException _) {
      // The failed read has made its segment the next one to fetch.
    }
  }

  @Override
  public <M extends Message> void registerHandler(M prototype, RequestHandler<M> handler) {
    delegate.registerHandler(
        prototype,
        (request, responder) -> {
          if (!state.getStorage().hasMissingSegments() || canServe(request)) {
            runUnlessMissing(() -> handler.handleRequest(request, responder));
          }
        });
  }

  @Override
  public void confirmLeadership(Runnable onConfirmed) {
    delegate.confirmLeadership(() -> runUnlessMissing(onConfirmed));
  }

  @Override
  public long getTerm() {
    return delegate.getTerm();
  }

  @Override
  public long getEpoch() {
    return delegate.getEpoch();
  }

  @Override
  public ClusterView getClusterView() {
    return delegate.getClusterView();
  }

  @Override
  public void proposeCommand(ByteString command) {
    delegate.proposeCommand(command);
  }

  @Override
  public boolean isAtCapacity() {
    return delegate.isAtCapacity();
  }

  @Override
  public void awaitStandbyCopy(Runnable onCopied) {
    delegate.awaitStandbyCopy(onCopied);
  }

  private boolean canServe(Message request) {
    RecordDependencies dependencies = new RecordDependencies(state);
    return switch (request) {
      case BeginIntent begin ->
          dependencies.hasFamilies(List.of(begin.getOperation().getPaymentReference()));
      case RecordOutcome report -> dependencies.hasFamilies(List.of(report.getReference()));
      case SettlementCommand _, ResolveException _, SearchReference _ -> false;
      default -> true;
    };
  }
}
