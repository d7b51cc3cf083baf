package dev.lantern.gateway.api;

import dev.lantern.gateway.api.OperationStore.ObjectId;
import dev.lantern.gateway.objects.OperationErrors;
import dev.lantern.gateway.objects.PaymentMethodIds;
import dev.lantern.gateway.proto.PaymentMethodDetails;
import dev.lantern.gateway.request.ApiException;
import dev.lantern.gateway.validation.CardParameters;
import dev.lantern.payments.acquirer.proto.AcquirerResult;
import dev.lantern.payments.acquirer.proto.AuthorizeCall;
import dev.lantern.payments.acquirer.proto.StoredCredential;
import dev.lantern.payments.merchants.Merchant;
import dev.lantern.payments.proto.Operation;
import dev.lantern.payments.proto.Outcome;
import java.util.concurrent.CompletableFuture;

/**
 * Has an issuer verify a card that is saved without a payment. Renewals cite the network's id of
 * that verification.
 */
final class CardVerifier {
  /** A card that the issuer has approved, and that can be attached. */
  record VerifiedCard(CardParameters method, String networkTransactionId, boolean isBound) {}

  private final CustomerServices services;
  private final KeptCvcs cvcs;

  CardVerifier(CustomerServices services, KeptCvcs cvcs) {
    this.cvcs = cvcs;
    this.services = services;
  }

  /** A stored card, and its CVC if the request brought one. */
  record RequestCard(ObjectId id, String cvc) {}

  /**
   * Returns the id of the request's card. A new card or a test token is first stored, once for all
   * repetitions of the request.
   */
  CompletableFuture<RequestCard> storeNewCard(OperationRequest request, ObjectId id) {
    Merchant merchant = request.call().getMerchant();
    CardParameters newCard =
        CardSelector.parseNewCard(
            request.call().getParameters(),
            id.text(),
            services.isLiveMode(),
            services.scheduler().getWallClockMillis());
    if (newCard == null) {
      return CompletableFuture.completedFuture(new RequestCard(id, ""));
    }
    return cvcs.keepCvc(merchant, services.cards().addIdentity(merchant, newCard))
        .thenCompose(method -> commitHolder(request, method))
        .thenApply(stored ->
            new RequestCard(
                new ObjectId(id.type(), PaymentMethodIds.formatId(stored), id.parameterName()),
                newCard.card().cvc()));
  }

  private CompletableFuture<PaymentMethodDetails> commitHolder(
      OperationRequest request, CardParameters method) {
    Merchant merchant = request.call().getMerchant();
    PaymentMethodDetails details = method.details();
    return services
        .store()
        .submitStep(
            merchant,
            services.cards().createHolder(request.call(), method),
            services.calls().createStepName(request, "card"))
        .thenApply(holder -> {
          PaymentMethodDetails stored = StoredCards.describeCard(holder, 0, 0).method();
          // An earlier repetition has stored the card, and kept its CVC, under another secret.
          if (details.getHadCvc() && !stored.getIdSecret().equals(details.getIdSecret())) {
            cvcs.eraseCvc(merchant, details);
          }
          return stored;
        });
  }

  /** Completes with the issuer's approval or decline, which uses up the card's CVC. */
  CompletableFuture<AcquirerResult> verifyCard(
      Merchant merchant, PaymentMethodDetails method, AuthorizeCall.Builder call) {
    call.getStoredCredentialBuilder().setUsage(StoredCredential.Usage.FIRST);
    CompletableFuture<String> cvcLookup =
        call.getCvc().isEmpty() && cvcs.mayHaveCvc(method)
            ? cvcs.findCvc(merchant, method)
            : CompletableFuture.completedFuture(call.getCvc());
    return cvcLookup
        .thenCompose(cvc -> services.store().verifyCard(merchant, call.setCvc(cvc).build()))
        .thenApply(result -> {
          if (!call.getCvc().isEmpty()) {
            cvcs.endUse(merchant, method, result.getStatus() == AcquirerResult.Status.APPROVED);
          }
          return result;
        });
  }

  /** Verifies {@code card} for {@code customerReference}, which is 0 for a new customer. */
  CompletableFuture<VerifiedCard> verifyAttachment(
      Merchant merchant, StoredCards.StoredCard card, long customerReference) {
    SavedCards.requireOwner(card, customerReference);
    boolean isBound = card.ownerReference() != 0;
    if (card.isFromPayment()) {
      Operation payment = card.holder();
      if (!payment.getSavesCard() || payment.getOutcome() != Outcome.APPROVED) {
        throw SavedCards.createSingleUseError();
      }
      return CompletableFuture.completedFuture(
          new VerifiedCard(
              services.cards().decryptCard(card),
              payment.getDecision().getNetworkTransactionId(),
              isBound));
    }
    CardParameters method = services.cards().decryptCard(card);
    CompletableFuture<Void> binding =
        isBound || customerReference == 0
            ? CompletableFuture.completedFuture(null)
            : services.savedCards().bindCard(merchant, customerReference, card.getReference());
    return binding
        .thenCompose(_ -> verifyCard(merchant, method.details(), method.createCall()))
        .thenApply(result -> {
          if (result.getStatus() != AcquirerResult.Status.APPROVED) {
            throw new ApiException(
                OperationErrors.describeVerification(result, method.details().getBrand()));
          }
          return new VerifiedCard(method, result.getNetworkTransactionId(), customerReference != 0);
        });
  }

  /** Binds {@code card}, and completes with the change that attaches it. */
  CompletableFuture<Operation.Builder> prepareAttachment(
      Merchant merchant, VerifiedCard card, long customerReference) {
    SavedCards savedCards = services.savedCards();
    CompletableFuture<Void> binding =
        card.isBound()
            ? CompletableFuture.completedFuture(null)
            : savedCards.bindCard(
                merchant, customerReference, card.method().details().getStoredReference());
    return binding.thenApply(_ ->
        savedCards.createAttachment(
            merchant, customerReference, card.method(), card.networkTransactionId()));
  }
}
