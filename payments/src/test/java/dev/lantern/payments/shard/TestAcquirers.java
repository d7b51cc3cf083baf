package dev.lantern.payments.shard;

import dev.lantern.common.runtime.Scheduler;
import dev.lantern.payments.acquirer.AcquirerPort;
import dev.lantern.payments.acquirer.AcquirerRouter;
import dev.lantern.payments.acquirer.proto.AcquirerCall;
import dev.lantern.payments.acquirer.proto.AcquirerResult;
import dev.lantern.payments.acquirer.proto.AcquirerResult.Status;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** Acquirers a and b, which record every call and deduplicate nothing. */
final class TestAcquirers implements AcquirerPort, AcquirerRouter {
  static final long LATENCY_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  final List<AcquirerCall> calls = new ArrayList<>();
  Supplier<Status> nextStatus = () -> Status.APPROVED;
  LateResultHandler lateResultHandler;
  int reservationCount;
  int streamCount = Integer.MAX_VALUE;
  private int openCallCount;
  private final Scheduler scheduler;

  TestAcquirers(Scheduler scheduler) {
    this.scheduler = scheduler;
  }

  static AcquirerResult createApproval(long transactionId) {
    return AcquirerResult.newBuilder()
        .setStatus(Status.APPROVED)
        .setTransactionId(transactionId)
        .build();
  }

  /** An approval's transaction id is the call's position in {@link #calls}, from 1. */
  @Override
  public void send(
      AcquirerCall call, BooleanSupplier sendGuard, Consumer<AcquirerResult> onResult) {
    boolean hasStream = openCallCount++ < streamCount;
    Status status = hasStream && sendGuard.getAsBoolean() ? nextStatus.get() : Status.NOT_SENT;
    if (status != Status.NOT_SENT) {
      calls.add(call);
    }
    AcquirerResult result =
        status == Status.APPROVED
            ? createApproval(calls.size())
            : AcquirerResult.newBuilder().setStatus(status).build();
    scheduler.schedule(
        LATENCY_NANOS,
        () -> {
          openCallCount--;
          onResult.accept(result);
        });
  }

  @Override
  public boolean hasSpareStreams(String acquirer, int extraCount) {
    return acquirer.equals("a") && reservationCount + extraCount < streamCount;
  }

  @Override
  public void setLateResultHandler(LateResultHandler handler) {
    lateResultHandler = handler;
  }

  @Override
  public String reserveAcquirer(Predicate<String> isDraining) {
    if (reservationCount >= streamCount) {
      return null;
    }
    String acquirer = Stream.of("a", "b").filter(isDraining.negate()).findFirst().orElse(null);
    reservationCount += acquirer == null ? 0 : 1;
    return acquirer;
  }

  @Override
  public void releaseAcquirer(String acquirer) {
    reservationCount--;
  }
}
