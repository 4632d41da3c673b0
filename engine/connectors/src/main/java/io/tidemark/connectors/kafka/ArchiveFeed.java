package io.tidemark.connectors.kafka;

import io.tidemark.connectors.SourceType;
import io.tidemark.connectors.archive.ArchiveCursor;
import io.tidemark.connectors.archive.Piece;
import io.tidemark.connectors.archive.ReadingRights;
import io.tidemark.connectors.kafka.batch.FetchBudget;
import io.tidemark.connectors.kafka.batch.UnreadableLog;
import io.tidemark.plan.catalog.ArchiveOptions;
import io.tidemark.runtime.Clock;
import io.tidemark.runtime.ObjectStoreFailure;
import io.tidemark.types.RelationId;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Fills the buffers of the partitions whose logs have lost their next records, from the source's
 * archive. Each goes back to its broker as soon as that has its next record. It belongs to the
 * link's thread, and other threads do the reading.
 */
final class ArchiveFeed {
  private static final int MOST_READS = 8;
  private static final int LEAST_READ_BYTES = 512 << 10;
  private static final long RETRY_NANOS = Duration.ofMillis(500).toNanos();

  /** For so long the leader may repeat a refusal whose cause is mended. */
  private static final long OUTDATED_NANOS = Duration.ofSeconds(5).toNanos();

  /**
   * A source's archive, as one reader uses it.
   *
   * @param onUse hears that the reader has records from the past. It is called often.
   */
  record Archive(
      RelationId source, ArchiveOptions options, SourceType.Surroundings node, Runnable onUse) {}

  private record Read(
      PartitionBuffer partition, long offset, long grantedBytes, CompletableFuture<Answer> piece) {}

  /** The records at an offset, or else the next offset at which the archive has all. */
  private record Answer(@Nullable Piece piece, long coveredFrom) {}

  private final Archive archive;
  private final Partitions partitions;
  private final FetchBudget budget;
  private final Runnable wakeLink;
  private final Clock clock;
  private final Map<PartitionBuffer, ArchiveCursor> cursors = new HashMap<>();
  private final Map<PartitionBuffer, Read> reads = new HashMap<>();
  private long retryNanos;
  private long served;

  ArchiveFeed(Archive archive, Partitions partitions, FetchBudget budget, Runnable wakeLink) {
    this.archive = archive;
    this.partitions = partitions;
    this.budget = budget;
    this.wakeLink = wakeLink;
    clock = archive.node.clock();
    retryNanos = clock.nanos();
  }

  /** Safe from any thread. */
  void noteUse() {
    archive.onUse.run();
  }

  /**
   * Takes what has been read, starts further reads, and returns whether lanes have anything new.
   */
  boolean step() {
    synchronized (partitions) {
      List<Read> done = reads.values().stream().filter(read -> read.piece.isDone()).toList();
      done.forEach(this::take);
      cursors.keySet().removeIf(partition -> !partitions.has(partition));
      List<PartitionBuffer> past =
          partitions.all().stream()
              .filter(PartitionBuffer::isInArchive)
              .sorted(Comparator.comparingLong(partition -> partition.servedAt))
              .toList();
      if (!past.isEmpty() && partitions.mayFetch() && clock.nanos() - retryNanos >= 0) {
        noteUse();
        startReads(past);
      }
      return !done.isEmpty();
    }
  }

  private void startReads(List<PartitionBuffer> past) {
    long room = budget.quota();
    // A partition has one piece that is being decoded, and one that is being read.
    long bytes = Math.max(LEAST_READ_BYTES, room / 4 / Math.min(MOST_READS, past.size()));
    partitions.wakeFetcherOnRoom();
    for (PartitionBuffer partition : past) {
      if (reads.containsKey(partition) || !partition.wantsMore(bytes, false)) {
        continue;
      }
      long reading = reads.values().stream().mapToLong(Read::grantedBytes).sum();
      if (reads.size() >= MOST_READS || !partitions.makeRoom(Math.max(0, room - bytes) - reading)) {
        return;
      } else if (!budget.fetched.tryTake(bytes)) {
        budget.noteRefusal();
        return;
      }
      ArchiveCursor cursor =
          cursors.computeIfAbsent(
              partition,
              _ ->
                  new ArchiveCursor(
                      archive.options, archive.node, partition.identity, partition.index));
      long offset = partition.fetchOffset();
      long enough = Math.min(partition.archiveEnd, partition.limit);
      boolean isThinned = partition.isThinned;
      ReadingRights.Right right = rightTo(partition);
      // The broker has been asked again, and has nothing before where the archive begins.
      long from = isThinned && partition.unarchivedAt == offset ? partition.archivedFrom : offset;
      CompletableFuture<Answer> piece =
          CompletableFuture.supplyAsync(
              () -> {
                try {
                  if (isThinned && right.neverReaches(from)) {
                    return new Answer(null, Long.MAX_VALUE);
                  }
                  long covered = isThinned ? cursor.coveredFrom(from) : from;
                  return new Answer(
                      covered == from ? cursor.read(from, enough, bytes, right) : null, covered);
                } finally {
                  // Here, since a reader that is closed takes no more steps.
                  budget.fetched.giveBack(bytes);
                }
              },
              archive.node.pool());
      reads.put(partition, new Read(partition, offset, bytes, piece));
      var _ = piece.whenComplete((_, _) -> wakeLink.run());
    }
  }

  private ReadingRights.Right rightTo(PartitionBuffer partition) {
    ReadingRights.Right right =
        ReadingRights.of(archive.node).to(archive.source, archive.options, partition.index);
    return partition.trouble != null && clock.nanos() - partition.troubleNanos > OUTDATED_NANOS
        ? right
        : right.pending();
  }

  private void take(Read read) {
    PartitionBuffer partition = read.partition;
    reads.remove(partition);
    if (!partitions.has(partition) || partition.fetchOffset() != read.offset) {
      return;
    }
    try {
      Answer answer = ObjectStoreFailure.resultOf(read.piece);
      Piece piece = answer.piece;
      if (piece == null) {
        partition.archiveEnd = 0;
        partition.unarchivedAt = read.offset;
        partition.archivedFrom = answer.coveredFrom;
        partition.trouble = null;
        return;
      }
      budget.fetched.take(piece.heapBytes());
      partition.appendArchived(piece);
      partition.trouble = null;
      partition.servedAt = ++served;
      partitions.offer(partition);
    } catch (ObjectStoreFailure e) {
      if (e.isPassing()) {
        partitions.trouble(partition, "it waits for its archive: " + e.getMessage());
        retryNanos = clock.nanos() + RETRY_NANOS;
      } else {
        partitions.fail(
            new UnreadableLog(
                    "offset %d is not in the log, and the archive cannot give it: %s"
                        .formatted(read.offset, e.getMessage()))
                .inPartition(partition.index));
      }
    }
  }
}
