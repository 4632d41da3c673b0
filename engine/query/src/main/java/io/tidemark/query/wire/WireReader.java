package io.tidemark.query.wire;

import static java.util.Objects.requireNonNull;

import io.tidemark.storage.KeyRange;
import io.tidemark.storage.TableId;
import io.tidemark.types.BytesVector;
import io.tidemark.types.RelationId;
import io.tidemark.types.codec.Varints;
import java.util.Arrays;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Reads what a {@link WireWriter} wrote, in the same order. */
public final class WireReader {
  private final byte[] data;
  private int at;

  public WireReader(byte[] data) {
    this.data = data;
  }

  public boolean hasMore() {
    return at < data.length;
  }

  public long readLong() {
    long value = Varints.read(data, at);
    at = Varints.skip(data, at);
    return value;
  }

  public int readInt() {
    return Math.toIntExact(readLong());
  }

  public boolean readBoolean() {
    return readLong() != 0;
  }

  public byte[] readBytes() {
    return requireNonNull(readOptionalBytes());
  }

  public byte @Nullable [] readOptionalBytes() {
    int length = readInt();
    if (length == WireWriter.ABSENT) {
      return null;
    }
    Objects.checkFromIndexSize(at, length, data.length);
    at += length;
    return Arrays.copyOfRange(data, at - length, at);
  }

  public KeyRange readRange() {
    return new KeyRange(readBytes(), readOptionalBytes());
  }

  public TableId readTable() {
    RelationId relation = new RelationId(readInt());
    int part = readInt();
    int kind = readInt();
    return new TableId(relation, part, kind > 0, kind > 1);
  }

  public int[] readInts() {
    int[] values = new int[Objects.checkIndex(readInt(), data.length)];
    Arrays.setAll(values, _ -> readInt());
    return values;
  }

  /** Appends the rows of a vector. */
  public void readVector(BytesVector into) {
    for (int rows = readInt(); rows > 0; rows--) {
      int length = readInt();
      if (length == WireWriter.ABSENT) {
        into.addNull();
      } else {
        into.add(data, at, length);
        at += length;
      }
    }
  }
}
