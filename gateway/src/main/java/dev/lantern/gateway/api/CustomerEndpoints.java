package dev.lantern.gateway.api;

import dev.lantern.gateway.api.OperationStore.ObjectId;
import dev.lantern.gateway.objects.ObjectType;
import dev.lantern.gateway.objects.PaymentMethodIds;
import dev.lantern.gateway.parameters.Parameters;
import dev.lantern.gateway.proto.CustomerDetails;
import dev.lantern.gateway.request.ApiException;
import dev.lantern.gateway.validation.CustomerParameters;
import dev.lantern.gateway.validation.Expansions;
import dev.lantern.payments.merchants.Merchant;
import dev.lantern.payments.operation.CustomerChanges;
import dev.lantern.payments.proto.CustomerChange;
import dev.lantern.payments.proto.CustomerIndex;
import dev.lantern.payments.proto.CustomerRecords;
import dev.lantern.payments.proto.Operation;
import dev.lantern.payments.proto.ReadCustomer;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The endpoints of Customers. */
final class CustomerEndpoints {
  private static final Set<String> CREATION_KEYS =
      Stream.concat(CustomerParameters.KEYS.stream(), Stream.of(StoredCards.ID_PARAMETER))
          .collect(Collectors.toUnmodifiableSet());
  private static final String DEFAULT_METHOD_NAME =
      CustomerParameters.INVOICE_SETTINGS + "[" + CustomerParameters.DEFAULT_METHOD + "]";

  private final CustomerServices services;
  private final CustomerCalls calls;
  private final CustomerStore store;
  private final CardVerifier verifier;
  private final OperationStore operations;

  CustomerEndpoints(CustomerServices services, CardVerifier verifier, OperationStore operations) {
    this.services = services;
    this.calls = services.calls();
    this.store = services.store();
    this.verifier = verifier;
    this.operations = operations;
  }

  void addRoutes(Router router) {
    calls.addRoute(router, "POST", "/v1/customers", this::createCustomer);
    calls.addRoute(router, "GET", "/v1/customers", this::listCustomers);
    calls.addRoute(router, "GET", "/v1/customers/{id}", this::retrieveCustomer);
    calls.addRoute(router, "POST", "/v1/customers/{id}", this::updateCustomer);
    calls.addRoute(router, "DELETE", "/v1/customers/{id}", this::deleteCustomer);
  }

  private void createCustomer(ApiCall call) {
    Parameters parameters = call.getParameters().requireKnownKeys(CREATION_KEYS);
    CustomerDetails customer =
        CustomerParameters.mergeCustomer(parameters, CustomerDetails.getDefaultInstance());
    String methodId = Objects.requireNonNullElse(parameters.findText(StoredCards.ID_PARAMETER), "");
    String defaultId = customer.getDefaultPaymentMethodId();
    if (!defaultId.isEmpty() && !defaultId.equals(methodId)) {
      throw createDefaultError();
    }
    OperationRequest request = calls.createRequest(call, ObjectType.CUSTOMER, Expansions.NONE);
    if (methodId.isEmpty()) {
      calls.serveChange(
          request, () -> CompletableFuture.completedFuture(createFirstChange(call, customer)));
    } else {
      new CreationWithCard(request, customer, methodId).serveRequest();
    }
  }

  private Operation createFirstChange(ApiCall call, CustomerDetails customer) {
    return setContent(
        call,
        CustomerStore.createChange(
            0, CustomerChange.newBuilder().setType(CustomerChange.Type.CUSTOMER_CREATED)),
        customer);
  }

  private void retrieveCustomer(ApiCall call) {
    call.getParameters().requireKnownKeys(Set.of());
    ObjectId id = ObjectId.fromPath(ObjectType.CUSTOMER, call);
    calls.respondWithObject(
        call,
        readCustomer(call, id)
            .thenApply(records ->
                CustomerChanges.hasType(records.getObject(), CustomerChange.Type.CUSTOMER_DELETED)
                    ? records.getObject()
                    : SavedCards.requireCustomer(records, id)),
        Expansions.NONE);
  }

  private void updateCustomer(ApiCall call) {
    Parameters parameters = call.getParameters().requireKnownKeys(CustomerParameters.KEYS);
    ObjectId id = ObjectId.fromPath(ObjectType.CUSTOMER, call);
    String defaultId =
        CustomerParameters.mergeCustomer(parameters, CustomerDetails.getDefaultInstance())
            .getDefaultPaymentMethodId();
    calls.serveChange(
        calls.createRequest(call, ObjectType.CUSTOMER, Expansions.NONE),
        () ->
            (defaultId.isEmpty() ? readCustomer(call, id) : readWithDefault(call, id, defaultId))
                .thenApply(records -> {
                  Operation latest = SavedCards.requireCustomer(records, id);
                  return setContent(
                      call,
                      CustomerStore.createNextChange(latest, CustomerChange.Type.CUSTOMER_UPDATED),
                      CustomerParameters.mergeCustomer(
                          parameters, services.personalData().readCustomer(latest)));
                }));
  }

  private void deleteCustomer(ApiCall call) {
    call.getParameters().requireKnownKeys(Set.of());
    ObjectId id = ObjectId.fromPath(ObjectType.CUSTOMER, call);
    Merchant merchant = call.getMerchant();
    DataEraser eraser = services.eraser();
    OperationRequest request = calls.createRequest(call, ObjectType.CUSTOMER, Expansions.NONE);
    CustomerCalls.ChangeFlow flow =
        () ->
            readCustomer(call, id)
                .thenCompose(records ->
                    eraser.prepareDeletion(merchant, SavedCards.requireCustomer(records, id)));
    // A concurrent request can have bound another card before the deletion.
    calls.respondWithChange(
        request,
        calls
            .commitChange(request, calls.skipIfRepeated(request, flow))
            .thenCompose(deleted ->
                eraser.eraseCardNumbers(merchant, id.getReference()).thenApply(_ -> deleted))
            .thenCompose(eraser.store()::awaitArchive));
  }

  private void listCustomers(ApiCall call) {
    String email =
        Objects.requireNonNullElse(call.getParameters().findText(CustomerParameters.EMAIL), "");
    long emailHash = services.hasher().hashEmail(call.getMerchant().number(), email);
    new ListQuery(
            operations,
            call,
            ObjectType.CUSTOMER,
            Set.of(CustomerParameters.EMAIL),
            (json, view) -> {
              Operation latest = view.getLatestChange();
              // It can have changed between the listing and the read.
              if (CustomerChanges.isActiveCustomer(latest)
                  && (emailHash == 0 || latest.getCustomerChange().getEmailHash() == emailHash)) {
                services.writer().writeResult(json, latest, Expansions.NONE);
              }
            })
        .respondWithIndex(CustomerIndex.newBuilder().setFilter(emailHash));
  }

  private CompletableFuture<CustomerRecords> readCustomer(ApiCall call, ObjectId id) {
    return store.readRecords(
        call.getMerchant(), ReadCustomer.newBuilder().setReference(id.getReference()));
  }

  private CompletableFuture<CustomerRecords> readWithDefault(
      ApiCall call, ObjectId id, String defaultId) {
    ObjectId cardId = new ObjectId(ObjectType.PAYMENT_METHOD, defaultId, DEFAULT_METHOD_NAME);
    return services
        .savedCards()
        .readCompleteRecords(call.getMerchant(), id.getReference(), cardId.getReference())
        .thenApply(records -> {
          SavedCards.requireCustomer(records, id);
          if (!CustomerChanges.isAttachedCard(records.getCard())
              || !PaymentMethodIds.matchesId(
                  services.personalData().readCard(records.getCard()).getMethod(), defaultId)) {
            throw createDefaultError();
          }
          return records;
        });
  }

  private Operation setContent(ApiCall call, Operation.Builder change, CustomerDetails customer) {
    String email = customer.getContact().getFieldsOrDefault(CustomerParameters.EMAIL, "");
    change
        .getCustomerChangeBuilder()
        .setEmailHash(services.hasher().hashEmail(call.getMerchant().number(), email))
        .setCardReference(
            ObjectType.PAYMENT_METHOD.parseId(customer.getDefaultPaymentMethodId()).orElse(0));
    return change.setEncryptedCard(services.personalData().encryptContent(customer)).build();
  }

  private static ApiException createDefaultError() {
    return ApiException.ofInvalidParameter(
        DEFAULT_METHOD_NAME, "it must be a payment method that is attached to the customer");
  }

  /**
   * Verifies the card, creates the customer and attaches the card. A repetition completes what is
   * missing, so no answer precedes the attachment.
   */
  private final class CreationWithCard {
    private final OperationRequest request;
    private final Merchant merchant;
    private final CustomerDetails customer;
    private final ObjectId namedId;
    private CardVerifier.@Nullable VerifiedCard verifiedCard;

    CreationWithCard(OperationRequest request, CustomerDetails customer, String methodId) {
      this.request = request;
      this.merchant = request.call().getMerchant();
      this.customer = customer;
      this.namedId = new ObjectId(ObjectType.PAYMENT_METHOD, methodId, StoredCards.ID_PARAMETER);
    }

    void serveRequest() {
      ApiCall call = request.call();
      calls.continueRequest(
          request,
          calls.commitChange(request, calls.skipIfRepeated(request, this::prepareCreation)),
          created ->
              CustomerCalls.continueCall(
                  call,
                  CustomerStore.repeatOnConflict(
                      () -> attachCardOrDelete(created.view().getOperation().getReference())),
                  _ -> call.respond(request.createResponse(created))));
    }

    private CompletableFuture<StoredCards.StoredCard> findCard() {
      return verifier
          .storeNewCard(request, namedId)
          .thenCompose(
              card -> services.cards().findCard(merchant, card.id(), /* isConfirmed= */ true));
    }

    private CompletableFuture<Operation> prepareCreation() {
      return findCard()
          .thenCompose(card -> verifier.verifyAttachment(merchant, card, 0))
          .thenApply(card -> {
            verifiedCard = card;
            CustomerDetails.Builder details = customer.toBuilder();
            if (!customer.getDefaultPaymentMethodId().isEmpty()) {
              details.setDefaultPaymentMethodId(PaymentMethodIds.formatId(card.method().details()));
            }
            return createFirstChange(request.call(), details.build());
          });
    }

    /** A binding is permanent, so no repetition can succeed once another customer has the card. */
    private CompletableFuture<Void> attachCardOrDelete(long customerReference) {
      return attachCard(customerReference)
          .exceptionallyCompose(failure ->
              findCard()
                  .thenCompose(card ->
                      card.ownerReference() != 0 && card.ownerReference() != customerReference
                          ? services.eraser().deleteCustomer(merchant, customerReference)
                          : CompletableFuture.completedFuture(null))
                  .thenCompose(_ -> CompletableFuture.failedFuture(failure)));
    }

    private CompletableFuture<Void> attachCard(long customerReference) {
      return findCard()
          .thenApply(card -> {
            SavedCards.requireOwner(card, customerReference);
            return card;
          })
          .thenCompose(card ->
              services
                  .savedCards()
                  .readCompleteRecords(merchant, customerReference, card.getReference())
                  .thenCompose(records ->
                      records.hasCard() || !CustomerChanges.isActiveCustomer(records.getObject())
                          ? CompletableFuture.completedFuture(null)
                          : commitAttachment(card, customerReference)));
    }

    private CompletableFuture<Void> commitAttachment(
        StoredCards.StoredCard card, long customerReference) {
      CompletableFuture<CardVerifier.VerifiedCard> verification =
          verifiedCard == null
              ? verifier.verifyAttachment(merchant, card, customerReference)
              : CompletableFuture.completedFuture(verifiedCard);
      return verification
          .thenCompose(
              verified -> verifier.prepareAttachment(merchant, verified, customerReference))
          .thenCompose(attachment -> store.submitStep(merchant, attachment))
          .thenAccept(_ -> {});
    }
  }
}
