package io.tidemark.connectors.records;

import java.nio.ByteBuffer;

/** Records with values and consecutive offsets, in one array, which a decoder can take at once. */
public abstract class ValueRun {
  protected static final int FIRST_CAPACITY = 16;

  public int size;
  public long firstOffset;
  public int[] valueStarts = new int[FIRST_CAPACITY];
  public int[] valueEnds = new int[FIRST_CAPACITY];

  public abstract long timeMillis(int index);

  /** See {@link RawRecord#endOfHeaders}. */
  public abstract int endOfHeaders(int index);

  /** See {@link RawRecord#mayHaveHeader}. */
  public abstract boolean mayHaveHeader(byte[] bytes, int index, ByteBuffer name);
}
