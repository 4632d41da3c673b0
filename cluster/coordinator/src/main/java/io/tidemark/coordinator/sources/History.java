package io.tidemark.coordinator.sources;

import io.tidemark.connectors.SourceMonitor;
import io.tidemark.connectors.SourceMonitor.Found;
import io.tidemark.plan.catalog.Relation;
import io.tidemark.plan.catalog.Upserts;
import io.tidemark.plan.source.SourceGaps;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Which of a stream's offsets can still be read, and where. Nothing else asks where a log starts.
 * While a log does not answer, nothing counts as gone, and a reader that finds otherwise fails.
 */
public final class History {
  private static final History UNKNOWN = new History(null);

  private final @Nullable Found log;

  /** Where a new view gets what one of its inputs has taken in so far. */
  public enum Place {
    /** It reads the events once more, through a reader of its own. */
    LOG,
    /** It loads the rows that are stored, as those of tables, views and upsert sources are. */
    STORED_ROWS
  }

  private History(@Nullable Found log) {
    this.log = log;
  }

  public static History of(@Nullable Found log) {
    return log == null ? UNKNOWN : new History(log);
  }

  public static Place placeOf(Relation input) {
    return input instanceof Relation.Source && !Upserts.feed(input) ? Place.LOG : Place.STORED_ROWS;
  }

  /**
   * Returns where a source begins that has read nothing yet. An upsert source needs every key's
   * last record. Compaction never moves a log's start, so whatever has moved it took keys at
   * random, whichever policy the topic has today.
   */
  public static long[] originsOf(Relation source, Found log) {
    if (log.chosen() != null) {
      return log.chosen().offsets();
    }
    return Upserts.feed(source) ? new long[log.starts().length] : log.starts();
  }

  /** Returns what it says of the log with an identity, which is nothing if it is of another. */
  public History ofLog(String identity) {
    return log != null && log.identity().equals(identity) ? this : UNKNOWN;
  }

  /** Returns the offset from which each partition can be read to its end, or none if unknown. */
  public long[] starts() {
    if (log == null) {
      return new long[0];
    }
    return log.archived() == null ? log.starts() : log.archived().starts();
  }

  /** Returns the same for the log without its archive. */
  public long[] logStarts() {
    return log == null ? new long[0] : log.starts();
  }

  /** Returns whether these offsets need an archive that has yet to say what it has. */
  public boolean isUnsureFrom(long[] needed) {
    SourceMonitor.Archived archived = log == null ? null : log.archived();
    return archived != null
        && Offsets.behind(needed, logStarts()).stream().anyMatch(archived.unsure()::get);
  }

  /** Returns whether these offsets need an archive whose oldest files may yet expire. */
  public boolean mayShrinkFrom(long[] needed) {
    return log != null
        && log.archived() != null
        && log.archived().mayExpire()
        && !Offsets.behind(needed, logStarts()).isEmpty();
  }

  /** Returns whether an archive may have all that compaction has removed after these offsets. */
  public boolean isArchivedFrom(long[] needed) {
    return log != null
        && log.archived() != null
        && Offsets.behind(needed, log.archived().firsts()).isEmpty();
  }

  /** Returns why the archive will not say so, or null. */
  public @Nullable String archiveFailure() {
    return log == null || log.archived() == null ? null : log.archived().failure();
  }

  /** Returns the first offsets, at or after these, from which all can be read. */
  public long[] readableFrom(long[] needed) {
    return Offsets.later(needed, starts());
  }

  /** Returns how far a reader that is to get all that is left before these offsets can skip. */
  public long[] skippableBefore(long[] needed) {
    return log == null ? needed : Offsets.earlier(needed, starts());
  }

  /** Returns the partitions that cannot be read from these offsets. */
  public List<Integer> partitionsLacking(long[] needed) {
    return Offsets.behind(needed, starts());
  }

  /** Returns what is gone after these offsets. */
  public List<SourceGaps.Gap> goneAfter(long[] needed) {
    return Offsets.gaps(needed, starts());
  }

  /** Returns how many offsets can be read. */
  public long size() {
    return log == null ? 0 : Offsets.total(log.ends()) - Offsets.total(starts());
  }
}
