package io.tidemark.query.window;

import io.tidemark.types.codec.Field;
import java.util.BitSet;
import java.util.List;

/**
 * Where sorted rows divide into partitions and groups of peers, and the current row among them. All
 * ends lie one past the last row.
 */
public final class WindowRows {
  final List<Field> peerKeys;
  private final BitSet partitionStarts = new BitSet();
  private final BitSet peerStarts = new BitSet();
  private int size;
  private int position = -1;
  private int start;
  private int end;
  private int peerStart;
  private int peerEnd;
  private int group;

  public WindowRows(List<Field> peerKeys) {
    this.peerKeys = peerKeys;
  }

  public void clear() {
    partitionStarts.clear();
    peerStarts.clear();
    size = 0;
    position = -1;
    end = 0;
    peerEnd = 0;
  }

  /** Adds a range of rows, given whether each starts a partition, and whether a group of peers. */
  public void add(boolean[] startsPartition, boolean[] startsPeers, int from, int to) {
    for (int row = from; row < to; row++, size++) {
      if (startsPeers[row]) {
        peerStarts.set(size);
        if (startsPartition[row]) {
          partitionStarts.set(size);
        }
      }
    }
  }

  public boolean hasNext() {
    return position + 1 < size;
  }

  /** Moves to the next row. All of its partition must have been added. */
  public void advance() {
    if (++position < peerEnd) {
      return;
    }
    peerStart = position;
    peerEnd = endOfPeers(position);
    group++;
    if (position == end) {
      start = position;
      end = nextOf(partitionStarts, position);
      group = 0;
    }
  }

  public int position() {
    return position;
  }

  int endOfPeers(int row) {
    return nextOf(peerStarts, row);
  }

  int startOfPeers(int row) {
    return peerStarts.previousSetBit(row);
  }

  private int nextOf(BitSet starts, int row) {
    int next = starts.nextSetBit(row + 1);
    return next < 0 ? size : next;
  }

  int start() {
    return start;
  }

  int end() {
    return end;
  }

  int peerStart() {
    return peerStart;
  }

  int peerEnd() {
    return peerEnd;
  }

  /** Returns how many groups of peers the partition has before the current one. */
  int group() {
    return group;
  }
}
