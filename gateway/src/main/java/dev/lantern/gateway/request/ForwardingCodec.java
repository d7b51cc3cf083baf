package dev.lantern.gateway.request;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import dev.lantern.gateway.proto.ForwardResponse;
import dev.lantern.gateway.proto.ForwardedContent;
import io.netty.util.AsciiString;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.UUID;

/** Converts requests and responses to the messages in which nodes pass them on, and back. */
public final class ForwardingCodec {
  private ForwardingCodec() {}

  public static ForwardedContent.Builder encodeRequest(MerchantRequest request) {
    MerchantRequest.Head head = request.getHead();
    ForwardedContent.Builder content =
        ForwardedContent.newBuilder()
            .setMethod(head.method())
            .setTarget(head.target())
            .setBody(UnsafeByteOperations.unsafeWrap(request.getBody()));
    Optional.ofNullable(head.authorization()).ifPresent(content::setAuthorization);
    Optional.ofNullable(head.idempotencyKey()).ifPresent(content::setIdempotencyKey);
    Optional.ofNullable(head.contentType()).ifPresent(content::setContentType);
    Optional.ofNullable(head.stripeVersion()).ifPresent(content::setStripeVersion);
    return content;
  }

  public static MerchantRequest decodeRequest(ForwardedContent content) {
    MerchantRequest.Head head =
        new MerchantRequest.Head(
            content.getMethod(),
            content.getTarget(),
            content.hasAuthorization() ? content.getAuthorization() : null,
            content.hasIdempotencyKey() ? content.getIdempotencyKey() : null,
            content.hasContentType() ? content.getContentType() : null,
            content.hasStripeVersion() ? content.getStripeVersion() : null,
            /* preference= */ null,
            content.hasCallIdLow()
                ? new UUID(content.getCallIdHigh(), content.getCallIdLow())
                : null);
    return new MerchantRequest(head, content.getBody().toByteArray());
  }

  public static ForwardResponse encodeResponse(MerchantResponse response) {
    ForwardResponse.Builder message =
        ForwardResponse.newBuilder()
            .setStatus(response.getStatus())
            .setBody(UnsafeByteOperations.unsafeWrap(response.getBody()));
    for (AsciiString text : response.getHeaderNamesAndValues()) {
      message.addHeaderNamesAndValues(
          UnsafeByteOperations.unsafeWrap(text.array(), text.arrayOffset(), text.length()));
    }
    if (response.getPendingOperation() instanceof MerchantResponse.PendingOperation pending) {
      message
          .setPendingReference(pending.reference())
          .setWaitSeconds(pending.waitSeconds())
          .setCreatorWaitSeconds(pending.creatorWaitSeconds())
          .setPendingCreatedAtMs(pending.createdAtMillis());
    }
    return message.build();
  }

  public static MerchantResponse decodeResponse(ForwardResponse message) {
    List<AsciiString> headers = new ArrayList<>(message.getHeaderNamesAndValuesCount());
    for (ByteString text : message.getHeaderNamesAndValuesList()) {
      headers.add(new AsciiString(text.toByteArray(), false));
    }
    return new MerchantResponse(message.getStatus(), message.getBody().toByteArray(), headers);
  }
}
