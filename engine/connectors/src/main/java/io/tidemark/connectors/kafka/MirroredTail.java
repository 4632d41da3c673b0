package io.tidemark.connectors.kafka;

import io.tidemark.connectors.records.LastRecord;
import io.tidemark.connectors.records.RawRecord;
import io.tidemark.connectors.records.TailPrint;
import java.util.HashSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Judges one partition of a mirror by its records around the offset that a source has reached. */
final class MirroredTail {
  /** What the source has committed of a partition. */
  record Counted(int partition, long origin, long next, long print, LastRecord last) {
    /** Without a print, the source must have counted nothing. */
    long first() {
      return print == 0 ? origin : TailPrint.firstOffsetOf(print, next);
    }
  }

  /**
   * Why the partition does not pass.
   *
   * @param isCertain false if it may be right, and only a user can tell
   */
  record Objection(String reason, boolean isCertain) {}

  private record Contents(long hash, long timeMillis) {}

  private final Counted counted;
  private final long start;
  private final long end;
  private final boolean compacts;
  private final TailPrint seen = new TailPrint();
  private final Set<Contents> contents = new HashSet<>();
  private @Nullable Contents lastContents;
  private long records;
  private long lastOffset = -1;
  private long repeatOffset = -1;

  /** Takes the offsets that the mirror has, which reach the source's. */
  MirroredTail(Counted counted, long start, long end, boolean compacts) {
    this.counted = counted;
    this.start = start;
    this.end = end;
    this.compacts = compacts;
  }

  /** Returns the first offset to be read. */
  long from() {
    return Math.max(start, counted.first());
  }

  void add(RawRecord record) {
    Contents own = new Contents(TailPrint.hashOf(record), record.timeMillis);
    if (record.offset < counted.next) {
      seen.add(record);
      records++;
      lastOffset = record.offset;
      // Where equal records are ordinary, one more shows nothing.
      lastContents = counted.print != 0 && contents.add(own) ? own : null;
    } else if (repeatOffset < 0 && own.equals(lastContents)) {
      repeatOffset = record.offset;
    }
  }

  /** Returns whether a reader at some position has given enough for a judgement. */
  boolean isJudgedAt(long position) {
    return position >= counted.next || (counted.print == 0 && records > 0);
  }

  /** Returns whether the last counted record is there, so that its time can be compared. */
  boolean showsTime() {
    return records > 0 && counted.last.isKnown() && counted.last.isLike(seen.last());
  }

  boolean hasOtherTime() {
    return showsTime() && !counted.last.hasTimeOf(seen.last());
  }

  @Nullable Objection objection() {
    long first = counted.first();
    if (counted.print == 0 && records > 0) {
      return unproven(
          "the source has no checksum of partition %d, since it has counted nothing there under this release"
              .formatted(counted.partition));
    } else if (start == counted.next && end == counted.next) {
      // It has ended just where the source has, and so has nothing that could count twice.
      return null;
    } else if (seen.packed() == counted.print && (start <= first || first == counted.next)) {
      return repeat();
    } else if (differs(first)) {
      return new Objection(
          "the mirror's records before offset %d of partition %d differ from those that the source has counted"
              .formatted(counted.next, counted.partition),
          true);
    }
    return showsTime()
        ? repeat()
        : unproven(
            "it no longer has the last records before offset %d of partition %d"
                .formatted(counted.next, counted.partition));
  }

  /** Returns whether retention and compaction cannot explain that the prints are not equal. */
  private boolean differs(long first) {
    LastRecord last = counted.last;
    boolean mayLackSome = start > first || (compacts && records < counted.next - first);
    if (!mayLackSome || !last.isKnown()) {
      return !mayLackSome;
    }
    return records >= last.records()
        || (lastOffset >= last.offsetBefore(counted.next) && !showsTime());
  }

  /** A tool that does not keep offsets may have the same ones by chance, until it restarts. */
  private @Nullable Objection repeat() {
    return repeatOffset < 0
        ? null
        : new Objection(
            "the mirror has the record at offset %d of partition %d again at %d, as after a restart of MirrorMaker 2, so events may count twice"
                .formatted(lastOffset, counted.partition, repeatOffset),
            false);
  }

  static Objection unproven(String reason) {
    return new Objection(TailComparison.NOT_COMPARED + reason, false);
  }
}
