package dev.lantern.gateway.api;

import dev.lantern.common.runtime.Scheduler;
import dev.lantern.gateway.card.CardCipher;
import dev.lantern.gateway.card.LookupHasher;
import dev.lantern.gateway.objects.CustomerWriter;
import dev.lantern.gateway.objects.PersonalData;

/** What the endpoints of one loop share to serve customers and their cards. */
record CustomerServices(
    Scheduler scheduler,
    ApiFormat format,
    boolean isLiveMode,
    CustomerCalls calls,
    CustomerStore store,
    StoredCards cards,
    SavedCards savedCards,
    CardResolver resolver,
    DataEraser eraser,
    PersonalData personalData,
    LookupHasher hasher,
    CustomerWriter writer) {

  static CustomerServices create(
      Scheduler scheduler,
      ApiSettings settings,
      ApiFormat format,
      SubmissionService submissions,
      CustomerStore store) {
    CardCipher cipher = new CardCipher(settings.cardKeys());
    LookupHasher hasher = new LookupHasher(settings.fingerprintKey());
    PersonalData personalData = new PersonalData(cipher);
    CustomerWriter writer = new CustomerWriter(settings.isLiveMode(), personalData);
    StoredCards cards = new StoredCards(store, cipher, hasher);
    SavedCards savedCards = new SavedCards(scheduler, store, cards, personalData);
    return new CustomerServices(
        scheduler,
        format,
        settings.isLiveMode(),
        new CustomerCalls(scheduler, submissions, store, format, writer),
        store,
        cards,
        savedCards,
        new CardResolver(store, cards, savedCards, personalData),
        new DataEraser(
            store, cards, savedCards, personalData, format, settings.paymentShardCount()),
        personalData,
        hasher,
        writer);
  }

  /** Adds the routes of Customers, saved cards, SetupIntents and redaction jobs. */
  void addRoutes(Router router, OperationStore operations, KeptCvcs cvcs) {
    CardVerifier verifier = new CardVerifier(this, cvcs);
    new CustomerEndpoints(this, verifier, operations).addRoutes(router);
    new SavedCardEndpoints(this, verifier).addRoutes(router);
    new SetupIntentEndpoints(this, verifier, operations).addRoutes(router);
    new RedactionJobEndpoints(this).addRoutes(router);
  }
}
