package io.tidemark.connectors.parquet;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import org.apache.parquet.bytes.ByteBufferInputStream;
import org.apache.parquet.bytes.BytesUtils;
import org.apache.parquet.column.ColumnDescriptor;
import org.apache.parquet.format.DataPageHeader;
import org.apache.parquet.format.Encoding;
import org.apache.parquet.format.PageHeader;
import org.apache.parquet.format.Util;
import org.apache.parquet.hadoop.metadata.ColumnChunkMetaData;

/**
 * Walks one column of one group, and unpacks a page at a time. It takes the numbers and strings
 * that a {@link ColumnFiller} writes, and refuses all other encodings.
 */
public final class ColumnCursor {
  /** Holds the string at hand, until the next call. */
  public byte[] bytes = new byte[0];

  public int start;

  /** The number at hand, or the string's length. */
  public long number;

  private final ColumnChunkMetaData chunk;
  private final ColumnDescriptor column;
  private final byte[] file;
  private final int end;
  private final ByteArrayInputStream in;
  private final int defined;
  private byte[] repetitions = new byte[0];
  private byte[] definitions = new byte[0];
  private int entry;
  private long[] numbers = new long[0];
  private int value;
  private int nextStart;

  ColumnCursor(ColumnChunkMetaData chunk, ColumnDescriptor column, byte[] file, int start) {
    this.chunk = chunk;
    this.column = column;
    this.file = file;
    end = Math.toIntExact(start + chunk.getTotalSize());
    in = new ByteArrayInputStream(file, start, end - start);
    defined = column.getMaxDefinitionLevel();
  }

  /** Moves to the next entry, and returns how much of it is defined. */
  public int next() {
    if (entry == definitions.length) {
      readPage();
    }
    int definition = definitions[entry++];
    if (definition == defined) {
      number = numbers[value++];
      start = nextStart;
      nextStart += (int) number;
    }
    return definition;
  }

  /** Returns how many of up to so many next entries lie in one page and are wholly defined. */
  public int countDefined(int most) {
    if (entry == definitions.length) {
      readPage();
    }
    int count = Math.min(most, definitions.length - entry);
    for (int i = numbers.length < definitions.length ? 0 : count; i < count; i++) {
      if (definitions[entry + i] != defined) {
        return i;
      }
    }
    return count;
  }

  /** Returns the number of one of those entries. */
  public long numberAhead(int index) {
    return numbers[value + index];
  }

  /** Returns where the first of their strings starts in {@link #bytes}. */
  public int nextStart() {
    return nextStart;
  }

  /** Moves past the first of them. */
  public void pass(int count) {
    for (int i = 0; i < count; i++) {
      nextStart += (int) numbers[value + i];
    }
    entry += count;
    value += count;
  }

  /** Returns whether the next entry belongs to the same row. No row lies in two pages. */
  public boolean rowGoesOn() {
    return entry < repetitions.length && repetitions[entry] > 0;
  }

  private void readPage() {
    try {
      PageHeader header = Util.readPageHeader(in);
      DataPageHeader data = header.getData_page_header();
      if (data == null
          || (data.getEncoding() != Encoding.DELTA_BINARY_PACKED
              && data.getEncoding() != Encoding.DELTA_LENGTH_BYTE_ARRAY)) {
        throw new IOException(
            "column %s has a page that cannot be read: %s".formatted(chunk.getPath(), header));
      }
      int size = header.getUncompressed_page_size();
      if (size + ChunkPages.PADDING > bytes.length) {
        bytes = new byte[size + size / 8 + ChunkPages.PADDING];
      }
      PageCompression.decompress(
          chunk.getCodec(),
          ByteBuffer.wrap(file, end - in.available(), header.getCompressed_page_size()),
          ByteBuffer.wrap(bytes, 0, size));
      in.skipNBytes(header.getCompressed_page_size());
      ByteBufferInputStream page = ByteBufferInputStream.wrap(ByteBuffer.wrap(bytes, 0, size));
      repetitions = readLevels(page, column.getMaxRepetitionLevel(), data.getNum_values());
      definitions = readLevels(page, defined, data.getNum_values());
      int values = 0;
      for (byte definition : definitions) {
        values += definition == defined ? 1 : 0;
      }
      DeltaBlocks deltas = new DeltaBlocks(bytes, (int) page.position(), size);
      numbers = new long[values];
      deltas.read(numbers);
      value = 0;
      nextStart = deltas.at;
      entry = 0;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private byte[] readLevels(ByteBufferInputStream page, int greatest, int count)
      throws IOException {
    byte[] levels = new byte[count];
    if (greatest > 0) {
      int length = BytesUtils.readIntLittleEndian(page);
      int from = (int) page.position();
      page.skipFully(length);
      var runs =
          new HybridRuns(bytes, from, from + length, BytesUtils.getWidthFromMaxInt(greatest));
      if (runs.skipRunOf(greatest, count)) {
        Arrays.fill(levels, (byte) greatest);
      } else {
        int[] wide = new int[count];
        runs.read(wide, count);
        for (int i = 0; i < count; i++) {
          levels[i] = (byte) wide[i];
        }
      }
    }
    return levels;
  }
}
