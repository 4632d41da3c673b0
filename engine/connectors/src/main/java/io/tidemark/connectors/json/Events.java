package io.tidemark.connectors.json;

import java.util.Arrays;

/** Some events that lie in one array, few enough to stay in the first-level cache. */
public final class Events {
  public static final int CAPACITY = 128;

  byte[] bytes = new byte[0];
  final int[] starts = new int[CAPACITY];
  final int[] ends = new int[CAPACITY];
  final boolean[] counted = new boolean[CAPACITY];

  /** Whether a shape has passed over a field that is no column, and may hold an object. */
  final boolean[] nested = new boolean[CAPACITY];

  int size;

  /** Hears of an event that cannot be read. */
  public interface Rejections {
    void rejected(int event, String reason);
  }

  /** Notes where another event lies, and returns its number. */
  public int add(int from, int end) {
    return add(from, end, false);
  }

  /** Does the same for an event that views may have counted before, under fewer columns. */
  public int add(int from, int end, boolean wasCounted) {
    counted[size] = wasCounted;
    nested[size] = false;
    starts[size] = from;
    ends[size] = end;
    return size++;
  }

  /** Becomes so many of some events, from one on. */
  public void set(int[] allStarts, int[] allEnds, int from, int count, boolean wereCounted) {
    System.arraycopy(allStarts, from, starts, 0, count);
    System.arraycopy(allEnds, from, ends, 0, count);
    Arrays.fill(counted, wereCounted);
    Arrays.fill(nested, false);
    size = count;
  }

  /** Says which array holds the events. */
  public Events in(byte[] array) {
    bytes = array;
    return this;
  }

  public boolean isFull() {
    return size == CAPACITY;
  }

  public byte[] copyOf(int event) {
    return Arrays.copyOfRange(bytes, starts[event], ends[event]);
  }
}
