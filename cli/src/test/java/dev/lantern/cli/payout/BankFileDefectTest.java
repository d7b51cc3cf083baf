package dev.lantern.cli.payout;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertAll;

import dev.lantern.payments.proto.BankAccount;
import dev.lantern.payments.proto.RunRecord;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.opentest4j.MultipleFailuresError;

/** The rules of banks that a payout file breaks, although it passes the schema. */
final class BankFileDefectTest {
  private static final String GERMAN_IBAN = "DE89370400440532013000";
  private static final String SEPA_LEVEL = "<Cd>SEPA</Cd>";

  @Test
  @ExpectedToFail(
      value = "F120: every IBAN counts as a SEPA account",
      withExceptions = MultipleFailuresError.class)
  void marksNoTransferToTurkeyAsSepa() throws IOException {
    String iban = "TR330006100519786457841326";
    String block = findBlock(writeFile(createAccount("Shop", iban)), iban);

    assertAll(() -> assertThat(block).doesNotContain(SEPA_LEVEL));
  }

  @Test
  @ExpectedToFail(
      value = "F120: all euro transfers share one service level",
      withExceptions = MultipleFailuresError.class)
  void marksAGermanTransferAsSepaBesideOneToTheUnitedStates() throws IOException {
    String iban = "DE02120300000000202051";
    BankAccount german = createAccount("Shop", iban);
    BankAccount american =
        BankAccount.newBuilder()
            .setRoutingNumber("110000000")
            .setAccountNumber("123456789")
            .build();
    assertThat(findBlock(writeFile(german), iban)).contains(SEPA_LEVEL);

    String block = findBlock(writeFile(german, american), iban);

    assertAll(() -> assertThat(block).contains(SEPA_LEVEL));
  }

  @Test
  @ExpectedToFail(
      value = "F120: a bank account has no postal address",
      withExceptions = MultipleFailuresError.class)
  void includesAnAddressInATransferThatLeavesTheEea() throws IOException {
    String iban = "CH9300762011623852957";
    String block = findBlock(writeFile(createAccount("Shop", iban)), iban);

    assertAll(() -> assertThat(block).contains("<PstlAdr>"));
  }

  @Test
  @ExpectedToFail(
      value = "F120: names are not transliterated",
      withExceptions = MultipleFailuresError.class)
  void writesASepaNameInTheBasicLatinSet() throws IOException {
    String iban = "NL91ABNA0417164300";
    String block = findBlock(writeFile(createAccount("Nord & Süd GmbH", iban)), iban);
    assertThat(block).contains(SEPA_LEVEL, "<Cdtr><Nm>Nord");

    assertAll(() -> assertThat(block).containsPattern("<Cdtr><Nm>[A-Za-z0-9/?:().,'+ -]+</Nm>"));
  }

  private static BankAccount createAccount(String holderName, String iban) {
    return BankAccount.newBuilder().setHolderName(holderName).setIban(iban).build();
  }

  private static String writeFile(BankAccount... destinations) throws IOException {
    RunRecord.Builder record = RunRecord.newBuilder();
    record.getRunBuilder().setId(1).addDebtorAccounts(createAccount("Operator", GERMAN_IBAN));
    for (BankAccount destination : destinations) {
      record
          .addOrdersBuilder()
          .setMerchant(record.getOrdersCount())
          .setCurrency("eur")
          .setAmount(100)
          .setDestination(destination);
    }
    ByteArrayOutputStream output = new ByteArrayOutputStream();
    CreditTransferWriter.writeMessage(record.build(), output);
    return output.toString(UTF_8);
  }

  private static String findBlock(String file, String iban) {
    return Stream.of(file.split("<PmtInf>", -1))
        .filter(block -> block.contains(iban))
        .findFirst()
        .orElseThrow();
  }
}
