package io.tidemark.dataflow.window;

import io.tidemark.plan.WindowCall;

/** Frames of {@code ROWS}, given how far their first and last row lie after the current one. */
record RowFrames(RowTree tree, long first, long last) implements Frames {
  /** More than any partition has rows. */
  static final long UNBOUNDED = 1L << 60;

  RowFrames(RowTree tree, WindowCall.Frame frame) {
    this(tree, offsetOf(frame.start()), offsetOf(frame.end()));
  }

  private static long offsetOf(WindowCall.Bound bound) {
    return switch (bound.side()) {
      case UNBOUNDED_PRECEDING -> -UNBOUNDED;
      case PRECEDING -> -distanceOf(bound);
      case CURRENT_ROW -> 0;
      case FOLLOWING -> distanceOf(bound);
      case UNBOUNDED_FOLLOWING -> UNBOUNDED;
    };
  }

  private static long distanceOf(WindowCall.Bound bound) {
    return Math.min(Calls.integerOf(bound.values().getFirst()).orElseThrow(), UNBOUNDED);
  }

  @Override
  public long start(long position) {
    return clamp(position + first);
  }

  @Override
  public long end(long position) {
    return clamp(position + last + 1);
  }

  @Override
  public long firstStartingAfter(long position) {
    return firstBeyond(position, first);
  }

  @Override
  public long firstEndingAfter(long position) {
    return firstBeyond(position, last + 1);
  }

  @Override
  public boolean startAtFirstRow() {
    return first == -UNBOUNDED;
  }

  @Override
  public long firstOpen(long settled, Sweeper.Watermark watermark) {
    return settled - Math.max(0, Math.max(first, last));
  }

  @Override
  public long leastBound(long open, Sweeper.Watermark watermark) {
    return open + (startAtFirstRow() ? last : Math.min(first, last));
  }

  private long firstBeyond(long position, long offset) {
    return clamp(position < 0 || position >= tree.size() ? position : position + 1 - offset);
  }

  private long clamp(long position) {
    return Math.clamp(position, 0, tree.size());
  }
}
