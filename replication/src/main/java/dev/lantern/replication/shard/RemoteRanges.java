package dev.lantern.replication.shard;

import dev.lantern.replication.proto.RangeRequest;
import dev.lantern.replication.proto.RangeResponse;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SequencedMap;
import java.util.function.LongConsumer;

/**
 * Reads single blocks of missing segments from the log replicas. The last entries of a tail can
 * capture or refund payments from all over it, and the term would otherwise wait for nearly every
 * segment.
 */
public final class RemoteRanges {
  /** Two ranges make one block of about 4 KiB. */
  private static final int MAX_RANGE_COUNT = 4_096;

  private static final int MAX_REQUEST_COUNT = 1_024;

  /** Many reads are better served by the whole file. */
  private static final int MAX_RANGES_PER_FILE = 128;

  private static final int TIMEOUT_TICKS = 20;

  /** The transfers of whole files use the id 0. */
  private static final long EXPORT_ID = 1;

  /** Sends a request to the log replica with this index. */
  @FunctionalInterface
  interface Sender {
    void sendRequest(int sourceIndex, RangeRequest request);
  }

  private static final class Request {
    final long endSequence;
    int sourceIndex;
    int attemptCount;
    int silentTicks;

    Request(long endSequence) {
      this.endSequence = endSequence;
    }
  }

  private final LongConsumer readResumer;
  private final SequencedMap<RangeRequest, byte[]> dataByRange = new LinkedHashMap<>();
  private final Map<RangeRequest, Request> requests = new LinkedHashMap<>();

  /** A file at the maximum is fetched whole. */
  private final Map<String, Integer> rangeCountsByName = new HashMap<>();

  private Sender sender = (_, _) -> {};
  private int sourceCount;
  private int preferredIndex;

  /** {@code readResumer} repeats the reads that wait for the segment with an end sequence. */
  public RemoteRanges(LongConsumer readResumer) {
    this.readResumer = readResumer;
  }

  /** Returns whether {@link #readRange} may be used for the file. */
  public boolean canRead(String name) {
    return sourceCount > 0 && rangeCountsByName.getOrDefault(name, 0) < MAX_RANGES_PER_FILE;
  }

  /** Returns the range if it has arrived. Otherwise requests it, and throws. */
  public byte[] readRange(String name, long endSequence, int offset, int byteCount) {
    RangeRequest range =
        RangeRequest.newBuilder()
            .setExportId(EXPORT_ID)
            .setFileName(name)
            .setOffset(offset)
            .setByteCount(byteCount)
            .build();
    if (dataByRange.get(range) instanceof byte[] data) {
      return data;
    }
    if (!requests.containsKey(range) && requests.size() < MAX_REQUEST_COUNT) {
      Request request = new Request(endSequence);
      requests.put(range, request);
      rangeCountsByName.merge(name, 1, Integer::sum);
      sendRequest(range, request);
    }
    throw new MissingSegmentException(endSequence);
  }

  /** Makes reads wait for the whole file, because a range was damaged or unavailable. */
  public void abandonFile(String name) {
    rangeCountsByName.put(name, MAX_RANGES_PER_FILE);
  }

  /** Until this is called, no file can be read. */
  void connect(int logReplicaCount, int firstIndex, Sender requestSender) {
    if (sourceCount == 0 && logReplicaCount > 0) {
      sourceCount = logReplicaCount;
      preferredIndex = firstIndex % logReplicaCount;
      sender = requestSender;
    }
  }

  /** Returns whether {@code response} answers one of the requests. */
  boolean handleResponse(int sourceIndex, RangeResponse response) {
    RangeRequest range = response.getRequest();
    Request request = requests.get(range);
    if (request == null) {
      return false;
    }
    if (response.getData().size() == range.getByteCount()) {
      preferredIndex = sourceIndex;
      requests.remove(range);
      dataByRange.put(range, response.getData().toByteArray());
      if (dataByRange.size() > MAX_RANGE_COUNT) {
        dataByRange.pollFirstEntry();
      }
      readResumer.accept(request.endSequence);
    } else if (sourceIndex == request.sourceIndex) {
      retryRequest(range, request);
    }
    return true;
  }

  void handleTick(boolean hasMissingSegments) {
    if (!hasMissingSegments) {
      dataByRange.clear();
      rangeCountsByName.clear();
      requests.clear();
    }
    if (!requests.isEmpty()) {
      new LinkedHashMap<>(requests)
          .forEach((range, request) -> {
            if (++request.silentTicks >= TIMEOUT_TICKS) {
              retryRequest(range, request);
            }
          });
    }
  }

  private void retryRequest(RangeRequest range, Request request) {
    if (request.attemptCount < sourceCount) {
      preferredIndex = (request.sourceIndex + 1) % sourceCount;
      sendRequest(range, request);
    } else {
      requests.remove(range);
      abandonFile(range.getFileName());
      readResumer.accept(request.endSequence);
    }
  }

  private void sendRequest(RangeRequest range, Request request) {
    request.sourceIndex = preferredIndex;
    request.attemptCount++;
    request.silentTicks = 0;
    sender.sendRequest(preferredIndex, range);
  }
}
