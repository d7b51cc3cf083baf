package dev.lantern.cli.acquirer;

import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.classes;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.tngtech.archunit.core.importer.ClassFileImporter;
import dev.lantern.acquirer.AcquirerCheck;
import dev.lantern.acquirer.HostSettings;
import dev.lantern.cli.acquirer.host.HostLedger.Transaction;
import dev.lantern.cli.acquirer.host.IndependentHost;
import dev.lantern.common.config.AcquirerProfile.Credentials;
import dev.lantern.common.runtime.Location;
import dev.lantern.payments.acquirer.proto.AuthorizeCall;
import dev.lantern.payments.acquirer.proto.CardAcceptor;
import dev.lantern.payments.acquirer.proto.StoredCredential.Usage;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The steps of {@code lantern acquirer test} against the independent host. */
final class AcquirerCheckTest {
  private final Path directory;
  private final HostFixture fixture;
  private final List<String> output = new ArrayList<>();
  private final AuthorizeCall.Builder sale =
      AuthorizeCall.newBuilder()
          .setCardNumber("378282246310005")
          .setExpiryMonth(7)
          .setExpiryYear(2033);
  private final CardAcceptor.Builder acceptor = CardAcceptor.newBuilder().setCategory("0742");

  AcquirerCheckTest(@TempDir Path directory) throws Exception {
    this.directory = directory;
    fixture = new HostFixture(directory);
    sale.getOperationBuilder().setAmount(1999).setCurrency("eur");
    acceptor
        .addAccountsBuilder()
        .setAcquirer(HostFixture.NAME)
        .setMerchantId(HostFixture.MERCHANT_IDS.getLast());
  }

  @AfterEach
  void stopHost() throws Exception {
    fixture.close();
    assertThat(fixture.host.getViolations()).isEmpty();
  }

  @Test
  void sendsTheMerchantsAndTheCardholdersData() throws Exception {
    acceptor.setDescriptorText("VET CLINIC").setCity("Saint-Étienne-du-Rouvray").setCountry("FR");
    sale.setCvc("0123").setPostalCode("76800").setAddressLine("1 Rue de l'Été");
    sale.getStoredCredentialBuilder()
        .setUsage(Usage.MERCHANT_INITIATED)
        .setNetworkTransactionId("N1");
    sale.getThreeDSecureBuilder().setElectronicCommerceIndicator("05").setCryptogram("AAEC/w==");

    runSteps(fixture.credentials);

    assertThat(output).hasSize(7).allMatch(line -> line.matches("\\S+ +ok.*"));
    assertThat(output.get(5)).startsWith("capture");
    assertThat(fixture.host.getLedger().getTransactions())
        .hasSize(2)
        .allMatch(Transaction::isReversed);
    assertThat(output.get(1)).contains("approved as tx-5a00/Q");
    Transaction transaction = fixture.host.getLedger().getTransactions().getFirst();
    assertThat(transaction.isReversed()).isTrue();
    assertThat(transaction.request())
        .containsAllEntriesOf(
            Map.of(
                2, "378282246310005",
                4, "000000001999",
                14, "3307",
                18, "0742",
                22, "102",
                41, "WEB00001",
                42, "SHOP-2         ",
                43, "VET CLINIC               Saint-EtienneFR",
                48,
                    "92040123"
                        + "820576800"
                        + "83141 Rue de l'Ete"
                        + "420205"
                        + "4308000102FF"
                        + "2201M"
                        + "6302N1",
                49, "978"));
  }

  @Test
  void reversesASaleWhoseResponseHasAWrongMac() {
    sale.getOperationBuilder().setAmount(IndependentHost.FORGED_AMOUNT);

    assertThatThrownBy(() -> runSteps(fixture.credentials))
        .hasMessageContaining("the sale was reversed");

    assertThat(output.get(1)).contains("FAILED", "has a wrong MAC");
    assertThat(fixture.host.getLedger().getTransactions())
        .extracting(Transaction::isReversed)
        .containsExactly(true);
  }

  @Test
  void showsTheCodeOfADecline() {
    acceptor.getAccountsBuilder(0).setMerchantId("STRANGER");

    assertThatThrownBy(() -> runSteps(fixture.credentials))
        .hasMessageContaining("refused the sale");

    assertThat(output.getLast()).contains("FAILED: declined (code 03)");
  }

  @Test
  void sendsNoSaleWithoutARequiredMerchantId() {
    acceptor.clearAccounts();

    assertThatThrownBy(() -> runSteps(fixture.credentials))
        .hasMessageContaining("refused the sale");

    assertThat(output.getLast()).contains("not sent", "merchant_id");
  }

  @Test
  void failsTheSignOnWithoutAClientCertificate() {
    Credentials credentials =
        new Credentials(null, null, null, null, fixture.credentials.keyEncryptionKey());

    assertThatThrownBy(() -> runSteps(credentials)).hasMessageContaining("The sign-on at");
  }

  @Test
  void failsTheSignOnWithAWrongKeyEncryptionKey() throws Exception {
    Files.writeString(directory.resolve("kek.hex"), "11".repeat(8) + "22".repeat(8));

    assertThatThrownBy(() -> runSteps(fixture.credentials))
        .hasMessageContaining("does not match its check value");
  }

  @Test
  void namesTheCredentialThatTheDialectNeeds() {
    assertThatThrownBy(() -> runSteps(Credentials.NONE))
        .hasMessageContainingAll("Acquirer bank", "key_encryption_key");
  }

  @Test
  void usesAHostThatSharesNoCodeWithLantern() {
    String hostPackage = IndependentHost.class.getPackageName();

    classes()
        .should()
        .onlyDependOnClassesThat()
        .resideInAnyPackage(hostPackage, "java..", "javax..", "com.solab..", "org.jspecify..")
        .check(new ClassFileImporter().importPackages(hostPackage));
  }

  private void runSteps(Credentials credentials) throws InterruptedException {
    AcquirerCheck.runSteps(
        HostSettings.readFiles(fixture.createProfile(credentials)),
        Location.A,
        sale.build(),
        acceptor.build(),
        output::add);
  }
}
