package io.tidemark.dataflow.window;

import io.tidemark.types.LongVector;
import io.tidemark.types.Vector;

/** {@code ntile}. The first buckets take one more row each, until the rest divide evenly. */
public final class Tile implements Call {
  /** A row moves a bucket's edge by at most one position, and the other rows too. */
  private static final int MOVED_ROWS = 2;

  private final RowTree tree;
  private final long buckets;

  Tile(RowTree tree, long buckets) {
    this.tree = tree;
    this.buckets = buckets;
  }

  /** Returns the bucket, counted from 1, of a position in a partition of some size. */
  public static long bucketOf(long position, long size, long buckets) {
    long small = size / buckets;
    long larger = size % buckets;
    return 1
        + (position < larger * (small + 1) ? position / (small + 1) : (position - larger) / small);
  }

  @Override
  public void append(long position, Vector out) {
    ((LongVector) out).add(bucketOf(position, tree.size(), buckets));
  }

  @Override
  public void invalidate(long position) {
    long size = tree.size();
    if (size / buckets <= RowTree.MAX_ITEMS) {
      tree.markStale(size <= buckets ? position : 0, size);
      return;
    }
    for (long bucket = 1; bucket < buckets; bucket++) {
      long edge = bucket * (size / buckets) + Math.min(bucket, size % buckets);
      tree.markStale(edge - MOVED_ROWS, edge + MOVED_ROWS);
      tree.trim(0);
    }
  }

  @Override
  public Frames frames() {
    return new RowFrames(tree, -RowFrames.UNBOUNDED, RowFrames.UNBOUNDED);
  }
}
