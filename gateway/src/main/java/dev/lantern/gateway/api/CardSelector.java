package dev.lantern.gateway.api;

import dev.lantern.common.runtime.Cancellable;
import dev.lantern.common.runtime.Scheduler;
import dev.lantern.gateway.api.OperationStore.ObjectId;
import dev.lantern.gateway.card.Card;
import dev.lantern.gateway.card.TestCards;
import dev.lantern.gateway.objects.ObjectType;
import dev.lantern.gateway.parameters.Parameters;
import dev.lantern.gateway.proto.CardUsage;
import dev.lantern.gateway.proto.ObjectDetails;
import dev.lantern.gateway.proto.ObjectDetailsOrBuilder;
import dev.lantern.gateway.request.ApiException;
import dev.lantern.gateway.validation.CardParameters;
import dev.lantern.gateway.validation.CardUsageParameters;
import dev.lantern.payments.acquirer.proto.AuthorizeCall;
import dev.lantern.payments.acquirer.proto.StoredCredential;
import dev.lantern.payments.acquirer.proto.ThreeDSecure;
import dev.lantern.payments.client.SendCondition;
import dev.lantern.payments.client.SubmissionResult;
import dev.lantern.payments.merchants.Merchant;
import dev.lantern.payments.operation.CustomerChanges;
import dev.lantern.payments.proto.CustomerRecords;
import dev.lantern.payments.proto.OperationView;
import dev.lantern.payments.proto.PendingSave;
import dev.lantern.payments.proto.ReadCustomer;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Selects the card of a payment: a new one, a test token, a stored one or a customer's. It reads
 * without a replication round, and the payment's {@link SendCondition} makes up for that (C1).
 */
final class CardSelector {
  /** A replay is answered within this time, so it commits no pending save (P7). */
  private static final long SAVE_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

  private final Scheduler scheduler;
  private final CustomerCalls calls;
  private final CustomerStore store;
  private final StoredCards cards;
  private final CardResolver resolver;
  private final SavedCards savedCards;
  private final ApiFormat format;
  private final boolean isLiveMode;

  CardSelector(CustomerServices services) {
    this.scheduler = services.scheduler();
    this.calls = services.calls();
    this.store = services.store();
    this.cards = services.cards();
    this.resolver = services.resolver();
    this.savedCards = services.savedCards();
    this.format = services.format();
    this.isLiveMode = services.isLiveMode();
  }

  /** Returns the card that {@code parameters} bring along, or null if they name a stored one. */
  static @Nullable CardParameters parseNewCard(
      Parameters parameters, String methodId, boolean isLiveMode, long nowMillis) {
    if (parameters.findObject("payment_method_data") instanceof Parameters methodData) {
      if (parameters.findText(StoredCards.ID_PARAMETER) != null) {
        throw parameters.createError(
            StoredCards.ID_PARAMETER, "it cannot be combined with payment_method_data");
      }
      return CardParameters.parsePaymentMethod(methodData, nowMillis);
    }
    if (methodId.isEmpty()) {
      throw ApiException.ofMissingParameter(StoredCards.ID_PARAMETER);
    }
    Card testCard = isLiveMode ? null : TestCards.findCard(methodId);
    return testCard == null ? null : new CardParameters(testCard, testCard.createSummary().build());
  }

  /**
   * Selects the card for the payment with {@code details}. Call it in {@link
   * SubmissionService#runOrReplay}; {@code onSelected} also runs in that.
   *
   * @param fallbackMethodId applies if {@code parameters} name no card; empty for none
   */
  void selectCard(
      OperationRequest submission,
      Parameters parameters,
      String fallbackMethodId,
      ObjectDetailsOrBuilder details,
      Consumer<SelectedCard> onSelected) {
    String methodId =
        Objects.requireNonNullElse(parameters.findText(StoredCards.ID_PARAMETER), fallbackMethodId);
    CardParameters newCard =
        parseNewCard(parameters, methodId, isLiveMode, scheduler.getWallClockMillis());
    if (newCard != null && !details.hasCardUsage()) {
      onSelected.accept(
          new SelectedCard(newCard, newCard.createCall().build(), SendCondition.NONE));
      return;
    }
    requireFormat4(details);
    Selection selection =
        new Selection(
            submission, details.getCardUsage(), CardUsageParameters.parseThreeDSecure(parameters));
    calls.continueRequest(
        submission,
        newCard == null
            ? selection.selectStoredCard(
                new ObjectId(ObjectType.PAYMENT_METHOD, methodId, StoredCards.ID_PARAMETER))
            : selection.selectNewCard(newCard),
        onSelected);
  }

  /** Runs {@code onVerified} unless {@code details} name a customer that does not exist. */
  void verifyCustomer(
      OperationRequest submission, ObjectDetailsOrBuilder details, Runnable onVerified) {
    requireFormat4(details);
    long reference = details.getCardUsage().getCustomerReference();
    if (reference == 0) {
      onVerified.run();
    } else {
      calls.continueRequest(
          submission,
          readCustomer(submission.call().getMerchant(), reference),
          _ -> onVerified.run());
    }
  }

  /**
   * Runs {@code onDescribed} unless {@code methodId} names a stored card that a payment with {@code
   * details} could not use now. It adds that card's summary to {@code details}.
   */
  void describeCard(
      OperationRequest submission,
      String methodId,
      ObjectDetails.Builder details,
      Runnable onDescribed) {
    if (methodId.isEmpty() || (!isLiveMode && TestCards.findCard(methodId) != null)) {
      onDescribed.run();
      return;
    }
    calls.continueRequest(
        submission,
        resolver.resolveQuickly(
            submission.call().getMerchant(),
            new ObjectId(ObjectType.PAYMENT_METHOD, methodId, StoredCards.ID_PARAMETER),
            details.getCardUsage().getCustomerReference()),
        card -> {
          details.setPaymentMethod(card.method().details());
          onDescribed.run();
        });
  }

  private void requireFormat4(ObjectDetailsOrBuilder details) {
    if (details.hasCardUsage()) {
      format.requireFormat4("a customer, a saved card or 3-D Secure");
    }
  }

  /** A new card may pay beside its customer's deletion, so only a refusal needs a round. */
  private CompletableFuture<CustomerRecords> readCustomer(Merchant merchant, long reference) {
    return store
        .readRecords(
            merchant, ReadCustomer.newBuilder().setReference(reference).setIsUnconfirmed(true))
        .thenCompose(records ->
            CustomerChanges.isActiveCustomer(records.getObject())
                    && records.getCards().getPendingSavesCount()
                        < CustomerChanges.MAX_PENDING_SAVE_COUNT / 2
                ? CompletableFuture.completedFuture(records)
                : savedCards.readCompleteRecords(merchant, reference, 0))
        .thenApply(records -> {
          SavedCards.requireCustomer(records, SavedCards.getCustomerParameter(reference));
          return records;
        });
  }

  /** The selection for one request. */
  private final class Selection {
    private final OperationRequest submission;
    private final Merchant merchant;
    private final CardUsage usage;
    private final long customerReference;
    private final @Nullable ThreeDSecure authentication;

    Selection(OperationRequest submission, CardUsage usage, @Nullable ThreeDSecure authentication) {
      this.submission = submission;
      this.merchant = submission.call().getMerchant();
      this.usage = usage;
      this.customerReference = usage.getCustomerReference();
      this.authentication = authentication;
    }

    CompletableFuture<SelectedCard> selectNewCard(CardParameters newCard) {
      boolean isSaved = StoredCards.savesCard(usage, newCard.details());
      CardParameters method =
          isSaved ? cards.addIdentity(merchant, newCard) : cards.addFingerprint(merchant, newCard);
      CardResolver.UsableCard card =
          new CardResolver.UsableCard(method, "", /* isBound= */ true, List.of());
      AuthorizeCall call = createCall(card);
      if (customerReference == 0) {
        return CompletableFuture.completedFuture(
            new SelectedCard(method, call, SendCondition.NONE));
      }
      return isSaved
          ? selectCardToSave(card, call)
          : readCustomer(merchant, customerReference)
              .thenApply(_ -> new SelectedCard(method, call, SendCondition.NONE));
    }

    CompletableFuture<SelectedCard> selectStoredCard(ObjectId id) {
      return resolver
          .resolveQuickly(merchant, id, customerReference)
          .thenCompose(card -> {
            AuthorizeCall call = createCall(card);
            return customerReference != 0 && StoredCards.savesCard(usage, card.method().details())
                ? selectCardToSave(card, call)
                : CompletableFuture.completedFuture(
                    new SelectedCard(card.method(), call, confirmReads(id, card)));
          });
    }

    /** The commits of the binding and the pending save confirm the reads. */
    private CompletableFuture<SelectedCard> selectCardToSave(
        CardResolver.UsableCard card, AuthorizeCall call) {
      return readCustomer(merchant, customerReference)
          .thenApply(records -> {
            SavedCards.requireCapacity(records);
            return new SelectedCard(
                card.method(),
                call,
                new SaveCondition(
                    merchant, customerReference, card, calls.identifyRequest(submission)));
          });
    }

    /** After a change of leaders the card is resolved again, by confirmed reads. */
    private SendCondition confirmReads(ObjectId id, CardResolver.UsableCard card) {
      if (!format.hasFormat4() && card.reads().stream().allMatch(read -> read.term() == 0)) {
        return SendCondition.NONE;
      }
      CompletableFuture<Boolean> isCurrent = CompletableFuture.completedFuture(true);
      for (CardResolver.UnconfirmedRead read : card.reads()) {
        isCurrent =
            isCurrent.thenCombine(
                store.confirmTerm(read.reference(), read.term()), Boolean::logicalAnd);
      }
      CompletableFuture<Boolean> confirmation = isCurrent;
      return onDecided ->
          reportDecision(
              confirmation.thenCompose(isConfirmed ->
                  isConfirmed
                      ? CompletableFuture.completedFuture(card)
                      : resolver.resolveCard(
                          merchant, id, customerReference, /* isConfirmed= */ true)),
              onDecided);
    }

    private AuthorizeCall createCall(CardResolver.UsableCard card) {
      AuthorizeCall.Builder call = card.method().createCall();
      if (authentication != null) {
        call.setThreeDSecure(authentication);
      }
      if (card.isAttached()) {
        call.getStoredCredentialBuilder()
            .setUsage(
                usage.getIsOffSession()
                    ? StoredCredential.Usage.MERCHANT_INITIATED
                    : StoredCredential.Usage.CUSTOMER_INITIATED)
            .setNetworkTransactionId(card.networkTransactionId());
      } else if (usage.getIsOffSession()) {
        throw ApiException.ofInvalidParameter(
            CardUsageParameters.OFF_SESSION,
            "it requires a customer, and a payment_method that is attached to that customer");
      } else if (StoredCards.savesCard(usage, card.method().details())) {
        call.getStoredCredentialBuilder().setUsage(StoredCredential.Usage.FIRST);
      }
      return call.build();
    }
  }

  /** A broken invariant in the send must halt the process, so that runs outside the future. */
  private void reportDecision(CompletableFuture<?> check, Consumer<Boolean> onDecided) {
    if (check.isDone()) {
      onDecided.accept(!check.isCompletedExceptionally());
    } else {
      var unused =
          check.whenComplete(
              (_, failure) -> scheduler.schedule(0, () -> onDecided.accept(failure == null)));
    }
  }

  /** Sends a payment once its pending save has committed, and then completes that. */
  private final class SaveCondition implements SendCondition {
    private final Merchant merchant;
    private final long customerReference;
    private final long cardReference;
    private final boolean isBound;
    private final PendingSave save;
    private final Cancellable timer;
    private @Nullable CompletableFuture<Void> request;

    SaveCondition(
        Merchant merchant, long customerReference, CardResolver.UsableCard card, PendingSave save) {
      this.merchant = merchant;
      this.customerReference = customerReference;
      this.cardReference = card.method().details().getStoredReference();
      this.isBound = card.isBound();
      this.save = save;
      this.timer =
          scheduler.schedule(
              SAVE_DELAY_NANOS,
              () -> {
                var unused = requestSave();
              });
    }

    @Override
    public void awaitDecision(Consumer<Boolean> onDecided) {
      reportDecision(requestSave(), onDecided);
    }

    @Override
    public void handleResult(SubmissionResult result) {
      timer.cancel();
      OperationView view =
          switch (result) {
            case SubmissionResult.Completed completed -> completed.view();
            case SubmissionResult.Pending pending -> pending.view();
            case SubmissionResult.Rejected _, SubmissionResult.Unavailable _ -> null;
          };
      if (request != null && view != null) {
        var unused =
            request.whenComplete((_, _) ->
                savedCards.followUpSave(merchant, customerReference, save, view.getOperation()));
      }
    }

    private CompletableFuture<Void> requestSave() {
      if (request == null) {
        request = savedCards.requestSave(merchant, customerReference, cardReference, isBound, save);
      }
      return request;
    }
  }
}
