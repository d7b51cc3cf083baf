package dev.lantern.gateway.objects;

import com.google.protobuf.ByteString;
import com.google.protobuf.Message;
import dev.lantern.gateway.card.CardCipher;
import dev.lantern.gateway.proto.CustomerDetails;
import dev.lantern.gateway.proto.PaymentMethodDetails;
import dev.lantern.gateway.proto.RedactionJob;
import dev.lantern.gateway.proto.SavedCard;
import dev.lantern.gateway.proto.SetupDetails;
import dev.lantern.payments.operation.CustomerChanges;
import dev.lantern.payments.operation.Records;
import dev.lantern.payments.proto.Operation;
import java.security.GeneralSecurityException;

/**
 * Converts the content of a CUSTOMER_CHANGE to and from the ciphertext that shards store. Content
 * that was erased, or whose key is forgotten, reads as empty. Belongs to one thread.
 */
public final class PersonalData {
  private final CardCipher cipher;

  public PersonalData(CardCipher cipher) {
    this.cipher = cipher;
  }

  public ByteString encryptContent(Message content) {
    return cipher.encryptBytes(content.toByteArray());
  }

  /** Leaves out a default card that has been detached since. */
  public CustomerDetails readCustomer(Operation change) {
    CustomerDetails customer = decryptContent(change, CustomerDetails.getDefaultInstance());
    return change.getCustomerChange().getCardReference() == 0
        ? customer.toBuilder().clearDefaultPaymentMethodId().build()
        : customer;
  }

  /** An erased change still has the card's id and brand. */
  public SavedCard readCard(Operation change) {
    if (!isErased(change)) {
      return decryptContent(change, SavedCard.getDefaultInstance());
    }
    PaymentMethodDetails.Builder identity =
        ObjectFields.parseDetails(change.getDetails()).getPaymentMethod().toBuilder();
    if (CustomerChanges.isAttachedCard(change)) {
      identity.setCustomerReference(change.getPaymentReference());
    }
    return SavedCard.newBuilder().setMethod(identity).build();
  }

  public RedactionJob readRedactionJob(Operation change) {
    return decryptContent(change, RedactionJob.getDefaultInstance());
  }

  public SetupDetails readSetup(Operation change) {
    return decryptContent(change, SetupDetails.getDefaultInstance());
  }

  private boolean isErased(Operation change) {
    return change.getEncryptedCard().isEmpty()
        || cipher.hasForgottenKey(change.getEncryptedCard(), change.getIntentEpoch());
  }

  private <M extends Message> M decryptContent(Operation change, M prototype) {
    if (isErased(change)) {
      return prototype;
    }
    try {
      return Records.parseValue(prototype, cipher.decryptBytes(change.getEncryptedCard()));
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("Cannot decrypt reference=" + change.getReference(), e);
    }
  }
}
