package dev.lantern.simulation.machine;

import dev.lantern.common.runtime.Topology;
import dev.lantern.common.security.CardKeyRing;
import dev.lantern.gateway.api.ApiSettings;
import dev.lantern.gateway.dispatch.RequestDispatcher;
import dev.lantern.gateway.dispatch.RequestPipeline;
import dev.lantern.gateway.request.MerchantResponse;
import dev.lantern.payments.acquirer.proto.AcquirerResult;
import dev.lantern.payments.acquirer.proto.AuthorizeCall;
import dev.lantern.payments.client.OperationSubmitter;
import dev.lantern.payments.client.PaymentClient;
import dev.lantern.payments.client.SendCondition;
import dev.lantern.payments.client.SubmissionResult;
import dev.lantern.payments.merchants.ApiKeys;
import dev.lantern.payments.merchants.MerchantDirectory;
import dev.lantern.payments.merchants.proto.ApiKeyRecord;
import dev.lantern.payments.merchants.proto.MerchantChanges;
import dev.lantern.payments.merchants.proto.MerchantRecord;
import dev.lantern.payments.proto.Operation;
import dev.lantern.replication.gateway.GatewayMode;
import dev.lantern.replication.gateway.GatewayWitnessClient;
import dev.lantern.replication.gateway.ShardClient;
import dev.lantern.replication.proto.ClusterView;
import dev.lantern.replication.shard.ReplicaNode;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Function;
import javax.crypto.spec.SecretKeySpec;

/**
 * The real path of an edge's request through a simulated gateway: its session, the lease checks,
 * admission and the merchant API. The nonces of encrypted cards are not seeded, and affect nothing.
 */
public final class SimulatedApi {
  /** The key of the only merchant, whose number no direct merchant has. */
  public static final String API_KEY = "sk_test_simulated";

  private static final int MERCHANT_NUMBER = 9;
  private static final int MAX_REQUEST_COUNT = 1_000;
  private static final CardKeyRing CARD_KEYS =
      new CardKeyRing(1, Map.of(1, new SecretKeySpec(new byte[32], "AES")));

  private final GatewayWitnessClient witness;
  private final PaymentClient payments;
  private final Function<Operation, Consumer<SubmissionResult>> observer;
  private final RequestPipeline pipeline;

  /** {@code observer} sees each submission, and returns what sees its result. */
  SimulatedApi(
      ReplicaNode.Loop loop,
      Topology topology,
      GatewayWitnessClient witness,
      ShardClient shardClient,
      PaymentClient payments,
      Function<Operation, Consumer<SubmissionResult>> observer) {
    this.witness = witness;
    this.payments = payments;
    this.observer = observer;
    ApiSettings settings =
        new ApiSettings(
            createMerchants(),
            () -> CARD_KEYS,
            new SecretKeySpec(new byte[32], "HmacSHA256"),
            topology.getPaymentShardCount(),
            /* isLiveMode= */ true);
    pipeline =
        new RequestPipeline(
            new RequestPipeline.Context(
                loop.scheduler(),
                loop.network(),
                loop.rpc(),
                topology,
                witness.getLease(),
                shardClient),
            settings,
            new ObservedSubmitter(),
            MAX_REQUEST_COUNT,
            new DispatchHost());
  }

  void updateView(ClusterView view) {
    pipeline.updateView(view);
  }

  void updateMode(GatewayMode mode) {
    pipeline.updateMode(mode);
  }

  long getRequestCount() {
    return pipeline.getDispatcher().getRequestCount();
  }

  int getOpenRequestCount() {
    return pipeline.getAdmission().getOpenRequestCount();
  }

  private static MerchantDirectory createMerchants() {
    MerchantDirectory merchants = new MerchantDirectory();
    merchants.applyChanges(
        MerchantChanges.newBuilder()
            .addMerchants(
                MerchantRecord.newBuilder()
                    .setNumber(MERCHANT_NUMBER)
                    .addApiKeys(ApiKeyRecord.newBuilder().setHash(ApiKeys.hashKey(API_KEY))))
            .build());
    return merchants;
  }

  private final class ObservedSubmitter implements OperationSubmitter {
    @Override
    public void submitOperation(
        Operation request,
        AuthorizeCall card,
        SendCondition condition,
        long ageNanos,
        Runnable onIntent,
        Consumer<SubmissionResult> onResult) {
      payments.submitOperation(
          request, card, condition, ageNanos, onIntent, observer.apply(request).andThen(onResult));
    }

    @Override
    public void verifyCard(int merchant, AuthorizeCall card, Consumer<AcquirerResult> onResult) {
      payments.verifyCard(merchant, card, onResult);
    }

    @Override
    public int getUnfinishedCount() {
      return payments.getUnfinishedCount();
    }

    @Override
    public void abandonWaitingAttempts() {
      payments.abandonWaitingAttempts();
    }
  }

  private final class DispatchHost implements RequestDispatcher.Host {
    @Override
    public boolean isReady() {
      return witness.isReady();
    }

    @Override
    public boolean reachesWitnesses() {
      return witness.reachesWitnesses();
    }

    @Override
    public boolean isStopping() {
      return false;
    }

    @Override
    public void closeConnections() {
      // No merchant connects to this dispatcher.
    }

    @Override
    public void recordResponse(MerchantResponse response, long durationNanos) {
      // The merchants check each response.
    }
  }
}
