package dev.lantern.acquirer.iso;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import dev.lantern.acquirer.iso.dialect.Dialect;
import dev.lantern.acquirer.iso.dialect.DialectFile;
import dev.lantern.acquirer.iso.wire.IsoMessage;
import dev.lantern.acquirer.link.CallContext;
import dev.lantern.acquirer.link.RecordingListener;
import dev.lantern.payments.acquirer.proto.AcquirerCall;
import dev.lantern.payments.acquirer.proto.AcquirerOperation;
import dev.lantern.payments.acquirer.proto.CardAcceptor;
import io.netty.buffer.ByteBuf;
import io.netty.channel.embedded.EmbeddedChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A host that returns no call id, and whose inquiry has the type of a sale. */
final class ResponseMatchingTest {
  private static final int MERCHANT_WITHOUT_ID = 1;
  private static final int UNKNOWN_MERCHANT = 2;
  private static final String DIALECT =
      """
      base: simulator
      defaults: {merchant_id: none}
      messages:
        sale: {match: [3, 11, 37]}
        reversal_by_id: {fields: {11: "{call_stan}"}, match: [11, 37]}
        inquiry:
          type: 0200
          fields: {3: 380000, 11: "{call_stan}", 37: "{reference}", 127: none}
          match: [3, 11, 37]
          read: {document: none}
          codes: {approved: [00]}
        list_transactions: none
        inquire_batch: none
        list_settled: none
        list_disputes: none
        upload_batch_part: none
        close_batch: none
      """;

  private final EmbeddedChannel channel = new EmbeddedChannel(false, false);
  private final RecordingListener listener = new RecordingListener();
  private final Dialect dialect;
  private final IsoLink link;

  ResponseMatchingTest(@TempDir Path directory) throws Exception {
    dialect = DialectFile.readDialect(Files.writeString(directory.resolve("host.yaml"), DIALECT));
    CallContext context =
        new CallContext("host", ResponseMatchingTest::getAcceptor, _ -> "", () -> 1_000);
    link = new IsoLink(channel, listener, dialect, context, null);
    link.installHandlers(channel.pipeline());
    channel.register();
    respond(readRequest(), "00");
    listener.getEvents().clear();
  }

  @Test
  void tellsApartTwoSalesWithOneStan() {
    long firstId = link.writeCall(createSale(5));
    long secondId = link.writeCall(createSale(5 + 999_999));
    IsoMessage first = readRequest();
    IsoMessage second = readRequest();

    respond(second, "00");
    respond(first, "05");

    assertThat(first.getField(11)).isEqualTo(second.getField(11));
    assertThat(listener.getEvents()).containsExactly(secondId + ":APPROVED", firstId + ":DECLINED");
  }

  @Test
  void reportsASecondResponseAsLateOnlyIfItIsAboutAnOperation() {
    AcquirerCall.Builder inquiry = AcquirerCall.newBuilder();
    inquiry.getInquireBuilder().setReference(5);
    long saleId = link.writeCall(createSale(5));
    long inquiryId = link.writeCall(inquiry.build());
    List<IsoMessage> requests = List.of(readRequest(), readRequest());

    requests.reversed().forEach(request -> respond(request, "00"));
    requests.forEach(request -> respond(request, "00"));

    assertThat(listener.getEvents())
        .containsExactly(inquiryId + ":APPROVED", saleId + ":APPROVED", "0:APPROVED");
  }

  @Test
  void ignoresTheLateResponseToAnotherReversalOfTheReference() {
    link.abandonCall(link.writeCall(createReversal(1)));
    IsoMessage abandoned = readRequest();
    long callId = link.writeCall(createReversal(2));

    respond(abandoned, "00");
    respond(readRequest(), "25");

    assertThat(listener.getEvents()).containsExactly(callId + ":UNMATCHED");
  }

  @Test
  void sendsOnlyAReversalByIdForAMerchantWhoseIdWasRemoved() {
    link.writeCall(createReversal(1).toBuilder().setMerchant(MERCHANT_WITHOUT_ID).build());

    assertThat(readRequest().getField(62)).isEqualTo("1");
    for (AcquirerCall.Builder call :
        List.of(
            createSale(5).toBuilder().setMerchant(MERCHANT_WITHOUT_ID),
            createReversal(0).toBuilder().setMerchant(MERCHANT_WITHOUT_ID),
            createReversal(1).toBuilder().setMerchant(UNKNOWN_MERCHANT))) {
      assertThatIllegalArgumentException().isThrownBy(() -> link.writeCall(call.build()));
    }
  }

  @Test
  void stopsAtASignOffAndRefusesWhatItCannotDo() {
    List<String> codes =
        List.of("161", "999", "002", "001").stream()
            .map(function -> {
              channel.writeInbound(
                  dialect
                      .format()
                      .encodeFrame(new IsoMessage(dialect.format(), 800).setField(70, function)));
              return readRequest().getField(39) + " " + link.isExpiring();
            })
            .toList();

    assertThat(codes).containsExactly("40 false", "40 false", "00 true", "00 false");
    assertThat(listener.getEvents()).endsWith("signed off", "ready");
  }

  private IsoMessage readRequest() {
    channel.flush();
    return dialect.format().decodeMessage(channel.<ByteBuf>readOutbound().skipBytes(Integer.BYTES));
  }

  private void respond(IsoMessage request, String code) {
    IsoMessage response =
        new IsoMessage(dialect.format(), IsoMessage.getResponseType(request.getType()));
    List.of(3, 11, 37).forEach(number -> response.copyField(number, request));
    channel.writeInbound(
        dialect.format().encodeFrame(response.setField(39, code).setField(62, "T-7")));
  }

  private static CardAcceptor getAcceptor(int merchant) {
    return CardAcceptor.newBuilder()
        .setCategory(merchant == UNKNOWN_MERCHANT ? "" : "5411")
        .build();
  }

  private static AcquirerCall createSale(long reference) {
    AcquirerCall.Builder call = AcquirerCall.newBuilder();
    call.getAuthorizeBuilder().setOperation(AcquirerOperation.newBuilder().setReference(reference));
    return call.build();
  }

  private static AcquirerCall createReversal(long transactionId) {
    AcquirerCall.Builder call = AcquirerCall.newBuilder();
    call.getReverseBuilder().setTransactionId(transactionId).getOperationBuilder().setReference(5);
    return call.build();
  }
}
