package dev.lantern.sandbox.acquirer;

import dev.lantern.acquirer.iso.wire.IsoMessage;
import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import java.util.List;
import java.util.function.IntFunction;

/** Answers an ISO 8583 request with its own fields, once for each response code of its type. */
final class IsoResponder extends SimpleChannelInboundHandler<ByteBuf> {
  private final IntFunction<List<String>> responseCodesByType;

  IsoResponder(IntFunction<List<String>> responseCodesByType) {
    this.responseCodesByType = responseCodesByType;
  }

  @Override
  protected void channelRead0(ChannelHandlerContext context, ByteBuf frame) {
    IsoMessage request = IsoFields.FORMAT.decodeMessage(frame);
    IsoMessage response =
        new IsoMessage(IsoFields.FORMAT, IsoMessage.getResponseType(request.getType()));
    for (int number = 2; number <= IsoMessage.MAX_FIELD_NUMBER; number++) {
      response.copyField(number, request);
    }
    for (String code : responseCodesByType.apply(request.getType())) {
      context.write(IsoFields.FORMAT.encodeFrame(response.setField(IsoFields.RESPONSE_CODE, code)));
    }
    context.flush();
  }
}
