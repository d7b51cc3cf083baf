package dev.lantern.store.erasure;

import java.util.List;

/**
 * What an inspection of one node's or one archive's files has found.
 *
 * @param deadlineSeconds the deadline in the configuration of the inspecting process
 * @param findingCount the files that hold overdue data, or that could not be inspected
 * @param findings the first of those
 */
public record ErasureReport(
    long deadlineSeconds,
    long fileCount,
    long recordCount,
    long findingCount,
    List<Finding> findings) {
  /** One file, and what is wrong with it. */
  public record Finding(String path, String problem) {}
}
