import dev.lantern.common.security.*; import dev.lantern.gateway.http.*; import dev.lantern.gateway.request.*;
import io.netty.bootstrap.*; import io.netty.buffer.*; import io.netty.channel.*; import io.netty.channel.epoll.*; import io.netty.handler.ssl.*;
import java.net.*; import java.nio.file.*; import java.util.*; import java.util.concurrent.*; import java.util.function.*;
public class HB {
  public static void main(String[] a) throws Exception {
    Path dir = Path.of(a[1]); Secrets s = new Secrets(dir); int port = Integer.parseInt(a[2]);
    if (a[0].equals("init")) { Files.createDirectories(dir); CertificateAuthority.createAuthority(TlsIdentity.inDirectory(dir, "ca"));
      new CertificateAuthority(s).issueServerCertificate("test", List.of("localhost"), s.getMerchantIdentity()); return; }
    if (a[0].equals("server")) {
      TlsIdentity id = s.getMerchantIdentity();
      MerchantTls tls = new MerchantTls(TlsContexts.createServerContext(id, "h2", "http/1.1"), new SharedTicketKeys(id, 0, "h2", "http/1.1").getContext());
      EventLoop loop = new MultiThreadIoEventLoopGroup(1, new io.netty.util.concurrent.DefaultThreadFactory("worker"), dev.lantern.common.transport.PacedIoHandler.newFactory(new dev.lantern.common.transport.PacedIoHandler.Pacing(java.time.Duration.ofMillis(2),0.0,0.01))).next();
      ConnectionGroup g = new ConnectionGroup(loop, HttpLimits.createDefaults(1), new MerchantHandler() {
        public void handleRequest(MerchantRequest r, Consumer<MerchantResponse> c) { c.accept(new MerchantResponse(200, new byte[600])); }
        public MerchantResponse createRefusal(int st, String m) { return new MerchantResponse(st, new byte[0]); } }, OverloadControl.NONE);
      new MerchantListener(new InetSocketAddress("127.0.0.1", port), tls, List.of(g)); Thread.sleep(100000); System.exit(0);
    }
    // client: DIR PORT1 PID1 PORT2 PID2 RATE
    SslContextBuilder b = SslContextBuilder.forClient().trustManager(io.netty.handler.ssl.util.InsecureTrustManagerFactory.INSTANCE).endpointIdentificationAlgorithm(null).sslProvider(SslProvider.OPENSSL);
    if (System.getenv("GROUPS_") != null) b.option(OpenSslContextOption.GROUPS, System.getenv("GROUPS_").split(","));
    SslContext tls = b.build(); ((OpenSslSessionContext) tls.sessionContext()).setSessionCacheEnabled(false);
    EventLoopGroup loops = new MultiThreadIoEventLoopGroup(4, EpollIoHandler.newFactory());
    int rate = Integer.parseInt(a[6]); java.util.concurrent.atomic.AtomicInteger ok = new java.util.concurrent.atomic.AtomicInteger(); Queue<Channel> open = new ConcurrentLinkedQueue<>();
    Random random = new Random(1);
    for (int round = 0; round < 7; round++) {
      int n = 4 * rate; ok.set(0); Map<String,Long> c1 = cpu(a[3]), c2 = cpu(a[5]); long t = System.nanoTime();
      for (int i = 0; i < 2 * n; i++) { t += (long) (-Math.log(random.nextDouble()) * 5e8 / rate); java.util.concurrent.locks.LockSupport.parkNanos(t - System.nanoTime());
        new Bootstrap().group(loops).channel(EpollSocketChannel.class).option(ChannelOption.SO_LINGER, 0).handler(new ChannelInitializer<Channel>() { protected void initChannel(Channel c) { open.add(c);
          c.pipeline().addLast(tls.newHandler(c.alloc()), new ChannelInboundHandlerAdapter() {
            public void channelActive(ChannelHandlerContext x) { x.writeAndFlush(Unpooled.wrappedBuffer("GET /x HTTP/1.1\r\n\r\n".getBytes())); }
            public void channelRead(ChannelHandlerContext x, Object m) { ((ByteBuf) m).release(); ok.incrementAndGet(); } public void exceptionCaught(ChannelHandlerContext x, Throwable e) {} }); } })
          .connect("127.0.0.1", Integer.parseInt(a[2 + 2 * (i % 2)])); }
      Thread.sleep(300); System.out.println("ok " + ok + "/" + 2 * n + " A " + diff(c1, cpu(a[3]), n) + "  B " + diff(c2, cpu(a[5]), n));
      for (Channel c; (c = open.poll()) != null;) c.pipeline().firstContext().close(); Thread.sleep(700);
    }
    System.exit(0);
  }
  static String diff(Map<String,Long> a, Map<String,Long> b, int n) { StringBuilder s = new StringBuilder(); long t = 0; for (String k : b.keySet()) { long v = (b.get(k) - a.getOrDefault(k, 0L)) / 1000 / n; if (!k.startsWith("C")) t += v; if (v > 2) s.append(k + "=" + v + " "); } return t + " [" + s + "]"; }
  static Map<String,Long> cpu(String pid) throws Exception { Map<String,Long> r = new TreeMap<>(); for (java.io.File t : new java.io.File("/proc/" + pid + "/task").listFiles()) try { r.merge(Files.readString(t.toPath().resolve("comm")).substring(0, 4), Long.parseLong(Files.readString(t.toPath().resolve("schedstat")).split(" ")[0]), Long::sum); } catch (Exception e) {} return r; }
}
