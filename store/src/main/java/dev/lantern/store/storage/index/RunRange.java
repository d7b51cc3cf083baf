package dev.lantern.store.storage.index;

import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * The numbers of the batches that a run holds, which are its file's name. The names and the last
 * committed number determine the live runs after any crash, so the index needs no manifest.
 */
record RunRange(long firstNumber, long lastNumber) {
  private static final Pattern FILE_NAME = Pattern.compile("(\\d+)-(\\d+)\\.keys");

  /**
   * Returns the runs that hold batches 1 to {@code batchCount}, oldest first. Deletes unfinished
   * files, uncommitted runs and the inputs of finished merges.
   */
  static List<RunRange> recoverRanges(Path directory, long batchCount) throws IOException {
    List<RunRange> liveRanges = new ArrayList<>();
    List<RunRange> obsoleteRanges = new ArrayList<>();
    long coveredCount = 0;
    for (RunRange range : listRanges(directory)) {
      if (range.firstNumber == coveredCount + 1 && range.lastNumber <= batchCount) {
        liveRanges.add(range);
        coveredCount = range.lastNumber;
      } else {
        obsoleteRanges.add(range);
      }
    }
    if (coveredCount != batchCount) {
      throw new CorruptFileException(
          "%s has no run with batch=%d of batchCount=%d"
              .formatted(directory, coveredCount + 1, batchCount));
    }
    for (RunRange range : obsoleteRanges) {
      Files.delete(range.getPath(directory));
    }
    return liveRanges;
  }

  Path getPath(Path directory) {
    return directory.resolve(firstNumber + "-" + lastNumber + ".keys");
  }

  Path getUnfinishedPath(Path directory) {
    return Path.of(getPath(directory) + ".unfinished");
  }

  /** Lists a merged run before its inputs. */
  private static List<RunRange> listRanges(Path directory) throws IOException {
    List<RunRange> ranges = new ArrayList<>();
    try (DirectoryStream<Path> paths = Files.newDirectoryStream(directory, "*.keys*")) {
      for (Path path : paths) {
        Matcher name = FILE_NAME.matcher(path.getFileName().toString());
        if (name.matches()) {
          ranges.add(new RunRange(Long.parseLong(name.group(1)), Long.parseLong(name.group(2))));
        } else {
          Files.delete(path);
        }
      }
    }
    ranges.sort(
        Comparator.comparingLong(RunRange::firstNumber)
            .thenComparing(RunRange::lastNumber, Comparator.reverseOrder()));
    return ranges;
  }
}
