package dev.lantern.gateway.api;

import dev.lantern.gateway.api.OperationStore.ObjectId;
import dev.lantern.gateway.objects.ObjectType;
import dev.lantern.gateway.objects.PaymentMethodWriter;
import dev.lantern.gateway.objects.PersonalData;
import dev.lantern.gateway.parameters.Parameters;
import dev.lantern.gateway.proto.PaymentMethodDetails;
import dev.lantern.gateway.proto.SavedCard;
import dev.lantern.gateway.validation.CardUsageParameters;
import dev.lantern.gateway.validation.CustomerParameters;
import dev.lantern.gateway.validation.Expansions;
import dev.lantern.payments.merchants.Merchant;
import dev.lantern.payments.operation.CustomerChanges;
import dev.lantern.payments.proto.CustomerChange;
import dev.lantern.payments.proto.CustomerRecords;
import dev.lantern.payments.proto.Operation;
import dev.lantern.payments.proto.ReadCustomer;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/** The endpoints that attach, detach, update, retrieve and list PaymentMethods. */
final class SavedCardEndpoints {
  private static final Set<String> LIST_KEYS =
      Set.of("type", "limit", "starting_after", "ending_before");

  private final CustomerServices services;
  private final CustomerCalls calls;
  private final SavedCards savedCards;
  private final PersonalData personalData;
  private final CardVerifier verifier;
  private final PaymentMethodWriter writer;

  SavedCardEndpoints(CustomerServices services, CardVerifier verifier) {
    this.services = services;
    this.calls = services.calls();
    this.savedCards = services.savedCards();
    this.personalData = services.personalData();
    this.verifier = verifier;
    this.writer = new PaymentMethodWriter(services.isLiveMode());
  }

  void addRoutes(Router router) {
    calls.addRoute(router, "POST", "/v1/payment_methods/{id}/attach", this::attachCard);
    calls.addRoute(router, "POST", "/v1/payment_methods/{id}/detach", this::detachCard);
    calls.addRoute(router, "POST", "/v1/payment_methods/{id}", this::updateCard);
    calls.addRoute(router, "GET", "/v1/payment_methods", this::listByParameter);
    calls.addRoute(router, "GET", "/v1/customers/{id}/payment_methods", this::listByPath);
    router.addRoute("GET", "/v1/payment_methods/{id}", this::retrieveCard);
  }

  private void attachCard(ApiCall call) {
    Parameters parameters =
        call.getParameters().requireKnownKeys(Set.of(CardUsageParameters.CUSTOMER));
    parameters.requireText(CardUsageParameters.CUSTOMER);
    long customerReference = CardUsageParameters.parseCustomer(parameters);
    Merchant merchant = call.getMerchant();
    OperationRequest request = createRequest(call);
    calls.serveChange(
        request,
        calls.skipIfRepeated(
            request,
            () ->
                verifier
                    .storeNewCard(request, getPathId(call))
                    .thenCompose(named ->
                        services.cards().findCard(merchant, named.id(), /* isConfirmed= */ true))
                    .thenCompose(card -> prepareAttachment(merchant, card, customerReference))));
  }

  private CompletableFuture<Operation> prepareAttachment(
      Merchant merchant, StoredCards.StoredCard card, long customerReference) {
    return savedCards
        .readCompleteRecords(merchant, customerReference, card.getReference())
        .thenCompose(records -> {
          SavedCards.requireCustomer(records, SavedCards.getCustomerParameter(customerReference));
          if (CustomerChanges.isAttachedCard(records.getCard())) {
            return CompletableFuture.completedFuture(records.getCard());
          }
          if (records.hasCard()) {
            throw SavedCards.createDetachedError();
          }
          SavedCards.requireCapacity(records);
          return verifier
              .verifyAttachment(merchant, card, customerReference)
              .thenCompose(
                  verified -> verifier.prepareAttachment(merchant, verified, customerReference))
              .thenApply(Operation.Builder::build);
        });
  }

  private void detachCard(ApiCall call) {
    call.getParameters().requireKnownKeys(Set.of());
    OperationRequest request = createRequest(call);
    calls.serveErasure(
        request,
        calls.skipIfRepeated(
            request,
            () ->
                readAttachedCard(
                        call, services.cards().findCardToErase(call.getMerchant(), getPathId(call)))
                    .thenCompose(
                        card -> services.eraser().prepareDetachment(call.getMerchant(), card))));
  }

  private void updateCard(ApiCall call) {
    calls.serveChange(
        createRequest(call),
        () ->
            readAttachedCard(
                    call,
                    services
                        .cards()
                        .findCard(call.getMerchant(), getPathId(call), /* isConfirmed= */ true))
                .thenApply(latest -> {
                  SavedCard card = personalData.readCard(latest);
                  PaymentMethodDetails method =
                      CustomerParameters.mergeMethod(
                          call.getParameters(),
                          card.getMethod(),
                          services.scheduler().getWallClockMillis());
                  return CustomerStore.createNextChange(latest, CustomerChange.Type.CARD_UPDATED)
                      .setEncryptedCard(
                          personalData.encryptContent(card.toBuilder().setMethod(method).build()))
                      .build();
                }));
  }

  /** Completes with the latest change of the card in the path. */
  private CompletableFuture<Operation> readAttachedCard(
      ApiCall call, CompletableFuture<StoredCards.StoredCard> pathCard) {
    return pathCard
        .thenCompose(card -> readOwner(call.getMerchant(), card))
        .thenApply(records -> {
          if (!CustomerChanges.isAttachedCard(records.getCard())) {
            throw SavedCards.createStateError("it is not attached to a customer");
          }
          return records.getCard();
        });
  }

  private void retrieveCard(ApiCall call) {
    call.getParameters().requireKnownKeys(Set.of());
    Merchant merchant = call.getMerchant();
    CustomerCalls.continueCall(
        call,
        services
            .cards()
            .findCard(merchant, getPathId(call), /* isConfirmed= */ true)
            .thenCompose(card ->
                readOwner(merchant, card)
                    .thenApply(records ->
                        records.hasCard()
                            ? personalData.readCard(records.getCard()).getMethod()
                            : card.method())),
        method -> call.respondWithObject(json -> writer.writePaymentMethod(json, method)));
  }

  private CompletableFuture<CustomerRecords> readOwner(
      Merchant merchant, StoredCards.StoredCard card) {
    return card.ownerReference() == 0
        ? CompletableFuture.completedFuture(CustomerRecords.getDefaultInstance())
        : savedCards.readCompleteRecords(merchant, card.ownerReference(), card.getReference());
  }

  private void listByParameter(ApiCall call) {
    Set<String> keys = new HashSet<>(LIST_KEYS);
    keys.add(CardUsageParameters.CUSTOMER);
    String id =
        call.getParameters().requireKnownKeys(keys).requireText(CardUsageParameters.CUSTOMER);
    listCards(call, new ObjectId(ObjectType.CUSTOMER, id, CardUsageParameters.CUSTOMER));
  }

  private void listByPath(ApiCall call) {
    call.getParameters().requireKnownKeys(LIST_KEYS);
    listCards(call, ObjectId.fromPath(ObjectType.CUSTOMER, call));
  }

  private void listCards(ApiCall call, ObjectId customerId) {
    ListParameters page =
        new ListParameters(
            call, ObjectType.PAYMENT_METHOD, Set.of("type", CardUsageParameters.CUSTOMER));
    int limit = page.getQuery().getLimit();
    String type = call.getParameters().findText("type");
    long customerReference = customerId.getReference();
    CustomerCalls.continueCall(
        call,
        savedCards.readCompleteRecords(call.getMerchant(), customerReference, 0),
        records -> {
          SavedCards.requireCustomer(records, customerId);
          List<Long> following =
              type == null || type.equals("card") ? selectFollowing(records, page) : List.of();
          CustomerCalls.continueCall(
              call,
              services
                  .store()
                  .readRecords(
                      call.getMerchant(),
                      ReadCustomer.newBuilder()
                          .setReference(customerReference)
                          .addAllListedReferences(following.stream().limit(limit).toList())),
              listed ->
                  ListQuery.respondWithList(
                      call,
                      page.getQuery().getOldestFirst()
                          ? listed.getListedCardsList().reversed()
                          : listed.getListedCardsList(),
                      listed.getHasMore() || following.size() > limit,
                      (json, card) ->
                          writer.writePaymentMethod(
                              json, personalData.readCard(card).getMethod())));
        });
  }

  /**
   * Returns the cards after the cursor, in the direction of paging. A client that detaches each
   * card that it lists has a cursor that is gone, and then continues with the remaining ones.
   */
  private static List<Long> selectFollowing(CustomerRecords records, ListParameters page) {
    List<Long> oldestFirst = records.getCards().getCardReferencesList();
    List<Long> references = page.getQuery().getOldestFirst() ? oldestFirst : oldestFirst.reversed();
    ObjectId cursorId = page.getCursorId();
    int cursorIndex = cursorId == null ? -1 : references.indexOf(cursorId.getReference());
    return references.subList(cursorIndex + 1, references.size());
  }

  private OperationRequest createRequest(ApiCall call) {
    return calls.createRequest(call, ObjectType.PAYMENT_METHOD, Expansions.NONE);
  }

  private static ObjectId getPathId(ApiCall call) {
    return ObjectId.fromPath(ObjectType.PAYMENT_METHOD, call);
  }
}
