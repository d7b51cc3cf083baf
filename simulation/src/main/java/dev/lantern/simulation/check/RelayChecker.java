package dev.lantern.simulation.check;

import com.google.protobuf.Message;
import dev.lantern.common.proto.RpcRequest;
import dev.lantern.common.runtime.MessageTypes;
import dev.lantern.payments.acquirer.proto.AcquirerCall;
import dev.lantern.payments.acquirer.proto.AcquirerResult;
import dev.lantern.payments.proto.RecordOutcome;
import dev.lantern.payments.proto.RelayCall;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;

/** Checks, from messages and writes alone, what relays send and what they prove (A1, A2, A4). */
public final class RelayChecker {
  private static final int RECORD_OUTCOME_TYPE_ID =
      MessageTypes.getTypeId(RecordOutcome.getDefaultInstance());

  private record Request(String relay, long epoch) {}

  private final Map<Long, Request> requestsByReference = new HashMap<>();
  private final Set<Long> writtenReferences = new HashSet<>();
  private final Set<Long> unsentReferences = new HashSet<>();

  /** Sees each call that a gateway, whose lease has {@code leaseEpoch}, passes to {@code relay}. */
  public void observeRequest(String relay, RelayCall request, long leaseEpoch) {
    long reference = getReference(request.getCall());
    Request current = new Request(relay, leaseEpoch);
    Request previous = requestsByReference.put(reference, current);
    requireInvariant(
        request.getEpoch() == leaseEpoch && (previous == null || previous.equals(current)),
        "a payment goes to one relay in one epoch",
        reference);
  }

  /** Sees each message, and checks those that report a payment as never written. */
  public void observeMessage(Message message) {
    if (message instanceof RpcRequest request && request.getTypeId() == RECORD_OUTCOME_TYPE_ID) {
      RecordOutcome report =
          MessageTypes.parseMessage(RecordOutcome.getDefaultInstance(), request.getPayload());
      if (report.getResult().getStatus() == AcquirerResult.Status.NOT_SENT) {
        unsentReferences.add(report.getReference());
        checkProof(report.getReference());
      }
    }
  }

  /** Checks a call that {@code relay} writes under a lease of {@code leaseEpoch}. */
  public void checkWrite(String relay, AcquirerCall call, long leaseEpoch) {
    long reference = getReference(call);
    requireInvariant(
        new Request(relay, leaseEpoch).equals(requestsByReference.get(reference)),
        "a relay writes in the call's epoch",
        reference);
    writtenReferences.add(reference);
    checkProof(reference);
  }

  /** Returns the number of payments that relays have written. */
  public int getWriteCount() {
    return writtenReferences.size();
  }

  private void checkProof(long reference) {
    requireInvariant(
        !(writtenReferences.contains(reference) && unsentReferences.contains(reference)),
        "an unsent payment is never written",
        reference);
  }

  private static long getReference(AcquirerCall call) {
    return call.getAuthorize().getOperation().getReference();
  }

  private static void requireInvariant(boolean holds, String invariant, long reference) {
    if (!holds) {
      throw new InvariantViolation(invariant, "reference=" + reference);
    }
  }
}
