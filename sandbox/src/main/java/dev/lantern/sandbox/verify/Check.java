package dev.lantern.sandbox.verify;

/** The promises that Lantern makes, split into separately checkable statements. */
public enum Check {
  APPROVAL_IN_LEDGER(
      "An approval returned to a merchant is in the ledger",
      "approvals",
      "the history has no approval"),
  APPROVAL_SURVIVES_SITE_LOSS(
      "An approval survives the loss of either site",
      "approvals from before a site loss",
      "no site was killed or lost its database after an approval"),
  APPROVAL_SETTLED_ONCE(
      "An approval appears in settlement exactly once",
      "ledger approvals",
      "settlement was not closed, or the ledger has no approval"),
  ONE_CHARGE_PER_KEY(
      "At most one charge per idempotency key reaches settlement",
      "settled charges",
      "nothing was settled"),
  STRAY_AUTHORIZATION_VOIDED(
      "A duplicate or abandoned authorization is voided before the cutoff",
      "stray authorizations",
      "settlement was not closed, or no acquirer held a stray authorization"),
  RETRY_RETURNS_ORIGINAL(
      "A retry returns the original outcome, or pending while it is unresolved",
      "answered retries",
      "no retry was answered"),
  NO_SECOND_ATTEMPT(
      "A retry never starts a second attempt",
      "requests to acquirers",
      "the acquirers received no authorization"),
  ONE_CHARGE_PER_CHECKOUT(
      "A PaymentIntent gets another attempt only after every earlier one has failed",
      "PaymentIntents with several confirmations",
      "no PaymentIntent was confirmed more than once"),
  SAVED_CARD_PAYS(
      "A saved card stays saved until it is detached", "renewals", "the history has no renewal"),
  SAVED_CARD_ONLY_FOR_CUSTOMER(
      "A saved card pays only for its customer, and never after it was detached",
      "attempts to misuse one",
      "no card was presented after its detachment or without its customer"),
  STORED_CREDENTIAL_SENT(
      "The acquirer learns who initiated a saved card's payment, and its first use",
      "authorizations",
      "no card was saved"),
  FENCED_WITHIN_3_SECONDS(
      "A site cut off from the witness stops approving within 3 seconds",
      "requests after the deadline",
      "no approving site was cut off from the witness for over 3 s of traffic"),
  ONLY_CURRENT_EPOCH_APPROVES(
      "Only the current epoch's site approves payments",
      "approvals",
      "the history has approvals from fewer than two epochs"),
  REFUSED_AT_MOST_30_SECONDS(
      "New payments are refused for at most 30 seconds",
      "new payments after a fault",
      "there was no fault, or the history ends before payments are accepted again"),
  PENDING_AT_MOST_10_MINUTES(
      "A payment stays pending for at most 10 minutes",
      "payments that were pending or in doubt",
      "no payment was pending or in doubt"),
  FOLLOW_UP_IN_LEDGER(
      "The ledger agrees with the answer to each capture, cancellation and refund",
      "operations",
      "the history has no capture, cancellation or refund"),
  CAPTURE_EXCLUDES_CANCELLATION(
      "Exactly one of a concurrent capture and cancellation wins",
      "conflicts",
      "no capture and cancellation competed for one payment"),
  REFUNDS_WITHIN_CAPTURED_AMOUNT(
      "Refunds never exceed the captured amount", "refunded payments", "the ledger has no refund"),
  REFUND_SETTLED_ONCE(
      "An approved refund settles exactly once, and no other refund does",
      "settled refunds",
      "no refund was settled"),
  ACCEPTED_REFUND_PAID(
      "An accepted refund is paid unless its acquirer refuses it",
      "decided refunds",
      "the ledger has no decided refund"),
  STRAY_HAS_EXCEPTION(
      "A stray that its acquirer refused to void has an exception",
      "strays that were not voided",
      "every stray was voided"),
  RESPONSES_VALID(
      "Every response follows the API contract and agrees with the ledger",
      "responses",
      "the history has no response"),
  SETTLED_MONEY_ACCOUNTED(
      "Each merchant's settled money equals its payouts, fees, disputes and balance",
      "balances",
      "nothing was settled"),
  PAYOUT_SENT_ONCE(
      "The bank's files hold each payout of the ledger once, and no other",
      "transfers",
      "no payout was made");

  private final String statement;
  private final String unit;
  private final String notExercisedReason;

  Check(String statement, String unit, String notExercisedReason) {
    this.statement = statement;
    this.unit = unit;
    this.notExercisedReason = notExercisedReason;
  }

  /** Returns whether a report has this check only if payouts were run. Such checks come last. */
  public boolean needsPayouts() {
    return this == SETTLED_MONEY_ACCOUNTED || this == PAYOUT_SENT_ONCE;
  }

  public String getStatement() {
    return statement;
  }

  /** Returns what the check's case count counts. */
  public String getUnit() {
    return unit;
  }

  public String getNotExercisedReason() {
    return notExercisedReason;
  }
}
