package dev.lantern.cli.generator;

import dev.lantern.common.DurableFiles;
import dev.lantern.common.Json;
import dev.lantern.common.config.ClusterConfiguration;
import dev.lantern.common.runtime.Topology;
import dev.lantern.common.security.Secrets;
import dev.lantern.payments.merchants.ApiKeys;
import dev.lantern.payments.merchants.MerchantIds;
import dev.lantern.payments.merchants.MerchantRegistry;
import dev.lantern.payments.merchants.SystemShard;
import dev.lantern.payments.merchants.proto.CreateMerchants;
import dev.lantern.payments.merchants.proto.MerchantCommand;
import dev.lantern.replication.proto.LogPosition;
import dev.lantern.store.storage.StorageEngine;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.util.HexFormat;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import javax.crypto.Mac;

/** The merchants of a generated ledger. Their API keys are derived from the cluster's secrets. */
final class SyntheticMerchants {
  private static final int KEY_BYTE_COUNT = 24;

  private record KeyLine(String id, String apiKey) {}

  private final LedgerPlan plan;
  private final String keyPrefix;
  private final Mac mac;

  SyntheticMerchants(ClusterConfiguration configuration, LedgerPlan plan) {
    this.plan = plan;
    this.keyPrefix = configuration.sandbox() ? "sk_test_" : "sk_live_";
    try {
      mac = Mac.getInstance("HmacSHA256");
      mac.init(new Secrets(configuration.secretsDirectory()).deriveKey("generated API keys"));
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("Cannot initialize HmacSHA256", e);
    }
  }

  String deriveApiKey(int merchant) {
    byte[] secret = mac.doFinal(MerchantIds.formatId(merchant).getBytes(StandardCharsets.UTF_8));
    return keyPrefix + HexFormat.of().formatHex(secret, 0, KEY_BYTE_COUNT);
  }

  /** Writes the file that {@code lantern load --merchants-file} reads. */
  void writeKeyFile(Path file) throws IOException {
    String lines =
        IntStream.rangeClosed(1, plan.merchantCount())
            .mapToObj(number -> new KeyLine(MerchantIds.formatId(number), deriveApiKey(number)))
            .map(line -> Json.MAPPER.writeValueAsString(line) + "\n")
            .collect(Collectors.joining());
    DurableFiles.replaceFile(file, lines.getBytes(StandardCharsets.UTF_8), "rw-------");
  }

  /** Applies one import of all merchants to an empty system shard. */
  LogPosition generateSystemShard(StorageEngine engine) {
    OfflineReplica replica =
        new OfflineReplica(
            engine,
            Topology.SYSTEM_SHARD,
            (loop, storage) -> SystemShard.openStateMachine(loop, storage, _ -> {}));
    int chunkCount = Math.ceilDiv(plan.merchantCount(), MerchantRegistry.MAX_CHUNK_SIZE);
    for (int index = 0; index < chunkCount; index++) {
      CreateMerchants.Builder chunk =
          CreateMerchants.newBuilder().setChunkIndex(index).setIsLastChunk(index == chunkCount - 1);
      int lastNumber =
          Math.min(plan.merchantCount(), (index + 1) * MerchantRegistry.MAX_CHUNK_SIZE);
      for (int number = index * MerchantRegistry.MAX_CHUNK_SIZE + 1;
          number <= lastNumber;
          number++) {
        chunk
            .addMerchantsBuilder()
            .setReference("generated-" + number)
            .setName("Merchant " + number)
            .addApiKeysBuilder()
            .setHash(ApiKeys.hashKey(deriveApiKey(number)));
      }
      replica.applyEntry(
          List.of(
              MerchantCommand.newBuilder()
                  .setOperationId("generated")
                  .setTimeMs(plan.computeDayStartMs(0))
                  .setCreate(chunk)
                  .build()
                  .toByteString()));
    }
    return replica.closeAtCheckpoint();
  }
}
