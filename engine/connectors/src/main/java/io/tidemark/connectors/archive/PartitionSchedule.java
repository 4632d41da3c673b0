package io.tidemark.connectors.archive;

import io.tidemark.plan.progress.ArchiveOrder;
import io.tidemark.plan.progress.ArchiveStanding;
import java.time.Duration;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/**
 * Says when one partition of an archive needs work. Its {@link SourceArchiver}'s lock guards it.
 */
final class PartitionSchedule {
  /** A steady stream gets a file this often, unless it fills one sooner. */
  private static final long FILE_NANOS = Duration.ofSeconds(30).toNanos();

  /** After a quiet time, up to this many files follow each other at once. */
  private static final int BURST = 4;

  /** How long a first record waits for others, and a failure for the next attempt. */
  private static final long LINGER_NANOS = Duration.ofSeconds(2).toNanos();

  /** How often a source that only reads looks at the files, and a writer lets some expire. */
  private static final long LOOK_NANOS = Duration.ofSeconds(10).toNanos();

  final int partition;
  final PartitionArchive files;
  boolean isBusy;
  boolean isExpiring;
  ArchiveStanding.@Nullable Extent extent;
  ArchiveStanding.@Nullable Trouble trouble;

  /** When its last work ended. */
  long servedNanos;

  private long upkeepNanos;

  /** When the files so far would have been written, had each waited its full time. */
  private long spentNanos;

  private OptionalLong owedSinceNanos = OptionalLong.empty();
  private boolean hasBacklog;

  PartitionSchedule(int partition, PartitionArchive files, long nowNanos) {
    this.partition = partition;
    this.files = files;
    servedNanos = nowNanos;
    upkeepNanos = nowNanos;
    // The partitions' files come at different moments, so that the lanes never lose many cores.
    spentNanos = nowNanos + Math.floorMod(partition * (FILE_NANOS * 382 / 1000), FILE_NANOS);
  }

  boolean isDue(ArchiveOrder order, boolean writes, @Nullable Duration keep, long nowNanos) {
    ArchiveStanding.Extent known = extent;
    if (isBusy || trouble != null) {
      return !isBusy && nowNanos - servedNanos >= LINGER_NANOS;
    } else if (known == null
        || (order.logStart(partition) > known.next() && known.seenLogStart() <= known.next())) {
      return true;
    } else if (known.agreed() < Math.min(known.next(), order.neededBefore(partition))) {
      return nowNanos - servedNanos >= LINGER_NANOS;
    } else if (!writes) {
      return nowNanos - servedNanos >= LOOK_NANOS;
    } else if (order.offsets()[partition] <= known.next()) {
      return needsUpkeep(keep, nowNanos);
    }
    long sinceNanos = owedSinceNanos.orElse(nowNanos);
    owedSinceNanos = OptionalLong.of(sinceNanos);
    return hasBacklog
        || (nowNanos - sinceNanos >= LINGER_NANOS
            && spentNanos - nowNanos <= (BURST - 1) * FILE_NANOS);
  }

  /** Returns whether it is time to see which files have expired. */
  boolean needsUpkeep(@Nullable Duration keep, long nowNanos) {
    return keep != null && nowNanos - upkeepNanos >= LOOK_NANOS;
  }

  /**
   * Notes that its work has ended well.
   *
   * @param isLeftBehind whether the file was full before the committed records were
   */
  void served(ArchiveStanding.Extent now, boolean isLeftBehind, boolean hadUpkeep, long nowNanos) {
    if (owedSinceNanos.isPresent() && !isLeftBehind) {
      spentNanos =
          Math.clamp(spentNanos - nowNanos, 0, (BURST - 1) * FILE_NANOS) + nowNanos + FILE_NANOS;
    }
    extent = now;
    trouble = null;
    hasBacklog = isLeftBehind;
    owedSinceNanos = OptionalLong.empty();
    upkeepNanos = hadUpkeep ? nowNanos : upkeepNanos;
  }
}
