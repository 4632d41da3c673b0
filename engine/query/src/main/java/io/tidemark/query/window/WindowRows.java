package io.tidemark.query.window;

import io.tidemark.dataflow.bytes.Scratch;
import io.tidemark.types.Vector;
import io.tidemark.types.codec.Field;
import io.tidemark.types.codec.RowOrder;
import java.util.BitSet;
import java.util.List;

/**
 * Sorted rows, divided into partitions and groups of peers, and the current one among them. All
 * ends lie one past the last row or group.
 */
public final class WindowRows {
  private final Vector[] columns;
  private final int[] order;
  private final int size;
  private final RowOrder partition;
  private final RowOrder peers;
  final List<Field> peerKeys;

  /** The position of each group's first row, and at last the number of rows. */
  private int[] groupStarts = {};

  private final BitSet firstGroups = new BitSet();
  private int groupCount;
  private int examined;

  private int position = -1;
  int group = -1;
  int firstGroup;
  int endGroup;

  public WindowRows(
      Vector[] columns, int[] order, int size, List<Field> partition, List<Field> peerKeys) {
    this.columns = columns;
    this.order = order;
    this.size = size;
    this.partition = new RowOrder(partition);
    this.peerKeys = peerKeys;
    peers = new RowOrder(peerKeys);
  }

  /** Looks for the boundaries among so many more rows, and returns whether all are known. */
  public boolean findPeers(int rows) {
    for (int stop = Math.min(size + 1, examined + rows); examined < stop; examined++) {
      boolean startsPartition = examined == 0 || examined == size || differs(partition);
      if (startsPartition || differs(peers)) {
        firstGroups.set(groupCount, startsPartition);
        groupStarts = Scratch.atLeast(groupStarts, groupCount + 1);
        groupStarts[groupCount++] = examined;
      }
    }
    return examined > size;
  }

  private boolean differs(RowOrder keys) {
    return keys.compare(columns, order[examined - 1], columns, order[examined]) != 0;
  }

  /** Moves to the next row, if there is one. */
  public boolean advance() {
    if (position + 1 == size) {
      return false;
    }
    if (++position == groupStarts[group + 1] && ++group == endGroup) {
      firstGroup = group;
      endGroup = firstGroups.nextSetBit(group + 1);
    }
    return true;
  }

  public int[] order() {
    return order;
  }

  public int position() {
    return position;
  }

  int startOf(int someGroup) {
    return groupStarts[someGroup];
  }

  int start() {
    return groupStarts[firstGroup];
  }

  int end() {
    return groupStarts[endGroup];
  }

  int peerStart() {
    return groupStarts[group];
  }

  int peerEnd() {
    return groupStarts[group + 1];
  }
}
