package dev.lantern.sandbox.acquirer;

import dev.lantern.acquirer.iso.wire.IsoMessage;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import java.util.List;

/** The acquirer's side of one ISO 8583 connection. */
final class IsoServerConnection extends SimpleChannelInboundHandler<ByteBuf> {
  private static final int NETWORK_MANAGEMENT = 800;
  private static final String SIGN_ON = "001";
  private static final String FORMAT_ERROR = "30";
  private static final String NOT_SIGNED_ON = "91";
  private static final List<Integer> ECHOED_FIELDS =
      List.of(
          IsoFields.STAN,
          IsoFields.RETRIEVAL_REFERENCE,
          IsoFields.TERMINAL_ID,
          IsoFields.ECHO_DATA,
          IsoFields.NETWORK_CODE);

  private final AcquirerSimulator simulator;
  private final Session session;
  private boolean isSignedOn;

  IsoServerConnection(AcquirerSimulator simulator, Session session) {
    this.simulator = simulator;
    this.session = session;
  }

  @Override
  protected void channelRead0(ChannelHandlerContext context, ByteBuf frame) {
    IsoMessage message = IsoFields.FORMAT.decodeMessage(frame);
    if (message.getType() == NETWORK_MANAGEMENT) {
      isSignedOn |= message.getField(IsoFields.NETWORK_CODE).equals(SIGN_ON);
      sendCode(message, IsoProtocol.SUCCESS);
    } else if (isSignedOn) {
      handleCall(message);
    } else {
      sendCode(message, NOT_SIGNED_ON);
    }
  }

  private void handleCall(IsoMessage message) {
    Request request;
    try {
      request = IsoProtocol.decodeRequest(message);
    } catch (IllegalArgumentException e) {
      sendCode(message, FORMAT_ERROR);
      return;
    }
    simulator.handleRequest(
        request,
        session,
        result -> {
          ByteBuf frame =
              IsoFields.FORMAT.encodeFrame(
                  IsoProtocol.encodeResult(request, result, startResponse(message)));
          return () -> writeFrame(frame);
        });
  }

  private void sendCode(IsoMessage request, String responseCode) {
    writeFrame(
        IsoFields.FORMAT.encodeFrame(
            startResponse(request).setField(IsoFields.RESPONSE_CODE, responseCode)));
    session.channel().flush();
  }

  private void writeFrame(ByteBuf frame) {
    Channel channel = session.channel();
    channel.write(frame, channel.voidPromise());
  }

  private static IsoMessage startResponse(IsoMessage request) {
    IsoMessage response =
        new IsoMessage(IsoFields.FORMAT, IsoMessage.getResponseType(request.getType()));
    for (int number : ECHOED_FIELDS) {
      response.copyField(number, request);
    }
    return response;
  }
}
