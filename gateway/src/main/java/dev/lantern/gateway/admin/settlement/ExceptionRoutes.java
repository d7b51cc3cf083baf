package dev.lantern.gateway.admin.settlement;

import static dev.lantern.gateway.admin.settlement.SettlementAdminApi.PATH;
import static java.net.HttpURLConnection.HTTP_BAD_REQUEST;
import static java.net.HttpURLConnection.HTTP_CONFLICT;
import static java.net.HttpURLConnection.HTTP_NOT_FOUND;

import com.google.protobuf.ByteString;
import com.google.protobuf.Empty;
import dev.lantern.common.admin.AdminException;
import dev.lantern.common.admin.AdminRequest;
import dev.lantern.common.admin.AdminServer;
import dev.lantern.common.config.AcquirerProfile;
import dev.lantern.gateway.admin.merchants.MerchantRoutes;
import dev.lantern.gateway.admin.settlement.SettlementAdminApi.AdoptRequest;
import dev.lantern.gateway.admin.settlement.SettlementAdminApi.ExceptionList;
import dev.lantern.gateway.admin.settlement.SettlementAdminApi.ExceptionView;
import dev.lantern.gateway.admin.settlement.SettlementAdminApi.SearchRequest;
import dev.lantern.payments.acquirer.proto.TransactionKind;
import dev.lantern.payments.batch.CutoffSchedule;
import dev.lantern.payments.merchants.MerchantDirectory;
import dev.lantern.payments.operation.KeyEncodings;
import dev.lantern.payments.operation.References;
import dev.lantern.payments.settlement.proto.ExceptionKey;
import dev.lantern.payments.settlement.proto.ExceptionKind;
import dev.lantern.payments.settlement.proto.ExceptionPage;
import dev.lantern.payments.settlement.proto.ExceptionResolution;
import dev.lantern.payments.settlement.proto.ListExceptions;
import dev.lantern.payments.settlement.proto.ResolveException;
import dev.lantern.payments.settlement.proto.ResolveException.Action;
import dev.lantern.payments.settlement.proto.SearchReference;
import dev.lantern.payments.settlement.proto.SettlementCommand;
import dev.lantern.payments.settlement.proto.SettlementException;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HexFormat;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The admin routes that list exceptions and take operators' decisions about them. */
record ExceptionRoutes(
    SettlementReader reader, MerchantDirectory merchants, List<AcquirerProfile> profiles) {
  private static final Logger LOG = LoggerFactory.getLogger(ExceptionRoutes.class);
  private static final int MIN_EXCEPTION_PAGE_SIZE = 500;
  private static final int MAX_KEY_LENGTH = 255;

  void addRoutes(AdminServer server) {
    String path = PATH + "/exceptions";
    server.addRoute("GET", path, this::listExceptions);
    server.addRoute("POST", PATH + "/search", this::searchObject);
    server.addRoute("POST", path + "/{id}/close", this::closeException);
    server.addRoute("POST", path + "/{id}/adopt", this::adoptTransaction);
    server.addRoute("POST", path + "/{id}/resubmit", this::resubmitTransaction);
    for (Action action : List.of(Action.VOID, Action.MARK_APPROVED, Action.MARK_FAILED)) {
      server.addRoute(
          "POST",
          path + "/{id}/" + SettlementViews.formatLabel(action),
          request -> resolveException(request, createCommand(request, action)));
    }
  }

  /** The cursor is a shard and a position in it, such as {@code 3-41ff}. */
  private ExceptionList listExceptions(AdminRequest request) {
    String cursorText = request.findQueryParameter("cursor").orElse("1-");
    if (!cursorText.matches("[1-9][0-9]{0,3}-(41([0-9a-f]{2}){1,256})?")) {
      throw new AdminException(HTTP_BAD_REQUEST, "cursor must be the next_cursor of a page");
    }
    String[] cursor = cursorText.split("-", 2);
    int shard = Integer.parseInt(cursor[0]);
    ListExceptions.Builder pageRequest =
        ListExceptions.newBuilder()
            .setCursor(ByteString.fromHex(cursor[1]))
            .setWithClosed(request.findQueryParameter("all").map(Boolean::valueOf).orElse(false));
    List<ExceptionView> views = new ArrayList<>();
    while (shard <= reader.getShardCount() && views.size() < MIN_EXCEPTION_PAGE_SIZE) {
      ExceptionPage page =
          reader.callShard(shard, pageRequest.build(), ExceptionPage.getDefaultInstance());
      page.getExceptionsList().forEach(exception -> views.add(SettlementViews.toView(exception)));
      pageRequest.setCursor(page.getNextCursor());
      shard += page.getNextCursor().isEmpty() ? 1 : 0;
    }
    String position = HexFormat.of().formatHex(pageRequest.getCursor().toByteArray());
    return new ExceptionList(views, shard > reader.getShardCount() ? null : shard + "-" + position);
  }

  /** The search raises the exception of a transaction that it finds. */
  private SearchRequest searchObject(AdminRequest request) throws IOException {
    SearchRequest body = request.readJson(SearchRequest.class);
    String id = Objects.requireNonNullElse(body.objectId(), "");
    long reference =
        parseReference(
            id.startsWith("re_") || id.startsWith("ch_") ? id.substring(0, 3) : "pi_",
            id,
            "payment, charge or refund");
    int shard = References.getShard(reference);
    if (shard < 1 || shard > reader.getShardCount()) {
      throw new AdminException(HTTP_BAD_REQUEST, "'" + id + "' is not an id of this cluster");
    }
    String refusal =
        reader
            .callShard(
                shard,
                SearchReference.newBuilder().setReference(reference).build(),
                ExceptionResolution.getDefaultInstance())
            .getRefusal();
    if (!refusal.isEmpty()) {
      throw new AdminException(HTTP_CONFLICT, "Cannot search for '" + id + "': " + refusal);
    }
    return body;
  }

  private ExceptionView closeException(AdminRequest request) {
    ExceptionKey key = SettlementViews.parseExceptionId(request.getPathParameter("id"));
    int shard = findShard(request, key);
    reader.callShard(
        shard,
        SettlementCommand.newBuilder().setCloseException(key).build(),
        Empty.getDefaultInstance());
    ExceptionView view =
        SettlementViews.toView(
            reader.callShard(shard, key, ExceptionPage.getDefaultInstance()).getExceptions(0));
    if (!view.closed() && !view.actions().contains("close")) {
      throw new AdminException(
          HTTP_CONFLICT,
          "Cannot close '%s': it has remedy=%s, and allows actions=%s"
              .formatted(view.id(), view.remedy(), view.actions()));
    }
    if (!view.closed()) {
      String refusal =
          key.getKind() == ExceptionKind.UNRECORDED_TRANSACTION
              ? "a pending refund of the same amount may be this one, and would be paid again."
                  + " Adopt it with its payment or, if it belongs to none, use mark-approved"
              : "its capture or refund is still pending. End it with one of actions="
                  + view.actions().stream().filter(action -> !action.equals("close")).toList();
      throw new AdminException(HTTP_CONFLICT, "Cannot close '" + view.id() + "': " + refusal);
    }
    LOG.info("Closed exception={}: client={}", view.id(), request.getClientAddress());
    return view;
  }

  private ExceptionView adoptTransaction(AdminRequest request) throws IOException {
    AdoptRequest body = request.readJson(AdoptRequest.class);
    ResolveException.Builder command = createCommand(request, Action.ADOPT);
    if (body.merchant() != null) {
      command.setMerchant(
          MerchantRoutes.requireMerchant(merchants, body.merchant()).details().getNumber());
    }
    String payment = body.payment();
    if (payment != null) {
      command.setPaymentReference(
          parseReference(payment.startsWith("ch_") ? "ch_" : "pi_", payment, "payment"));
    }
    if (body.paymentIntent() instanceof String paymentIntent) {
      command.setRootReference(parseReference("pi_", paymentIntent, "PaymentIntent"));
    }
    if (body.sale() == null && body.merchant() != null) {
      requireUnambiguousKind(request, command.getKey());
    }
    command.setIsSale(Boolean.TRUE.equals(body.sale()));
    String refund = body.refund();
    if (refund != null) {
      command.setRefundReference(parseReference("re_", refund, "refund"));
    }
    String key = body.idempotencyKey();
    if (key != null) {
      if (key.isEmpty()
          || key.length() > MAX_KEY_LENGTH
          || (body.merchant() == null) == (payment == null)) {
        throw new AdminException(
            HTTP_BAD_REQUEST,
            "idempotency_key needs either merchant or, for a refund, payment, and has 1 to "
                + MAX_KEY_LENGTH
                + " characters");
      }
      command.setIdempotencyKey(ByteString.copyFromUtf8(key));
    }
    return resolveException(request, command);
  }

  /** A sale that is adopted as an authorization would never be captured (S7). */
  private void requireUnambiguousKind(AdminRequest request, ExceptionKey key) {
    if (key.getKind() != ExceptionKind.UNRECORDED_TRANSACTION
        || profiles.stream()
            .noneMatch(profile ->
                profile.name().equals(key.getAcquirer())
                    && profile.settlement().capturesSalesSeparately())) {
      return;
    }
    SettlementException exception =
        reader
            .callShard(findShard(request, key), key, ExceptionPage.getDefaultInstance())
            .getExceptions(0);
    if (exception.getTransaction().getKind() == TransactionKind.TRANSACTION_KIND_AUTHORIZATION
        && !exception.hasAdoption()) {
      throw new AdminException(
          HTTP_CONFLICT,
          "Cannot adopt '%s': this host lists an uncaptured sale as an authorization. Set sale to true for automatic capture, or to false for manual capture"
              .formatted(request.getPathParameter("id")));
    }
  }

  private static long parseReference(String prefix, String id, String objectType) {
    return References.parseId(prefix, id)
        .orElseThrow(() ->
            new AdminException(HTTP_BAD_REQUEST, "'" + id + "' is not a " + objectType + " id"));
  }

  private ExceptionView resubmitTransaction(AdminRequest request) {
    ResolveException.Builder command = createCommand(request, Action.RESUBMIT);
    String acquirer = command.getKey().getAcquirer();
    if (command.getKey().getKind() == ExceptionKind.MISSING_FROM_REPORT
        && profiles.stream()
            .noneMatch(profile ->
                profile.name().equals(acquirer) && !new CutoffSchedule(profile).isHostCapture())) {
      throw new AdminException(
          HTTP_CONFLICT,
          "Acquirer '" + acquirer + "' accepts no uploaded batches: claim the transaction from it");
    }
    return resolveException(request, command);
  }

  private ExceptionView resolveException(AdminRequest request, ResolveException.Builder command) {
    int shard = findShard(request, command.getKey());
    ByteString key = command.getIdempotencyKey();
    String refusal = "the merchant and the idempotency key do not belong to this payment";
    // A payment lives in the shard of its key, and a confirmation or a refund in that of its
    // PaymentIntent.
    Optional<ByteString> encodedKey =
        key.isEmpty() || command.getMerchant() == 0 || command.getRootReference() != 0
            ? Optional.of(key)
            : KeyEncodings.findEncodingInShard(
                key.toStringUtf8(), command.getMerchant(), shard, reader.getShardCount());
    if (encodedKey.isPresent()) {
      command.setIdempotencyKey(encodedKey.orElseThrow());
      ExceptionResolution resolution =
          reader.callShard(shard, command.build(), ExceptionResolution.getDefaultInstance());
      refusal = resolution.getRefusal();
      if (refusal.isEmpty()) {
        ExceptionView view = SettlementViews.toView(resolution.getException());
        LOG.info(
            "Resolved exception={}: action={} client={}",
            view.id(),
            command.getAction(),
            request.getClientAddress());
        return view;
      }
    }
    throw new AdminException(
        HTTP_CONFLICT,
        "Cannot %s '%s': %s"
            .formatted(
                SettlementViews.formatLabel(command.getAction()),
                request.getPathParameter("id"),
                refusal));
  }

  private static ResolveException.Builder createCommand(AdminRequest request, Action action) {
    return ResolveException.newBuilder()
        .setKey(SettlementViews.parseExceptionId(request.getPathParameter("id")))
        .setAction(action);
  }

  private int findShard(AdminRequest request, ExceptionKey key) {
    List<ExceptionPage> pages =
        reader.callShards(reader.addressAllShards(key), ExceptionPage.getDefaultInstance());
    // Transactions without an id share a key. Each command then takes the first open one.
    return IntStream.rangeClosed(1, pages.size())
        .filter(shard -> pages.get(shard - 1).getExceptionsCount() > 0)
        .boxed()
        .min(Comparator.comparing(shard -> pages.get(shard - 1).getExceptions(0).getIsClosed()))
        .orElseThrow(() ->
            new AdminException(
                HTTP_NOT_FOUND,
                "Exception '" + request.getPathParameter("id") + "' does not exist"));
  }
}
