import com.stripe.StripeClient;
import com.stripe.exception.ApiConnectionException;
import com.stripe.exception.CardException;
import com.stripe.exception.IdempotencyException;
import com.stripe.exception.InvalidRequestException;
import com.stripe.exception.StripeException;
import com.stripe.model.Balance;
import com.stripe.model.Charge;
import com.stripe.model.Customer;
import com.stripe.model.Event;
import com.stripe.model.PaymentIntent;
import com.stripe.model.PaymentMethod;
import com.stripe.model.Refund;
import com.stripe.model.SetupIntent;
import com.stripe.model.StripeObjectInterface;
import com.stripe.net.RequestOptions;
import com.stripe.param.BalanceTransactionListParams;
import com.stripe.param.CustomerCreateParams;
import com.stripe.param.EventListParams;
import com.stripe.param.PaymentIntentCancelParams;
import com.stripe.param.PaymentIntentCaptureParams;
import com.stripe.param.PaymentIntentConfirmParams;
import com.stripe.param.PaymentIntentCreateParams;
import com.stripe.param.PaymentIntentListParams;
import com.stripe.param.PaymentIntentRetrieveParams;
import com.stripe.param.PaymentIntentUpdateParams;
import com.stripe.param.PaymentMethodCreateParams;
import com.stripe.param.RefundCreateParams;
import com.stripe.param.SetupIntentCreateParams;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.CertificateFactory;
import java.time.Duration;
import java.time.Instant;
import java.util.Arrays;
import java.util.Objects;
import java.util.Set;
import java.util.UUID;
import java.util.stream.Collectors;
import java.util.stream.StreamSupport;
import javax.net.ssl.HttpsURLConnection;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManagerFactory;

/** A payment's whole lifecycle with the official Stripe SDK. See docs/api.md for how to run it. */
public final class Lifecycle {
  private static final Duration RETRY_DELAY = Duration.ofSeconds(1);
  private static final Duration RESOLUTION_TIMEOUT = Duration.ofMinutes(11);
  private static final Set<String> FAILURE_CODES =
      Set.of("authorization_voided", "capture_failed", "refund_voided");

  private interface Request<T> {
    T send(RequestOptions options) throws StripeException;
  }

  private final String orderId = "order-" + UUID.randomUUID();
  private final StripeClient stripe =
      StripeClient.builder()
          .setApiBase(getVariable("LANTERN_URL"))
          .setApiKey(getVariable("LANTERN_API_KEY"))
          // The default is 0; 16 outlasts the longest takeover.
          .setMaxNetworkRetries(16)
          .build();

  public static void main(String[] arguments) throws Exception {
    if (System.getenv("LANTERN_CA_FILE") != null) {
      trustAuthority(Path.of(System.getenv("LANTERN_CA_FILE")));
    }
    Lifecycle lifecycle = new Lifecycle();
    PaymentMethod method = lifecycle.storeCard();
    lifecycle.refundSale(lifecycle.chargeCard(method));
    lifecycle.captureAndCancel(method);
    lifecycle.printReports(method.getCreated() - 1);
    lifecycle.renewAndDetach(lifecycle.saveCards(method), method);
  }

  /**
   * Repeats a request under one idempotency key until its outcome is final. HTTP 202 is a success
   * for the SDK, although the customer may or may not be charged, and the SDK does not retry after
   * a broken connection. A capture or refund can stay pending beyond the timeout; keep its key and
   * try again later, or wait for its webhook.
   */
  private static <T extends StripeObjectInterface> T sendUntilFinal(String key, Request<T> request)
      throws StripeException, InterruptedException {
    RequestOptions options = RequestOptions.builder().setIdempotencyKey(key).build();
    Instant deadline = Instant.now().plus(RESOLUTION_TIMEOUT);
    while (Instant.now().isBefore(deadline)) {
      try {
        T result = request.send(options);
        if (result.getLastResponse().code() != 202) {
          return result;
        }
      } catch (ApiConnectionException e) {
        System.err.println("Retrying key=" + key + " after " + e.getCause());
      }
      Thread.sleep(RETRY_DELAY.toMillis());
    }
    throw new IllegalStateException("key=" + key + " is still pending");
  }

  /**
   * Performs an operation exactly once. A new key is safe only after a final failure, which
   * guarantees that the previous attempt moved no money.
   */
  private <T extends StripeObjectInterface> T performOnce(String name, Request<T> request)
      throws StripeException, InterruptedException {
    for (int attempt = 1; ; attempt++) {
      try {
        return sendUntilFinal(orderId + "-" + name + "-" + attempt, request);
      } catch (CardException e) {
        if (!FAILURE_CODES.contains(String.valueOf(e.getDeclineCode())) || attempt == 3) {
          throw e;
        }
      }
    }
  }

  private PaymentMethod storeCard() throws StripeException, InterruptedException {
    PaymentMethodCreateParams parameters =
        PaymentMethodCreateParams.builder()
            .setType(PaymentMethodCreateParams.Type.CARD)
            .setCard(
                PaymentMethodCreateParams.CardDetails.builder()
                    .setNumber("4242424242424242")
                    .setExpMonth(12L)
                    .setExpYear(2049L)
                    .build())
            .build();
    PaymentMethod method =
        performOnce("card", options -> stripe.v1().paymentMethods().create(parameters, options));
    printStep("stored card", method.getCard().getBrand(), method.getCard().getLast4());
    return method;
  }

  private PaymentIntent createPayment(String name, String methodId, long amount, boolean isManual)
      throws StripeException, InterruptedException {
    PaymentIntentCreateParams parameters =
        PaymentIntentCreateParams.builder()
            .setAmount(amount)
            .setCurrency("usd")
            .setConfirm(true)
            .setPaymentMethod(methodId)
            .setCaptureMethod(isManual ? PaymentIntentCreateParams.CaptureMethod.MANUAL : null)
            .putMetadata("name", name)
            .build();
    return performOnce(name, options -> stripe.v1().paymentIntents().create(parameters, options));
  }

  private PaymentIntent chargeCard(PaymentMethod method)
      throws StripeException, InterruptedException {
    PaymentIntent sale = createPayment("sale", method.getId(), 2000, false);
    printStep("sale", sale.getStatus(), sale.getAmountReceived());

    PaymentIntent replay = createPayment("sale", method.getId(), 2000, false);
    printStep(
        "replay",
        "same id " + replay.getId().equals(sale.getId()) + ", replayed",
        replay.getLastResponse().headers().firstValue("Idempotent-Replayed").orElse("false"));
    try {
      createPayment("sale", method.getId(), 2001, false);
    } catch (IdempotencyException e) {
      printStep("changed request", e.getStripeError().getType());
    }

    PaymentIntentRetrieveParams expansion =
        PaymentIntentRetrieveParams.builder().addExpand("payment_method").build();
    PaymentIntent retrieved =
        sendUntilFinal(
            orderId,
            unusedOptions -> stripe.v1().paymentIntents().retrieve(sale.getId(), expansion));
    printStep(
        "retrieved",
        retrieved.getStatus(),
        retrieved.getMetadata().get("name"),
        retrieved.getPaymentMethodObject().getCard().getLast4());
    try {
      createPayment("decline", "pm_card_visa_chargeDeclinedInsufficientFunds", 2000, false);
    } catch (CardException e) {
      printStep("decline", e.getDeclineCode(), e.getStripeError().getPaymentIntent().getStatus());
    }
    return sale;
  }

  private void refundSale(PaymentIntent sale) throws StripeException, InterruptedException {
    for (Long amount : Arrays.asList(500L, null)) {
      RefundCreateParams parameters =
          RefundCreateParams.builder().setPaymentIntent(sale.getId()).setAmount(amount).build();
      Refund refund =
          performOnce(
              "refund-" + Objects.toString(amount, "rest"),
              options -> stripe.v1().refunds().create(parameters, options));
      printStep("refund", refund.getStatus(), refund.getAmount());
    }
    Charge charge =
        sendUntilFinal(
            orderId, unusedOptions -> stripe.v1().charges().retrieve(sale.getLatestCharge()));
    printStep("charge", charge.getAmountRefunded(), charge.getRefunded());
  }

  /** A checkout creates its PaymentIntent first, and confirms it with one card after another. */
  private PaymentIntent runCheckout(PaymentMethod method)
      throws StripeException, InterruptedException {
    PaymentIntentCreateParams cart =
        PaymentIntentCreateParams.builder()
            .setAmount(2000L)
            .setCurrency("usd")
            .setCaptureMethod(PaymentIntentCreateParams.CaptureMethod.MANUAL)
            .putMetadata("name", "hold")
            .build();
    PaymentIntent checkout =
        performOnce("hold", options -> stripe.v1().paymentIntents().create(cart, options));
    String id = checkout.getId();
    printStep("checkout", checkout.getStatus(), checkout.getClientSecret().startsWith(id));

    PaymentIntentUpdateParams total = PaymentIntentUpdateParams.builder().setAmount(3000L).build();
    performOnce("shipping", options -> stripe.v1().paymentIntents().update(id, total, options));
    try {
      confirmCheckout("first-card", id, "pm_card_visa_chargeDeclined");
    } catch (CardException e) {
      String declinedId = e.getStripeError().getPaymentIntent().getId();
      printStep("first card", e.getDeclineCode(), declinedId.equals(id));
    }
    return confirmCheckout("second-card", id, method.getId());
  }

  private PaymentIntent confirmCheckout(String name, String id, String methodId)
      throws StripeException, InterruptedException {
    PaymentIntentConfirmParams card =
        PaymentIntentConfirmParams.builder().setPaymentMethod(methodId).build();
    return performOnce(name, options -> stripe.v1().paymentIntents().confirm(id, card, options));
  }

  private void captureAndCancel(PaymentMethod method) throws StripeException, InterruptedException {
    PaymentIntent hold = runCheckout(method);
    printStep("authorization", hold.getStatus(), hold.getAmountCapturable());

    PaymentIntentCaptureParams capture =
        PaymentIntentCaptureParams.builder().setAmountToCapture(2500L).build();
    PaymentIntent captured =
        performOnce(
            "capture",
            options -> stripe.v1().paymentIntents().capture(hold.getId(), capture, options));
    printStep("capture", captured.getStatus(), captured.getAmountReceived());
    try {
      performOnce(
          "recapture", options -> stripe.v1().paymentIntents().capture(hold.getId(), options));
    } catch (InvalidRequestException e) {
      printStep("second capture", e.getCode(), e.getStripeError().getPaymentIntent().getStatus());
    }

    PaymentIntent unneeded = createPayment("unneeded", method.getId(), 2000, true);
    PaymentIntentCancelParams cancel =
        PaymentIntentCancelParams.builder()
            .setCancellationReason(PaymentIntentCancelParams.CancellationReason.ABANDONED)
            .build();
    PaymentIntent canceled =
        performOnce(
            "cancel",
            options -> stripe.v1().paymentIntents().cancel(unneeded.getId(), cancel, options));
    printStep("cancel", canceled.getStatus(), canceled.getCancellationReason());
  }

  private void printReports(long startSeconds) throws StripeException {
    PaymentIntentListParams page =
        PaymentIntentListParams.builder()
            .setLimit(2L)
            .setCreated(PaymentIntentListParams.Created.builder().setGte(startSeconds).build())
            .build();
    Iterable<PaymentIntent> payments = stripe.v1().paymentIntents().list(page).autoPagingIterable();
    printStep(
        "approved payments",
        StreamSupport.stream(payments.spliterator(), false)
            .filter(payment -> payment.getLastPaymentError() == null)
            .limit(3)
            .map(payment -> payment.getMetadata().get("name"))
            .toArray());

    BalanceTransactionListParams lastFour =
        BalanceTransactionListParams.builder().setLimit(4L).build();
    printStep(
        "transactions",
        stripe.v1().balanceTransactions().list(lastFour).getData().stream()
            .map(transaction -> transaction.getNet())
            .toArray());

    Event event =
        stripe.v1().events().list(EventListParams.builder().setLimit(1L).build()).getData().get(0);
    PaymentIntent payment =
        (PaymentIntent) event.getDataObjectDeserializer().getObject().orElseThrow();
    printStep("latest event", event.getType(), payment.getMetadata().get("name"));

    Balance balance = stripe.v1().balance().retrieve();
    printStep(
        "balance",
        balance.getPending().get(0).getAmount() + balance.getAvailable().get(0).getAmount());
  }

  private Customer saveCards(PaymentMethod method) throws StripeException, InterruptedException {
    CustomerCreateParams person =
        CustomerCreateParams.builder().setEmail(orderId + "@example.com").setName("Ada").build();
    Customer customer =
        performOnce("customer", options -> stripe.v1().customers().create(person, options));
    printStep("customer", customer.getName());

    PaymentIntentCreateParams firstPayment =
        describePlan(customer, method)
            .setSetupFutureUsage(PaymentIntentCreateParams.SetupFutureUsage.OFF_SESSION)
            .build();
    PaymentIntent signUp =
        performOnce(
            "sign-up", options -> stripe.v1().paymentIntents().create(firstPayment, options));
    SetupIntentCreateParams secondCard =
        SetupIntentCreateParams.builder()
            .setCustomer(customer.getId())
            .setPaymentMethod("pm_card_mastercard")
            .setConfirm(true)
            .build();
    SetupIntent setup =
        performOnce("setup", options -> stripe.v1().setupIntents().create(secondCard, options));
    String lastDigits =
        stripe.v1().customers().paymentMethods().list(customer.getId()).getData().stream()
            .map(card -> card.getCard().getLast4())
            .sorted()
            .collect(Collectors.joining(" "));
    printStep("saved cards", signUp.getStatus(), setup.getStatus(), lastDigits);
    return customer;
  }

  private void renewAndDetach(Customer customer, PaymentMethod method)
      throws StripeException, InterruptedException {
    PaymentIntentCreateParams renewal = describePlan(customer, method).setOffSession(true).build();
    Request<PaymentIntent> renew = options -> stripe.v1().paymentIntents().create(renewal, options);
    printStep("renewal", performOnce("february", renew).getStatus());

    performOnce("detach", options -> stripe.v1().paymentMethods().detach(method.getId(), options));
    try {
      performOnce("march", renew);
    } catch (InvalidRequestException e) {
      printStep("detached card", e.getCode());
    }
  }

  private static PaymentIntentCreateParams.Builder describePlan(
      Customer customer, PaymentMethod method) {
    return PaymentIntentCreateParams.builder()
        .setAmount(900L)
        .setCurrency("usd")
        .setConfirm(true)
        .setCustomer(customer.getId())
        .setPaymentMethod(method.getId());
  }

  private static void printStep(String step, Object... values) {
    System.out.println(
        step + ": " + Arrays.stream(values).map(String::valueOf).collect(Collectors.joining(" ")));
  }

  private static String getVariable(String name) {
    return Objects.requireNonNull(
        System.getenv(name), "The environment variable " + name + " is not set");
  }

  /** Trusts a private certificate authority, such as the sandbox's. */
  private static void trustAuthority(Path file) throws IOException, GeneralSecurityException {
    KeyStore authorities = KeyStore.getInstance(KeyStore.getDefaultType());
    authorities.load(null, null);
    try (InputStream input = Files.newInputStream(file)) {
      authorities.setCertificateEntry(
          "lantern", CertificateFactory.getInstance("X.509").generateCertificate(input));
    }
    TrustManagerFactory factory = TrustManagerFactory.getInstance("PKIX");
    factory.init(authorities);
    SSLContext context = SSLContext.getInstance("TLS");
    context.init(null, factory.getTrustManagers(), null);
    // SSLContext.setDefault has no effect once the JVM has used HTTPS, as Maven's may have.
    HttpsURLConnection.setDefaultSSLSocketFactory(context.getSocketFactory());
  }
}
