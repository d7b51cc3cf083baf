package dev.lantern.payments.shard;

import dev.lantern.payments.proto.Operation;
import dev.lantern.replication.segment.SegmentInventory;
import java.util.function.LongSupplier;

/** One term's use of its loop's {@link MerchantReadQueue}. It measures what each request reads. */
final class MerchantReads {
  private final MerchantReadQueue queue;
  private final OperationTable operations;
  private final SegmentInventory segments;
  private final RecordGuard guard;
  private boolean isStopped;

  MerchantReads(
      MerchantReadQueue queue,
      OperationTable operations,
      SegmentInventory segments,
      RecordGuard guard) {
    this.guard = guard;
    this.segments = segments;
    this.queue = queue;
    this.operations = operations;
  }

  void submitRead(int merchant, Runnable read) {
    queue.submitRead(merchant, () -> measureTask(read, operations::getReadBytes));
  }

  /** Only large records count, so that ordinary payments never wait for each other. */
  void submitIntent(Operation request, Runnable task) {
    queue.submitIntent(
        request.getMerchant(),
        request.getDetails().size(),
        () -> measureTask(task, operations::getExcessReadBytes));
  }

  void stop() {
    isStopped = true;
  }

  private long measureTask(Runnable task, LongSupplier byteCounter) {
    long startBytes = byteCounter.getAsLong();
    if (!isStopped) {
      segments.runWhenReadable(guard.wrapTask(task));
    }
    return byteCounter.getAsLong() - startBytes;
  }
}
