package io.tidemark.dataflow.window;

import io.tidemark.plan.WindowCall;
import io.tidemark.types.Vector;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * An aggregate over a frame.
 *
 * <p>A row lies in many frames whose results it may not change, as a small value does not change a
 * maximum. So those rows are halved again and again, and each part whose summaries prove it
 * unchanged is passed over.
 *
 * @param <S> its kind of summary
 */
abstract sealed class FrameSummary<S extends Summary> implements Call
    permits FrameSum, FrameExtreme {
  /**
   * Halving cannot yield. If a change needs more than this, the remaining rows are all computed.
   */
  private static final int MAX_HALVINGS = 512;

  final RowTree tree;
  final WindowCall.Exclusion exclusion;
  private final Frames frames;
  private final Class<S> kind;
  private final S ofNull;

  // The last frame from a little after its start on. The next rows' frames mostly have all of that.
  private long lastVersion = -1;
  private long sharedStart;
  private long lastEnd;
  private @Nullable Summary shared;

  private record Range(long from, long to) {}

  /**
   * What one row does to the frames of some others.
   *
   * @param gained has the one row that each frame has only with it
   * @param lost has the one row that each has only without it, and NULL where there is none
   * @param core has only rows that all the frames have either way
   * @param hull has every row that any of them has
   */
  record Effect<S>(S gained, S lost, S core, S hull) {}

  FrameSummary(RowTree tree, Frames frames, WindowCall call, Class<S> kind, S ofNull) {
    this.tree = tree;
    this.frames = frames;
    this.kind = kind;
    this.ofNull = ofNull;
    exclusion = call.frame().exclusion();
  }

  /** Works as {@link RowTree#summary} does. */
  abstract @Nullable Summary summary(long from, long to);

  abstract void appendResult(S frame, Vector out);

  /** Returns true only if no result changes. */
  abstract boolean ignores(Effect<S> effect);

  @Override
  public final Frames frames() {
    return frames;
  }

  @Override
  public final long firstRead(long open, Sweeper.Watermark watermark) {
    return frames.leastBound(open, watermark) - shift();
  }

  /** Returns by how many rows one row can move the ends of other rows' frames. */
  private int shift() {
    return frames instanceof RowFrames ? 1 : 0;
  }

  @Override
  public final void append(long position, Vector out) {
    long start = frames.start(position);
    long end = Math.max(start, frames.end(position));
    if (exclusion == WindowCall.Exclusion.NO_OTHERS) {
      appendResult(orNull(continued(start, end)), out);
      return;
    }
    Range excluded = excludedBy(new Range(position, position + 1));
    Summary frame = summary(start, Math.min(end, excluded.from));
    if (exclusion == WindowCall.Exclusion.TIES && start <= position && position < end) {
      frame = Summary.join(frame, summary(position, position + 1));
    }
    appendResult(orNull(Summary.join(frame, summary(Math.max(start, excluded.to), end))), out);
  }

  /** Returns the summary of a frame that mostly follows the last one. */
  @Nullable Summary continued(long start, long end) {
    if (lastVersion != tree.version() || start > sharedStart || end < lastEnd) {
      lastVersion = tree.version();
      sharedStart = start == 0 ? 0 : Math.min(end, start + RowTree.MAX_ITEMS);
      lastEnd = sharedStart;
      shared = null;
    }
    shared = Summary.join(shared, summary(lastEnd, end));
    lastEnd = end;
    return Summary.join(summary(start, sharedStart), shared);
  }

  private Range excludedBy(Range rows) {
    return switch (exclusion) {
      case NO_OTHERS -> new Range(0, 0);
      case CURRENT_ROW -> rows;
      case GROUP, TIES -> new Range(tree.peerStart(rows.from), tree.peerEnd(rows.to - 1));
    };
  }

  @Override
  public final void invalidate(long position) {
    frames.invalidateLimits(position);
    long first = frames.firstEndingAfter(position);
    long end = frames.firstStartingAfter(position);
    // A row also shifts the frames of ROWS that lie wholly beyond it.
    boolean shifts = frames instanceof RowFrames;
    markChanged(position, new Range(first, shifts ? position : Math.min(position, end)));
    markChanged(position, new Range(shifts ? position + 1 : Math.max(position + 1, first), end));
  }

  /** Takes rows on one side of a position. */
  private void markChanged(long position, Range all) {
    if (all.from >= all.to) {
      return;
    }
    Deque<Range> parts = new ArrayDeque<>(List.of(all));
    for (int halvings = 0; !parts.isEmpty(); tree.trim(0)) {
      Range rows = parts.removeFirst();
      if (rows.to - rows.from <= RowTree.MAX_ITEMS || halvings == MAX_HALVINGS) {
        tree.markStale(rows.from, rows.to);
      } else if (!tree.isStale(rows.from, rows.to) && !settle(position, rows)) {
        long middle = (rows.from + rows.to) / 2;
        parts.add(new Range(rows.from, middle));
        parts.add(new Range(middle, rows.to));
        halvings++;
      }
    }
  }

  /** Marks all of some rows or none, unless that cannot be told of them together. */
  private boolean settle(long position, Range rows) {
    long last = rows.to - 1;
    S gained = edge(position, position);
    S lost = ofNull;
    if (frames instanceof RowFrames(_, long toFirst, long toLast)) {
      if (position < rows.from) {
        gained = edge(Math.min(position, rows.from + toLast), Math.min(position, last + toLast));
        lost = edge(rows.from + toFirst - 1, last + toFirst - 1);
      } else {
        gained = edge(Math.max(position, rows.from + toFirst), Math.max(position, last + toFirst));
        lost = edge(rows.from + toLast + 1, last + toLast + 1);
      }
    }
    int shift = shift();
    long coreStart = frames.start(last + shift);
    long coreEnd = frames.end(rows.from - shift);
    Range excluded = excludedBy(rows);
    S core =
        orNull(
            Summary.join(
                without(position, coreStart, Math.min(coreEnd, excluded.from)),
                without(position, Math.max(coreStart, excluded.to), coreEnd)));
    long hullStart = frames.start(rows.from - shift);
    long hullEnd = frames.end(last + shift);
    S hull = orNull(summary(hullStart, hullEnd));
    if (ignores(new Effect<>(gained, lost, core, hull))) {
      return true;
    }
    // If not even all other rows together hide this one, no frame's rows do.
    boolean changesAll =
        lost.equals(ofNull)
            && !ignores(
                new Effect<>(
                    edge(position, position),
                    lost,
                    orNull(without(position, hullStart, hullEnd)),
                    hull))
            && frames.start(last) <= position
            && position < frames.end(rows.from);
    if (changesAll) {
      tree.markStale(rows.from, rows.to);
    }
    return changesAll;
  }

  private @Nullable Summary without(long position, long from, long to) {
    return Summary.join(
        summary(from, Math.min(to, position)), summary(Math.max(from, position + 1), to));
  }

  /** Sums up the rows from one position to another, with NULLs beyond the partition. */
  private S edge(long first, long last) {
    return orNull(
        Summary.join(summary(first, last + 1), first < 0 || last >= tree.size() ? ofNull : null));
  }

  private S orNull(@Nullable Summary summary) {
    return summary == null ? ofNull : kind.cast(summary);
  }
}
