package dev.lantern.gateway.api;

import com.google.protobuf.ByteString;
import dev.lantern.gateway.api.OperationStore.ObjectId;
import dev.lantern.gateway.objects.CustomerWriter;
import dev.lantern.gateway.objects.ObjectType;
import dev.lantern.gateway.objects.PaymentMethodIds;
import dev.lantern.gateway.objects.PersonalData;
import dev.lantern.gateway.parameters.Parameters;
import dev.lantern.gateway.proto.FutureUsage;
import dev.lantern.gateway.proto.ObjectDetails;
import dev.lantern.gateway.proto.PaymentMethodDetails;
import dev.lantern.gateway.proto.SetupDetails;
import dev.lantern.gateway.request.ApiException;
import dev.lantern.gateway.validation.CardUsageParameters;
import dev.lantern.gateway.validation.Expansions;
import dev.lantern.gateway.validation.SetupParameters;
import dev.lantern.payments.acquirer.proto.AcquirerResult;
import dev.lantern.payments.acquirer.proto.AuthorizeCall;
import dev.lantern.payments.acquirer.proto.ThreeDSecure;
import dev.lantern.payments.merchants.Merchant;
import dev.lantern.payments.operation.CustomerChanges;
import dev.lantern.payments.proto.CustomerChange;
import dev.lantern.payments.proto.CustomerIndex;
import dev.lantern.payments.proto.CustomerRecords;
import dev.lantern.payments.proto.Operation;
import dev.lantern.payments.proto.PendingSave;
import dev.lantern.payments.proto.ReadCustomer;
import java.nio.charset.StandardCharsets;
import java.security.MessageDigest;
import java.security.SecureRandom;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The endpoints of SetupIntents, which verify a card and save it without a payment. */
final class SetupIntentEndpoints {
  private static final List<String> EXPANDABLE_PATHS = List.of(Expansions.PAYMENT_METHOD);
  private static final List<String> CANCELLATION_REASONS =
      List.of("abandoned", "duplicate", "requested_by_customer");

  /** Bounds the cards that the holder of one client_secret can test. */
  private static final int MAX_BROWSER_ATTEMPT_COUNT = 10;

  /** What one confirmation keeps while conflicts repeat its flow. */
  private static final class Confirmation {
    /** A second verification would lack the CVC that the first one has used up. */
    private final Map<Long, CompletableFuture<AcquirerResult>> resultsByCard = new HashMap<>();

    /** Derives the failure from the latest change. A decline can have erased the card. */
    private @Nullable Function<Operation, CompletableFuture<Operation>> failureFactory;

    private boolean isCounted;
  }

  private final CustomerServices services;
  private final CustomerCalls calls;
  private final CustomerStore store;
  private final PersonalData personalData;
  private final CardVerifier verifier;
  private final OperationStore operations;
  private final SecureRandom random = new SecureRandom();

  SetupIntentEndpoints(
      CustomerServices services, CardVerifier verifier, OperationStore operations) {
    this.services = services;
    this.calls = services.calls();
    this.store = services.store();
    this.personalData = services.personalData();
    this.verifier = verifier;
    this.operations = operations;
  }

  void addRoutes(Router router) {
    calls.addRoute(router, "POST", "/v1/setup_intents", this::createSetup);
    calls.addRoute(router, "GET", "/v1/setup_intents", this::listSetups);
    calls.addRoute(router, "GET", "/v1/setup_intents/{id}", this::retrieveSetup);
    calls.addRoute(router, "POST", "/v1/setup_intents/{id}", this::updateSetup);
    calls.addRoute(router, "POST", "/v1/setup_intents/{id}/confirm", this::confirmSetup);
    calls.addRoute(router, "POST", "/v1/setup_intents/{id}/cancel", this::cancelSetup);
  }

  private void createSetup(ApiCall call) {
    Parameters parameters = call.getParameters();
    boolean isConfirmed = parameters.getFlag("confirm");
    SetupParameters.validateCreation(parameters);
    OperationRequest request = createRequest(call);
    Operation.Builder creation =
        CustomerStore.createChange(
            0, CustomerChange.newBuilder().setType(CustomerChange.Type.SETUP_CREATED));
    SetupDetails empty =
        SetupDetails.newBuilder()
            .setClientSecretSuffix(PaymentMethodIds.generateSecret(random))
            .setUsage(CardUsageParameters.parseUsage(parameters, "usage", FutureUsage.OFF_SESSION))
            .build();
    CustomerCalls.ChangeFlow flow = () -> applyParameters(request, creation.clone(), empty);
    if (!isConfirmed) {
      calls.serveChange(request, calls.skipIfRepeated(request, flow));
      return;
    }
    Merchant merchant = call.getMerchant();
    ByteString stepName = calls.createStepName(request, "setup");
    serveConfirmation(
        request,
        () ->
            flow.prepareChange()
                .thenCompose(change -> store.submitStep(merchant, change.toBuilder(), stepName))
                .thenCompose(created ->
                    readOpenSetup(
                        call,
                        new ObjectId(
                            ObjectType.SETUP_INTENT,
                            ObjectType.SETUP_INTENT.formatId(created.getReference()),
                            null))));
  }

  private void updateSetup(ApiCall call) {
    SetupParameters.validateUpdate(call.getParameters());
    OperationRequest request = createRequest(call);
    calls.serveChange(
        request,
        calls.skipIfRepeated(
            request,
            () ->
                readOpenSetup(call, getPathId(call))
                    .thenCompose(latest ->
                        applyParameters(
                            request,
                            CustomerStore.createNextChange(
                                latest, CustomerChange.Type.SETUP_UPDATED),
                            personalData.readSetup(latest)))));
  }

  private void confirmSetup(ApiCall call) {
    SetupParameters.validateConfirmation(call.getParameters());
    serveConfirmation(createRequest(call), () -> readOpenSetup(call, getPathId(call)));
  }

  private void cancelSetup(ApiCall call) {
    String reason =
        call.getParameters()
            .requireKnownKeys(Set.of("cancellation_reason", "expand"))
            .findChoice("cancellation_reason", CANCELLATION_REASONS);
    calls.serveChange(
        createRequest(call),
        () ->
            readOpenSetup(call, getPathId(call))
                .thenApply(latest ->
                    setContent(
                        CustomerStore.createNextChange(latest, CustomerChange.Type.SETUP_CANCELED),
                        personalData.readSetup(latest).toBuilder()
                            .setCancellationReason(Objects.requireNonNullElse(reason, "")))));
  }

  private void retrieveSetup(ApiCall call) {
    Parameters parameters =
        call.getParameters().requireKnownKeys(Set.of("expand", SetupParameters.CLIENT_SECRET));
    calls.respondWithObject(
        call,
        readSetup(call, getPathId(call)),
        Expansions.parseExpansions(parameters, EXPANDABLE_PATHS));
  }

  private void listSetups(ApiCall call) {
    Expansions expansions = Expansions.parseItemExpansions(call.getParameters(), EXPANDABLE_PATHS);
    new ListQuery(
            operations,
            call,
            ObjectType.SETUP_INTENT,
            Set.of(CardUsageParameters.CUSTOMER, "expand"),
            (json, view) -> services.writer().writeResult(json, view.getLatestChange(), expansions))
        .respondWithIndex(
            CustomerIndex.newBuilder()
                .setHasSetupIntents(true)
                .setFilter(CardUsageParameters.parseCustomer(call.getParameters())));
  }

  /** Completes {@code change} with the request's customer, card, description and metadata. */
  private CompletableFuture<Operation> applyParameters(
      OperationRequest request, Operation.Builder change, SetupDetails previous) {
    Parameters parameters = request.call().getParameters();
    SetupDetails.Builder setup = SetupParameters.mergeSetup(parameters, previous);
    if (parameters.containsKey(CardUsageParameters.CUSTOMER)) {
      change
          .getCustomerChangeBuilder()
          .setCustomerReference(CardUsageParameters.parseCustomer(parameters));
    }
    long customerReference = change.getCustomerChange().getCustomerReference();
    if (parameters.getFlag("confirm") || SetupParameters.namesCard(parameters)) {
      return resolveCard(request, customerReference, "")
          .thenApply(card -> setContent(change, setup.setMethod(card.method().details())));
    }
    return readCustomer(request.call().getMerchant(), customerReference)
        .thenApply(_ -> setContent(change, setup));
  }

  /**
   * Resolves the request's card, or {@code fallbackId}, and keeps the request's CVC with it. A card
   * from payment_method_data is bound to the customer, whose redaction then finds it.
   */
  private CompletableFuture<CardResolver.UsableCard> resolveCard(
      OperationRequest request, long customerReference, String fallbackId) {
    String id =
        Objects.requireNonNullElse(
            request.call().getParameters().findText(StoredCards.ID_PARAMETER), fallbackId);
    return verifier
        .storeNewCard(
            request, new ObjectId(ObjectType.PAYMENT_METHOD, id, StoredCards.ID_PARAMETER))
        .thenCompose(named ->
            services
                .resolver()
                .resolveCard(
                    request.call().getMerchant(),
                    named.id(),
                    customerReference,
                    /* isConfirmed= */ true)
                .thenApply(card -> card.withCvc(named.cvc())))
        .thenCompose(card ->
            request.call().getParameters().findObject("payment_method_data") == null
                ? CompletableFuture.completedFuture(card)
                : bindCard(request, card, customerReference));
  }

  /** Does nothing if {@code card} is bound, or if {@code customerReference} is 0. */
  private CompletableFuture<CardResolver.UsableCard> bindCard(
      OperationRequest request, CardResolver.UsableCard card, long customerReference) {
    if (card.isBound() || customerReference == 0) {
      return CompletableFuture.completedFuture(card);
    }
    return services
        .savedCards()
        .bindCard(
            request.call().getMerchant(),
            customerReference,
            card.method().details().getStoredReference())
        .thenApply(_ -> card.withBinding());
  }

  /** Completes with empty records for the reference 0. */
  private CompletableFuture<CustomerRecords> readCustomer(Merchant merchant, long reference) {
    if (reference == 0) {
      return CompletableFuture.completedFuture(CustomerRecords.getDefaultInstance());
    }
    return services
        .savedCards()
        .readCompleteRecords(merchant, reference, 0)
        .thenApply(records -> {
          SavedCards.requireCustomer(records, SavedCards.getCustomerParameter(reference));
          return records;
        });
  }

  /** {@code setupReader} completes with the latest change of the SetupIntent to confirm. */
  private void serveConfirmation(OperationRequest request, CustomerCalls.ChangeFlow setupReader) {
    Merchant merchant = request.call().getMerchant();
    PendingSave save = calls.identifyRequest(request);
    Confirmation confirmation = new Confirmation();
    CustomerCalls.ChangeFlow flow =
        () ->
            countBrowserAttempt(request, confirmation, setupReader)
                .thenCompose(_ -> setupReader.prepareChange())
                .thenCompose(latest -> verifyCard(request, confirmation, latest));
    calls.respondWithChange(
        request,
        calls
            .commitChange(request, calls.skipIfRepeated(request, flow))
            .thenApply(completed -> {
              Operation change = completed.view().getOperation();
              long customerReference = change.getCustomerChange().getCustomerReference();
              if (customerReference != 0
                  && !completed.isReplay()
                  && CustomerChanges.hasType(change, CustomerChange.Type.SETUP_SUCCEEDED)) {
                services.savedCards().followUpSave(merchant, customerReference, save, change);
              }
              return completed;
            }));
  }

  /** The count commits before the issuer is called, so concurrent requests cannot exceed it. */
  private CompletableFuture<Void> countBrowserAttempt(
      OperationRequest request, Confirmation confirmation, CustomerCalls.ChangeFlow setupReader) {
    if (confirmation.isCounted
        || !request.call().getParameters().containsKey(SetupParameters.CLIENT_SECRET)) {
      return CompletableFuture.completedFuture(null);
    }
    return setupReader
        .prepareChange()
        .thenCompose(latest ->
            store.submitStep(
                request.call().getMerchant(),
                createAttemptCount(latest).toBuilder(),
                calls.createStepName(request, "attempt")))
        .thenRun(() -> confirmation.isCounted = true);
  }

  private Operation createAttemptCount(Operation latest) {
    SetupDetails setup = personalData.readSetup(latest);
    if (setup.getBrowserAttemptCount() >= MAX_BROWSER_ATTEMPT_COUNT) {
      throw ApiException.ofInvalidRequest("This SetupIntent has been tried too often. Start again.")
          .withCode("setup_intent_setup_attempt_expired");
    }
    return setContent(
        CustomerStore.createNextChange(latest, CustomerChange.Type.SETUP_UPDATED),
        setup.toBuilder()
            .clearDeclinedMethod()
            .setBrowserAttemptCount(setup.getBrowserAttemptCount() + 1));
  }

  private CompletableFuture<Operation> verifyCard(
      OperationRequest request, Confirmation confirmation, Operation latest) {
    if (confirmation.failureFactory != null) {
      return confirmation.failureFactory.apply(latest);
    }
    Merchant merchant = request.call().getMerchant();
    SetupDetails setup = personalData.readSetup(latest);
    long customerReference = latest.getCustomerChange().getCustomerReference();
    String storedId = setup.hasMethod() ? PaymentMethodIds.formatId(setup.getMethod()) : "";
    return resolveCard(request, customerReference, storedId)
        .thenCombine(
            readCustomer(merchant, customerReference),
            (card, records) -> {
              if (!card.isAttached()) {
                SavedCards.requireCapacity(records);
              }
              return card;
            })
        // Each repetition binds, because the customer can have been set during the verification.
        .thenCompose(card -> bindCard(request, card, customerReference))
        .thenCompose(card -> {
          AuthorizeCall.Builder call = card.method().createCall();
          if (CardUsageParameters.parseThreeDSecure(request.call().getParameters())
              instanceof ThreeDSecure authentication) {
            call.setThreeDSecure(authentication);
          }
          PaymentMethodDetails method = card.method().details();
          return confirmation
              .resultsByCard
              .computeIfAbsent(
                  method.getStoredReference(), _ -> verifier.verifyCard(merchant, method, call))
              .thenCompose(result -> {
                if (result.getStatus() == AcquirerResult.Status.APPROVED) {
                  return prepareSuccess(request, latest, card, result);
                }
                confirmation.failureFactory =
                    current -> prepareFailure(request, current, card, result);
                return CompletableFuture.completedFuture(createFailure(latest, card, result));
              });
        });
  }

  private CompletableFuture<Operation> prepareSuccess(
      OperationRequest request,
      Operation latest,
      CardResolver.UsableCard card,
      AcquirerResult approval) {
    long customerReference = latest.getCustomerChange().getCustomerReference();
    PaymentMethodDetails method = card.method().details();
    Operation success =
        setContent(
            CustomerStore.createNextChange(latest, CustomerChange.Type.SETUP_SUCCEEDED),
            personalData.readSetup(latest).toBuilder()
                .setMethod(method.toBuilder().setCustomerReference(customerReference))
                .clearDeclinedMethod()
                .setNetworkTransactionId(approval.getNetworkTransactionId()));
    if (customerReference == 0 || card.isAttached()) {
      return CompletableFuture.completedFuture(success);
    }
    return services
        .savedCards()
        .requestSave(
            request.call().getMerchant(),
            customerReference,
            method.getStoredReference(),
            card.isBound(),
            calls.identifyRequest(request))
        .thenApply(_ -> success);
  }

  /**
   * The decline stands even if {@code card} can no longer be bound to the customer of {@code
   * latest}.
   */
  private CompletableFuture<Operation> prepareFailure(
      OperationRequest request,
      Operation latest,
      CardResolver.UsableCard card,
      AcquirerResult decline) {
    return bindCard(request, card, latest.getCustomerChange().getCustomerReference())
        .exceptionallyCompose(failure ->
            CustomerStore.getCause(failure) instanceof ApiException
                ? CompletableFuture.completedFuture(card)
                : CompletableFuture.failedFuture(failure))
        .thenApply(_ -> createFailure(latest, card, decline));
  }

  private Operation createFailure(
      Operation latest, CardResolver.UsableCard card, AcquirerResult decline) {
    PaymentMethodDetails method = card.method().details();
    // An error is rendered without the cipher, and its code depends on the brand.
    ObjectDetails.Builder details = ObjectDetails.newBuilder();
    details.getPaymentMethodBuilder().setBrand(method.getBrand());
    Operation.Builder change =
        CustomerStore.createNextChange(latest, CustomerChange.Type.SETUP_FAILED)
            .setDetails(details.build().toByteString());
    change
        .getCustomerChangeBuilder()
        .getDeclineBuilder()
        .setDeclineReason(decline.getDeclineReason())
        .setNetworkDecline(decline.getNetworkDecline());
    return setContent(
        change, personalData.readSetup(latest).toBuilder().clearMethod().setDeclinedMethod(method));
  }

  private CompletableFuture<Operation> readSetup(ApiCall call, ObjectId id) {
    return store
        .readRecords(call.getMerchant(), ReadCustomer.newBuilder().setReference(id.getReference()))
        .thenApply(records -> {
          if (!CustomerChanges.isSetup(records.getObject())
              || hasWrongSecret(call, records.getObject())) {
            throw id.createMissingError();
          }
          return records.getObject();
        });
  }

  private CompletableFuture<Operation> readOpenSetup(ApiCall call, ObjectId id) {
    return readSetup(call, id)
        .thenApply(latest -> {
          if (!CustomerChanges.isOpenSetup(latest)) {
            String status = CustomerWriter.getSetupStatus(latest, personalData.readSetup(latest));
            throw ApiException.ofInvalidRequest(
                    "The SetupIntent has the status " + status + ", so it cannot change.")
                .withCode("setup_intent_unexpected_state");
          }
          return latest;
        });
  }

  private boolean hasWrongSecret(ApiCall call, Operation latest) {
    if (!(call.getParameters().findText(SetupParameters.CLIENT_SECRET) instanceof String secret)) {
      return false;
    }
    SetupDetails setup = personalData.readSetup(latest);
    // A redaction erases the secret.
    return setup.getClientSecretSuffix().isEmpty()
        || !MessageDigest.isEqual(
            secret.getBytes(StandardCharsets.UTF_8),
            CustomerWriter.formatClientSecret(latest, setup).getBytes(StandardCharsets.UTF_8));
  }

  private Operation setContent(Operation.Builder change, SetupDetails.Builder setup) {
    return change.setEncryptedCard(personalData.encryptContent(setup.build())).build();
  }

  private OperationRequest createRequest(ApiCall call) {
    return calls.createRequest(
        call,
        ObjectType.SETUP_INTENT,
        Expansions.parseExpansions(call.getParameters(), EXPANDABLE_PATHS));
  }

  private static ObjectId getPathId(ApiCall call) {
    return ObjectId.fromPath(ObjectType.SETUP_INTENT, call);
  }
}
