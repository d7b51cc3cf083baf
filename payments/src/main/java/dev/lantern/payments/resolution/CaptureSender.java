package dev.lantern.payments.resolution;

import dev.lantern.payments.acquirer.CallResults;
import dev.lantern.payments.acquirer.proto.AcquirerCall;
import dev.lantern.payments.acquirer.proto.AcquirerOperation;
import dev.lantern.payments.acquirer.proto.AcquirerResult;
import dev.lantern.payments.acquirer.proto.AcquirerResult.Status;
import dev.lantern.payments.acquirer.proto.AcquirerTransaction;
import dev.lantern.payments.acquirer.proto.TransactionKind;
import dev.lantern.payments.resolution.proto.CallRank;
import dev.lantern.payments.resolution.proto.CallRank.Priority;
import dev.lantern.payments.resolution.proto.CaptureEntry;
import dev.lantern.payments.resolution.proto.CaptureResults;
import dev.lantern.payments.resolution.proto.RateLimitId.Limit;
import dev.lantern.payments.resolution.proto.RecoveryCall;
import dev.lantern.payments.resolution.proto.ResolutionCommand;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Sends the entries of one shard's {@link CaptureQueue} during one term (S7). Every send of a
 * capture has one reference, which follows from its sale, so any leader may repeat it (P8).
 */
public final class CaptureSender {
  /** The highest rate of one host's captures in the whole cluster, which one gateway loop sends. */
  static final int CAPTURES_PER_SECOND = 12_000;

  private static final Logger LOG = LoggerFactory.getLogger(CaptureSender.class);

  /** Sequence numbers never reach this bit of a reference. */
  private static final long CAPTURE_REFERENCE_BIT = 1L << 60;

  private static final Backoff BACKOFF = new Backoff(Duration.ofSeconds(1), Duration.ofSeconds(16));
  private static final Backoff REFUSED_BACKOFF =
      new Backoff(Duration.ofSeconds(1), Duration.ofMinutes(15));
  private static final int MAX_REFUSAL_COUNT = 5;

  /** With the backoff, this many calls without a result take about 10 minutes. */
  private static final int MAX_FAILURE_COUNT = 40;

  /** The results of this period share one journal command. */
  private static final long RESULT_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

  /** A gateway repeats a busy request for 4 s, and a refund is deferred before that ends. */
  private static final long MAX_REFUND_WAIT_NANOS = TimeUnit.SECONDS.toNanos(3);

  /** Exceeds the longest backoff, so that a merchant stays rate limited between two calls. */
  private static final long RATE_LIMIT_EXPIRY_NANOS = TimeUnit.SECONDS.toNanos(30);

  private record MerchantKey(String acquirer, long merchant) {}

  private final LeaderContext context;
  private final CaptureQueue queue;
  private final Predicate<CaptureEntry> isPostponed;
  private final Map<Long, Capture> capturesByReference = new HashMap<>();
  private final Map<String, CaptureResults.Builder> resultsByAcquirer = new TreeMap<>();
  private final Map<MerchantKey, Long> rateLimitedAtNanosByMerchant = new HashMap<>();
  private boolean isStopped;

  /** No call is sent about an entry while {@code isPostponed} holds for it. */
  public CaptureSender(
      LeaderContext context, CaptureQueue queue, Predicate<CaptureEntry> isPostponed) {
    this.context = context;
    this.queue = queue;
    this.isPostponed = isPostponed;
    queue.copyEntries().forEach(this::startCapture);
    queue.setListeners(
        this::startCapture, entry -> capturesByReference.remove(entry.getSale().getReference()));
  }

  /**
   * Moves the capture of {@code saleReference} to the front, and returns whether a refund should
   * wait for it rather than be deferred.
   */
  public boolean expediteCapture(long saleReference) {
    return capturesByReference.get(saleReference) instanceof Capture capture
        && capture.tryExpedite();
  }

  public void stop() {
    isStopped = true;
    capturesByReference.clear();
    queue.setListeners(_ -> {}, _ -> {});
  }

  private void startCapture(CaptureEntry entry) {
    if (context.profiles().isConfigured(entry.getAcquirer())) {
      Capture capture = new Capture(entry);
      capturesByReference.put(entry.getSale().getReference(), capture);
      capture.submitCall(0);
    } else {
      LOG.error(
          "A capture stays queued, because its acquirer is not configured: acquirer={} reference={}",
          entry.getAcquirer(),
          entry.getSale().getReference());
    }
  }

  private CaptureResults.Builder openResults(String acquirer) {
    if (resultsByAcquirer.isEmpty()) {
      context.scheduler().schedule(RESULT_DELAY_NANOS, this::proposeResults);
    }
    return resultsByAcquirer.computeIfAbsent(
        acquirer, _ -> CaptureResults.newBuilder().setAcquirer(acquirer));
  }

  private void proposeResults() {
    if (!isStopped) {
      resultsByAcquirer
          .values()
          .forEach(results ->
              context
                  .proposer()
                  .accept(ResolutionCommand.newBuilder().setCaptureResults(results).build()));
    }
    resultsByAcquirer.clear();
  }

  /** The calls about one entry, of which at most one is open. */
  private final class Capture {
    private final String acquirer;
    private final AcquirerTransaction sale;

    /** The call that waits to be fetched. It makes every earlier one obsolete. */
    private @Nullable Call nextCall;

    private boolean isVerifying;
    private boolean isExpedited;
    private long expeditedNanos;
    private int retryCount;
    private int failureCount;
    private int refusalCount;

    private Capture(CaptureEntry entry) {
      this.acquirer = entry.getAcquirer();
      this.sale = entry.getSale();
      this.refusalCount = entry.getIsRefused() ? MAX_REFUSAL_COUNT : 0;
    }

    private boolean tryExpedite() {
      long nowNanos = context.scheduler().getMonotonicNanos();
      if (!isExpedited) {
        isExpedited = true;
        expeditedNanos = nowNanos;
        if (nextCall != null) {
          submitCall(0);
        }
      }
      return refusalCount == 0 && nowNanos - expeditedNanos < MAX_REFUND_WAIT_NANOS;
    }

    private void submitCall(long delayNanos) {
      nextCall = new Call();
      context
          .dispatcher()
          .submitTask(
              acquirer, isVerifying ? Limit.INQUIRIES : Limit.SALE_CAPTURES, nextCall, delayNanos);
    }

    private void handleResult(Status status) {
      if (status == Status.APPROVED) {
        openResults(acquirer).addCapturedSales(sale.getReference());
        return;
      }
      if (isVerifying) {
        isVerifying = false;
        if (status == Status.DECLINED) {
          recordFailure(true);
        }
      } else if (status == Status.RATE_LIMITED) {
        rateLimitedAtNanosByMerchant.put(
            createMerchantKey(), context.scheduler().getMonotonicNanos());
      } else if (!CallResults.isPostponed(status)) {
        // A host gives DUPLICATE both for a capture that it has executed and for a declined one.
        recordFailure(status != Status.UNKNOWN && status != Status.DUPLICATE);
        // The refusal of one send says nothing about the others. Rejections can hit every capture,
        // so most of them cost no inquiry.
        isVerifying =
            status == Status.DECLINED
                || status == Status.DUPLICATE
                || failureCount % MAX_REFUSAL_COUNT == 0;
      }
      boolean isRefused = refusalCount >= MAX_REFUSAL_COUNT;
      submitCall(
          isVerifying ? 0 : (isRefused ? REFUSED_BACKOFF : BACKOFF).getDelayNanos(retryCount++));
    }

    private MerchantKey createMerchantKey() {
      return new MerchantKey(acquirer, sale.getMerchant());
    }

    /** The captures of such a merchant get only the rate that the other merchants leave. */
    private boolean isMerchantRateLimited() {
      return rateLimitedAtNanosByMerchant.get(createMerchantKey()) instanceof Long limitedAtNanos
          && context.scheduler().getMonotonicNanos() - limitedAtNanos < RATE_LIMIT_EXPIRY_NANOS;
    }

    private void recordFailure(boolean isRefusal) {
      failureCount++;
      refusalCount += isRefusal ? 1 : 0;
      if ((isRefusal && refusalCount == MAX_REFUSAL_COUNT) || failureCount == MAX_FAILURE_COUNT) {
        openResults(acquirer).addRefusedSales(sale.getReference());
      }
    }

    private AcquirerCall.Builder createAcquirerCall() {
      AcquirerOperation capture =
          AcquirerOperation.newBuilder()
              .setReference(sale.getReference() | CAPTURE_REFERENCE_BIT)
              .setCreatedAtMs(context.scheduler().getWallClockMillis())
              .setAmount(sale.getAmount())
              .setCurrency(sale.getCurrency())
              .build();
      AcquirerCall.Builder call =
          AcquirerCall.newBuilder()
              .setAcquirer(acquirer)
              .setMerchant(sale.getMerchant())
              .setAccountRevision(sale.getAccountRevision());
      if (isVerifying) {
        call.getInquireBuilder()
            .setReference(capture.getReference())
            .setOperation(capture)
            .setOriginalKind(TransactionKind.TRANSACTION_KIND_CAPTURE);
      } else {
        call.getCaptureBuilder()
            .setOperation(capture)
            .setAuthorizationTransactionId(sale.getTransactionId())
            .setAuthorizationTransactionText(sale.getTransactionText());
      }
      return call;
    }

    private final class Call implements RecoveryTask {
      /** A call that is postponed when its turn comes is replaced by a later one. */
      @Override
      public boolean isObsolete() {
        if (nextCall != this || capturesByReference.get(sale.getReference()) != Capture.this) {
          return true;
        }
        if (queue.findEntry(acquirer, sale.getReference()) instanceof CaptureEntry entry
            && isPostponed.test(entry)) {
          submitCall(BACKOFF.maxDelay().toNanos());
          return true;
        }
        return false;
      }

      @Override
      public CallRank getRank() {
        Priority priority = isExpedited ? Priority.FOLLOW_UP_IN_DOUBT : Priority.ORDINARY;
        boolean isBackground = refusalCount > 0 || (!isExpedited && isMerchantRateLimited());
        return CallRank.newBuilder()
            .setPriority(isBackground ? Priority.BACKGROUND : priority)
            .setTimeMs(context.scheduler().getWallClockMillis())
            .build();
      }

      @Override
      public RecoveryCall.Builder createCall() {
        nextCall = null;
        return RecoveryCall.newBuilder().setCall(createAcquirerCall());
      }

      @Override
      public void handleResult(AcquirerResult result) {
        Capture.this.handleResult(result.getStatus());
      }
    }
  }
}
