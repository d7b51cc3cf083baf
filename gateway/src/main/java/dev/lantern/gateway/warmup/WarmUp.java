package dev.lantern.gateway.warmup;

import com.google.protobuf.ByteString;
import dev.lantern.acquirer.AcquirerMetrics;
import dev.lantern.acquirer.Acquirers;
import dev.lantern.acquirer.ConnectorContext;
import dev.lantern.acquirer.routing.AcquirerHealth;
import dev.lantern.common.config.AcquirerProfile;
import dev.lantern.common.node.NodeLoop;
import dev.lantern.common.runtime.Location;
import dev.lantern.common.runtime.Role;
import dev.lantern.common.runtime.Topology;
import dev.lantern.common.security.CardKeyRing;
import dev.lantern.common.security.TlsContexts;
import dev.lantern.common.warmup.WarmUpLoop;
import dev.lantern.common.warmup.WarmUpRunner;
import dev.lantern.gateway.api.ApiSettings;
import dev.lantern.gateway.dispatch.RequestDispatcher;
import dev.lantern.gateway.dispatch.RequestPipeline;
import dev.lantern.gateway.http.ConnectionGroup;
import dev.lantern.gateway.http.HttpLimits;
import dev.lantern.gateway.http.MerchantListener;
import dev.lantern.gateway.http.MerchantTls;
import dev.lantern.gateway.request.MerchantHandler;
import dev.lantern.gateway.request.MerchantResponse;
import dev.lantern.payments.client.PaymentClient;
import dev.lantern.payments.merchants.ApiKeys;
import dev.lantern.payments.merchants.MerchantDirectory;
import dev.lantern.payments.merchants.proto.ApiKeyRecord;
import dev.lantern.payments.merchants.proto.MerchantChanges;
import dev.lantern.payments.merchants.proto.MerchantRecord;
import dev.lantern.replication.cluster.ClusterFormat;
import dev.lantern.replication.gateway.GatewayMode;
import dev.lantern.replication.gateway.Lease;
import dev.lantern.replication.gateway.ShardClient;
import dev.lantern.replication.proto.ClusterView;
import dev.lantern.replication.proto.Member;
import io.netty.bootstrap.Bootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.handler.ssl.ApplicationProtocolNames;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslHandler;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.SecureRandom;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import javax.crypto.spec.SecretKeySpec;
import javax.net.ssl.SSLParameters;

/**
 * Makes the JIT compile the request path before a takeover needs it, by serving made-up payments
 * through a second instance of that path, from the merchant's TLS to the acquirer's.
 *
 * <p>It cannot charge anyone, by construction. It receives nothing from the process but the TLS
 * certificate: its loop, lease, merchant and keys are its own, its network has no socket, and its
 * acquirers are {@link SyntheticAcquirers}.
 */
public final class WarmUp implements WarmUpRunner.Workload {
  private static final String NODE = WarmUpLoop.ADDRESS.node();
  private static final int SHARD_COUNT = 4;
  private static final int MAX_REQUEST_COUNT = 1_024;
  private static final int HTTP_2_REQUESTS_PER_CONNECTION = 400;
  private static final int HTTP_1_REQUESTS_PER_CONNECTION = 50;
  private static final long CONNECTION_TIMEOUT_SECONDS = 30;
  private static final long POLL_PERIOD_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

  private final WarmUpLoop warmUpLoop = new WarmUpLoop();
  private final NodeLoop loop = warmUpLoop.getLoop();
  private final SecureRandom random = new SecureRandom();
  private final String apiKey = ApiKeys.generateKey(random, false);
  private final SortedMap<Integer, Integer> responseCountsByStatus = new TreeMap<>();
  private final AcquirerMetrics acquirerMetrics = new AcquirerMetrics(new PrometheusRegistry());
  private final SslContext http1Context;
  private final SslContext http2Context;
  private final Acquirers acquirers;
  private final MerchantListener listener;

  /**
   * Opens temporary loopback ports.
   *
   * @param certificateFile the certificate chain that {@code tls} presents
   */
  public WarmUp(MerchantTls tls, Path certificateFile) {
    http1Context = TlsContexts.createClientContext(certificateFile);
    http2Context =
        TlsContexts.createClientContext(certificateFile, ApplicationProtocolNames.HTTP_2);
    List<AcquirerProfile> profiles =
        new SyntheticAcquirers(loop.getEventLoop(), tls.localContext(), certificateFile)
            .getProfiles();
    acquirers = loop.callAndWait(() -> createAcquirers(profiles));
    ConnectionGroup connections =
        new ConnectionGroup(
            loop.getEventLoop(),
            HttpLimits.createDefaults(1),
            loop.callAndWait(this::createHandler));
    listener =
        new MerchantListener(
            new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), tls, List.of(connections));
  }

  @Override
  public void runRound() {
    waitForAcquirers();
    runConnection(http1Context, true);
    runConnection(http2Context, false);
  }

  @Override
  public void close() {
    listener.close();
    loop.runAndWait(acquirers::close);
    warmUpLoop.close();
  }

  AcquirerMetrics getAcquirerMetrics() {
    return acquirerMetrics;
  }

  SortedMap<Integer, Integer> getResponseCountsByStatus() {
    return loop.callAndWait(() -> new TreeMap<>(responseCountsByStatus));
  }

  private void waitForAcquirers() {
    long deadlineNanos = System.nanoTime() + TimeUnit.SECONDS.toNanos(CONNECTION_TIMEOUT_SECONDS);
    while (acquirers.getReachableAcquirers().size() < AcquirerProfile.Protocol.values().length) {
      if (System.nanoTime() - deadlineNanos > 0) {
        throw new IllegalStateException("The synthetic acquirers are unreachable");
      }
      LockSupport.parkNanos(POLL_PERIOD_NANOS);
    }
  }

  private Acquirers createAcquirers(List<AcquirerProfile> profiles) {
    ConnectorContext context =
        new ConnectorContext(
            loop,
            loop.getEventLoop(),
            Location.A,
            InetAddress.getLoopbackAddress().getHostAddress(),
            _ -> {
              throw new GeneralSecurityException("The warm-up reverses no payment");
            },
            new AcquirerHealth(profiles, loop.getMonotonicNanos()),
            acquirerMetrics);
    return new Acquirers(profiles, context, /* siteLoopCount= */ 1);
  }

  private void runConnection(SslContext context, boolean isHttp1) {
    int requestCount = isHttp1 ? HTTP_1_REQUESTS_PER_CONNECTION : HTTP_2_REQUESTS_PER_CONNECTION;
    ChannelInitializer<Channel> initializer =
        new ChannelInitializer<>() {
          @Override
          protected void initChannel(Channel channel) {
            // The certificate names the merchants' host and not this one, so only it is verified.
            SslHandler tls = context.newHandler(channel.alloc());
            SSLParameters parameters = tls.engine().getSSLParameters();
            parameters.setEndpointIdentificationAlgorithm("");
            tls.engine().setSSLParameters(parameters);
            channel.pipeline().addLast(tls);
            SyntheticMerchant merchant =
                new SyntheticMerchant(
                    channel,
                    apiKey,
                    requestCount,
                    status -> responseCountsByStatus.merge(status, 1, Integer::sum));
            if (isHttp1) {
              merchant.startHttp1();
            } else {
              merchant.startHttp2();
            }
          }
        };
    new Bootstrap()
        .group(loop.getEventLoop())
        .channel(EpollSocketChannel.class)
        .handler(initializer)
        .connect(listener.getAddress())
        .syncUninterruptibly()
        .channel()
        .closeFuture()
        .awaitUninterruptibly(CONNECTION_TIMEOUT_SECONDS, TimeUnit.SECONDS);
  }

  private MerchantHandler createHandler() {
    Topology topology =
        new Topology(List.of(new Topology.Node(NODE, Role.GATEWAY, Location.A, 1)), SHARD_COUNT);
    Lease lease = new Lease(loop::getMonotonicNanos);
    lease.renew(1, loop.getMonotonicNanos() + TimeUnit.DAYS.toNanos(1));
    ShardClient shardClient = new ShardClient(loop, loop.getRpc(), topology);
    ClusterView view = createView();
    shardClient.updateView(view);
    new SyntheticBackend(loop).registerHandlers(loop.getRpc(), SHARD_COUNT);
    PaymentClient client =
        new PaymentClient(loop, shardClient, topology, lease, acquirers, acquirers.getRouter());
    RequestPipeline pipeline =
        new RequestPipeline(
            new RequestPipeline.Context(
                loop, loop.getNetwork(), loop.getRpc(), topology, lease, shardClient),
            createSettings(),
            client,
            MAX_REQUEST_COUNT,
            new InertHost());
    pipeline.updateView(view);
    pipeline.updateMode(GatewayMode.SERVING);
    return new SyntheticEdge(loop, topology, pipeline.getDispatcher());
  }

  private ApiSettings createSettings() {
    ByteString keyHash = ApiKeys.hashKey(apiKey);
    MerchantDirectory merchants = new MerchantDirectory();
    merchants.applyChanges(
        MerchantChanges.newBuilder()
            .addMerchants(
                MerchantRecord.newBuilder()
                    .setNumber(1)
                    .addApiKeys(ApiKeyRecord.newBuilder().setHash(keyHash)))
            .build());
    byte[] key = new byte[32];
    random.nextBytes(key);
    CardKeyRing cardKeys = new CardKeyRing(1, Map.of(1, new SecretKeySpec(key, "AES")));
    return new ApiSettings(
        merchants, () -> cardKeys, new SecretKeySpec(key, "HmacSHA256"), SHARD_COUNT, false);
  }

  private static ClusterView createView() {
    ClusterView.Builder view =
        ClusterView.newBuilder()
            .setFormatVersion(ClusterFormat.CURRENT)
            .setActiveSite(Location.A.getLabel());
    for (int shard = 0; shard <= SHARD_COUNT; shard++) {
      view.addShardsBuilder()
          .setShard(shard)
          .setTerm(1)
          .setInstalledTerm(1)
          .setLeader(Member.newBuilder().setNode(NODE));
    }
    return view.build();
  }

  /** Keeps the warm-up out of the process's readiness and metrics. */
  private static final class InertHost implements RequestDispatcher.Host {
    @Override
    public boolean isReady() {
      return true;
    }

    @Override
    public boolean reachesWitnesses() {
      return false;
    }

    @Override
    public boolean isStopping() {
      return false;
    }

    @Override
    public void closeConnections() {
      // The warm-up is never deposed.
    }

    @Override
    public void recordResponse(MerchantResponse response, long durationNanos) {
      // The client counts the responses.
    }
  }
}
