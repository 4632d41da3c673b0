package io.tidemark.storage.shard;

import io.tidemark.storage.segment.SegmentStack;
import io.tidemark.types.Stamp;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One state in a replica's chain. It sees the versions of rows that are below its mark, which is
 * where the undo log ended when it was sealed.
 */
public final class EpochState {
  public static final long NOT_LOGGED = -1;

  final Stamp stamp;
  final long mark;

  /** How many keys this epoch and those before it have put since the replica was opened. */
  final long changes;

  /** What it takes to undo this epoch. Emptied once the horizon reaches it. */
  List<UndoRun> runs;

  /** Whether any of those has left a tombstone. By the time that it matters, they are cold. */
  final boolean deletes;

  /** Set before any memory that only this epoch needs is changed. */
  volatile boolean gone;

  /** Set before the horizon passes it, from when on some of its rows are in the histories. */
  volatile boolean pinned;

  /** Whether the horizon has waited for it, so that only a pin keeps it in the undo log. */
  volatile boolean isAwaited;

  /** Whether a scan has read it since then. */
  volatile boolean isScanned;

  /**
   * The one segment that holds all of this pin, once memory has stopped keeping versions for it. It
   * is set while readers are excluded, and the replica's stack holds it until the epoch is gone.
   */
  @Nullable SegmentStack archive;

  /** Where the node's log holds this epoch's delta. It belongs to whoever writes that log. */
  public long logPosition = NOT_LOGGED;

  EpochState(Stamp stamp, long mark, long changes, List<UndoRun> runs) {
    this.changes = changes;
    this.stamp = stamp;
    this.mark = mark;
    this.runs = runs;
    boolean any = false;
    for (UndoRun run : runs) {
      any |= run.deletes();
    }
    deletes = any;
  }

  public Stamp stamp() {
    return stamp;
  }

  long number() {
    return stamp.epoch();
  }
}
