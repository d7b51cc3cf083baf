package dev.lantern.payments.account;

import static dev.lantern.payments.account.AccountBuffer.FUNDS_SECTION;

import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.WireFormat;
import dev.lantern.payments.proto.Listing;
import dev.lantern.payments.proto.StoredAccount;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.function.ObjLongConsumer;
import java.util.function.UnaryOperator;

/** A view of one merchant's funds and newest listing entries in one shard. */
public final class MerchantAccount {
  private static final int LISTING_COUNT =
      AccountBuffer.SECTION_COUNT - AccountBuffer.FIRST_TAIL_SECTION;

  private static final int CREATED_TAIL_INDEX = LISTING_COUNT - 1;

  /** The funds section has one row for each source: its id, then the amount. */
  private static final int AMOUNT_OFFSET = Integer.BYTES;

  private static final int ROW_BYTES = AMOUNT_OFFSET + Long.BYTES;

  private final AccountBuffer buffer;
  private final FundsSourceTable sources;

  MerchantAccount(AccountBuffer buffer, FundsSourceTable sources) {
    this.buffer = buffer;
    this.sources = sources;
  }

  /**
   * Credits the merchant, or debits it if {@code amount} is negative. A new source first merges
   * those that have settled, so that settling a batch needs no write for each merchant.
   *
   * @param sourceId from {@link MerchantAccounts#getSourceId}
   */
  void addFunds(int sourceId, long amount, UnaryOperator<FundsSource> merger) {
    if (!addToRow(sourceId, amount)) {
      mergeSettledRows(merger);
      addOrAppendRow(sourceId, amount);
    }
  }

  public void forEachSource(ObjLongConsumer<FundsSource> visitor) {
    for (int row = getFirstRow(); row < getEndRow(); row += ROW_BYTES) {
      visitor.accept(sources.getSource(buffer.getInt(row)), getAmount(row));
    }
  }

  ListingTail getTail(Listing listing) {
    return new ListingTail(
        buffer, listing == Listing.PAYMENT_CREATED ? CREATED_TAIL_INDEX : listing.getNumber());
  }

  /** Fills this empty account. */
  void loadAccount(StoredAccount stored) {
    for (StoredAccount.Funds funds : stored.getFundsList()) {
      appendRow(sources.getId(FundsSource.fromStoredFunds(funds)), funds.getAmount());
    }
    for (int number = 0; number < stored.getListingTailsCount(); number++) {
      new ListingTail(buffer, number).loadPage(stored.getListingTails(number).toByteArray());
    }
  }

  /** Returns the encoded {@link StoredAccount}, without building a message for each source. */
  byte[] encodeAccount() {
    byte[] encoded = new byte[computeEncodedSize()];
    CodedOutputStream output = CodedOutputStream.newInstance(encoded);
    try {
      for (int row = getFirstRow(); row < getEndRow(); row += ROW_BYTES) {
        output.writeTag(StoredAccount.FUNDS_FIELD_NUMBER, WireFormat.WIRETYPE_LENGTH_DELIMITED);
        output.writeUInt32NoTag(computeFundsSize(row));
        output.writeRawBytes(sources.getEncodedFields(buffer.getInt(row)));
        output.writeSInt64(StoredAccount.Funds.AMOUNT_FIELD_NUMBER, getAmount(row));
      }
      for (int number = 0; number < countStoredTails(); number++) {
        new ListingTail(buffer, number).writeField(output);
      }
    } catch (IOException e) {
      throw new UncheckedIOException("Cannot encode an account of size=" + encoded.length, e);
    }
    output.checkNoSpaceLeft();
    return encoded;
  }

  private int computeEncodedSize() {
    int size = 0;
    for (int row = getFirstRow(); row < getEndRow(); row += ROW_BYTES) {
      int fundsSize = computeFundsSize(row);
      size +=
          CodedOutputStream.computeUInt32Size(StoredAccount.FUNDS_FIELD_NUMBER, fundsSize)
              + fundsSize;
    }
    for (int number = 0; number < countStoredTails(); number++) {
      size += new ListingTail(buffer, number).computeFieldSize();
    }
    return size;
  }

  /** Format 3 has no PAYMENT_CREATED, and its replicas must store the same bytes. */
  private int countStoredTails() {
    return getTail(Listing.PAYMENT_CREATED).isEmpty() ? CREATED_TAIL_INDEX : LISTING_COUNT;
  }

  private int computeFundsSize(int row) {
    return sources.getEncodedFields(buffer.getInt(row)).length
        + CodedOutputStream.computeSInt64Size(
            StoredAccount.Funds.AMOUNT_FIELD_NUMBER, getAmount(row));
  }

  /** Returns false, and changes nothing, if {@code sourceId} has no row. */
  private boolean addToRow(int sourceId, long amount) {
    for (int row = getFirstRow(), endRow = getEndRow(); row < endRow; row += ROW_BYTES) {
      if (buffer.getInt(row) == sourceId) {
        buffer.putLong(row + AMOUNT_OFFSET, Math.addExact(getAmount(row), amount));
        return true;
      }
    }
    return false;
  }

  private void addOrAppendRow(int sourceId, long amount) {
    if (!addToRow(sourceId, amount)) {
      appendRow(sourceId, amount);
    }
  }

  private void appendRow(int sourceId, long amount) {
    int row = buffer.insertBytes(FUNDS_SECTION, ROW_BYTES);
    buffer.putInt(row, sourceId);
    buffer.putLong(row + AMOUNT_OFFSET, amount);
  }

  /** Goes backward, so that removing and appending rows does not move the remaining ones. */
  private void mergeSettledRows(UnaryOperator<FundsSource> merger) {
    for (int row = getEndRow() - ROW_BYTES; row >= getFirstRow(); row -= ROW_BYTES) {
      FundsSource source = sources.getSource(buffer.getInt(row));
      FundsSource target = merger.apply(source);
      if (!target.equals(source)) {
        long amount = getAmount(row);
        buffer.removeBytes(FUNDS_SECTION, row, ROW_BYTES);
        addOrAppendRow(sources.getId(target), amount);
      }
    }
  }

  private int getFirstRow() {
    return buffer.getStart(FUNDS_SECTION);
  }

  private int getEndRow() {
    return buffer.getEnd(FUNDS_SECTION);
  }

  private long getAmount(int row) {
    return buffer.getLong(row + AMOUNT_OFFSET);
  }
}
