package dev.lantern.sandbox.acquirer;

import dev.lantern.acquirer.iso.IsoCodes;
import dev.lantern.acquirer.iso.IsoField;
import dev.lantern.acquirer.iso.IsoMessage;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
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
    IsoMessage request = IsoMessage.decode(frame);
    IsoMessage response = new IsoMessage(IsoCodes.getResponseType(request.getType()));
    for (IsoField field : IsoField.values()) {
      if (request.findField(field) instanceof String value) {
        response.setField(field, value);
      }
    }
    for (String code : responseCodesByType.apply(request.getType())) {
      context.write(
          Unpooled.wrappedBuffer(response.setField(IsoField.RESPONSE_CODE, code).encode()));
    }
    context.flush();
  }
}
