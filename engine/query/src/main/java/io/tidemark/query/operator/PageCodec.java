package io.tidemark.query.operator;

import io.tidemark.dataflow.bytes.Scratch;
import io.tidemark.dataflow.bytes.Words;
import io.tidemark.types.Batch;
import io.tidemark.types.BytesVector;
import io.tidemark.types.DecimalVector;
import io.tidemark.types.DoubleVector;
import io.tidemark.types.LongVector;
import io.tidemark.types.ObjectVector;
import io.tidemark.types.SqlType;
import io.tidemark.types.Vector;
import io.tidemark.types.codec.RowCodec;
import io.tidemark.types.codec.Varints;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Encodes batches of one shape column by column, for the pages of scans and spools. Numbers are
 * kept as their distance from the column's least, all in one width, so no loop branches on a value.
 * It belongs to one thread.
 */
public final class PageCodec {
  private static final int KEPT_BYTES = 1 << 20;

  // How a column is encoded.
  private static final byte PACKED = 0;
  private static final byte PACKED_WITH_NULLS = 1;
  private static final byte VALUE_BY_VALUE = 2;

  private final List<SqlType> types;
  private final int[] needed;
  private final Vector[] decoded;
  private long[] numbers = {};
  private long[] weights = {};
  private byte[] spare = {};
  private byte[] data = {};
  private int at;

  public PageCodec(Shape shape) {
    types = shape.types();
    needed = shape.needed().stream().toArray();
    decoded = Batch.vectorsOf(types);
  }

  public byte[] encode(Batch rows) {
    data = spare;
    at = 0;
    writeNumber(rows.size());
    writeNumber(rows.weights() == null ? 0 : 1);
    if (rows.weights() != null) {
      pack(rows.weights(), rows.size());
    }
    for (int column : needed) {
      write(rows.column(column), types.get(column), rows.size());
    }
    // A number is read as a whole word.
    byte[] page = Arrays.copyOf(data, at + Long.BYTES);
    spare = data.length > KEPT_BYTES ? spare : data;
    data = spare;
    return page;
  }

  /** Returns a page's rows, valid until the next call. */
  public Batch decode(byte[] page) {
    data = page;
    at = 0;
    int size = (int) readNumber();
    boolean weighted = readNumber() != 0;
    if (weighted) {
      weights = Scratch.atLeast(weights, size);
      unpack(weights, size);
    }
    for (int column : needed) {
      read(decoded[column], types.get(column), size);
    }
    data = spare;
    return new Batch(decoded, size, weighted ? weights : null);
  }

  /** Lets go of the last page's long strings. */
  public void shrink() {
    for (Vector column : decoded) {
      if (column instanceof BytesVector strings) {
        strings.clearAndShrink();
      }
    }
  }

  private void write(Vector column, SqlType type, int size) {
    if (column instanceof ObjectVector
        || (column instanceof DecimalVector decimals && hasWideValues(decimals, size))) {
      byte[] values =
          RowCodec.of(List.of(type)).encodeBatch(new Batch(new Vector[] {column}, size));
      writeNumber(VALUE_BY_VALUE);
      writeNumber(values.length);
      makeRoom(values.length);
      System.arraycopy(values, 0, data, at, values.length);
      at += values.length;
      return;
    }
    long[] values = numbers(size);
    writeNumber(column.hasNulls ? PACKED_WITH_NULLS : PACKED);
    if (column.hasNulls) {
      for (int row = 0; row < size; row++) {
        values[row] = column.nulls[row] ? 1 : 0;
      }
      pack(values, size);
    }
    if (column instanceof LongVector longs) {
      pack(withoutNulls(longs.values, column, size), size);
    } else if (column instanceof DoubleVector doubles) {
      for (int row = 0; row < size; row++) {
        values[row] = Double.doubleToRawLongBits(doubles.values[row]);
      }
      pack(withoutNulls(values, column, size), size);
    } else if (column instanceof DecimalVector decimals) {
      writeDecimals(decimals, size);
    } else {
      writeStrings((BytesVector) column, size);
    }
  }

  private static boolean hasWideValues(DecimalVector decimals, int size) {
    return !decimals.isCompact(0, size)
        && IntStream.range(0, size)
            .anyMatch(row -> !decimals.nulls[row] && decimals.scales[row] == DecimalVector.WIDE);
  }

  private void writeDecimals(DecimalVector decimals, int size) {
    pack(withoutNulls(decimals.unscaled, decimals, size), size);
    long[] scales = numbers;
    for (int row = 0; row < size; row++) {
      scales[row] = decimals.scales[row];
    }
    pack(withoutNulls(scales, decimals, size), size);
  }

  private void writeStrings(BytesVector strings, int size) {
    long[] lengths = numbers;
    int first = size == 0 ? 0 : strings.starts[0];
    long gaps = 0;
    long total = 0;
    for (int row = 0; row < size; row++) {
      lengths[row] = strings.nulls[row] ? 0 : strings.lengths[row];
      gaps |= (strings.starts[row] - first) ^ total;
      total += lengths[row];
    }
    pack(lengths, size);
    makeRoom(total);
    if (gaps == 0 && total > 0) {
      System.arraycopy(strings.data, first, data, at, (int) total);
      at += (int) total;
      return;
    }
    byte[] from = strings.data;
    byte[] to = data;
    int[] starts = strings.starts;
    int end = at;
    for (int row = 0; row < size; row++) {
      if (lengths[row] > 0) {
        Words.copy(from, starts[row], to, end, (int) lengths[row]);
        end += (int) lengths[row];
      }
    }
    at = end;
  }

  /** A NULL's value is arbitrary, and equal rows must give pages of equal length. */
  private long[] withoutNulls(long[] values, Vector column, int size) {
    for (int row = 0; column.hasNulls && row < size; row++) {
      numbers[row] = column.nulls[row] ? 0 : values[row];
    }
    return column.hasNulls ? numbers : values;
  }

  private void pack(long[] values, int size) {
    long least = size == 0 ? 0 : values[0];
    long greatest = least;
    for (int row = 0; row < size; row++) {
      least = Math.min(least, values[row]);
      greatest = Math.max(greatest, values[row]);
    }
    int width = Long.BYTES - Long.numberOfLeadingZeros(greatest - least) / Byte.SIZE;
    writeNumber(least);
    writeNumber(width);
    makeRoom((long) width * size);
    byte[] to = data;
    for (int row = 0, end = width == 0 ? 0 : size, place = at; row < end; row++, place += width) {
      Words.store(to, place, values[row] - least);
    }
    at += width * size;
  }

  private void read(Vector column, SqlType type, int size) {
    long form = readNumber();
    if (form == VALUE_BY_VALUE) {
      int length = (int) readNumber();
      RowCodec.of(List.of(type))
          .decodeBatch(Arrays.copyOfRange(data, at, at + length), List.of(), new Vector[] {column});
      at += length;
      return;
    }
    long[] values = numbers(size);
    column.reset(size);
    if (form == PACKED_WITH_NULLS) {
      unpack(values, size);
      for (int row = 0; row < size; row++) {
        column.nulls[row] = values[row] != 0;
      }
      column.hasNulls = true;
    }
    if (column instanceof LongVector longs) {
      unpack(longs.values, size);
    } else if (column instanceof DoubleVector doubles) {
      unpack(values, size);
      for (int row = 0; row < size; row++) {
        doubles.values[row] = Double.longBitsToDouble(values[row]);
      }
    } else if (column instanceof DecimalVector decimals) {
      readDecimals(decimals, size);
    } else {
      readStrings((BytesVector) column, size);
    }
  }

  private void readDecimals(DecimalVector decimals, int size) {
    unpack(decimals.unscaled, size);
    long[] scales = numbers;
    unpack(scales, size);
    for (int row = 0; row < size; row++) {
      decimals.scales[row] = (byte) scales[row];
    }
  }

  private void readStrings(BytesVector strings, int size) {
    long[] lengths = numbers;
    unpack(lengths, size);
    int total = 0;
    for (int row = 0; row < size; row++) {
      strings.starts[row] = total;
      strings.lengths[row] = (int) lengths[row];
      total += (int) lengths[row];
    }
    strings.reserveBytes(total);
    System.arraycopy(data, at, strings.data, 0, total);
    strings.used = total;
    at += total;
  }

  private void unpack(long[] values, int size) {
    long least = readNumber();
    int width = (int) readNumber();
    if (width == 0) {
      Arrays.fill(values, 0, size, least);
      return;
    }
    long mask = -1L >>> (Long.SIZE - Byte.SIZE * width);
    byte[] from = data;
    for (int row = 0, place = at; row < size; row++, place += width) {
      values[row] = least + (Words.loadWithin(from, place) & mask);
    }
    at += width * size;
  }

  private long[] numbers(int size) {
    numbers = Scratch.atLeast(numbers, size);
    return numbers;
  }

  private void writeNumber(long value) {
    makeRoom(Varints.MAX_BYTES);
    at = Varints.write(data, at, value);
  }

  private long readNumber() {
    long value = Varints.read(data, at);
    at = Varints.skip(data, at);
    return value;
  }

  private void makeRoom(long bytes) {
    data = Scratch.atLeast(data, Math.toIntExact(at + bytes + Words.SLACK));
  }
}
