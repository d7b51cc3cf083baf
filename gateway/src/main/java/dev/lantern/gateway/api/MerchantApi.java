package dev.lantern.gateway.api;

import dev.lantern.common.runtime.Scheduler;
import dev.lantern.gateway.admission.AdmissionController;
import dev.lantern.gateway.admission.AdmissionRequest;
import dev.lantern.gateway.admission.AdmissionRequest.Permit;
import dev.lantern.gateway.card.CardCipher;
import dev.lantern.gateway.objects.EventWriter;
import dev.lantern.gateway.parameters.RequestDecoder;
import dev.lantern.gateway.parameters.RequestFingerprinter;
import dev.lantern.gateway.request.ApiException;
import dev.lantern.gateway.request.IdempotencyKeys;
import dev.lantern.gateway.request.MerchantRequest;
import dev.lantern.gateway.request.MerchantResponse;
import dev.lantern.gateway.request.RefusalReason;
import dev.lantern.payments.client.OperationSubmitter;
import dev.lantern.payments.client.PaymentQueries;
import dev.lantern.payments.merchants.Merchant;
import dev.lantern.payments.merchants.MerchantDirectory;
import dev.lantern.payments.merchants.PublishableKeys;
import dev.lantern.payments.operation.KeyHash;
import dev.lantern.replication.proto.ClusterView;
import java.util.function.Consumer;

/**
 * The merchant API on one event loop: authentication, admission, decoding and routing, in that
 * order, so that a refused request costs as little as possible.
 */
public final class MerchantApi {
  private final Scheduler scheduler;
  private final MerchantDirectory merchants;
  private final AdmissionController admission;
  private final int paymentShardCount;
  private final KeyHash keyHash = new KeyHash();
  private final Router router = new Router();
  private final SubmissionService submissions;
  private final ApiSettings settings;
  private final BrowserAccess browserAccess;
  private final ApiFormat format = new ApiFormat();

  public MerchantApi(
      Scheduler scheduler,
      ApiSettings settings,
      OperationSubmitter submitter,
      PaymentQueries queries,
      AdmissionController admission) {
    this.scheduler = scheduler;
    this.merchants = settings.merchants();
    this.admission = admission;
    this.settings = settings;
    this.paymentShardCount = settings.paymentShardCount();
    boolean isLiveMode = settings.isLiveMode();
    OperationStore store = new OperationStore(queries, paymentShardCount);
    this.submissions =
        new SubmissionService(
            scheduler,
            submitter,
            store,
            new RequestFingerprinter(settings.fingerprintKey()),
            admission);
    CustomerServices customers =
        CustomerServices.create(
            scheduler,
            settings,
            format,
            submissions,
            new CustomerStore(scheduler, submitter, queries));
    KeptCvcs cvcs =
        new KeptCvcs(customers, queries.createCvcClient(), new CardCipher(settings.cardKeys()));
    customers.addRoutes(router, store, cvcs);
    PaymentSubmitter payments =
        new PaymentSubmitter(
            submissions, customers.cards(), new CardSelector(customers), cvcs, format, merchants);
    new NewPaymentEndpoint(submissions, payments, format, isLiveMode).addRoutes(router);
    new RevisionEndpoints(submissions, store, payments, format, isLiveMode).addRoutes(router);
    new NewCardEndpoint(submissions, customers, cvcs).addRoutes(router);
    new PaymentIntentEndpoints(submissions, store, format, isLiveMode).addRoutes(router);
    new ChargeEndpoints(store, isLiveMode).addRoutes(router);
    new DisputeEndpoints(store, format, isLiveMode).addRoutes(router);
    new RefundEndpoints(submissions, store, format, isLiveMode).addRoutes(router);
    new AccountEndpoint(isLiveMode).addRoutes(router);
    this.browserAccess = new BrowserAccess(scheduler, router, submissions, format);
    TransactionStore transactions = new TransactionStore(queries, format, paymentShardCount);
    new BalanceEndpoints(store, transactions, isLiveMode).addRoutes(router);
    new PayoutEndpoints(transactions, isLiveMode).addRoutes(router);
    new EventEndpoints(store, format, new EventWriter(isLiveMode, customers.personalData()))
        .addRoutes(router);
  }

  public void updateView(ClusterView view) {
    format.updateView(view);
  }

  /** Returns the router, to which further endpoints can be added. */
  public Router getRouter() {
    return router;
  }

  /** Returns whether the merchants are loaded. Until then every API key would be refused. */
  public boolean isLoaded() {
    return merchants.isLoaded();
  }

  /** Returns the time since the copy of the merchants was last synchronized. */
  public long getMerchantsAgeNanos() {
    return merchants.getAgeNanos(scheduler.getMonotonicNanos());
  }

  /** Reports that a request was refused because the merchants are not loaded. */
  public void recordEarlyRequest() {
    admission.expectBacklog();
  }

  /** Serves {@code request} and calls {@code responder} exactly once. */
  public void handleRequest(MerchantRequest request, Consumer<MerchantResponse> responder) {
    MerchantRequest.Head head = request.getHead();
    if (BrowserFiles.findResponse(head) instanceof MerchantResponse response) {
      responder.accept(response);
      return;
    }
    String apiKey;
    try {
      apiKey = Authenticator.parseApiKey(head.authorization());
    } catch (ApiException e) {
      responder.accept(e.getError().createResponse());
      return;
    }
    serveRequest(
        apiKey,
        request,
        PublishableKeys.hasPrefix(apiKey)
            ? response -> responder.accept(BrowserFiles.allowAnyOrigin(response))
            : responder);
  }

  private void serveRequest(
      String apiKey, MerchantRequest request, Consumer<MerchantResponse> responder) {
    MerchantRequest.Head head = request.getHead();
    Merchant merchant;
    Router.Match route;
    try {
      merchant =
          Authenticator.authenticateMerchant(settings, apiKey, scheduler.getMonotonicNanos());
      if (merchant == null) {
        responder.accept(RefusalReason.SHARD_TIMEOUT.createResponse());
        return;
      }
      route =
          PublishableKeys.hasPrefix(apiKey)
              ? browserAccess.findRoute(head)
              : router.findRoute(head.method(), head.getPath());
      Authenticator.checkPermission(apiKey, head);
    } catch (ApiException e) {
      responder.accept(e.getError().createResponse());
      return;
    }
    if (!PublishableKeys.hasPrefix(apiKey)) {
      admitRequest(merchant, route, request, responder);
    } else if (browserAccess.tryAdmit(merchant, route, request.getSizeBytes(), responder)
        instanceof Consumer<MerchantResponse> redactingResponder) {
      admitRequest(merchant, route, BrowserAccess.isolateKey(request), redactingResponder);
    }
  }

  private void admitRequest(
      Merchant merchant,
      Router.Match route,
      MerchantRequest request,
      Consumer<MerchantResponse> responder) {
    MerchantRequest.Head head = request.getHead();
    admission.submitRequest(
        new RoutedRequest(submissions, merchant, route, request, responder),
        findShard(merchant, head));
  }

  /** Returns the shard of the request's key, where a payment's intent is written. */
  private int findShard(Merchant merchant, MerchantRequest.Head head) {
    String key = head.idempotencyKey();
    if (key == null || !head.method().equals("POST")) {
      return AdmissionController.ANY_SHARD;
    }
    long hash = keyHash.hashKey(merchant.number(), IdempotencyKeys.encodeKey(key));
    return KeyHash.getShard(hash, paymentShardCount);
  }

  private record RoutedRequest(
      SubmissionService submissions,
      Merchant merchant,
      Router.Match route,
      MerchantRequest request,
      Consumer<MerchantResponse> responder)
      implements AdmissionRequest {
    @Override
    public int getMerchantNumber() {
      return merchant.number();
    }

    @Override
    public int getSizeBytes() {
      return request.getSizeBytes();
    }

    @Override
    public void start(Permit permit) {
      ApiCall call =
          new ApiCall(
              merchant,
              request.getHead(),
              request.getEarliestArrivalNanos(),
              route.pathId(),
              permit,
              responder);
      try {
        if (tryDecodeParameters(call)) {
          route.endpoint().accept(call);
        }
      } catch (RuntimeException e) {
        call.respondWithFailure(e);
      }
    }

    private boolean tryDecodeParameters(ApiCall call) {
      try {
        call.setParameterTree(RequestDecoder.decodeParameters(request));
        Authenticator.checkExpansions(call);
        return true;
      } catch (ApiException refusal) {
        if (!route.isOperation()) {
          throw refusal;
        }
        submissions.requireUnusedKey(call, () -> call.respondWithFailure(refusal));
        return false;
      }
    }

    @Override
    public void refuse(RefusalReason reason) {
      responder.accept(reason.createResponse());
    }
  }
}
