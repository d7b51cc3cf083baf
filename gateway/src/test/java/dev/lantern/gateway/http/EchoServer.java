package dev.lantern.gateway.http;

import dev.lantern.common.security.TlsContexts;
import dev.lantern.gateway.TestCertificates;
import dev.lantern.gateway.request.ApiError;
import dev.lantern.gateway.request.MerchantHandler;
import dev.lantern.gateway.request.MerchantRequest;
import dev.lantern.gateway.request.MerchantResponse;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.epoll.EpollIoHandler;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLParameters;
import javax.net.ssl.SSLSocket;

/** The merchant server on loopback, with a handler that echoes each request's body. */
final class EchoServer implements AutoCloseable {
  final List<EventLoop> eventLoops = new ArrayList<>();
  final List<ConnectionGroup> groups = new ArrayList<>();

  /** The responses to requests for {@code /defer}, which the test sends by running them. */
  final Queue<Runnable> deferredResponses = new ConcurrentLinkedQueue<>();

  /** Whether each request was pipelined, in the order of their arrival. */
  final Queue<Boolean> pipelinedFlags = new ConcurrentLinkedQueue<>();

  final SSLContext clientContext;
  final MerchantListener listener;
  private final EventLoopGroup loops;

  EchoServer(Path directory, int loopCount, HttpLimits limits) throws IOException {
    TestCertificates certificates = TestCertificates.createCertificates(directory, "localhost");
    this(certificates, certificates.createMerchantTls(), loopCount, limits);
  }

  EchoServer(TestCertificates certificates, MerchantTls tls, int loopCount, HttpLimits limits) {
    clientContext = TlsContexts.createJdkClientContext(certificates.caFile());
    loops = new MultiThreadIoEventLoopGroup(loopCount, EpollIoHandler.newFactory());
    for (int index = 0; index < loopCount; index++) {
      EventLoop loop = loops.next();
      eventLoops.add(loop);
      groups.add(new ConnectionGroup(loop, limits, new EchoHandler(loop)));
    }
    listener =
        new MerchantListener(
            new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), tls, groups);
  }

  int getPort() {
    return listener.getAddress().getPort();
  }

  SSLSocket openSocket(String protocol) throws IOException {
    return startTls(new Socket(InetAddress.getLoopbackAddress(), getPort()), protocol);
  }

  SSLSocket startTls(Socket plainSocket, String protocol) throws IOException {
    plainSocket.setTcpNoDelay(true);
    SSLSocket socket =
        (SSLSocket)
            clientContext
                .getSocketFactory()
                .createSocket(plainSocket, "localhost", getPort(), true);
    SSLParameters parameters = socket.getSSLParameters();
    parameters.setApplicationProtocols(new String[] {protocol});
    socket.setSSLParameters(parameters);
    socket.setSoTimeout(30_000);
    socket.startHandshake();
    return socket;
  }

  @Override
  public void close() {
    listener.close();
    loops.shutdownGracefully(0, 1, TimeUnit.SECONDS).syncUninterruptibly();
  }

  private final class EchoHandler implements MerchantHandler {
    private final EventLoop loop;

    private EchoHandler(EventLoop loop) {
      this.loop = loop;
    }

    @Override
    public void handleRequest(MerchantRequest request, Consumer<MerchantResponse> responder) {
      pipelinedFlags.add(request.isPipelined());
      Runnable respond = () -> responder.accept(new MerchantResponse(200, request.getBody()));
      if (request.getHead().getPath().equals("/overload")) {
        LockSupport.parkNanos(10 * ReadScheduler.TIME_SLICE_NANOS);
      }
      if (request.getHead().getPath().equals("/defer")) {
        deferredResponses.add(() -> loop.execute(respond));
      } else {
        respond.run();
      }
    }

    @Override
    public MerchantResponse createRefusal(int status, String message) {
      return ApiError.ofStatus(status, message).createResponse();
    }
  }
}
