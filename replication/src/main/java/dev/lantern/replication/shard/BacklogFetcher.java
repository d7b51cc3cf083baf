package dev.lantern.replication.shard;

import com.google.protobuf.ByteString;
import dev.lantern.common.runtime.Role;
import dev.lantern.common.runtime.Topology;
import dev.lantern.replication.proto.IndexFile;
import dev.lantern.replication.proto.KeyAnswer;
import dev.lantern.replication.proto.RangeResponse;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Imports the {@link Backlog} of one loaded state from the log replicas. The files that reads need
 * have a transfer of their own, beside the one that takes all others, newest first.
 */
final class BacklogFetcher {
  private static final Logger LOG = LoggerFactory.getLogger(BacklogFetcher.class);
  private static final int BATCH_SIZE = 4;

  /** The storage buffers about four times the size of the imported files. */
  private static final long CHECKPOINT_BYTES = 4 << 20;

  /** How long a takeover may hold back the files that nothing waits for. */
  private static final int MAX_DEFERRAL_TICKS = 600;

  private static final int FIRST_TIMEOUT_TICKS = 20;
  private static final int MAX_TIMEOUT_TICKS = 1200;

  private final ShardContext context;
  private final Applier applier;
  private final Backlog backlog;
  private final KeyQuerier querier;
  private final List<Topology.Node> sources;
  private final Transfer demandTransfer = new Transfer();
  private final Transfer backgroundTransfer = new Transfer();
  private TransferWindow window;
  private int sourceIndex;
  private int timeoutTicks = FIRST_TIMEOUT_TICKS;
  private int deferralTicks = MAX_DEFERRAL_TICKS;
  private long unsavedBytes;
  private boolean isCheckpointing;
  private boolean isClosed;

  BacklogFetcher(ShardContext context, Applier applier, Backlog backlog) {
    this.context = context;
    this.applier = applier;
    this.backlog = backlog;
    this.querier = new KeyQuerier(context, applier, backlog);
    this.sources = List.copyOf(context.loop().topology().getNodes(Role.LOG_REPLICA));
    this.sourceIndex = context.shard();
    this.window = new TransferWindow(context.loop().scheduler().getMonotonicNanos());
    backlog.setDemandListener(querier::scheduleQuery);
  }

  boolean isFor(Backlog other) {
    return backlog.equals(other);
  }

  /** {@code isSiteInSync} tells that no shard of this site still needs the log replicas' disks. */
  void handleTick(boolean isSiteInSync) {
    deferralTicks = isSiteInSync ? 0 : deferralTicks == 0 ? MAX_DEFERRAL_TICKS : deferralTicks - 1;
    querier.handleTick();
    demandTransfer.handleTick();
    backgroundTransfer.handleTick();
    startTransfers();
  }

  void handleAnswer(KeyAnswer answer) {
    querier.handleAnswer(answer);
    startTransfers();
  }

  void handleRange(String senderNode, RangeResponse response) {
    demandTransfer.handleRange(senderNode, response);
    backgroundTransfer.handleRange(senderNode, response);
  }

  void close() {
    isClosed = true;
    demandTransfer.close();
    backgroundTransfer.close();
  }

  private void startTransfers() {
    if (isClosed || sources.isEmpty()) {
      return;
    }
    TransferWindow unpaced =
        TransferWindow.createUnpaced(context.loop().scheduler().getMonotonicNanos());
    demandTransfer.start(backlog.getDemandedFiles(), unpaced);
    if (isCheckpointing) {
      return;
    }
    if (unsavedBytes >= CHECKPOINT_BYTES || backlog.getFiles().isEmpty()) {
      saveImports();
    } else if (querier.isUnanswered()) {
      backgroundTransfer.start(backlog.getFiles(), unpaced);
    } else if (deferralTicks == 0 || applier.isWaitingForSegment()) {
      backgroundTransfer.start(backlog.getFiles(), window);
    }
  }

  private void saveImports() {
    isCheckpointing = true;
    unsavedBytes = 0;
    boolean isLast = backlog.getFiles().isEmpty();
    applier
        .getStateMachine()
        .requestCheckpoint(() -> {
          if (isLast) {
            LOG.info("Imported every index file: shard={}", context.shard());
            backlog.markComplete();
            applier.resumeAfterSegment();
          } else {
            isCheckpointing = false;
            startTransfers();
          }
        });
  }

  private String getSource() {
    return sources.get(sourceIndex % sources.size()).name();
  }

  private void replaceSource(String failedSource) {
    if (getSource().equals(failedSource)) {
      sourceIndex = (sourceIndex + 1) % sources.size();
      window = new TransferWindow(context.loop().scheduler().getMonotonicNanos());
    }
  }

  /** Downloads and imports one batch at a time. */
  private final class Transfer {
    private final Set<IndexFile> files = new LinkedHashSet<>();
    private @Nullable FileDownload download;

    /** After a failure, the next attempt waits for a tick. */
    private boolean hasFailed;

    void start(Collection<IndexFile> candidates, TransferWindow transferWindow) {
      if (!files.isEmpty() || hasFailed) {
        return;
      }
      candidates.stream()
          .filter(file -> !demandTransfer.files.contains(file))
          .filter(file -> !backgroundTransfer.files.contains(file))
          .limit(BATCH_SIZE)
          .forEach(files::add);
      if (!files.isEmpty()) {
        String source = getSource();
        download =
            new FileDownload(
                context,
                source,
                files.stream().map(IndexFiles::describeFile).toList(),
                transferWindow,
                contents -> importFiles(source, contents));
      }
    }

    void handleTick() {
      hasFailed = false;
      if (download instanceof FileDownload current) {
        current.handleTick();
        if (current.getSilentTicks() >= timeoutTicks) {
          timeoutTicks = Math.min(2 * timeoutTicks, MAX_TIMEOUT_TICKS);
          current.handleFailure("");
        }
      }
    }

    void handleRange(String senderNode, RangeResponse response) {
      if (download != null) {
        download.handleResponse(senderNode, response);
      }
    }

    void close() {
      if (download != null) {
        download.close();
      }
    }

    private void importFiles(String source, Optional<Map<String, ByteString>> contents) {
      download = null;
      if (contents.isEmpty()) {
        files.clear();
        hasFailed = true;
        replaceSource(source);
        return;
      }
      for (IndexFile file : List.copyOf(files)) {
        ByteString content = contents.get().get(IndexFiles.describeFile(file).getName());
        backlog.importFile(
            file,
            Objects.requireNonNull(content),
            isImported -> finishFile(source, file, isImported));
      }
    }

    private void finishFile(String source, IndexFile file, boolean isImported) {
      files.remove(file);
      unsavedBytes += file.getByteCount();
      if (!isImported) {
        LOG.warn("An index file is damaged: shard={} source={}", context.shard(), source);
        hasFailed = true;
        replaceSource(source);
      }
      applier.resumeAfterSegment();
      startTransfers();
    }
  }
}
