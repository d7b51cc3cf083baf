package dev.lantern.gateway.objects;

import dev.lantern.gateway.proto.MetadataEntry;
import dev.lantern.gateway.proto.ObjectDetails;
import dev.lantern.payments.proto.Operation;
import dev.lantern.payments.proto.OperationKind;
import dev.lantern.payments.proto.OperationView;
import dev.lantern.payments.proto.PaymentState;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A payment as {@code view} shows it, whether that is the payment's own or that of a capture, a
 * cancellation or an approved refund. Its PaymentIntent and its Charge are both written from this.
 *
 * @param capture the capture that is pending or approved
 * @param details the payment's, with the metadata of {@code capture}
 */
record PaymentSnapshot(
    OperationView view,
    Operation payment,
    PaymentState state,
    @Nullable OperationView capture,
    ObjectDetails details) {

  static PaymentSnapshot fromView(OperationView view) {
    Operation operation = view.getOperation();
    Operation payment = view.hasPayment() ? view.getPayment() : operation;
    PaymentState state =
        operation.getKind() == OperationKind.REFUND
            ? operation.getDecision().getPaymentState()
            : view.getState();
    OperationView capture = findCapture(view, state);
    ObjectDetails details = ObjectFields.parseDetails(payment.getDetails());
    if (capture != null) {
      details =
          mergeMetadata(details, ObjectFields.parseDetails(capture.getOperation().getDetails()));
    }
    return new PaymentSnapshot(view, payment, state, capture, details);
  }

  /** Returns {@code details} with the metadata of {@code update}, whose values take precedence. */
  private static ObjectDetails mergeMetadata(ObjectDetails details, ObjectDetails update) {
    if (update.getMetadataCount() == 0) {
      return details;
    }
    Map<String, MetadataEntry> entriesByKey = new TreeMap<>();
    Stream.concat(details.getMetadataList().stream(), update.getMetadataList().stream())
        .forEach(entry -> entriesByKey.put(entry.getKey(), entry));
    return details.toBuilder().clearMetadata().addAllMetadata(entriesByKey.values()).build();
  }

  /** Returns the sale or capture that the balance transaction stands for, if the view has it. */
  @Nullable OperationView findPostedView() {
    return payment.getKind() == OperationKind.SALE && !view.hasPayment() ? view : capture;
  }

  private static @Nullable OperationView findCapture(OperationView view, PaymentState state) {
    if (view.hasCapture()) {
      return view.getCapture();
    }
    long reference = state.getCaptureReference();
    return reference != 0 && reference == view.getOperation().getReference() ? view : null;
  }
}
