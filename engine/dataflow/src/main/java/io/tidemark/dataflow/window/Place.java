package io.tidemark.dataflow.window;

import static java.util.Objects.requireNonNull;

import io.tidemark.plan.WindowCall;
import io.tidemark.types.DoubleVector;
import io.tidemark.types.LongVector;
import io.tidemark.types.Vector;

/** The rankings: a row's place in its partition, as a number or a fraction. */
final class Place implements Call {
  private final RowTree tree;
  private final WindowCall.Function function;
  private final int peerGroups;

  Place(RowTree tree, WindowCall.Function function) {
    this.tree = tree;
    this.function = function;
    peerGroups =
        function == WindowCall.Function.DENSE_RANK
            ? tree.measureBy(PeerGroups.of(tree.columns))
            : -1;
  }

  @Override
  public void append(long position, Vector out) {
    switch (function) {
      case ROW_NUMBER -> ((LongVector) out).add(position + 1);
      case RANK -> ((LongVector) out).add(tree.peerStart(position) + 1);
      case DENSE_RANK -> {
        Summary groups = requireNonNull(tree.summary(peerGroups, 0, position + 1));
        ((LongVector) out).add(((PeerGroups) groups).count());
      }
      case PERCENT_RANK ->
          ((DoubleVector) out)
              .add((double) tree.peerStart(position) / Math.max(1, tree.size() - 1));
      default -> ((DoubleVector) out).add((double) tree.peerEnd(position) / tree.size());
    }
  }

  @Override
  public void invalidate(long position) {
    long first =
        switch (function) {
          case ROW_NUMBER -> position;
          case RANK -> tree.peerEnd(position);
          case DENSE_RANK ->
              tree.peerEnd(position) - tree.peerStart(position) == 1 ? position : tree.size();
          default -> 0;
        };
    tree.markStale(first, tree.size());
  }

  @Override
  public Frames frames() {
    boolean isFraction =
        function == WindowCall.Function.PERCENT_RANK || function == WindowCall.Function.CUME_DIST;
    return new RowFrames(tree, -RowFrames.UNBOUNDED, isFraction ? RowFrames.UNBOUNDED : 0);
  }
}
