package dev.lantern.sandbox.acquirer;

import dev.lantern.acquirer.iso.IsoCodes;
import dev.lantern.acquirer.iso.IsoField;
import dev.lantern.acquirer.iso.IsoMessage;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import java.util.List;

/** The acquirer's side of one ISO 8583 connection. */
final class IsoServerConnection extends SimpleChannelInboundHandler<ByteBuf> {
  private static final String FORMAT_ERROR = "30";
  private static final String NOT_SIGNED_ON = "91";
  private static final List<IsoField> ECHOED_FIELDS =
      List.of(
          IsoField.STAN,
          IsoField.RETRIEVAL_REFERENCE,
          IsoField.TERMINAL_ID,
          IsoField.ECHO_DATA,
          IsoField.NETWORK_CODE);

  private final AcquirerSimulator simulator;
  private final Session session;
  private boolean isSignedOn;

  IsoServerConnection(AcquirerSimulator simulator, Session session) {
    this.simulator = simulator;
    this.session = session;
  }

  @Override
  protected void channelRead0(ChannelHandlerContext context, ByteBuf frame) {
    IsoMessage message = IsoMessage.decode(frame);
    if (message.getType() == IsoCodes.NETWORK_MANAGEMENT) {
      isSignedOn |= message.getField(IsoField.NETWORK_CODE).equals(IsoCodes.NETWORK_SIGN_ON);
      sendCode(message, IsoCodes.SUCCESS);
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
          byte[] frame = IsoProtocol.encodeResult(request, result, startResponse(message)).encode();
          return () -> writeFrame(frame);
        });
  }

  private void sendCode(IsoMessage request, String responseCode) {
    writeFrame(startResponse(request).setField(IsoField.RESPONSE_CODE, responseCode).encode());
    session.channel().flush();
  }

  private void writeFrame(byte[] frame) {
    Channel channel = session.channel();
    channel.write(Unpooled.wrappedBuffer(frame), channel.voidPromise());
  }

  private static IsoMessage startResponse(IsoMessage request) {
    IsoMessage response = new IsoMessage(IsoCodes.getResponseType(request.getType()));
    for (IsoField field : ECHOED_FIELDS) {
      String value = request.findField(field);
      if (value != null) {
        response.setField(field, value);
      }
    }
    return response;
  }
}
