package io.tidemark.dataflow.window;

import io.tidemark.types.Vector;

/**
 * The value of one row of a frame. A new row changes it by coming before that row in the frame. In
 * {@code ROWS} it may also shift the frame, or lengthen one that the partition's end has cut short.
 */
final class FrameValue {
  private FrameValue() {}

  /** {@code first_value} and {@code nth_value}, whose number counts from 1. */
  record Nth(RowTree tree, Frames frames, int column, long number) implements Call {
    @Override
    public long keptHead() {
      return frames.startAtFirstRow() ? number : 0;
    }

    @Override
    public void append(long position, Vector out) {
      long chosen = frames.start(position) + number - 1;
      if (chosen < frames.end(position)) {
        out.addFrom(tree.valueAt(chosen, column), 0);
      } else {
        out.addNull();
      }
    }

    @Override
    public void invalidate(long position) {
      frames.invalidateLimits(position);
      tree.markStale(
          Math.max(frames.firstEndingAfter(position), frames.firstStartingAfter(position - number)),
          frames.firstStartingAfter(position));
      if (frames instanceof RowFrames rows) {
        Neighbour.markAcross(tree, position, rows.first());
        long justLongEnough = number - 1 - rows.last();
        tree.markStale(justLongEnough, justLongEnough + 1);
      }
    }
  }

  /** {@code last_value}. */
  record Last(RowTree tree, Frames frames, int column) implements Call {
    @Override
    public long firstRead(long open, Sweeper.Watermark watermark) {
      return frames.leastBound(open, watermark) - (frames.startAtFirstRow() ? 1 : 0);
    }

    @Override
    public void append(long position, Vector out) {
      long chosen = frames.end(position) - 1;
      if (chosen >= frames.start(position)) {
        out.addFrom(tree.valueAt(chosen, column), 0);
      } else {
        out.addNull();
      }
    }

    @Override
    public void invalidate(long position) {
      frames.invalidateLimits(position);
      tree.markStale(
          frames.firstEndingAfter(position),
          Math.min(frames.firstStartingAfter(position), frames.firstEndingAfter(position + 1)));
      if (frames instanceof RowFrames rows) {
        Neighbour.markAcross(tree, position, rows.last());
        long justLongEnough = tree.size() - 1 - rows.first();
        tree.markStale(justLongEnough, justLongEnough + 1);
      }
    }
  }
}
