package dev.lantern.simulation;

import dev.lantern.payments.operation.References;
import dev.lantern.payments.operation.Revisions;
import dev.lantern.payments.proto.FindOperation;
import dev.lantern.payments.proto.FindOperationResponse;
import dev.lantern.payments.proto.Operation;
import dev.lantern.payments.proto.OperationKind;
import dev.lantern.payments.proto.Outcome;
import dev.lantern.simulation.machine.GatewayMachine;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;

/** Bases an update or a confirmation on its PaymentIntent's latest revision, as the API does. */
record RevisionReader(GatewayMachine gateway, RandomGenerator random) {
  private static final long TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** Passes on the request to submit, unless the read times out or the request would only wait. */
  void completeRequest(Operation request, Consumer<Operation> onRequest) {
    long rootReference = request.getRevision().getRootReference();
    FindOperation query =
        FindOperation.newBuilder()
            .setMerchant(request.getMerchant())
            .setReference(rootReference)
            .setFindsLatestRevision(true)
            .setAsEvent(true)
            .setReadsIntentOnly(true)
            .build();
    gateway.useShardClient(client ->
        client.call(
            References.getShard(rootReference),
            query,
            FindOperationResponse.getDefaultInstance(),
            TIMEOUT_NANOS,
            response -> {
              Operation latest = response.getView().getOperation();
              boolean isBusy =
                  response.hasView()
                      && latest.getOutcome() == Outcome.PENDING
                      && !latest.getIdempotencyKey().equals(request.getIdempotencyKey());
              if (!isBusy || random.nextInt(8) == 0) {
                onRequest.accept(createRequest(request, latest));
              }
            },
            () -> {}));
  }

  /** Unlike the API, it also sends an attempt that the shard alone must refuse. */
  private Operation createRequest(Operation request, Operation latest) {
    boolean isUpdate = request.getKind() == OperationKind.CHECKOUT_UPDATE;
    return latest.getReference() == 0
        ? request
        : request.toBuilder()
            .setRevision(Revisions.createNextRevision(latest))
            .setAmount(latest.getAmount() + (isUpdate ? 100 : 0))
            .setCurrency(latest.getCurrency())
            .build();
  }
}
