package dev.lantern.payments.settlement.tables;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lantern.payments.acquirer.proto.TransactionKind;
import dev.lantern.payments.batch.Transactions;
import dev.lantern.payments.resolution.AcquirerProfiles;
import dev.lantern.payments.settlement.proto.ExceptionKey;
import dev.lantern.payments.settlement.proto.ExceptionKind;
import dev.lantern.payments.settlement.proto.Remedy;
import dev.lantern.payments.settlement.proto.SettlementException;
import dev.lantern.payments.settlement.proto.SettlementImage;
import dev.lantern.payments.shard.ShardState;
import dev.lantern.replication.segment.SegmentedStorage;
import dev.lantern.replication.storage.MemoryShardStorage;
import dev.lantern.testkit.SimulatedProcess;
import dev.lantern.testkit.SimulatedWorld;
import java.lang.reflect.Proxy;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Release 0.1.0 stored {@code stray_refund} exceptions, and did not count them. */
final class LostRefundsTest {
  private static final ExceptionKey KEY =
      Transactions.createKey("e", ExceptionKind.STRAY_REFUND, 7);

  private final SimulatedProcess process = new SimulatedWorld(1).startProcess("store");
  private final SegmentedStorage storage =
      new SegmentedStorage(
          process, new MemoryShardStorage(process), (record, target) -> target.put(record));
  private final ShardState shard =
      (ShardState)
          Proxy.newProxyInstance(
              ShardState.class.getClassLoader(),
              new Class<?>[] {ShardState.class},
              (_, method, _) ->
                  switch (method.getName()) {
                    case "getStorage" -> storage;
                    case "hasFormat3", "hasFormat4" -> false;
                    case "findOperation" -> null;
                    default -> 1L;
                  });

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void countsAnExceptionOfThePreviousReleaseOnlyWhileItIsOpen(boolean isClosed) {
    SettlementException.Builder exception = SettlementException.newBuilder().setKey(KEY);
    exception
        .getTransactionBuilder()
        .setKind(TransactionKind.TRANSACTION_KIND_REFUND)
        .setAmount(500);
    storage.putEntry(SettlementKeys.createExceptionKey(KEY), exception.build().toByteArray());
    SettlementImage image = SettlementImage.newBuilder().putOpenExceptionCounts("e", 1).build();
    SettlementTables tables =
        new SettlementTables(process, new AcquirerProfiles(List.of()), shard, image);
    if (isClosed) {
      tables.getExceptions().closeException(KEY, Remedy.NO_REMEDY);
    }

    tables.addGap();

    LostRefunds lostRefunds = tables.getExceptions().getLostRefunds();
    assertThat(lostRefunds.containsAmount("e", 500)).isEqualTo(!isClosed);
    assertThat(lostRefunds.sumAmounts("e", 500)).isEqualTo(isClosed ? 0 : 500);
  }

  @Test
  void findsAnUnrecordedTransactionOfThePreviousReleaseByItsReference() {
    ExceptionTable exceptions = new ExceptionTable(shard, SettlementImage.getDefaultInstance());
    SettlementException.Builder exception =
        SettlementException.newBuilder()
            .setKey(Transactions.createKey("e", ExceptionKind.UNRECORDED_TRANSACTION, 7));
    exception.getTransactionBuilder().setReference(4_097);
    exceptions.raiseException(exception);

    assertThat(exceptions.loadUnrecordedTransactions().findExceptions(4_097)).hasSize(1);
  }
}
