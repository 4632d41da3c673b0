package io.tidemark.connectors.parquet;

import io.tidemark.types.BytesVector;
import io.tidemark.types.LongVector;
import io.tidemark.types.Vector;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Objects;
import java.util.function.IntSupplier;
import org.apache.parquet.bytes.ByteBufferInputStream;
import org.apache.parquet.bytes.BytesUtils;
import org.apache.parquet.column.ColumnDescriptor;
import org.apache.parquet.column.ValuesType;
import org.apache.parquet.column.values.ValuesReader;
import org.apache.parquet.column.values.delta.DeltaBinaryPackingValuesReader;
import org.apache.parquet.format.Encoding;
import org.apache.parquet.schema.PrimitiveType.PrimitiveTypeName;
import org.jspecify.annotations.Nullable;

/**
 * Decodes the values of one page, as they are stored: numbers, truths and the bits of floats into a
 * {@link LongVector}, and all else into a {@link BytesVector}, which shares the page's bytes. The
 * encodings that writers choose by default have loops of their own, and the library decodes the
 * others.
 */
final class PageValues {
  private static final int INT96_BYTES = 12;

  /** Strings that share their starts can be far longer than their page. */
  private static final int MOST_UNFOLDED_BYTES = 32 << 20;

  private final ColumnDescriptor column;
  private final PrimitiveTypeName type;
  private final byte[] page;
  private final int end;
  private final Decoder decoder;

  /** The next byte, or for truths how many have been read. */
  private int at;

  private interface Decoder {
    void read(Vector into, int[] scratch) throws IOException;
  }

  PageValues(
      ColumnDescriptor column,
      Encoding encoding,
      byte[] page,
      int start,
      int count,
      @Nullable Vector dictionary)
      throws IOException {
    this.column = column;
    this.page = page;
    type = column.getPrimitiveType().getPrimitiveTypeName();
    end = page.length - ChunkPages.PADDING;
    at = start;
    decoder =
        switch (encoding) {
          case PLAIN -> {
            at = type == PrimitiveTypeName.BOOLEAN ? 0 : start;
            yield (into, _) -> readPlain(into, start);
          }
          case PLAIN_DICTIONARY, RLE_DICTIONARY -> {
            if (dictionary == null) {
              throw new IOException("a page needs a dictionary, which its column lacks");
            }
            HybridRuns indexes = new HybridRuns(page, start + 1, end, page[start]);
            yield (into, scratch) -> {
              indexes.read(scratch, into.size);
              lookUp(dictionary, scratch, into);
            };
          }
          case DELTA_LENGTH_BYTE_ARRAY -> {
            ValuesReader lengths = new DeltaBinaryPackingValuesReader();
            ByteBufferInputStream in = from(start);
            checkDeltaCount(in, count);
            lengths.initFromPage(count, in);
            at = end - in.available();
            yield (into, _) -> slice((BytesVector) into, lengths::readInteger);
          }
          default -> {
            ValuesReader reader =
                org.apache.parquet.column.Encoding.valueOf(encoding.name())
                    .getValuesReader(column, ValuesType.VALUES);
            if (encoding == Encoding.DELTA_BINARY_PACKED || encoding == Encoding.DELTA_BYTE_ARRAY) {
              checkDeltaCount(from(start), count);
            }
            reader.initFromPage(count, from(start));
            yield (into, _) -> readEach(reader, into);
          }
        };
  }

  /** Returns an empty vector for a column's values. */
  static Vector vectorFor(ColumnDescriptor column) {
    return switch (column.getPrimitiveType().getPrimitiveTypeName()) {
      case BOOLEAN, INT32, INT64, FLOAT, DOUBLE -> new LongVector();
      case BINARY, FIXED_LEN_BYTE_ARRAY, INT96 -> new BytesVector();
    };
  }

  /** Returns how many bytes a plain value takes, or 0 if that varies. */
  static int widthOf(ColumnDescriptor column) {
    return switch (column.getPrimitiveType().getPrimitiveTypeName()) {
      case BOOLEAN, BINARY -> 0;
      case INT32, FLOAT -> Integer.BYTES;
      case INT64, DOUBLE -> Long.BYTES;
      case INT96 -> INT96_BYTES;
      case FIXED_LEN_BYTE_ARRAY -> column.getPrimitiveType().getTypeLength();
    };
  }

  /** Overwrites all rows of a vector with the next values. */
  void read(Vector into, int[] scratch) throws IOException {
    decoder.read(into, scratch);
  }

  private ByteBufferInputStream from(int start) {
    return ByteBufferInputStream.wrap(ByteBuffer.wrap(page, start, end - start));
  }

  /** The library allocates by the three numbers with which such a page begins. */
  private static void checkDeltaCount(ByteBufferInputStream page, int most) throws IOException {
    page.mark(Byte.MAX_VALUE);
    int blockValues = BytesUtils.readUnsignedVarInt(page);
    int parts = BytesUtils.readUnsignedVarInt(page);
    if (blockValues > Short.MAX_VALUE
        || parts > blockValues
        || BytesUtils.readUnsignedVarInt(page) > most) {
      throw new IOException("a page states more values than its header");
    }
    page.reset();
  }

  private void readPlain(Vector into, int start) throws IOException {
    int count = into.size;
    switch (type) {
      case INT64, DOUBLE -> {
        ByteBuffer.wrap(page, take((long) Long.BYTES * count), Long.BYTES * count)
            .order(ByteOrder.LITTLE_ENDIAN)
            .asLongBuffer()
            .get(((LongVector) into).values, 0, count);
      }
      case INT32, FLOAT -> {
        long[] values = ((LongVector) into).values;
        int from = take((long) Integer.BYTES * count);
        for (int i = 0; i < count; i++) {
          values[i] = (int) HybridRuns.INTS.get(page, from + Integer.BYTES * i);
        }
      }
      case BOOLEAN -> {
        long[] values = ((LongVector) into).values;
        for (int i = 0; i < count; i++, at++) {
          values[i] = (page[start + (at >>> 3)] >> (at & 7)) & 1;
        }
      }
      case BINARY -> {
        BytesVector strings = (BytesVector) into;
        strings.data = page;
        for (int i = 0; i < count; i++) {
          int length = (int) HybridRuns.INTS.get(page, at);
          strings.starts[i] = take(Integer.BYTES + Integer.toUnsignedLong(length)) + Integer.BYTES;
          strings.lengths[i] = length;
        }
      }
      case FIXED_LEN_BYTE_ARRAY, INT96 -> {
        int length = widthOf(column);
        slice((BytesVector) into, () -> length);
      }
    }
  }

  private void slice(BytesVector into, IntSupplier lengths) throws IOException {
    into.data = page;
    for (int i = 0; i < into.size; i++) {
      into.lengths[i] = lengths.getAsInt();
      into.starts[i] = take(Integer.toUnsignedLong(into.lengths[i]));
    }
  }

  /** Passes so many bytes, and returns where they start. */
  private int take(long bytes) throws IOException {
    if (bytes > end - at) {
      throw new IOException("a page ends before its values do");
    }
    int start = at;
    at += (int) bytes;
    return start;
  }

  private static void lookUp(Vector dictionary, int[] indexes, Vector into) {
    int count = into.size;
    if (into instanceof BytesVector strings) {
      BytesVector words = (BytesVector) dictionary;
      strings.data = words.data;
      for (int i = 0; i < count; i++) {
        int index = Objects.checkIndex(indexes[i], dictionary.size);
        strings.starts[i] = words.starts[index];
        strings.lengths[i] = words.lengths[index];
      }
    } else {
      long[] numbers = ((LongVector) dictionary).values;
      long[] values = ((LongVector) into).values;
      for (int i = 0; i < count; i++) {
        values[i] = numbers[Objects.checkIndex(indexes[i], dictionary.size)];
      }
    }
  }

  private void readEach(ValuesReader reader, Vector into) {
    if (into instanceof BytesVector strings) {
      strings.data = new byte[0];
      strings.maxBytes = Math.max(MOST_UNFOLDED_BYTES, page.length);
      for (int i = 0; i < into.size; i++) {
        byte[] value = reader.readBytes().getBytesUnsafe();
        strings.set(i, value, 0, value.length);
      }
      return;
    }
    long[] values = ((LongVector) into).values;
    for (int i = 0; i < into.size; i++) {
      values[i] =
          switch (type) {
            case BOOLEAN -> reader.readBoolean() ? 1 : 0;
            case INT32 -> reader.readInteger();
            case FLOAT -> Float.floatToRawIntBits(reader.readFloat());
            case DOUBLE -> Double.doubleToRawLongBits(reader.readDouble());
            default -> reader.readLong();
          };
    }
  }
}
