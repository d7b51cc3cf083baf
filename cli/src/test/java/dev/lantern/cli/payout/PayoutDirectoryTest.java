package dev.lantern.cli.payout;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.lantern.common.node.DataDirectoryLock;
import dev.lantern.common.security.CertificateAuthority;
import dev.lantern.common.security.Secrets;
import dev.lantern.payments.merchants.BankAccounts;
import dev.lantern.payments.proto.BankAccount;
import dev.lantern.payments.proto.PayoutOrder;
import dev.lantern.payments.proto.PayoutRun;
import dev.lantern.payments.proto.RunRecord;
import java.io.IOException;
import java.io.StringReader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalTime;
import java.time.ZoneId;
import java.time.ZonedDateTime;
import java.util.Arrays;
import java.util.List;
import javax.xml.parsers.DocumentBuilderFactory;
import javax.xml.transform.stream.StreamSource;
import javax.xml.validation.SchemaFactory;
import javax.xml.validation.Validator;
import javax.xml.xpath.XPathFactory;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.w3c.dom.Document;

/** The file for the bank, its publication across crashes, and the dates of the schedule. */
final class PayoutDirectoryTest {
  private static final BankAccount ACCOUNT =
      BankAccount.newBuilder().setHolderName("Lantern").setIban("DE89370400440532013000").build();
  private static final String NAME = "<Café> & \uFFFF" + "😀".repeat(80);
  private static final RunRecord RECORD =
      RunRecord.newBuilder()
          .setRun(PayoutRun.newBuilder().setId(12).addDebtorAccounts(ACCOUNT))
          .addOrders(createOrder(7, "jpy", 1_999, BankAccounts.createTestAccount(7, "Seven")))
          .addOrders(createOrder(9, "eur", 5, ACCOUNT))
          .addOrders(createOrder(8, "kwd", 1_990, ACCOUNT))
          .addOrders(createOrder(7, "eur", 1_999, ACCOUNT.toBuilder().setHolderName(NAME).build()))
          .build();

  @TempDir private Path directory;

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "//GrpHdr/NbOfTxs | 4",
        "//GrpHdr/CtrlSum | 2021.030",
        "//PmtInf[1]/CtrlSum | 20.04",
        "//PmtInf[1]/PmtTpInf/SvcLvl/Cd | SEPA",
        "//PmtInf[1]/CdtTrfTxInf[1]/PmtId/EndToEndId | PO-000012M7EUR",
        "substring-before(//Cdtr/Nm, '?') | '<Café> & '",
        "//InstdAmt[@Ccy='JPY'] | 1999",
        "//InstdAmt[@Ccy='KWD'] | 1.990",
        "//PmtInf[2]//CdtrAgt//MmbId | 110000000",
        "count(//PmtTpInf) | 1"
      })
  void writesTheTransfers(String expression, String expected) throws Exception {
    openDirectory().publishRun(RECORD);
    Document document =
        DocumentBuilderFactory.newDefaultInstance().newDocumentBuilder().parse(getFile().toFile());

    assertThat(XPathFactory.newDefaultInstance().newXPath().evaluate(expression, document))
        .isEqualTo(expected);
  }

  @Test
  void conformsToTheSchema() throws Exception {
    openDirectory().publishRun(RECORD);
    Validator validator =
        SchemaFactory.newDefaultInstance()
            .newSchema(getClass().getResource("/pain.001.001.09.xsd"))
            .newValidator();
    String invalidText = Files.readString(getFile()).replace("<PmtMtd>TRF</PmtMtd>", "");

    assertThatCode(() -> validator.validate(new StreamSource(getFile().toFile())))
        .doesNotThrowAnyException();
    assertThatThrownBy(() -> validator.validate(new StreamSource(new StringReader(invalidText))))
        .hasMessageContaining("PmtMtd");
  }

  @Test
  void neverWritesAFileAgainThatTheOperatorHasRemoved() throws IOException {
    openDirectory().publishRun(RECORD);
    Files.delete(getFile());

    assertThat(openDirectory().readRecord(12)).isEqualTo(RECORD);
    assertThat(getFile()).doesNotExist();
  }

  @Test
  void releasesAStagedFileOnlyIfItsRecordWasStored() throws IOException {
    openDirectory().publishRun(RECORD);
    byte[] content = Files.readAllBytes(getFile());
    Path stagedFile = directory.resolve("records/run-000012.staged");
    Files.move(getFile(), stagedFile);
    openDirectory();
    assertThat(getFile()).hasBinaryContent(content);

    Files.delete(getFile());
    Files.delete(getRecordFile());
    Files.writeString(stagedFile, "<?xml");
    PayoutDirectory reopened = openDirectory();
    assertThat(getFile()).doesNotExist();
    reopened.publishRun(RECORD);
    assertThat(getFile()).hasBinaryContent(content);
  }

  @Test
  void refusesATruncatedRecord() throws IOException {
    openDirectory().publishRun(RECORD);
    byte[] content = Files.readAllBytes(getRecordFile());
    Files.write(getRecordFile(), Arrays.copyOf(content, content.length - 5));

    assertThatThrownBy(() -> openDirectory().readRecord(12)).hasMessageContaining("Cannot read");
  }

  @ParameterizedTest
  @CsvSource({
    "2027-01-08T02:29+01:00, 2027-01-07T01:30:00Z, 2027-01-11",
    "2027-01-11T02:30+01:00, 2027-01-11T01:30:00Z, 2027-01-12",
    "2027-03-28T03:30+02:00, 2027-03-28T01:30:00Z, 2027-03-29",
    "2027-10-31T02:45+01:00, 2027-10-31T00:30:00Z, 2027-11-01"
  })
  void hasOneDueTimeEachDay(ZonedDateTime time, Instant dueAt, LocalDate executionDate) {
    ZonedDateTime now = time.withZoneSameInstant(ZoneId.of("Europe/Berlin"));

    assertThat(RunCommands.getLastDueTime(now, LocalTime.of(2, 30))).isEqualTo(dueAt);
    assertThat(RunCommands.getNextWeekday(now)).isEqualTo(executionDate);
  }

  @Test
  void followsAReplacedAuthorityOnlyIfTheClustersLastRunNamesIt() throws IOException {
    PayoutRun ownRun =
        PayoutRun.newBuilder().setDirectoryId(openDirectory().createDirectoryId()).build();
    PayoutRun foreignRun = PayoutRun.newBuilder().setDirectoryId("other").build();
    PayoutRun noRun = PayoutRun.getDefaultInstance();
    Secrets newSecrets = createAuthority("new");
    try (DataDirectoryLock lock =
        new DataDirectoryLock(PayoutDirectory.getRecordDirectory(directory), 1)) {
      PayoutDirectory.bindToCluster(directory, lock, createAuthority("old"), noRun);

      for (PayoutRun run : List.of(noRun, foreignRun)) {
        assertThatThrownBy(() -> PayoutDirectory.bindToCluster(directory, lock, newSecrets, run))
            .hasMessageContaining("belongs to another cluster");
      }
      PayoutDirectory.bindToCluster(directory, lock, newSecrets, ownRun);
      assertThatCode(() -> lock.bindToCluster(newSecrets)).doesNotThrowAnyException();
    }
  }

  private Secrets createAuthority(String name) throws IOException {
    Secrets secrets = new Secrets(Files.createDirectories(directory.resolve(name)));
    CertificateAuthority.createAuthority(secrets.getCaIdentity());
    return secrets;
  }

  private PayoutDirectory openDirectory() throws IOException {
    return new PayoutDirectory(directory, _ -> {});
  }

  private Path getFile() {
    return directory.resolve("payouts-000012.xml");
  }

  private Path getRecordFile() {
    return directory.resolve("records/run-000012.record");
  }

  private static PayoutOrder.Builder createOrder(
      int merchant, String currency, long amount, BankAccount destination) {
    PayoutOrder.Builder order = PayoutOrder.newBuilder().setMerchant(merchant).setAmount(amount);
    return order.setCurrency(currency).setDestination(destination);
  }
}
