package dev.lantern.payments.payout;

import dev.lantern.payments.proto.RunRecord;
import java.util.List;
import java.util.Optional;

/** The output directory, which one process uses at a time. */
public interface PayoutFiles {
  /** Returns the directory's id, unless it has never been used for a run. */
  Optional<String> findDirectoryId();

  /** Returns the directory's id, which the first call stores. */
  String createDirectoryId();

  /** Returns the ids of the stored records, in ascending order. */
  List<Integer> listRunIds();

  RunRecord readRecord(int runId);

  /** Stores {@code record} durably, and only then makes its file for the bank visible, once. */
  void publishRun(RunRecord record);
}
