package io.tidemark.storage.segment;

import com.google.common.collect.Streams;
import io.tidemark.storage.StorageFailure;
import io.tidemark.storage.TableId;
import io.tidemark.storage.table.Key;
import io.tidemark.types.Stamp;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;

/**
 * One replica's segments, newest first. Together they hold the replica at the newest one's horizon
 * and at its pins. A stack never changes, and whoever holds it holds its segments.
 *
 * <p>Beside them it may have <i>archives</i>: segments that each hold the whole replica at some
 * older pins, of which the others need then know nothing. A segment may be an archive too.
 */
public final class SegmentStack {
  public static final SegmentStack EMPTY = new SegmentStack(List.of());

  /** The newer segments may grow to this share of the live data before all are merged into one. */
  private static final double MAX_NEWER_SHARE = 0.4;

  /** The same as a share of the oldest segment, which is larger if it holds many pins. */
  private static final double MAX_NEWER_SHARE_OF_OLDEST = 0.2;

  private final List<Segment> segments;
  private final List<Segment> archives;
  private final long fileBytes;
  private final long dataBytes;

  /** Takes over the caller's hold on each segment. Those after the first whole one are archives. */
  public SegmentStack(List<Segment> newestFirst) {
    long partial = newestFirst.stream().takeWhile(segment -> !segment.directory.isWhole()).count();
    segments = newestFirst.stream().limit(partial + 1).toList();
    archives = newestFirst.stream().skip(partial + 1).toList();
    fileBytes = segments.stream().mapToLong(Segment::fileBytes).sum();
    dataBytes =
        segments.stream()
            .mapToLong(segment -> segment.directory.sum(Directory.Part::dataBytes))
            .sum();
  }

  public List<Segment> segments() {
    return segments;
  }

  public List<Segment> archives() {
    return archives;
  }

  /** Returns the archives whose files are not also segments. */
  public List<Segment> separateArchives() {
    return archives.stream()
        .filter(archive -> !archive.ids().equals(segments.getLast().ids()))
        .toList();
  }

  boolean isArchive(Segment segment) {
    return archives.stream().anyMatch(archive -> archive.ids().equals(segment.ids()));
  }

  /** Returns the ids of the segments' files, and then those of the archives. */
  public List<Long> ids() {
    return all().flatMap(segment -> segment.ids().stream()).toList();
  }

  /** Returns all epochs that it holds, oldest first. */
  public List<Stamp> stamps() {
    return Stream.concat(archives.stream(), segments.stream().limit(1))
        .flatMap(segment -> segment.directory.stamps().stream())
        .distinct()
        .sorted(Comparator.comparingLong(Stamp::epoch))
        .toList();
  }

  public Directory newest() {
    return segments.getFirst().directory;
  }

  public Directory oldest() {
    return segments.getLast().directory;
  }

  /** Leaves out the archives, as do the other sizes. */
  public long fileBytes() {
    return fileBytes;
  }

  public long largestFileBytes() {
    return segments.stream()
        .flatMap(segment -> segment.files.stream())
        .mapToLong(file -> file.fileBytes)
        .max()
        .orElse(0);
  }

  /** Returns the bytes of the keys and values of all versions. */
  public long dataBytes() {
    return dataBytes;
  }

  public long sum(TableId table, ToLongFunction<Directory.Part> measure) {
    return segments.stream()
        .map(segment -> segment.directory.parts().get(table))
        .filter(Objects::nonNull)
        .mapToLong(measure)
        .sum();
  }

  public long indexBytes(TableId table) {
    return segments.stream()
        .flatMap(segment -> segment.indexesOf(table).stream())
        .mapToLong(PartIndex::bytes)
        .sum();
  }

  /** Tells whether any version of the key may be here, without reading the disk. */
  public boolean mayHold(TableId table, Key key) {
    for (Segment segment : segments) {
      if (segment.indexThatMayHold(table, key) != null) {
        return true;
      }
    }
    return false;
  }

  /**
   * Returns how many of the newest segments to merge into a new one. Each that stays is larger than
   * all the newer ones together, so both their number and the rewriting grow with the logarithm.
   */
  public int countToMerge(long newBytes, long liveBytes) {
    int count = 0;
    long newer = newBytes;
    for (int i = 0; i < segments.size(); i++) {
      long bytes = segments.get(i).fileBytes();
      boolean tooMuchIsHidden =
          i == segments.size() - 1
              && newer >= Math.max(MAX_NEWER_SHARE * liveBytes, MAX_NEWER_SHARE_OF_OLDEST * bytes);
      count = newer >= bytes || tooMuchIsHidden ? i + 1 : count;
      newer += bytes;
    }
    return count;
  }

  /** Returns a stack with one segment in place of some neighbours. The caller holds it. */
  public SegmentStack replacing(int from, int to, Segment merged) {
    return new SegmentStack(
            Streams.concat(all().limit(from), Stream.of(merged), all().skip(to)).toList())
        .retain();
  }

  /** Returns a stack with these archives in place of its own. The caller holds it. */
  public SegmentStack withArchives(List<Segment> kept) {
    return new SegmentStack(Stream.concat(segments.stream(), kept.stream()).toList()).retain();
  }

  /** Checks that the segments belong to the shard and follow each other. */
  public void check(int shard) {
    long after = Directory.NOTHING_OLDER;
    for (Segment segment : segments.reversed()) {
      if (segment.directory.shard() != shard
          || segment.directory.continues()
          || segment.directory.after() != after) {
        throw new StorageFailure(
            "a segment of shard %d is missing or belongs elsewhere".formatted(shard), null);
      }
      after = segment.directory.horizon().epoch();
    }
    for (Segment archive : archives) {
      if (archive.directory.shard() != shard || !archive.directory.isWhole()) {
        throw new StorageFailure("an archive of shard %d belongs elsewhere".formatted(shard), null);
      }
    }
  }

  public SegmentStack retain() {
    segments.forEach(Segment::retain);
    archives.forEach(Segment::retain);
    return this;
  }

  public void release() {
    segments.forEach(Segment::release);
    archives.forEach(Segment::release);
  }

  public void sync() {
    all().forEach(Segment::sync);
  }

  private Stream<Segment> all() {
    return Stream.concat(segments.stream(), archives.stream());
  }
}
