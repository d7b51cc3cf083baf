package dev.lantern.acquirer.link;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.lantern.acquirer.json.JsonCodec;
import dev.lantern.payments.acquirer.proto.AcquirerCall;
import dev.lantern.payments.acquirer.proto.CardAcceptor;
import dev.lantern.payments.merchants.AcceptorChanges;
import dev.lantern.payments.merchants.proto.AcceptorChange;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** The ids that a call names after the merchant's accounts have changed. */
class CallContextTest {
  private CardAcceptor acceptor = CardAcceptor.getDefaultInstance();
  private final CallContext context = new CallContext("bank", _ -> acceptor, _ -> "", () -> 0);

  @Test
  void keepsTheIdOfEachRevisionThroughAdditionsChangesAndRemovals() {
    List<Integer> revisions =
        List.of(
            AcceptorChanges.getAccountRevision(acceptor),
            importId("bank", "FIRST"),
            importId("other", "X"),
            importId("bank", "SECOND"),
            importId("bank", ""),
            importId("bank", "THIRD"));

    assertThat(revisions)
        .map(this::getMerchantId)
        .containsExactly("", "FIRST", "FIRST", "SECOND", "", "THIRD");
    assertThat(getMerchantId(0)).isEqualTo("THIRD");
    assertThat(importId("bank", "THIRD")).as("a repeated import").isEqualTo(revisions.getLast());
  }

  @Test
  void uploadsEachLineUnderTheIdOfItsPayment() {
    AcquirerCall.Builder call = AcquirerCall.newBuilder();
    Stream.of("FIRST", "SECOND")
        .forEach(id ->
            call.getUploadBatchPartBuilder()
                .addItemsBuilder()
                .setMerchant(1)
                .setAccountRevision(importId("bank", id)));

    assertThat(JsonCodec.encodeCall(call.build(), context))
        .asString()
        .containsSubsequence("\"FIRST\"", "\"SECOND\"");
  }

  @Test
  void refusesARevisionWithIdsWhileTheProfileIsUnknown() {
    assertThatThrownBy(() -> getMerchantId(2)).hasMessageContaining("merchant=1 is not loaded");
  }

  /** Returns the revision after the import. */
  private int importId(String acquirer, String merchantId) {
    AcceptorChange.Builder change = AcceptorChange.newBuilder();
    change.addAccountsBuilder().setAcquirer(acquirer).setMerchantId(merchantId);
    acceptor = AcceptorChanges.applyChange(acceptor, change.build());
    return AcceptorChanges.getAccountRevision(acceptor);
  }

  private String getMerchantId(int revision) {
    return context.getMerchant(1, revision).account().getMerchantId();
  }
}
