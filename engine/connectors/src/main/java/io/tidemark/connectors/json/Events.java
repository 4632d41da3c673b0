package io.tidemark.connectors.json;

import java.util.Arrays;

/** Some events that lie in one array, few enough to stay in the first-level cache. */
public final class Events {
  public static final int CAPACITY = 128;

  byte[] bytes = new byte[0];
  final int[] starts = new int[CAPACITY];
  final int[] ends = new int[CAPACITY];
  int size;

  /** Hears of an event that cannot be read. */
  public interface Rejections {
    void rejected(int event, String reason);
  }

  /** Notes where another event lies, and returns its number. */
  public int add(int from, int end) {
    starts[size] = from;
    ends[size] = end;
    return size++;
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
