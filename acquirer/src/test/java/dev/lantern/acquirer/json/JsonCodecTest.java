package dev.lantern.acquirer.json;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import dev.lantern.acquirer.link.CallContext;
import dev.lantern.payments.acquirer.proto.AcquirerCall;
import dev.lantern.payments.acquirer.proto.AcquirerResult.Status;
import dev.lantern.payments.acquirer.proto.CardAcceptor;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

final class JsonCodecTest {
  private static final String RESPONSE =
      """
      {"new":{"status":"declined","list":[1,{}]},"status":"approved","reference":"00000000000Z",
       "transaction_id":12,"approval_code":"ZZZZZZ","totals":[{"currency":"usd","charge_count":1}],
       "transactions":[{"kind":"refund","reference":"A","amount":5,"currency":"jpy","settled":true}]}
      """;

  @Test
  void ignoresUnknownProperties() {
    JsonCodec.Response response = JsonCodec.decodeResponse(RESPONSE.getBytes(UTF_8));

    assertThat(response.reference()).isEqualTo(35);
    assertThat(response.result().getStatus()).isEqualTo(Status.APPROVED);
    assertThat(response.result().getTransactions(0).getCurrency()).isEqualTo("jpy");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "",
        "[]",
        "{\"status\":\"not_sent\"}",
        "{\"status\":\"approved\"}",
        "{\"status\":\"unrecognized\"}",
        "{\"status\":\"fine\"}",
        "{\"status\":\"ok\",\"transactions\":[{"
      })
  void rejectsInvalidResponse(String body) {
    assertThatIllegalArgumentException()
        .isThrownBy(() -> JsonCodec.decodeResponse(body.getBytes(UTF_8)));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {"\"R1\"|R1", "51|51", "null|''", "\"<b>\"|''", "{\"a\":[1]}|''"})
  void declinesWhateverTheNetworksCodeHolds(String value, String expectedCode) {
    String body = "{\"network_decline_code\":" + value + ",\"status\":\"declined\"}";

    var result = JsonCodec.decodeResponse(body.getBytes(UTF_8)).result();

    assertThat(result.getStatus()).isEqualTo(Status.DECLINED);
    assertThat(result.getNetworkDecline().getResponseCode()).isEqualTo(expectedCode);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "{'id':'d1','status':'appealed','reference':'000000000001'}",
        "{'status':'won','reference':'000000000001'}",
        "{'id':{'a':1},'status':'won'}",
        "{'id':'d1','status':'won','reference':'000000000001','amount':'12.50'}",
        "{'id':'d1','status':'won','reference':'?','due_at_ms':[1]}",
        "[7]"
      })
  void replacesAMalformedDisputeNoticeAndReadsTheNext(String malformed) {
    String page = "{'status':'ok','disputes':[" + malformed + ",{'id':'d2','status':'lost'}]}";

    var notices =
        JsonCodec.decodeResponse(page.replace('\'', '"').getBytes(UTF_8))
            .result()
            .getDisputeNoticesList();

    assertThat(notices).hasSize(2);
    assertThat(notices.getFirst().getId()).matches("malformed-[0-9a-f]{16}");
    assertThat(notices.getFirst().getCharge().getReference()).isZero();
    assertThat(notices.getLast().getId()).isEqualTo("d2");
  }

  @Test
  void sendsAStatementDescriptor() {
    AcquirerCall.Builder call = AcquirerCall.newBuilder();
    call.getAuthorizeBuilder().setStatementDescriptor("SHOP* 42");

    assertThat(JsonCodec.encodeCall(call.build(), CallContext.createDetached(0)))
        .asString()
        .contains("\"statement_descriptor\":\"SHOP* 42\"");
  }

  /** Any exception other than IllegalArgumentException fails this test. */
  @Test
  void rejectsOrDecodesMutatedResponse() {
    SplittableRandom random = new SplittableRandom(1);
    int rejectedCount = 0;
    for (int attempt = 0; attempt < 50_000; attempt++) {
      byte[] body = RESPONSE.getBytes(UTF_8);
      for (int mutation = random.nextInt(3); mutation >= 0; mutation--) {
        body[random.nextInt(body.length)] = body[random.nextInt(body.length)];
      }
      try {
        JsonCodec.decodeResponse(body);
      } catch (IllegalArgumentException expected) {
        rejectedCount++;
      }
    }
    assertThat(rejectedCount).isBetween(5_000, 49_000);
  }

  @Test
  void carriesATransactionIdOf64Bits() {
    String property = "\"transaction_id\":18446744073709551615";
    byte[] body = ("{\"status\":\"approved\"," + property + "}").getBytes(UTF_8);
    AcquirerCall.Builder refund = AcquirerCall.newBuilder();

    refund
        .getRefundBuilder()
        .setChargeTransactionId(JsonCodec.decodeResponse(body).result().getTransactionId());

    assertThat(JsonCodec.encodeCall(refund.build(), CallContext.createDetached(0)))
        .asString()
        .contains(property);
  }

  @Test
  void repeatsAnOpaqueIdWithTheMerchantsIdentity() {
    byte[] body = "{\"status\":\"approved\",\"transaction_id\":\"ch_1A\"}".getBytes(UTF_8);
    var approval = JsonCodec.decodeResponse(body).result();
    AcquirerCall.Builder refund = AcquirerCall.newBuilder().setMerchant(3);
    refund
        .getRefundBuilder()
        .setChargeTransactionId(approval.getTransactionId())
        .setChargeTransactionText(approval.getTransactionText());
    CardAcceptor.Builder acceptor = CardAcceptor.newBuilder();
    acceptor.addAccountsBuilder().setAcquirer("x").setMerchantId("X3");
    acceptor.addAccountsBuilder().setAcquirer("y").setMerchantId("Y3").setTerminalId("T1");

    byte[] request =
        JsonCodec.encodeCall(
            refund.build(), new CallContext("y", _ -> acceptor.build(), _ -> "", () -> 0));

    assertThat(request)
        .asString()
        .endsWith("\"transaction_id\":\"ch_1A\",\"merchant_id\":\"Y3\",\"terminal_id\":\"T1\"}");
  }
}
