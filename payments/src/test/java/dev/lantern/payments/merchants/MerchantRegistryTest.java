package dev.lantern.payments.merchants;

import static dev.lantern.payments.merchants.proto.RejectionReason.REJECTION_REASON_DUPLICATE_KEY;
import static dev.lantern.payments.merchants.proto.RejectionReason.REJECTION_REASON_DUPLICATE_REFERENCE;
import static dev.lantern.payments.merchants.proto.RejectionReason.REJECTION_REASON_NONE;
import static dev.lantern.payments.merchants.proto.RejectionReason.REJECTION_REASON_OPERATION_MISMATCH;
import static dev.lantern.payments.merchants.proto.RejectionReason.REJECTION_REASON_SUPERSEDED;
import static dev.lantern.payments.merchants.proto.RejectionReason.REJECTION_REASON_TOO_MANY_KEYS;
import static dev.lantern.payments.merchants.proto.RejectionReason.REJECTION_REASON_UNKNOWN_KEY;
import static dev.lantern.payments.merchants.proto.RejectionReason.REJECTION_REASON_UNKNOWN_MERCHANT;
import static org.assertj.core.api.Assertions.assertThat;

import dev.lantern.payments.acquirer.proto.CardAcceptor;
import dev.lantern.payments.merchants.proto.AcceptorChange;
import dev.lantern.payments.merchants.proto.ApiKeyRecord;
import dev.lantern.payments.merchants.proto.ChangeAcceptors;
import dev.lantern.payments.merchants.proto.ChangeCursor;
import dev.lantern.payments.merchants.proto.ChunkResult;
import dev.lantern.payments.merchants.proto.CreateMerchants;
import dev.lantern.payments.merchants.proto.MerchantChanges;
import dev.lantern.payments.merchants.proto.MerchantCommand;
import dev.lantern.payments.merchants.proto.MerchantCounters;
import dev.lantern.payments.merchants.proto.MerchantRecord;
import dev.lantern.payments.merchants.proto.RejectionReason;
import dev.lantern.payments.merchants.proto.UpdateMerchant;
import dev.lantern.replication.storage.MemoryShardStorage;
import dev.lantern.testkit.SimulatedWorld;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Drives the registry with commands, and observes it through a gateway's directory. */
final class MerchantRegistryTest {
  private final MerchantDirectory directory = new MerchantDirectory();
  private MerchantRegistry registry = createRegistry();
  private ChangeCursor cursor = ChangeCursor.getDefaultInstance();
  private long term = 1;
  private long timeMs;

  @Test
  void publishesAnImportOnlyWithItsLastChunk() {
    sendChunk("import", 0, false, "r1", "r2");
    assertThat(listReferences()).isEmpty();
    assertThat(sendUpdate("early", disable(1))).isEqualTo(REJECTION_REASON_UNKNOWN_MERCHANT);
    sendChunk("import", 1, true, "r3");
    assertThat(listReferences()).containsExactly("r1", "r2", "r3");
    assertThat(directory.findByApiKey("import-r3"))
        .extracting(Merchant::id)
        .isEqualTo("acct_000000003");
  }

  @Test
  void createsNothingIfALaterChunkHasADuplicateAndAllowsACorrectedImport() {
    sendChunk("first", 0, true, "taken");
    sendChunk("import", 0, false, "r1");
    ChunkResult result = sendChunk("import", 1, false, "r2", "taken");
    assertThat(result.getRejection()).isEqualTo(REJECTION_REASON_DUPLICATE_REFERENCE);
    assertThat(result.getRejectedIndex()).isEqualTo(1);
    assertThat(sendChunk("import", 2, true, "r3").getRejection())
        .isNotEqualTo(REJECTION_REASON_NONE);
    assertThat(listReferences()).containsExactly("taken");

    sendChunk("corrected", 0, true, "r1", "r2");
    assertThat(listReferences()).containsExactly("taken", "r1", "r2");
    assertThat(directory.findByApiKey("import-r1")).isNull();
  }

  @Test
  void mergesAllChangesOfAcceptorsOrNone() {
    sendChunk("import", 0, true, "r1");
    MerchantCommand.Builder first = createCommand("first");
    ChangeAcceptors.Builder changes = first.getChangeAcceptorsBuilder();
    changes
        .addChangesBuilder()
        .setNumber(1)
        .setCategory("5411")
        .addAccountsBuilder()
        .setAcquirer("y")
        .setMerchantId("Y")
        .setTerminalId("T");
    changes
        .addChangesBuilder()
        .setNumber(1)
        .addAccountsBuilder()
        .setAcquirer("x")
        .setMerchantId("X");
    MerchantCommand.Builder second = createCommand("second");
    AcceptorChange.Builder change =
        second.getChangeAcceptorsBuilder().addChangesBuilder().setNumber(1).setCity("Oslo");
    change.addAccountsBuilder().setAcquirer("x").setMerchantId("");
    change.addAccountsBuilder().setAcquirer("y").setMerchantId("Z");
    MerchantCommand.Builder refused = createCommand("refused");
    refused.getChangeAcceptorsBuilder().addChangesBuilder().setNumber(1).setCategory("0000");
    refused.getChangeAcceptorsBuilder().addChangesBuilder().setNumber(2);

    assertThat(
            registry
                .applyCommand(first.build(), term)
                .getMerchants(0)
                .getAcceptor()
                .getAccountsCount())
        .isEqualTo(2);
    assertThat(registry.applyCommand(refused.build(), term).getRejectedIndex()).isEqualTo(1);
    registry.applyCommand(second.build(), term);

    synchronizeDirectory();
    CardAcceptor.Builder expected = CardAcceptor.newBuilder().setCategory("5411").setCity("Oslo");
    expected.setAccountChangeCount(3);
    expected
        .addAccountsBuilder()
        .setAcquirer("y")
        .setMerchantId("Z")
        .setTerminalId("T")
        .setFirstRevision(4);
    expected
        .addFormerAccountsBuilder()
        .setAcquirer("x")
        .setMerchantId("X")
        .setFirstRevision(3)
        .setEndRevision(4);
    expected
        .addFormerAccountsBuilder()
        .setAcquirer("y")
        .setMerchantId("Y")
        .setTerminalId("T")
        .setFirstRevision(2)
        .setEndRevision(4);
    assertThat(directory.getAcceptor(1)).isEqualTo(expected.build());
  }

  @Test
  void rejectsADuplicateReferenceWithinOneImport() {
    sendChunk("import", 0, false, "r1");
    assertThat(sendChunk("import", 1, true, "r1").getRejection())
        .isEqualTo(REJECTION_REASON_DUPLICATE_REFERENCE);
  }

  @Test
  void cancelsAnUnfinishedImportWhoseReferenceIsTaken() {
    sendChunk("slow", 0, false, "r1", "r2");
    sendChunk("fast", 0, true, "r1");
    assertThat(sendChunk("slow", 1, true, "r3").getRejection())
        .isEqualTo(REJECTION_REASON_SUPERSEDED);
    assertThat(listReferences()).containsExactly("r1");
  }

  @Test
  void answersARepeatedCommandWithItsFirstResultAndChangesNothing() {
    ChunkResult firstResult = sendChunk("create", 0, true, "r1");
    sendUpdate("disable", disable(1));
    sendUpdate("enable", UpdateMerchant.newBuilder().setNumber(1).setSetDisabled(false));
    assertThat(sendChunk("create", 0, true, "r1")).isEqualTo(firstResult);
    assertThat(sendUpdate("disable", disable(1))).isEqualTo(REJECTION_REASON_NONE);
    assertThat(listReferences()).containsExactly("r1");
    assertThat(directory.findByNumber(1)).extracting(Merchant::isDisabled).isEqualTo(false);
    assertThat(sendChunk("create", 0, true, "r2").getRejection())
        .isEqualTo(REJECTION_REASON_OPERATION_MISMATCH);
  }

  @Test
  void keepsBothKeysDuringARotationAndNeverAcceptsARevokedKeyAgain() {
    sendChunk("create", 0, true, "r1");
    sendUpdate("add", addKey("second"));
    synchronizeDirectory();
    assertThat(Stream.of("create-r1", "second").map(directory::findByApiKey)).doesNotContainNull();

    UpdateMerchant.Builder revocation =
        UpdateMerchant.newBuilder()
            .setNumber(1)
            .setRevokeKeyId(ApiKeys.formatKeyId(ApiKeys.hashKey("create-r1")));
    sendUpdate("revoke", revocation);
    assertThat(sendUpdate("revoke-again", revocation)).isEqualTo(REJECTION_REASON_UNKNOWN_KEY);
    assertThat(sendUpdate("add-again", addKey("create-r1")))
        .isEqualTo(REJECTION_REASON_DUPLICATE_KEY);
    synchronizeDirectory();
    assertThat(directory.findByApiKey("create-r1")).isNull();
    assertThat(directory.findByApiKey("second")).isNotNull();

    sendUpdate(
        "replace",
        UpdateMerchant.newBuilder().setNumber(1).setReplacementKeyHash(ApiKeys.hashKey("third")));
    synchronizeDirectory();
    assertThat(directory.findByApiKey("second")).isNull();
    assertThat(directory.findByApiKey("third")).isNotNull();
  }

  @Test
  @ExpectedToFail("4.4: nothing that survives a restore shows a revocation in its gap")
  void refusesAKeyThatWasRevokedInTheGapOfARestore() {
    sendChunk("create", 0, true, "r1");
    sendUpdate(
        "replace",
        UpdateMerchant.newBuilder().setNumber(1).setReplacementKeyHash(ApiKeys.hashKey("second")));

    // The restored shard replays the archived command, and then records its gap.
    registry = createRegistry();
    sendChunk("create", 0, true, "r1");
    registry.applyCommand(createCommand("gap").setSkippedNumberCount(500_000).build(), ++term);
    synchronizeDirectory();

    assertThat(directory.findByApiKey("create-r1")).isNull();
  }

  @Test
  void limitsTheKeysOfOneMerchant() {
    sendChunk("create", 0, true, "r1");
    for (int keyCount = 1; keyCount < MerchantRegistry.MAX_KEY_COUNT; keyCount++) {
      assertThat(sendUpdate("add" + keyCount, addKey("key" + keyCount)))
          .isEqualTo(REJECTION_REASON_NONE);
    }
    assertThat(sendUpdate("excess", addKey("excess"))).isEqualTo(REJECTION_REASON_TOO_MANY_KEYS);
  }

  @Test
  void reportsTheDirectoryAsLoadedOnlyAfterTheLastPage() {
    String padding = "x".repeat(MerchantRegistry.PAGE_BYTES / MerchantRegistry.MAX_CHUNK_SIZE);
    sendChunk(
        "large",
        0,
        true,
        IntStream.range(0, MerchantRegistry.MAX_CHUNK_SIZE)
            .mapToObj(number -> number == 0 ? "0" : number + padding)
            .toArray(String[]::new));
    sendUpdate("disable", disable(1));
    assertThat(readPage()).isTrue();
    assertThat(directory.isLoaded()).isFalse();
    assertThat(directory.findByApiKey("large-0")).isNull();
    assertThat(readPage()).isFalse();
    assertThat(directory.findByApiKey("large-0")).extracting(Merchant::isDisabled).isEqualTo(true);
  }

  @Test
  void reloadsTheDirectoryWhenTheLogWasReplaced() {
    sendChunk("lost", 0, true, "r1");
    synchronizeDirectory();
    registry = createRegistry();
    term++;
    sendChunk("second", 0, true, "r2");
    sendChunk("third", 0, true, "r3");
    assertThat(listReferences()).containsExactly("r2", "r3");
    assertThat(directory.findByApiKey("lost-r1")).isNull();
  }

  @Test
  void parsesExactlyTheIdsThatItFormats() {
    assertThat(MerchantIds.parseId(MerchantIds.formatId(400_000))).hasValue(400_000);
    assertThat(
            Stream.of("acct_42", "acct_-00000042", "cust_000000042", "").map(MerchantIds::parseId))
        .allMatch(number -> number.isEmpty());
  }

  private static MerchantRegistry createRegistry() {
    MemoryShardStorage storage =
        new MemoryShardStorage(new SimulatedWorld(1).startProcess("store"));
    return new MerchantRegistry(new MerchantTables(storage), MerchantCounters.getDefaultInstance());
  }

  /** Gives each merchant the API key {@code OPERATION-REFERENCE}. */
  private ChunkResult sendChunk(
      String operationId, int index, boolean isLast, String... references) {
    CreateMerchants.Builder chunk =
        CreateMerchants.newBuilder().setChunkIndex(index).setIsLastChunk(isLast);
    for (String reference : references) {
      chunk.addMerchants(
          MerchantRecord.newBuilder()
              .setReference(reference)
              .addApiKeys(
                  ApiKeyRecord.newBuilder()
                      .setHash(ApiKeys.hashKey(operationId + "-" + reference))));
    }
    return registry.applyCommand(createCommand(operationId).setCreate(chunk).build(), term);
  }

  private RejectionReason sendUpdate(String operationId, UpdateMerchant.Builder update) {
    return registry
        .applyCommand(createCommand(operationId).setUpdate(update).build(), term)
        .getRejection();
  }

  private MerchantCommand.Builder createCommand(String operationId) {
    return MerchantCommand.newBuilder().setOperationId(operationId).setTimeMs(++timeMs);
  }

  private static UpdateMerchant.Builder disable(int number) {
    return UpdateMerchant.newBuilder().setNumber(number).setSetDisabled(true);
  }

  private static UpdateMerchant.Builder addKey(String apiKey) {
    return UpdateMerchant.newBuilder().setNumber(1).setAddKeyHash(ApiKeys.hashKey(apiKey));
  }

  private boolean readPage() {
    MerchantChanges changes = registry.readChanges(cursor);
    directory.applyChanges(changes);
    cursor = changes.getCursor();
    return changes.getHasMore();
  }

  private void synchronizeDirectory() {
    assertThat(readPage()).as("has more pages").isFalse();
  }

  private List<String> listReferences() {
    synchronizeDirectory();
    return directory.listMerchants(0, 100).stream()
        .map(merchant -> merchant.details().getReference())
        .toList();
  }
}
