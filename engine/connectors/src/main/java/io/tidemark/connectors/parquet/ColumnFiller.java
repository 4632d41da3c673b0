package io.tidemark.connectors.parquet;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Arrays;
import org.apache.parquet.bytes.ByteBufferAllocator;
import org.apache.parquet.bytes.BytesInput;
import org.apache.parquet.bytes.BytesUtils;
import org.apache.parquet.bytes.HeapByteBufferAllocator;
import org.apache.parquet.column.ColumnDescriptor;
import org.apache.parquet.column.Encoding;
import org.apache.parquet.column.page.PageWriter;
import org.apache.parquet.column.statistics.Statistics;
import org.apache.parquet.column.values.ValuesWriter;
import org.apache.parquet.column.values.delta.DeltaBinaryPackingValuesWriterForInteger;
import org.apache.parquet.column.values.delta.DeltaBinaryPackingValuesWriterForLong;
import org.apache.parquet.column.values.plain.BooleanPlainValuesWriter;
import org.apache.parquet.column.values.rle.RunLengthBitPackingHybridEncoder;
import org.apache.parquet.schema.PrimitiveType.PrimitiveTypeName;

/**
 * Collects one column of whole numbers, strings or truths in arrays, and encodes them a page at a
 * time. Each value has Parquet's two levels: whether it repeats a list, and how much of it is
 * defined.
 */
public final class ColumnFiller {
  /** Stays in a core's second-level cache while it is compressed or read. */
  private static final int PAGE_BYTES = 256 << 10;

  private static final int FIRST_CAPACITY = 64;

  private final ColumnDescriptor column;
  private final byte defined;
  private PageWriter pages;
  private byte[] repetitions = new byte[FIRST_CAPACITY];
  private byte[] definitions = new byte[FIRST_CAPACITY];
  private int entries;
  private int groupRows;

  /** The values, or the strings' lengths. */
  private long[] numbers = new long[FIRST_CAPACITY];

  private int values;
  private byte[] bytes = new byte[0];
  private int size;

  /** Returns one for each of a file's columns, in their order. */
  public static ColumnFiller[] allOf(ParquetOutput file) {
    return file.schema.getColumns().stream()
        .map(column -> new ColumnFiller(column, file.pages().getPageWriter(column)))
        .toArray(ColumnFiller[]::new);
  }

  /** Ends a file's group of at least one row. Columns that have got fewer end with nulls. */
  public static void endGroup(ParquetOutput file, ColumnFiller[] columns, int rows) {
    for (ColumnFiller each : columns) {
      each.padTo(rows);
      each.writePage();
    }
    file.endGroup(rows);
    for (ColumnFiller each : columns) {
      each.pages = file.pages().getPageWriter(each.column);
      each.groupRows = 0;
    }
  }

  private ColumnFiller(ColumnDescriptor column, PageWriter pages) {
    this.column = column;
    this.pages = pages;
    defined = (byte) column.getMaxDefinitionLevel();
  }

  public void addNull(int repetition, int definition) {
    addLevels(repetition, definition);
  }

  /** Adds rows in which nothing is defined, until the group has so many. */
  public void padTo(int rows) {
    int count = rows - groupRows;
    if (count > 0) {
      makeRoom(count);
      Arrays.fill(repetitions, entries, entries + count, (byte) 0);
      Arrays.fill(definitions, entries, entries + count, (byte) 0);
      entries += count;
      groupRows = rows;
    }
  }

  /** Adds a number, or 1 for true. */
  public void add(int repetition, long number) {
    addLevels(repetition, defined);
    numbers[values++] = number;
  }

  public void add(int repetition, byte[] from, int start, int length) {
    add(repetition, length);
    if (size + length > bytes.length) {
      bytes = Arrays.copyOf(bytes, Math.max(size + length, 2 * size));
    }
    System.arraycopy(from, start, bytes, size, length);
    size += length;
  }

  private void addLevels(int repetition, int definition) {
    if (size >= PAGE_BYTES && repetition == 0) {
      writePage();
    }
    makeRoom(1);
    groupRows += repetition == 0 ? 1 : 0;
    repetitions[entries] = (byte) repetition;
    definitions[entries++] = (byte) definition;
  }

  private void makeRoom(int more) {
    if (entries + more > definitions.length) {
      repetitions = Arrays.copyOf(repetitions, 2 * (entries + more));
      definitions = Arrays.copyOf(definitions, repetitions.length);
      numbers = Arrays.copyOf(numbers, repetitions.length);
    }
  }

  /** Ends the page, which must have an entry. */
  private void writePage() {
    Statistics<?> statistics = Statistics.createStats(column.getPrimitiveType());
    statistics.incrementNumNulls(entries - values);
    int rows = entries;
    for (int i = column.getMaxRepetitionLevel() == 0 ? entries : 0; i < entries; i++) {
      rows -= repetitions[i] == 0 ? 0 : 1;
    }
    try (ValuesWriter encoder = encode(statistics)) {
      pages.writePage(
          BytesInput.concat(
              encode(repetitions, column.getMaxRepetitionLevel()),
              encode(definitions, defined),
              encoder.getBytes(),
              BytesInput.from(bytes, 0, size)),
          entries,
          rows,
          statistics,
          Encoding.RLE,
          Encoding.RLE,
          isText() ? Encoding.DELTA_LENGTH_BYTE_ARRAY : encoder.getEncoding());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    entries = 0;
    values = 0;
    size = 0;
  }

  private boolean isText() {
    return column.getPrimitiveType().getPrimitiveTypeName() == PrimitiveTypeName.BINARY;
  }

  /** Strings get no least and greatest, which would fill the footer. */
  private ValuesWriter encode(Statistics<?> statistics) {
    ByteBufferAllocator heap = HeapByteBufferAllocator.getInstance();
    ValuesWriter encoder;
    switch (column.getPrimitiveType().getPrimitiveTypeName()) {
      case INT64 -> {
        encoder = new DeltaBinaryPackingValuesWriterForLong(FIRST_CAPACITY, PAGE_BYTES, heap);
        for (int i = 0; i < values; i++) {
          encoder.writeLong(numbers[i]);
          statistics.updateStats(numbers[i]);
        }
      }
      case INT32, BINARY -> {
        encoder = new DeltaBinaryPackingValuesWriterForInteger(FIRST_CAPACITY, PAGE_BYTES, heap);
        for (int i = 0; i < values; i++) {
          encoder.writeInteger((int) numbers[i]);
        }
        for (int i = isText() ? values : 0; i < values; i++) {
          statistics.updateStats((int) numbers[i]);
        }
      }
      case BOOLEAN -> {
        encoder = new BooleanPlainValuesWriter();
        for (int i = 0; i < values; i++) {
          encoder.writeBoolean(numbers[i] != 0);
          statistics.updateStats(numbers[i] != 0);
        }
      }
      default -> throw new IllegalArgumentException("cannot write the column " + column);
    }
    return encoder;
  }

  private BytesInput encode(byte[] levels, int greatest) throws IOException {
    if (greatest == 0) {
      return BytesInput.empty();
    }
    BytesInput runs;
    if (Arrays.equals(levels, 0, entries - 1, levels, 1, entries)) {
      // Most columns are one run, and the encoder would have to be told each entry.
      runs =
          BytesInput.concat(
              BytesInput.fromUnsignedVarInt(entries << 1), BytesInput.from(levels, 0, 1));
    } else {
      var encoder =
          new RunLengthBitPackingHybridEncoder(
              BytesUtils.getWidthFromMaxInt(greatest),
              FIRST_CAPACITY,
              PAGE_BYTES,
              HeapByteBufferAllocator.getInstance());
      for (int i = 0; i < entries; i++) {
        encoder.writeInt(levels[i]);
      }
      runs = encoder.toBytes();
    }
    return BytesInput.concat(BytesInput.fromInt(Math.toIntExact(runs.size())), runs);
  }
}
