package dev.lantern.sandbox.verify;

import static dev.lantern.sandbox.verify.Check.PAYOUT_SENT_ONCE;
import static dev.lantern.sandbox.verify.Check.SETTLED_MONEY_ACCOUNTED;
import static org.assertj.core.api.Assertions.assertThat;

import dev.lantern.sandbox.verify.proto.AcquirerRecord;
import dev.lantern.sandbox.verify.proto.BalanceRecord;
import dev.lantern.sandbox.verify.proto.LedgerPayment;
import dev.lantern.sandbox.verify.proto.PostingRecord;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * A sale of 10.00 with a fee of 0.59, a refund of 1.00 and a credit of 0.05, of which 8.00 is paid.
 */
final class MoneyCheckerTest {
  private static final String MERCHANT = "acct_000000042";

  @TempDir private Path directory;

  private final List<AcquirerRecord> saleRecords = new ArrayList<>();
  private final List<PostingRecord> postings = new ArrayList<>();
  private final List<Path> files = new ArrayList<>();
  private long availableAmount = 46;

  @BeforeEach
  void addRecords() throws IOException {
    saleRecords.add(createRecord("settled", 1_000));
    addPosting("adjustment", "", 5);
    addPosting("payout", "po_000001M42USD", -800);
    addFile("PO-000001M42USD", "8.00", "8.00");
  }

  @Test
  void passesIfEverythingAddsUp() throws IOException {
    saleRecords.add(createRecord("dispute", 1_000));
    saleRecords.add(createRecord("dispute_reversal", 1_000));
    addPosting("payout_failure", "po_000001M42USD", 800);
    availableAmount += 800;

    assertThat(findFailedChecks()).isEmpty();
  }

  @Test
  void acceptsTheReversalOfAChargeOnlyIfThatNeverSettled() throws IOException {
    addPosting("adjustment", "ch_000000000001", -941);
    availableAmount -= 941;
    assertThat(findFailedChecks()).containsExactly(SETTLED_MONEY_ACCOUNTED);

    saleRecords.clear();
    assertThat(findFailedChecks()).isEmpty();
  }

  @Test
  void findsABalanceThatWasPaidTwice() throws IOException {
    addFile("PO-000002M42USD", "8.00", "8.00");

    assertThat(findFailedChecks()).containsExactly(SETTLED_MONEY_ACCOUNTED, PAYOUT_SENT_ONCE);
  }

  @Test
  void findsAFileThatWasSentTwice() throws IOException {
    addFile("PO-000001M42USD", "8.00", "8.00");

    assertThat(findFailedChecks()).containsExactly(SETTLED_MONEY_ACCOUNTED, PAYOUT_SENT_ONCE);
  }

  @Test
  void findsAPayoutThatTheBankLacks() throws IOException {
    files.clear();

    assertThat(findFailedChecks()).containsExactly(SETTLED_MONEY_ACCOUNTED, PAYOUT_SENT_ONCE);
  }

  @Test
  void findsAWrongControlSum() throws IOException {
    files.clear();
    addFile("PO-000001M42USD", "8.00", "8.01");

    assertThat(findFailedChecks()).containsExactly(PAYOUT_SENT_ONCE);
  }

  @Test
  void findsADisputeThatWasNotDebited() throws IOException {
    saleRecords.add(createRecord("dispute", 1_000));

    assertThat(findFailedChecks()).containsExactly(SETTLED_MONEY_ACCOUNTED);
  }

  @Test
  void findsAPayoutOfMoneyThatNeverSettled() throws IOException {
    saleRecords.clear();

    assertThat(findFailedChecks()).containsExactly(SETTLED_MONEY_ACCOUNTED);
  }

  @Test
  void findsADuplicateThatWasCreditedToTheMerchant() throws IOException {
    saleRecords.add(createRecord("settled", 1_000));
    availableAmount += 941;

    assertThat(findFailedChecks()).containsExactly(SETTLED_MONEY_ACCOUNTED);
  }

  private List<Check> findFailedChecks() throws IOException {
    Findings findings = new Findings();
    MoneyChecker checker = new MoneyChecker(findings);
    LedgerPayment.Builder approval =
        LedgerPayment.newBuilder().setMerchantId(MERCHANT).setOutcome("approved");
    checker.addReference(List.of(createRecord("refund_settled", 100)), List.of(approval.build()));
    checker.addReference(saleRecords, List.of(approval.setFee(59).build()));
    BalanceRecord.Builder balance =
        BalanceRecord.newBuilder().setMerchantId(MERCHANT).setCurrency("usd");
    checker.finish(
        new PayoutInputs(
            files,
            postings::forEach,
            consumer -> consumer.accept(balance.setAvailable(availableAmount).build())));
    return findings.createReport(true).results().stream()
        .filter(result -> result.status() == CheckResult.Status.FAIL)
        .map(CheckResult::check)
        .toList();
  }

  private static AcquirerRecord createRecord(String event, long amount) {
    return AcquirerRecord.newBuilder().setEvent(event).setAmount(amount).setCurrency("usd").build();
  }

  private void addPosting(String type, String source, long amount) {
    PostingRecord.Builder posting =
        PostingRecord.newBuilder().setMerchantId(MERCHANT).setCurrency("usd");
    postings.add(posting.setType(type).setSource(source).setAmount(amount).build());
  }

  private void addFile(String id, String amount, String controlSum) throws IOException {
    String text =
        """
        <Document><NbOfTxs>1</NbOfTxs><CtrlSum>%s</CtrlSum>
        <EndToEndId>%s</EndToEndId><InstdAmt Ccy="USD">%s</InstdAmt></Document>
        """;
    files.add(
        Files.writeString(
            directory.resolve(files.size() + ".xml"), text.formatted(controlSum, id, amount)));
  }
}
