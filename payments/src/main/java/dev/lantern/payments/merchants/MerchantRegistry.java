package dev.lantern.payments.merchants;

import static dev.lantern.payments.merchants.proto.OperationState.OPERATION_STATE_CANCELLED;
import static dev.lantern.payments.merchants.proto.OperationState.OPERATION_STATE_PUBLISHED;
import static dev.lantern.payments.merchants.proto.RejectionReason.REJECTION_REASON_DUPLICATE_KEY;
import static dev.lantern.payments.merchants.proto.RejectionReason.REJECTION_REASON_DUPLICATE_REFERENCE;
import static dev.lantern.payments.merchants.proto.RejectionReason.REJECTION_REASON_NONE;
import static dev.lantern.payments.merchants.proto.RejectionReason.REJECTION_REASON_OPERATION_MISMATCH;
import static dev.lantern.payments.merchants.proto.RejectionReason.REJECTION_REASON_SUPERSEDED;
import static dev.lantern.payments.merchants.proto.RejectionReason.REJECTION_REASON_TOO_MANY_KEYS;
import static dev.lantern.payments.merchants.proto.RejectionReason.REJECTION_REASON_UNKNOWN_KEY;
import static dev.lantern.payments.merchants.proto.RejectionReason.REJECTION_REASON_UNKNOWN_MERCHANT;

import com.google.protobuf.ByteString;
import dev.lantern.payments.merchants.MerchantTables.UniqueIndex;
import dev.lantern.payments.merchants.proto.AcceptorChange;
import dev.lantern.payments.merchants.proto.ApiKeyRecord;
import dev.lantern.payments.merchants.proto.BillingChange;
import dev.lantern.payments.merchants.proto.ChangeBilling;
import dev.lantern.payments.merchants.proto.ChangeCursor;
import dev.lantern.payments.merchants.proto.ChangeLogEntry;
import dev.lantern.payments.merchants.proto.ChunkResult;
import dev.lantern.payments.merchants.proto.MerchantChanges;
import dev.lantern.payments.merchants.proto.MerchantCommand;
import dev.lantern.payments.merchants.proto.MerchantCounters;
import dev.lantern.payments.merchants.proto.MerchantRecord;
import dev.lantern.payments.merchants.proto.RejectionReason;
import dev.lantern.payments.merchants.proto.StoredChunk;
import dev.lantern.payments.merchants.proto.StoredMerchant;
import dev.lantern.payments.merchants.proto.StoredOperation;
import dev.lantern.payments.merchants.proto.UpdateMerchant;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.BiFunction;
import java.util.function.ToIntFunction;

/**
 * The replicated merchants: a pure function of the committed {@link MerchantCommand}s.
 *
 * <p>An operation stages its chunks one journal entry at a time, so that a large import never
 * stalls the loop. Nothing staged is visible until the last chunk appends all of them to the change
 * log, which is what gateways read. An update is an operation with a single chunk.
 */
public final class MerchantRegistry {
  /** The most keys that one merchant can have at a time. */
  public static final int MAX_KEY_COUNT = 10;

  /** Bounds the work of one command. */
  public static final int MAX_CHUNK_SIZE = 1_000;

  /**
   * A page of changes ends with the chunk that reaches this size. A standby's gateway that starts
   * reads the pages one round trip at a time, and cannot take over until it has all of them.
   */
  static final int PAGE_BYTES = 512 << 10;

  private final MerchantTables tables;
  private int lastNumber;
  private long lastSequence;
  private long recoveryId;

  MerchantRegistry(MerchantTables tables, MerchantCounters counters) {
    this.tables = tables;
    this.lastNumber = counters.getLastNumber();
    this.lastSequence = counters.getLastSequence();
    this.recoveryId = counters.getRecoveryId();
  }

  MerchantCounters getCounters() {
    return MerchantCounters.newBuilder()
        .setLastNumber(lastNumber)
        .setLastSequence(lastSequence)
        .setRecoveryId(recoveryId)
        .build();
  }

  /** Applies {@code command}, committed in {@code term}, or returns its earlier result. */
  ChunkResult applyCommand(MerchantCommand command, long term) {
    if (command.hasSkippedNumberCount()) {
      lastNumber += command.getSkippedNumberCount();
      recoveryId = command.getRecoveryId();
      return ChunkResult.getDefaultInstance();
    }
    String operationId = command.getOperationId();
    int chunkIndex = command.getCreate().getChunkIndex();
    ByteString commandHash =
        ApiKeys.computeSha256(command.toBuilder().clearTimeMs().build().toByteArray());
    Optional<StoredChunk> earlierChunk = tables.findChunk(operationId, chunkIndex);
    if (earlierChunk.isPresent() && earlierChunk.get().getCommandHash().equals(commandHash)) {
      return earlierChunk.get().getResult();
    }
    StoredOperation operation = tables.getOperation(operationId);
    if (chunkIndex != operation.getChunkCount() || isPublished(operationId)) {
      return rejectChunk(REJECTION_REASON_OPERATION_MISMATCH, 0);
    }
    if (operation.getState() == OPERATION_STATE_CANCELLED) {
      return rejectChunk(REJECTION_REASON_SUPERSEDED, 0);
    }

    ChunkResult result =
        switch (command.getChangeCase()) {
          case UPDATE -> updateMerchant(command);
          case CHANGE_ACCEPTORS -> changeAcceptors(command);
          case CHANGE_BILLING -> changeBilling(command);
          default -> stageMerchants(command);
        };
    tables.putChunk(
        operationId,
        chunkIndex,
        StoredChunk.newBuilder().setCommandHash(commandHash).setResult(result).build());
    StoredOperation.Builder progress = operation.toBuilder().setChunkCount(chunkIndex + 1);
    if (result.getRejection() != REJECTION_REASON_NONE) {
      progress.setState(OPERATION_STATE_CANCELLED);
    } else if (command.hasUpdate()
        || command.hasChangeAcceptors()
        || command.hasChangeBilling()
        || command.getCreate().getIsLastChunk()) {
      progress.setState(OPERATION_STATE_PUBLISHED);
      publishChunks(operationId, chunkIndex + 1, term);
    }
    tables.putOperation(operationId, progress.build());
    return result;
  }

  /** Returns the next page of the change log. */
  MerchantChanges readChanges(ChangeCursor after) {
    boolean isKnownCursor =
        after.getSequence() == 0
            || tables
                .findChange(after.getSequence())
                .filter(change -> change.getTerm() == after.getTerm())
                .isPresent();
    ChangeCursor.Builder cursor = isKnownCursor ? after.toBuilder() : ChangeCursor.newBuilder();
    MerchantChanges.Builder page = MerchantChanges.newBuilder().setIsReset(!isKnownCursor);
    int byteCount = 0;
    while (cursor.getSequence() < lastSequence && byteCount < PAGE_BYTES) {
      ChangeLogEntry change = tables.findChange(cursor.getSequence() + 1).orElseThrow();
      StoredChunk chunk =
          tables.findChunk(change.getOperationId(), change.getChunkIndex()).orElseThrow();
      byteCount += chunk.getSerializedSize();
      page.addAllMerchants(chunk.getResult().getMerchantsList());
      if (chunk.getResult().hasBillingSettings()) {
        page.addBillingSettings(chunk.getResult().getBillingSettings());
      }
      cursor.setSequence(cursor.getSequence() + 1).setTerm(change.getTerm());
    }
    return page.setCursor(cursor).setHasMore(cursor.getSequence() < lastSequence).build();
  }

  private ChunkResult stageMerchants(MerchantCommand command) {
    ChunkResult.Builder result = ChunkResult.newBuilder();
    for (MerchantRecord draft : command.getCreate().getMerchantsList()) {
      if (!draft.getReference().isEmpty()
          && !claimValue(UniqueIndex.REFERENCE, draft.getReferenceBytes(), command)) {
        return rejectChunk(REJECTION_REASON_DUPLICATE_REFERENCE, result.getMerchantsCount());
      }
      MerchantRecord.Builder merchant =
          draft.toBuilder().setCreatedAtMs(command.getTimeMs()).clearApiKeys();
      for (ApiKeyRecord key : draft.getApiKeysList()) {
        RejectionReason rejection = addKey(merchant, key.getHash(), command);
        if (rejection != REJECTION_REASON_NONE) {
          return rejectChunk(rejection, result.getMerchantsCount());
        }
      }
      result.addMerchants(storeMerchant(merchant.setNumber(++lastNumber).build(), command));
    }
    return result.build();
  }

  private ChunkResult updateMerchant(MerchantCommand command) {
    UpdateMerchant update = command.getUpdate();
    Optional<StoredMerchant> stored = findPublishedMerchant(update.getNumber());
    if (stored.isEmpty()) {
      return rejectChunk(REJECTION_REASON_UNKNOWN_MERCHANT, 0);
    }
    MerchantRecord.Builder merchant = stored.get().getMerchant().toBuilder();
    RejectionReason rejection =
        switch (update.getChangeCase()) {
          case ADD_KEY_HASH -> addKey(merchant, update.getAddKeyHash(), command);
          case REPLACEMENT_KEY_HASH ->
              addKey(merchant.clearApiKeys(), update.getReplacementKeyHash(), command);
          case REVOKE_KEY_ID -> revokeKey(merchant, update.getRevokeKeyId());
          case SET_DISABLED -> {
            merchant.setIsDisabled(update.getSetDisabled());
            yield REJECTION_REASON_NONE;
          }
          case SET_OPTIONS -> {
            merchant.mergeOptions(update.getSetOptions());
            yield REJECTION_REASON_NONE;
          }
          case CHANGE_NOT_SET ->
              throw new IllegalStateException(
                  "operationId=" + command.getOperationId() + " needs a newer version of Lantern");
        };
    return rejection == REJECTION_REASON_NONE
        ? ChunkResult.newBuilder().addMerchants(storeMerchant(merchant.build(), command)).build()
        : rejectChunk(rejection, 0);
  }

  private ChunkResult changeAcceptors(MerchantCommand command) {
    return changeMerchants(
        command,
        command.getChangeAcceptors().getChangesList(),
        AcceptorChange::getNumber,
        (merchant, change) ->
            merchant.toBuilder()
                .setAcceptor(AcceptorChanges.applyChange(merchant.getAcceptor(), change))
                .build());
  }

  private ChunkResult changeBilling(MerchantCommand command) {
    ChangeBilling change = command.getChangeBilling();
    ChunkResult result =
        changeMerchants(
            command,
            change.getMerchantsList(),
            BillingChange::getNumber,
            BankAccounts::applyChange);
    return change.hasSettings()
        ? result.toBuilder().setBillingSettings(change.getSettings()).build()
        : result;
  }

  private <T> ChunkResult changeMerchants(
      MerchantCommand command,
      List<T> changes,
      ToIntFunction<T> getNumber,
      BiFunction<MerchantRecord, T, MerchantRecord> applyChange) {
    Map<Integer, MerchantRecord> merchants = new TreeMap<>();
    for (int index = 0; index < changes.size(); index++) {
      T change = changes.get(index);
      MerchantRecord merchant =
          merchants.computeIfAbsent(
              getNumber.applyAsInt(change),
              number ->
                  findPublishedMerchant(number).map(StoredMerchant::getMerchant).orElse(null));
      if (merchant == null) {
        return rejectChunk(REJECTION_REASON_UNKNOWN_MERCHANT, index);
      }
      merchants.put(merchant.getNumber(), applyChange.apply(merchant, change));
    }
    ChunkResult.Builder result = ChunkResult.newBuilder();
    merchants.values().forEach(merchant -> result.addMerchants(storeMerchant(merchant, command)));
    return result.build();
  }

  private Optional<StoredMerchant> findPublishedMerchant(int number) {
    return tables.findMerchant(number).filter(found -> isPublished(found.getOperationId()));
  }

  /** A hash stays claimed after its revocation, so a leaked key can never become valid again. */
  private RejectionReason addKey(
      MerchantRecord.Builder merchant, ByteString hash, MerchantCommand command) {
    if (merchant.getApiKeysCount() >= MAX_KEY_COUNT) {
      return REJECTION_REASON_TOO_MANY_KEYS;
    }
    if (!claimValue(UniqueIndex.KEY_HASH, hash, command)) {
      return REJECTION_REASON_DUPLICATE_KEY;
    }
    merchant.addApiKeys(
        ApiKeyRecord.newBuilder().setHash(hash).setCreatedAtMs(command.getTimeMs()));
    return REJECTION_REASON_NONE;
  }

  private static RejectionReason revokeKey(MerchantRecord.Builder merchant, String keyId) {
    List<ApiKeyRecord> remainingKeys =
        merchant.getApiKeysList().stream()
            .filter(key -> !ApiKeys.formatKeyId(key.getHash()).equals(keyId))
            .toList();
    if (remainingKeys.size() == merchant.getApiKeysCount()) {
      return REJECTION_REASON_UNKNOWN_KEY;
    }
    merchant.clearApiKeys().addAllApiKeys(remainingKeys);
    return REJECTION_REASON_NONE;
  }

  /**
   * Takes {@code value} unless a published operation or this one holds it. An unpublished holder is
   * cancelled, so an abandoned import blocks nothing and needs no timeout.
   */
  private boolean claimValue(UniqueIndex index, ByteString value, MerchantCommand command) {
    String holderId = tables.findClaim(index, value).orElse(null);
    if (holderId != null) {
      if (holderId.equals(command.getOperationId()) || isPublished(holderId)) {
        return false;
      }
      tables.putOperation(
          holderId,
          tables.getOperation(holderId).toBuilder().setState(OPERATION_STATE_CANCELLED).build());
    }
    tables.putClaim(index, value, command.getOperationId());
    return true;
  }

  private MerchantRecord storeMerchant(MerchantRecord merchant, MerchantCommand command) {
    tables.putMerchant(
        StoredMerchant.newBuilder()
            .setOperationId(command.getOperationId())
            .setMerchant(merchant)
            .build());
    return merchant;
  }

  private void publishChunks(String operationId, int chunkCount, long term) {
    ChangeLogEntry.Builder change =
        ChangeLogEntry.newBuilder().setOperationId(operationId).setTerm(term);
    for (int chunkIndex = 0; chunkIndex < chunkCount; chunkIndex++) {
      tables.putChange(++lastSequence, change.setChunkIndex(chunkIndex).build());
    }
  }

  private boolean isPublished(String operationId) {
    return tables.getOperation(operationId).getState() == OPERATION_STATE_PUBLISHED;
  }

  private static ChunkResult rejectChunk(RejectionReason reason, int index) {
    return ChunkResult.newBuilder().setRejection(reason).setRejectedIndex(index).build();
  }
}
