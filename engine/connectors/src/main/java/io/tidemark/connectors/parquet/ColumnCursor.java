package io.tidemark.connectors.parquet;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import org.apache.parquet.bytes.ByteBufferInputStream;
import org.apache.parquet.bytes.BytesUtils;
import org.apache.parquet.column.ColumnDescriptor;
import org.apache.parquet.column.values.ValuesReader;
import org.apache.parquet.column.values.delta.DeltaBinaryPackingValuesReader;
import org.apache.parquet.column.values.rle.RunLengthBitPackingHybridDecoder;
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
  private ValuesReader numbers = new DeltaBinaryPackingValuesReader();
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
      number = numbers.readLong();
      start = nextStart;
      nextStart += (int) number;
    }
    return definition;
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
      if (size > bytes.length) {
        bytes = new byte[size + size / 8];
      }
      PageCompression.decompress(
          chunk.getCodec(),
          ByteBuffer.wrap(file, end - in.available(), header.getCompressed_page_size()),
          ByteBuffer.wrap(bytes, 0, size));
      in.skipNBytes(header.getCompressed_page_size());
      ByteBufferInputStream page = ByteBufferInputStream.wrap(ByteBuffer.wrap(bytes, 0, size));
      repetitions = readLevels(page, column.getMaxRepetitionLevel(), data.getNum_values());
      definitions = readLevels(page, defined, data.getNum_values());
      numbers = new DeltaBinaryPackingValuesReader();
      numbers.initFromPage(data.getNum_values(), page);
      nextStart = size - page.available();
      entry = 0;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static byte[] readLevels(ByteBufferInputStream page, int greatest, int count)
      throws IOException {
    byte[] levels = new byte[count];
    if (greatest > 0) {
      var decoder =
          new RunLengthBitPackingHybridDecoder(
              BytesUtils.getWidthFromMaxInt(greatest),
              page.sliceStream(BytesUtils.readIntLittleEndian(page)));
      for (int i = 0; i < count; i++) {
        levels[i] = (byte) decoder.readInt();
      }
    }
    return levels;
  }
}
