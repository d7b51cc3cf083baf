package dev.lantern.payments.webhook;

import dev.lantern.payments.operation.Records;
import dev.lantern.payments.operation.TableKeys;
import dev.lantern.payments.webhook.proto.GetWebhooks;
import dev.lantern.payments.webhook.proto.LookUpWebhooks;
import dev.lantern.payments.webhook.proto.MerchantWebhooks;
import dev.lantern.payments.webhook.proto.ReadWebhookChanges;
import dev.lantern.payments.webhook.proto.StoredWebhooks;
import dev.lantern.payments.webhook.proto.WebhookChanges;
import dev.lantern.payments.webhook.proto.WebhookEdit;
import dev.lantern.replication.storage.ShardStorage;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/** The system shard's webhook endpoints, with a change log from which gateways copy them. */
public final class WebhookRegistry {
  private static final int MAX_CHANGE_COUNT = 200;
  private static final int MAX_CHANGE_BYTES = 256 * 1024;

  private final ShardStorage storage;

  public WebhookRegistry(ShardStorage storage) {
    this.storage = storage;
  }

  public MerchantWebhooks getWebhooks(GetWebhooks query) {
    MerchantWebhooks webhooks = getStored(query.getMerchant()).getWebhooks();
    return query.hasEditKeyHash() ? addStoredEdit(webhooks, query.getEditKeyHash()) : webhooks;
  }

  /**
   * Stores {@code command} if it is the next version and its edit's key is unused, and returns what
   * is stored afterwards.
   */
  public MerchantWebhooks replaceWebhooks(MerchantWebhooks command) {
    int merchant = command.getMerchant();
    long keyHash = command.getEdit().getKeyHash();
    StoredWebhooks previous = getStored(merchant);
    MerchantWebhooks current =
        command.hasEdit() ? addStoredEdit(previous.getWebhooks(), keyHash) : previous.getWebhooks();
    if (command.getVersion() != current.getVersion() + 1 || current.hasEdit()) {
      return current;
    }
    if (command.hasEdit()) {
      storage.putEntry(
          TableKeys.WEBHOOK_EDIT.createKey(merchant, keyHash), command.getEdit().toByteArray());
    }
    if (command.getEdit().getIsUnchanged()) {
      return current.toBuilder().setEdit(command.getEdit()).build();
    }
    long changeNumber = findLastChangeNumber() + 1;
    storage.deleteEntry(TableKeys.WEBHOOK_CHANGE.createKey(previous.getChangeNumber()));
    storage.putEntry(
        TableKeys.WEBHOOK_CHANGE.createKey(changeNumber),
        ByteBuffer.allocate(Integer.BYTES).putInt(merchant).array());
    storage.putEntry(
        TableKeys.WEBHOOKS.createKey(merchant),
        StoredWebhooks.newBuilder()
            .setWebhooks(command.toBuilder().clearEdit())
            .setChangeNumber(changeNumber)
            .build()
            .toByteArray());
    return command;
  }

  public WebhookChanges readChanges(ReadWebhookChanges query) {
    List<Integer> merchants = new ArrayList<>();
    storage.scanEntries(
        TableKeys.WEBHOOK_CHANGE.createKey(query.getAfterChangeNumber() + 1),
        TableKeys.WEBHOOK_CHANGE.createKey(Long.MAX_VALUE),
        false,
        (key, value) -> {
          merchants.add(ByteBuffer.wrap(value).getInt());
          return merchants.size() <= MAX_CHANGE_COUNT;
        });
    WebhookChanges.Builder page = readPage(merchants);
    if (page.getHasMore() && query.getMaySkip()) {
      page.clear().setHasSkipped(true).setLastChangeNumber(findLastChangeNumber());
    } else if (merchants.isEmpty()) {
      page.setLastChangeNumber(query.getAfterChangeNumber());
    }
    return page.build();
  }

  public WebhookChanges lookUpMerchants(LookUpWebhooks query) {
    return readPage(query.getMerchantsList()).setLastChangeNumber(findLastChangeNumber()).build();
  }

  /** Reads the prefix of {@code merchants} that fits a response, with its last one's change. */
  private WebhookChanges.Builder readPage(List<Integer> merchants) {
    WebhookChanges.Builder page = WebhookChanges.newBuilder();
    int byteCount = 0;
    for (int merchant : merchants) {
      if (page.getMerchantsCount() == MAX_CHANGE_COUNT || byteCount >= MAX_CHANGE_BYTES) {
        return page.setHasMore(true);
      }
      StoredWebhooks stored = getStored(merchant);
      page.addMerchants(stored.getWebhooks()).setLastChangeNumber(stored.getChangeNumber());
      byteCount += stored.getSerializedSize();
    }
    return page;
  }

  private MerchantWebhooks addStoredEdit(MerchantWebhooks webhooks, long keyHash) {
    byte[] value =
        storage.findEntry(TableKeys.WEBHOOK_EDIT.createKey(webhooks.getMerchant(), keyHash));
    return value == null
        ? webhooks
        : webhooks.toBuilder()
            .setEdit(Records.parseValue(WebhookEdit.getDefaultInstance(), value))
            .build();
  }

  private StoredWebhooks getStored(int merchant) {
    byte[] value = storage.findEntry(TableKeys.WEBHOOKS.createKey(merchant));
    return value == null
        ? StoredWebhooks.newBuilder()
            .setWebhooks(MerchantWebhooks.newBuilder().setMerchant(merchant))
            .build()
        : Records.parseValue(StoredWebhooks.getDefaultInstance(), value);
  }

  private long findLastChangeNumber() {
    long[] changeNumber = {0};
    storage.scanEntries(
        TableKeys.WEBHOOK_CHANGE.createKey(0),
        TableKeys.WEBHOOK_CHANGE.createKey(Long.MAX_VALUE),
        true,
        (key, value) -> {
          changeNumber[0] = TableKeys.getNumber(key);
          return false;
        });
    return changeNumber[0];
  }
}
