package dev.lantern.payments.shard;

import com.google.protobuf.ByteString;
import com.google.protobuf.Message;
import dev.lantern.common.rpc.RequestHandler;
import dev.lantern.replication.proto.ClusterView;
import dev.lantern.replication.segment.SegmentInventory;
import dev.lantern.replication.shard.Leadership;

/**
 * The leadership of a replica whose old segments may not be local. A request that needs one, or
 * whose command would hold up the commands behind it, waits for it. The client retransmits the
 * request, and gives up with 503 if the segment stays unreachable.
 */
record FetchingLeadership(
    Leadership delegate,
    SegmentInventory segments,
    RecordDependencies dependencies,
    RecordGuard guard)
    implements Leadership {
  @Override
  public <M extends Message> void registerHandler(M prototype, RequestHandler<M> handler) {
    delegate.registerHandler(
        prototype,
        (request, responder) ->
            runRead(() -> {
              dependencies.requireRecords(request);
              handler.handleRequest(request, responder);
            }));
  }

  @Override
  public void confirmLeadership(Runnable onConfirmed) {
    delegate.confirmLeadership(() -> runRead(onConfirmed));
  }

  private void runRead(Runnable task) {
    segments.runWhenReadable(guard.wrapTask(task));
  }

  @Override
  public void resignTerm() {
    delegate.resignTerm();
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
}
