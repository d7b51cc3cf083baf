package dev.lantern.acquirer.iso;

import static dev.lantern.acquirer.iso.SimulatorMessages.AMOUNT;
import static dev.lantern.acquirer.iso.SimulatorMessages.APPROVAL_CODE;
import static dev.lantern.acquirer.iso.SimulatorMessages.DOCUMENT;
import static dev.lantern.acquirer.iso.SimulatorMessages.NETWORK_DATA;
import static dev.lantern.acquirer.iso.SimulatorMessages.PROCESSING_CODE;
import static dev.lantern.acquirer.iso.SimulatorMessages.RESPONSE_CODE;
import static dev.lantern.acquirer.iso.SimulatorMessages.RETRIEVAL_REFERENCE;
import static dev.lantern.acquirer.iso.SimulatorMessages.STAN;
import static dev.lantern.acquirer.iso.SimulatorMessages.TERMINAL_ID;
import static dev.lantern.acquirer.iso.SimulatorMessages.TRANSACTION_ID;
import static dev.lantern.acquirer.iso.SimulatorMessages.createMessage;
import static dev.lantern.acquirer.iso.SimulatorMessages.decodeResult;
import static dev.lantern.acquirer.iso.SimulatorMessages.encodeCall;
import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import dev.lantern.acquirer.iso.wire.IsoMessage;
import dev.lantern.payments.acquirer.AcquirerReferences;
import dev.lantern.payments.acquirer.proto.AcquirerCall;
import dev.lantern.payments.acquirer.proto.AcquirerOperation;
import dev.lantern.payments.acquirer.proto.AcquirerResult;
import dev.lantern.payments.acquirer.proto.AcquirerResult.Status;
import dev.lantern.payments.acquirer.proto.DeclineReason;
import java.time.Instant;
import java.util.HexFormat;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.LongRange;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Pins the bytes on the wire, which the simulators cannot check: they share the message class. */
final class IsoCodecTest {
  private static final long NOW_MILLIS = Instant.parse("2031-02-03T04:07:08Z").toEpochMilli();
  private static final AcquirerOperation OPERATION =
      AcquirerOperation.newBuilder()
          .setReference(1_000_041)
          .setCreatedAtMs(Instant.parse("2031-02-03T04:05:06.789Z").toEpochMilli())
          .setAmount(1999)
          .setCurrency("usd")
          .build();

  @Test
  void encodesSale() {
    AcquirerCall.Builder call = AcquirerCall.newBuilder();
    call.getAuthorizeBuilder()
        .setOperation(OPERATION)
        .setCardNumber("378282246310005")
        .setExpiryMonth(7)
        .setExpiryYear(2033)
        .setCvc("0123");

    assertThat(formatFrame(call, 8))
        .isEqualTo(
            String.join(
                "",
                "0200 7224000008818020 ",
                "15378282246310005",
                "000000",
                "000000001999",
                "0203040506",
                "000043",
                "3307",
                "00000000LFMX",
                "00000001",
                "0040123",
                "840",
                "0017"));
  }

  @Test
  void encodesRepeatedReversalWithOriginalData() {
    AcquirerCall.Builder call = AcquirerCall.newBuilder();
    call.getReverseBuilder().setOperation(OPERATION).setIsRepeat(true);

    assertThat(formatFrame(call, 16))
        .isEqualTo(
            String.join(
                "",
                "0421 b2200000088080200000004000000000 ",
                "000000",
                "000000001999",
                "0203040708",
                "000043",
                "00000000LFMX",
                "00000001",
                "840",
                "0017",
                "02000000430203040506" + "0".repeat(22)));
  }

  @ParameterizedTest
  @CsvSource({
    "210,05,DECLINED",
    "210,68,UNKNOWN",
    "210,91,UNKNOWN",
    "210,94,UNKNOWN",
    "210,96,UNKNOWN",
    "110,ZZ,UNKNOWN",
    "230,94,DUPLICATE",
    "430,25,UNMATCHED",
    "430,96,UNKNOWN",
    "210,09,UNKNOWN",
    "210,00,UNKNOWN",
    "210,10,UNKNOWN",
    "210,30,REJECTED",
    "230,25,DECLINED",
    "430,57,REJECTED",
    "510,00,UNKNOWN"
  })
  void treatsAmbiguousResponseAsUnknown(int type, String code, Status expected) {
    IsoMessage response = createMessage(type).setField(RESPONSE_CODE, code);

    assertThat(decodeResult(response).getStatus()).isEqualTo(expected);
  }

  @ParameterizedTest
  @ValueSource(strings = {"01", "03", "04", "13", "14", "15", "57", "58", "61", "62", "63", "65"})
  void treatsAStandardDeclineAsFinal(String code) {
    assertThat(decodeSaleResponse(code).getStatus()).isEqualTo(Status.DECLINED);
  }

  @ParameterizedTest
  @ValueSource(strings = {"70", "72", "79", "82", "83", "1A", "5C", "6P", "9G", "R0", "Z5"})
  void keepsTheCodeOfACardNetworksDecline(String code) {
    AcquirerResult result = decodeSaleResponse(code);

    assertThat(result.getStatus()).isEqualTo(Status.DECLINED);
    assertThat(result.getDeclineReason()).isNotEqualTo(DeclineReason.DECLINE_REASON_INCORRECT_CVC);
    assertThat(result.getNetworkDecline().getResponseCode()).isEqualTo(code);
  }

  @ParameterizedTest
  @CsvSource({"840203,03", "8402XY,''", "84020399,''", "03,''"})
  void declinesWhateverTheAdviceFieldHolds(String field, String expectedAdviceCode) {
    IsoMessage response =
        createMessage(210).setField(RESPONSE_CODE, "83").setField(NETWORK_DATA, field);

    AcquirerResult.Builder result = decodeResult(response);

    assertThat(result.getStatus()).isEqualTo(Status.DECLINED);
    assertThat(result.getNetworkDecline().getAdviceCode()).isEqualTo(expectedAdviceCode);
  }

  @ParameterizedTest
  @CsvSource({"200000,APPROVED", "000000,UNKNOWN"})
  void acceptsNoReasonToDeclineOnlyForARefund(String processingCode, Status expected) {
    IsoMessage response =
        createMessage(210)
            .setField(PROCESSING_CODE, processingCode)
            .setField(RESPONSE_CODE, "85")
            .setNumber(TRANSACTION_ID, 7);

    assertThat(decodeResult(response).getStatus()).isEqualTo(expected);
  }

  @Test
  void padsAStatementDescriptor() {
    AcquirerCall.Builder call = AcquirerCall.newBuilder();
    call.getAuthorizeBuilder()
        .setOperation(OPERATION)
        .setCardNumber("378282246310005")
        .setStatementDescriptor("SHOP* 42");

    assertThat(formatFrame(call, 8)).endsWith("SHOP* 42" + " ".repeat(32) + "840" + "0017");
  }

  @ParameterizedTest
  @ValueSource(strings = {"00", "08", "11"})
  void acceptsEachApprovalCode(String code) {
    assertThat(decodeSaleResponse(code).getStatus()).isEqualTo(Status.APPROVED);
    assertThat(decodeSaleResponse(code).getTransactionId()).isEqualTo(7);
  }

  @Test
  void listsTheAmountOfAnApproval() {
    IsoMessage response =
        createMessage(210)
            .setField(RESPONSE_CODE, "00")
            .setNumber(AMOUNT, 450)
            .setNumber(TRANSACTION_ID, 7);

    assertThat(decodeResult(response).getTransactionsList())
        .extracting(line -> line.getTransactionId() + " " + line.getAmount())
        .containsExactly("7 450");
  }

  @Test
  void declinesAPartialApprovalAndListsItsTransaction() {
    AcquirerResult result = decodeSaleResponse("10");

    assertThat(result.getStatus()).isEqualTo(Status.DECLINED);
    assertThat(result.getTransactionId()).isZero();
    assertThat(result.getTransactions(0).getTransactionId()).isEqualTo(7);
  }

  @ParameterizedTest
  @CsvSource({"0,UNKNOWN", "1,APPROVED"})
  void requiresANonZeroTransactionIdInAnApproval(long transactionId, Status expected) {
    IsoMessage response =
        createMessage(110)
            .setField(RESPONSE_CODE, "00")
            .setField(APPROVAL_CODE, "A1B2C3")
            .setNumber(TRANSACTION_ID, transactionId);

    assertThat(decodeResult(response).getStatus()).isEqualTo(expected);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"A1B2C3", "ZZZZZZ", "000000", "00A1B2", "A1B2  ", "0ZZZZ ", "0     ", "      "})
  void keepsAnApprovalCodeWithItsPadding(String code) {
    IsoMessage response =
        createMessage(110)
            .setField(RESPONSE_CODE, "00")
            .setField(APPROVAL_CODE, code)
            .setNumber(TRANSACTION_ID, 1);

    int approvalCode = decodeResult(response).getApprovalCode();

    assertThat(AcquirerReferences.formatApprovalCode(approvalCode)).isEqualTo(code);
  }

  @Test
  void readsAFullApprovalCodeAsStoredDataHoldsIt() {
    assertThat(AcquirerReferences.parseApprovalCode("00001Z")).isEqualTo(71);
  }

  @Test
  void readsEveryApprovalOfAnInquiry() {
    String document =
        """
        {"status":"approved","transaction_id":7,"transactions":[
         {"kind":"authorization","reference":"00000000035T","transaction_id":7,"amount":900,"currency":"usd"},
         {"kind":"capture","reference":"00000000035T","transaction_id":8,"amount":700,"currency":"usd"}]}
        """;
    IsoMessage response =
        createMessage(610)
            .setField(RESPONSE_CODE, "00")
            .setField(DOCUMENT, document.replace("\n", ""));

    assertThat(decodeResult(response).getTransactionsList())
        .extracting(line -> line.getTransactionId() + " " + line.getKind())
        .containsExactly("7 TRANSACTION_KIND_AUTHORIZATION", "8 TRANSACTION_KIND_CAPTURE");
  }

  @Property(seed = "1")
  void identifiesReferenceByRrnAndByTerminalAndStan(
      @ForAll @LongRange(min = 0, max = AcquirerReferences.MAX_REFERENCE) long reference) {
    AcquirerCall.Builder call = AcquirerCall.newBuilder();
    call.getReverseBuilder().getOperationBuilder().setReference(reference);

    IsoMessage request = encodeCall(call.build(), NOW_MILLIS);

    long terminal = Long.parseLong(request.getField(TERMINAL_ID), 36);
    assertThat(terminal * 999_999 + request.getNumber(STAN) - 1).isEqualTo(reference);
    assertThat(AcquirerReferences.parseReference(request.getField(RETRIEVAL_REFERENCE)))
        .isEqualTo(reference);
  }

  private static String formatFrame(AcquirerCall.Builder call, int bitmapBytes) {
    byte[] frame = IsoMessageTest.encodeFrame(encodeCall(call.build(), NOW_MILLIS));
    int fieldOffset = 4 + bitmapBytes;
    return String.join(
        " ",
        new String(frame, 0, 4, US_ASCII),
        HexFormat.of().formatHex(frame, 4, fieldOffset),
        new String(frame, fieldOffset, frame.length - fieldOffset, US_ASCII));
  }

  private static AcquirerResult decodeSaleResponse(String code) {
    return decodeResult(
            createMessage(210).setField(RESPONSE_CODE, code).setNumber(TRANSACTION_ID, 7))
        .build();
  }

  @Test
  void carriesATransactionIdOf64Bits() {
    String digits = "18446744073709551615";
    IsoMessage approval =
        createMessage(210).setField(RESPONSE_CODE, "00").setField(TRANSACTION_ID, digits);
    AcquirerCall.Builder refund = AcquirerCall.newBuilder();

    refund.getRefundBuilder().setChargeTransactionId(decodeResult(approval).getTransactionId());

    IsoMessage request = encodeCall(refund.build(), 0);
    assertThat(request.getField(TRANSACTION_ID)).isEqualTo(digits);
  }
}
