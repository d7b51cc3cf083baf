package dev.lantern.cli.generator;

import com.google.protobuf.ByteString;
import dev.lantern.common.config.AcquirerProfile;
import dev.lantern.common.config.ClusterConfiguration;
import dev.lantern.common.runtime.FormatVersions;
import dev.lantern.gateway.parameters.ParameterTree;
import dev.lantern.gateway.parameters.Parameters;
import dev.lantern.gateway.parameters.RequestDecoder;
import dev.lantern.gateway.parameters.RequestFingerprinter;
import dev.lantern.gateway.request.IdempotencyKeys;
import dev.lantern.gateway.request.MerchantRequest;
import dev.lantern.gateway.validation.CardParameters;
import dev.lantern.gateway.validation.PaymentParameters;
import dev.lantern.payments.acquirer.proto.AcquirerTransaction;
import dev.lantern.payments.batch.RunningTotals;
import dev.lantern.payments.merchants.MerchantIds;
import dev.lantern.payments.operation.KeyHash;
import dev.lantern.payments.proto.Operation;
import dev.lantern.payments.proto.OperationKind;
import dev.lantern.payments.proto.ShardCommand;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import javax.crypto.SecretKey;

/**
 * Consecutive payments of one day, as a gateway would submit them.
 *
 * @param intentsByShard only for the shards that this machine generates
 * @param totalsByAcquirer the approvals of all shards
 */
record PaymentChunk(
    Map<Integer, List<Intent>> intentsByShard, Map<String, RunningTotals> totalsByAcquirer) {
  /** {@code command} is an encoded ShardCommand, whose key slot is {@code keyHash}. */
  record Intent(SyntheticPayment payment, long keyHash, ByteString command) {}

  /** Prepares chunks on any thread. */
  record Factory(
      ClusterConfiguration configuration,
      LedgerPlan plan,
      SecretKey fingerprintKey,
      Set<Integer> shards) {
    PaymentChunk createChunk(long firstNumber, long endNumber) {
      KeyHash hasher = new KeyHash();
      RequestFingerprinter fingerprinter = new RequestFingerprinter(fingerprintKey);
      PaymentChunk chunk = new PaymentChunk(new HashMap<>(), new HashMap<>());
      shards.forEach(shard -> chunk.intentsByShard.put(shard, new ArrayList<>()));
      int totalWeight = configuration.acquirers().stream().mapToInt(AcquirerProfile::weight).sum();
      for (long number = firstNumber; number < endNumber; number++) {
        SyntheticPayment payment = SyntheticPayment.drawPayment(plan, number);
        String acquirer = selectAcquirer(payment.acquirerDraw() * totalWeight);
        if (payment.isApproved()) {
          chunk
              .totalsByAcquirer
              .computeIfAbsent(acquirer, _ -> new RunningTotals())
              .addTransaction(
                  AcquirerTransaction.newBuilder()
                      .setCurrency(payment.currency())
                      .setAmount(payment.amount())
                      .build());
        }
        String key = payment.key().toString();
        long keyHash = hasher.hashKey(payment.merchant(), IdempotencyKeys.encodeKey(key));
        List<Intent> intents =
            chunk.intentsByShard.get(KeyHash.getShard(keyHash, configuration.paymentShardCount()));
        if (intents != null) {
          ShardCommand.Builder command = createCommand(plan.computeTimeMs(number));
          command
              .getIntentBuilder()
              .setKeySlot(keyHash)
              .setRequest(createRequest(payment, key, fingerprinter).setAcquirer(acquirer));
          intents.add(new Intent(payment, keyHash, command.build().toByteString()));
        }
      }
      return chunk;
    }

    private String selectAcquirer(double weightOffset) {
      double remainingWeight = weightOffset;
      for (AcquirerProfile acquirer : configuration.acquirers()) {
        remainingWeight -= acquirer.weight();
        if (remainingWeight < 0) {
          return acquirer.name();
        }
      }
      return configuration.acquirers().getLast().name();
    }

    /** It has no card ciphertext, whose random salt would differ between machines. */
    private Operation.Builder createRequest(
        SyntheticPayment payment, String key, RequestFingerprinter fingerprinter) {
      ParameterTree tree =
          RequestDecoder.decodeParameters(
              new MerchantRequest(
                  new MerchantRequest.Head("POST", SyntheticPayment.PATH, null, key, null, null),
                  payment.formatBody(plan).getBytes(StandardCharsets.ISO_8859_1)));
      Parameters parameters = new Parameters(tree);
      PaymentParameters parsed = PaymentParameters.parsePayment(parameters);
      CardParameters card =
          CardParameters.parsePaymentMethod(
              parameters.requireObject("payment_method_data"),
              plan.computeTimeMs(payment.number()));
      return Operation.newBuilder()
          .setKind(OperationKind.SALE)
          .setMerchant(payment.merchant())
          .setIdempotencyKey(IdempotencyKeys.encodeKey(key))
          .setFingerprint(
              fingerprinter.computeFingerprint(
                  MerchantIds.formatId(payment.merchant()), key, SyntheticPayment.PATH, tree))
          .setAmount(parsed.currency().toMinorUnits(parsed.amount()))
          .setCurrency(parsed.currency().code())
          .setDetails(parsed.details().setPaymentMethod(card.details()).build().toByteString());
    }
  }

  static ShardCommand.Builder createCommand(long timeMs) {
    return ShardCommand.newBuilder().setTimeMs(timeMs).setFormatVersion(FormatVersions.CURRENT);
  }
}
