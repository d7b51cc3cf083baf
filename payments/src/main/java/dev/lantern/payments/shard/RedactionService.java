package dev.lantern.payments.shard;

import com.google.protobuf.Message;
import dev.lantern.payments.erasure.OwnerIndex;
import dev.lantern.payments.operation.CustomerChanges;
import dev.lantern.payments.operation.Operations;
import dev.lantern.payments.operation.References;
import dev.lantern.payments.operation.Revisions;
import dev.lantern.payments.proto.EraseData;
import dev.lantern.payments.proto.EraseDataResponse;
import dev.lantern.payments.proto.ErasureCommand;
import dev.lantern.payments.proto.Operation;
import dev.lantern.payments.proto.OperationKind;
import dev.lantern.payments.proto.PaymentState;
import dev.lantern.payments.proto.ShardCommand;
import dev.lantern.replication.cluster.ClusterFormat;
import dev.lantern.replication.shard.Leadership;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;

/** Serves one term's requests to erase an object's data. */
record RedactionService(
    AppliedState state, Leadership leadership, Proposer proposer, MerchantReads reads) {
  /** Bounds one command, together with the size of one payment's family. */
  private static final int MAX_OBJECT_COUNT = 100;

  private static final int MAX_SEQUENCE_COUNT = 500;

  void handleErase(EraseData request, Consumer<Message> responder) {
    // The gateway retransmits a request that is dropped.
    if (ClusterFormat.hasFormat4(leadership.getClusterView()) && !leadership.isAtCapacity()) {
      leadership.confirmLeadership(
          () -> reads.submitRead(request.getMerchant(), () -> eraseData(request, responder)));
    }
  }

  private void eraseData(EraseData request, Consumer<Message> responder) {
    ErasureCommand.Builder command = ErasureCommand.newBuilder();
    OwnerIndex owners = state.getErasure().getOwners();
    long reference = request.getReference();
    if (request.getTarget() == EraseData.Target.CUSTOMER_OBJECTS
        && !owners.isRedactedCustomer(reference)) {
      // Each record is then either in the list below, or redacted when it is applied.
      proposer.proposeCommand(
          ShardCommand.newBuilder().setErasure(command.setRedactedCustomer(reference)),
          _ -> reads.submitRead(request.getMerchant(), () -> eraseData(request, responder)));
      return;
    }
    long nextSequence = 0;
    switch (request.getTarget()) {
      case CARD_NUMBER -> command.addCardSequences(References.getSequence(reference));
      case OBJECT -> addObject(command, request.getMerchant(), reference);
      case CARD_CHANGES -> command.addRedactedOwners(reference);
      case CARD_USE -> {
        if (!ClusterFormat.hasFormat5(leadership.getClusterView())) {
          return;
        }
        command.setRedactedCard(reference);
      }
      case CUSTOMER_CARD_NUMBERS -> {
        List<Long> cards =
            owners.listCards(reference, request.getFirstSequence(), MAX_OBJECT_COUNT);
        command.addAllCardSequences(cards);
        nextSequence = cards.size() == MAX_OBJECT_COUNT ? cards.getLast() + 1 : 0;
      }
      case CUSTOMER_OBJECTS ->
          nextSequence =
              addObjects(
                  command,
                  request.getMerchant(),
                  owners.listObjects(reference, request.getFirstSequence(), MAX_OBJECT_COUNT));
      case UNRECOGNIZED -> {
        return;
      }
    }
    EraseDataResponse response =
        EraseDataResponse.newBuilder().setNextSequence(nextSequence).build();
    if (command.build().equals(ErasureCommand.getDefaultInstance())) {
      responder.accept(response);
    } else {
      proposer.proposeCommand(
          ShardCommand.newBuilder().setErasure(command), _ -> responder.accept(response));
    }
  }

  /** Returns the sequence number at which the next request continues, or 0. */
  private long addObjects(ErasureCommand.Builder command, int merchant, List<Long> sequences) {
    for (long sequence : sequences) {
      if (command.getRedactedSequencesCount() >= MAX_SEQUENCE_COUNT) {
        return sequence;
      }
      addObject(command, merchant, References.createReference(state.getShard(), sequence));
    }
    return sequences.size() == MAX_OBJECT_COUNT ? sequences.getLast() + 1 : 0;
  }

  private void addObject(ErasureCommand.Builder command, int merchant, long reference) {
    Operation operation = state.findOperation(reference);
    if (operation == null || operation.getMerchant() != merchant) {
      return;
    }
    if (operation.getKind() == OperationKind.CUSTOMER_CHANGE) {
      command.addRedactedOwners(CustomerChanges.getObjectReference(operation));
    } else if (!Revisions.hasContent(operation.getKind())) {
      addRecord(command, reference);
    } else {
      // A restore can have lost the root of an adopted attempt.
      Operation root = state.findOperation(Revisions.getRootReference(operation));
      List<Operation> revisions =
          root == null ? List.of() : state.getLifecycle().getRevisions().listRevisions(root);
      Stream.concat(Stream.of(operation), revisions.stream())
          .distinct()
          .forEach(revision -> addRevision(command, revision));
    }
  }

  private void addRevision(ErasureCommand.Builder command, Operation revision) {
    addRecord(command, revision.getReference());
    if (Operations.isPayment(revision.getKind())) {
      PaymentState payment = state.getLifecycle().getState(revision);
      addRecord(command, payment.getCaptureReference());
      command.addAllRedactedSequences(
          state
              .getErasure()
              .getOwners()
              .listCaptures(References.getSequence(revision.getReference())));
      addRecord(command, payment.getCancelReference());
      payment.getRefundReferencesList().forEach(refund -> addRecord(command, refund));
    }
  }

  private static void addRecord(ErasureCommand.Builder command, long reference) {
    if (reference != 0) {
      command.addRedactedSequences(References.getSequence(reference));
    }
  }
}
