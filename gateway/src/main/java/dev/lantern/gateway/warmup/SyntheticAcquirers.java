package dev.lantern.gateway.warmup;

import dev.lantern.acquirer.iso.dialect.DialectFile;
import dev.lantern.acquirer.iso.wire.IsoMessage;
import dev.lantern.acquirer.iso.wire.WireFormat;
import dev.lantern.common.config.AcquirerProfile;
import dev.lantern.common.config.AcquirerProfile.CaptureKind;
import dev.lantern.common.config.AcquirerProfile.Protocol;
import dev.lantern.common.config.AcquirerProfile.ReportKind;
import dev.lantern.common.config.AcquirerProfile.ReversalKey;
import dev.lantern.common.config.Endpoint;
import dev.lantern.common.http2.Http2Server;
import dev.lantern.common.http2.Http2Stream;
import dev.lantern.common.runtime.Location;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.EventLoop;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.epoll.EpollServerSocketChannel;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http2.Http2Headers;
import io.netty.handler.codec.http2.Http2HeadersEncoder;
import io.netty.handler.codec.http2.ReadOnlyHttp2Headers;
import io.netty.handler.ssl.SslContext;
import java.io.IOException;
import java.io.InputStream;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.cert.CertificateException;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.time.LocalTime;
import java.time.ZoneOffset;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;

/**
 * An acquirer for each protocol, on temporary loopback ports, which approves nine payments in ten.
 * The warm-up's connectors know no other address, and trust only this node's own certificate.
 */
final class SyntheticAcquirers {
  private static final String APPROVAL_CODE = "123456";
  private static final int DECLINE_INTERVAL = 10;
  private static final int CALLS_PER_SECOND = 1_000;
  private static final long MAX_LATENCY_MS = 30_000;

  /** A DNS name and an IP address (RFC 5280, 4.2.1.6). */
  private static final List<Integer> HOST_NAME_TYPES = List.of(2, 7);

  private final List<AcquirerProfile> profiles;
  private long responseCount;

  /** Listens until {@code loop} stops. {@code tls} presents {@code certificateFile}. */
  SyntheticAcquirers(EventLoop loop, SslContext tls, Path certificateFile) {
    profiles =
        Stream.of(Protocol.values())
            .map(protocol ->
                createProfile(protocol, startHost(protocol, loop, tls), certificateFile))
            .toList();
  }

  List<AcquirerProfile> getProfiles() {
    return profiles;
  }

  private Endpoint startHost(Protocol protocol, EventLoop loop, SslContext tls) {
    ChannelInitializer<Channel> initializer =
        new ChannelInitializer<>() {
          @Override
          protected void initChannel(Channel channel) {
            channel.pipeline().addLast(tls.newHandler(channel.alloc()));
            if (protocol == Protocol.HTTP_JSON) {
              new JsonHost().installHandlers(channel.pipeline());
            } else {
              channel
                  .pipeline()
                  .addLast(IsoHost.FORMAT.getFraming().createFrameDecoder(), new IsoHost());
            }
            channel.pipeline().addLast(new ResetHandler());
          }
        };
    InetSocketAddress address =
        (InetSocketAddress)
            new ServerBootstrap()
                .group(loop)
                .channel(EpollServerSocketChannel.class)
                .childHandler(initializer)
                .bind(InetAddress.getLoopbackAddress(), 0)
                .syncUninterruptibly()
                .channel()
                .localAddress();
    return new Endpoint(address.getAddress().getHostAddress(), address.getPort());
  }

  private static AcquirerProfile createProfile(
      Protocol protocol, Endpoint endpoint, Path certificateFile) {
    return new AcquirerProfile(
        "warm-up-" + protocol.ordinal(),
        /* weight= */ 1,
        MAX_LATENCY_MS,
        /* maxRequestAgeMs= */ 0,
        new AcquirerProfile.Connection(
            protocol,
            Map.of(Location.A, endpoint, Location.B, endpoint),
            readHostName(certificateFile),
            certificateFile),
        new AcquirerProfile.Recovery(
            CALLS_PER_SECOND, CALLS_PER_SECOND, 0, ReversalKey.REFERENCE, 0, false),
        new AcquirerProfile.Settlement(
            CaptureKind.TERMINAL, ReportKind.NONE, LocalTime.MIDNIGHT, ZoneOffset.UTC, 0));
  }

  /** Returns a name for which the certificate is valid. */
  private static String readHostName(Path certificateFile) {
    try (InputStream input = Files.newInputStream(certificateFile)) {
      Collection<List<?>> names =
          ((X509Certificate) CertificateFactory.getInstance("X.509").generateCertificate(input))
              .getSubjectAlternativeNames();
      return Objects.requireNonNullElse(names, List.<List<?>>of()).stream()
          .filter(name -> HOST_NAME_TYPES.contains(name.getFirst()))
          .map(name -> name.get(1).toString().replace("*", "warm-up"))
          .findFirst()
          .orElseThrow(() -> new IllegalArgumentException(certificateFile + " names no host"));
    } catch (CertificateException | IOException e) {
      throw new IllegalArgumentException("Cannot read the names in " + certificateFile, e);
    }
  }

  /** The connectors reset their connections at the end. */
  private static final class ResetHandler extends ChannelInboundHandlerAdapter {
    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
      context.close();
    }
  }

  private final class IsoHost extends SimpleChannelInboundHandler<ByteBuf> {
    private static final WireFormat FORMAT = DialectFile.SIMULATOR.format();
    private static final int[] RETURNED_FIELDS = {3, 4, 7, 11, 37, 41, 49, 59, 70};
    private static final int CARD_NUMBER_FIELD = 2;
    private static final int APPROVAL_CODE_FIELD = 38;
    private static final int RESPONSE_CODE_FIELD = 39;
    private static final int CARD_CHECKS_FIELD = 44;
    private static final int NETWORK_ID_FIELD = 61;
    private static final int TRANSACTION_ID_FIELD = 62;

    @Override
    protected void channelRead0(ChannelHandlerContext context, ByteBuf frame) {
      IsoMessage request = FORMAT.decodeMessage(frame);
      IsoMessage response = new IsoMessage(FORMAT, IsoMessage.getResponseType(request.getType()));
      for (int field : RETURNED_FIELDS) {
        response.copyField(field, request);
      }
      long number = ++responseCount;
      boolean isPayment = request.findField(CARD_NUMBER_FIELD) != null;
      response
          .setField(RESPONSE_CODE_FIELD, isPayment && number % DECLINE_INTERVAL == 0 ? "05" : "00")
          .setField(APPROVAL_CODE_FIELD, APPROVAL_CODE)
          .setField(CARD_CHECKS_FIELD, "MUU")
          .setNumber(NETWORK_ID_FIELD, number)
          .setNumber(TRANSACTION_ID_FIELD, number);
      context.write(FORMAT.encodeFrame(response), context.voidPromise());
    }

    @Override
    public void channelReadComplete(ChannelHandlerContext context) {
      context.flush();
    }
  }

  private static final class JsonStream extends Http2Stream {
    private JsonStream(int id) {
      super(id);
    }
  }

  private final class JsonHost extends Http2Server<JsonStream> {
    private static final Limits LIMITS = new Limits(4_096, 16 * 1024, 16 * 1024);
    private static final Http2Headers HEADERS =
        ReadOnlyHttp2Headers.serverHeaders(false, HttpResponseStatus.OK.codeAsText());

    private JsonHost() {
      super(LIMITS, Http2HeadersEncoder.NEVER_SENSITIVE);
    }

    @Override
    protected JsonStream createStream(int streamId, Http2Headers headers) {
      return new JsonStream(streamId);
    }

    @Override
    protected void handleRequestPart(JsonStream stream, ByteBuf data, boolean isLast) {
      if (isLast) {
        long number = ++responseCount;
        String body =
            (number % DECLINE_INTERVAL == 0
                    ? "{\"status\":\"declined\",\"network_decline_code\":\"05"
                    : "{\"status\":\"approved\",\"approval_code\":\"" + APPROVAL_CODE)
                + "\",\"cvc_check\":\"pass\",\"network_transaction_id\":\""
                + number
                + "\",\"transaction_id\":"
                + number
                + "}";
        writeResponse(stream, HEADERS, body.getBytes(StandardCharsets.US_ASCII));
      }
    }
  }
}
