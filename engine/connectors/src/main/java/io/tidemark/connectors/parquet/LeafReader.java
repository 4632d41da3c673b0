package io.tidemark.connectors.parquet;

import static java.util.Objects.requireNonNull;

import io.tidemark.types.BytesVector;
import io.tidemark.types.LongVector;
import io.tidemark.types.Vector;
import java.io.DataInputStream;
import java.io.IOException;
import java.util.Arrays;
import java.util.function.LongConsumer;
import org.apache.parquet.bytes.BytesUtils;
import org.apache.parquet.column.ColumnDescriptor;
import org.apache.parquet.format.DataPageHeader;
import org.apache.parquet.format.DataPageHeaderV2;
import org.apache.parquet.format.Encoding;
import org.apache.parquet.format.PageHeader;
import org.apache.parquet.hadoop.metadata.ColumnChunkMetaData;
import org.apache.parquet.schema.PrimitiveType.PrimitiveTypeName;
import org.jspecify.annotations.Nullable;

/** Walks one stored column of one group, a block of entries at a time. No block spans two pages. */
final class LeafReader {
  static final int BLOCK_ENTRIES = 4096;

  /**
   * What the library keeps of each value of a page in the delta encodings, or a dictionary does.
   */
  private static final int BYTES_PER_VALUE = 9;

  /** What a page takes that is streamed, with the parts of it that have been handed out. */
  private static final int STREAM_BYTES = 4 << 20;

  /** A row for each entry of the block, as {@link PageValues} has them. */
  final Vector values;

  /** The block's levels. They are only kept for a column that is nested. */
  final int[] definitions;

  final int[] repetitions;

  /** The next entry of the block, which callers move on. */
  int at;

  private final ColumnDescriptor column;
  private final boolean isNested;
  private final ChunkPages pages;
  private final StatedValues stated;
  private final LongConsumer memory;
  private final int[] scratch;
  private long entriesLeft;
  private @Nullable Vector dictionary;

  // Of the page at hand.
  private int pageEntriesLeft;
  private long pageBytes;
  private @Nullable HybridRuns repetitionRuns;
  private @Nullable HybridRuns definitionRuns;
  private @Nullable PageValues pageValues;
  private Encoding encoding = Encoding.PLAIN;
  private byte[] page = new byte[0];
  private int valuesStart;
  private int pageEntries;
  private @Nullable DataInputStream stream;

  LeafReader(
      ColumnDescriptor column, ColumnChunkMetaData chunk, ChunkPages pages, LongConsumer memory) {
    this.column = column;
    this.pages = pages;
    this.memory = memory;
    entriesLeft = chunk.getValueCount();
    isNested = column.getPath().length > 1 || column.getMaxRepetitionLevel() > 0;
    stated = new StatedValues(chunk, isNested, pages.writer());
    values = PageValues.vectorFor(column);
    int capacity = (int) Math.min(entriesLeft, BLOCK_ENTRIES);
    // The levels, the indexes, the values and a few slices of them.
    memory.accept(64L * capacity);
    definitions = new int[capacity];
    repetitions = new int[isNested ? capacity : 0];
    scratch = new int[capacity];
  }

  boolean hasNext() {
    return at < values.size || entriesLeft > 0;
  }

  /** Returns how many entries the block has from {@link #at} on, which is at least one. */
  int fill() throws IOException {
    if (at == values.size) {
      while (pageEntriesLeft == 0) {
        open(nextDataPage());
      }
      readBlock((int) Math.min(Math.min(pageEntriesLeft, entriesLeft), BLOCK_ENTRIES));
    }
    return values.size - at;
  }

  /** Returns the dictionary that has all of the block's values, if there is one. */
  @Nullable Vector dictionaryOfBlock() {
    return encoding == Encoding.PLAIN_DICTIONARY || encoding == Encoding.RLE_DICTIONARY
        ? dictionary
        : null;
  }

  /** Passes the first entries, and unpacks no page that has only those. */
  void skip(long entries) throws IOException {
    long left = entries;
    while (left > 0 && pageEntriesLeft == 0) {
      PageHeader header = nextDataPage();
      if (entriesOf(header) > left) {
        open(header);
      } else {
        pages.skip(header);
        stated.skip();
        left -= entriesOf(header);
        entriesLeft -= entriesOf(header);
      }
    }
    while (left > 0) {
      int count = (int) Math.min(left, fill());
      at += count;
      left -= count;
    }
  }

  private PageHeader nextDataPage() throws IOException {
    while (true) {
      PageHeader header = pages.next();
      switch (header.type) {
        case DATA_PAGE, DATA_PAGE_V2 -> {
          if (entriesOf(header) < 0 || entriesOf(header) > entriesLeft) {
            throw new IOException("a page has more values than its column");
          }
          return header;
        }
        case DICTIONARY_PAGE -> readDictionary(header);
        case INDEX_PAGE -> pages.skip(header);
      }
    }
  }

  private static int entriesOf(PageHeader header) {
    return header.data_page_header_v2 == null
        ? requireNonNull(header.data_page_header).num_values
        : header.data_page_header_v2.num_values;
  }

  private void readDictionary(PageHeader header) throws IOException {
    int count = requireNonNull(header.dictionary_page_header).num_values;
    if (dictionary != null
        || count < 0
        || count > (long) Byte.SIZE * header.uncompressed_page_size) {
      throw new IOException("a dictionary's header is damaged");
    }
    memory.accept(header.uncompressed_page_size + (long) BYTES_PER_VALUE * count);
    Vector words = PageValues.vectorFor(column);
    words.reset(count);
    new PageValues(column, Encoding.PLAIN, pages.unpack(header), 0, count, null)
        .read(words, scratch);
    dictionary = words;
  }

  private void open(PageHeader header) throws IOException {
    pageEntries = entriesOf(header);
    pageEntriesLeft = pageEntries;
    pageValues = null;
    stream = null;
    DataPageHeaderV2 second = header.data_page_header_v2;
    if (second != null) {
      unpack(header, requireNonNull(second.encoding));
      repetitionRuns = levels(column.getMaxRepetitionLevel(), second.repetition_levels_byte_length);
      definitionRuns = levels(column.getMaxDefinitionLevel(), second.definition_levels_byte_length);
      return;
    }
    DataPageHeader first = requireNonNull(header.data_page_header);
    if (pages.isStreamed(header)
        && column.getPrimitiveType().getPrimitiveTypeName() != PrimitiveTypeName.BOOLEAN) {
      openStream(pages.stream(header));
    } else {
      unpack(header, requireNonNull(first.encoding));
    }
    repetitionRuns = levels(column.getMaxRepetitionLevel(), first.repetition_level_encoding);
    definitionRuns = levels(column.getMaxDefinitionLevel(), first.definition_level_encoding);
  }

  private void unpack(PageHeader header, Encoding ofValues) throws IOException {
    encoding = ofValues;
    long bytes =
        header.uncompressed_page_size
            + (encoding.name().startsWith("DELTA") ? 2L * BYTES_PER_VALUE * pageEntries : 0);
    // Rows that were handed out may still share the page before.
    memory.accept(bytes);
    page = pages.unpack(header);
    memory.accept(-pageBytes);
    pageBytes = bytes;
    valuesStart = 0;
  }

  /** Takes the levels, which come first, and leaves the values in the stream. */
  private void openStream(DataInputStream in) throws IOException {
    stream = in;
    encoding = Encoding.PLAIN;
    memory.accept(STREAM_BYTES - pageBytes);
    pageBytes = STREAM_BYTES;
    page = new byte[ChunkPages.PADDING];
    valuesStart = 0;
    for (int greatest :
        new int[] {column.getMaxRepetitionLevel(), column.getMaxDefinitionLevel()}) {
      valuesStart = greatest == 0 ? valuesStart : appendSized(in, valuesStart);
    }
    valuesStart = 0;
  }

  /** Appends a length and so many bytes to the page, and returns where they end. */
  private int appendSized(DataInputStream in, int start) throws IOException {
    int from = append(in, start, Integer.BYTES);
    return append(in, from, (int) HybridRuns.INTS.get(page, start));
  }

  private int append(DataInputStream in, int start, int length) throws IOException {
    int end = Math.addExact(start, length);
    if (end > page.length - ChunkPages.PADDING) {
      long capacity = end + end / 2L + ChunkPages.PADDING;
      memory.accept(Math.max(0, 2 * capacity - pageBytes));
      pageBytes = Math.max(pageBytes, 2 * capacity);
      page = Arrays.copyOf(page, Math.toIntExact(capacity));
    }
    in.readFully(page, start, length);
    return end;
  }

  /** Makes a small page of up to so many of the stream's next entries, and returns how many. */
  private int takeFrom(DataInputStream in, int most) throws IOException {
    int width = PageValues.widthOf(column);
    // Rows that were handed out may still share the last one.
    page = new byte[Math.min(page.length, STREAM_BYTES / 8)];
    int end = 0;
    int count = 0;
    for (; count < most && end < STREAM_BYTES / 16; count++) {
      if (definitionRuns != null) {
        definitionRuns.read(scratch, 1);
        definitions[count] = scratch[0];
      }
      if (definitions[count] == column.getMaxDefinitionLevel()) {
        end = width == 0 ? appendSized(in, end) : append(in, end, width);
      }
    }
    valuesStart = 0;
    pageValues = null;
    return count;
  }

  private @Nullable HybridRuns levels(int greatest, @Nullable Encoding kind) throws IOException {
    if (greatest == 0) {
      return null;
    } else if (kind != Encoding.RLE) {
      throw new IOException("its levels have the obsolete encoding " + kind);
    }
    valuesStart += Integer.BYTES;
    return levels(greatest, (int) HybridRuns.INTS.get(page, valuesStart - Integer.BYTES));
  }

  private @Nullable HybridRuns levels(int greatest, int length) throws IOException {
    int start = valuesStart;
    valuesStart += length;
    return greatest == 0
        ? null
        : new HybridRuns(page, start, valuesStart, BytesUtils.getWidthFromMaxInt(greatest));
  }

  private void readBlock(int most) throws IOException {
    int defined = column.getMaxDefinitionLevel();
    int count = stream == null ? most : takeFrom(stream, most);
    if (repetitionRuns != null) {
      repetitionRuns.read(repetitions, count);
    }
    int present = count;
    if (definitionRuns != null
        && (stream != null || isNested || !definitionRuns.skipRunOf(defined, count))) {
      if (stream == null) {
        definitionRuns.read(definitions, count);
      }
      for (int i = 0; i < count; i++) {
        present -= definitions[i] == defined ? 0 : 1;
      }
    }
    values.reset(count);
    values.size = present;
    if (present > 0) {
      // A page of nulls may have no bytes for its values at all.
      if (pageValues == null) {
        pageValues = new PageValues(column, encoding, page, valuesStart, pageEntries, dictionary);
      }
      pageValues.read(values, scratch);
    }
    stated.check(values, count - present, count == entriesLeft);
    values.size = count;
    spread(present);
    at = 0;
    pageEntriesLeft -= count;
    entriesLeft -= count;
    if (pageEntriesLeft == 0) {
      pages.endStream();
    }
  }

  /** Moves the values to their entries' rows. A null gets zero, or the empty string. */
  private void spread(int present) {
    int defined = column.getMaxDefinitionLevel();
    for (int row = values.size - 1, from = present - 1; row > from; row--) {
      boolean isNull = definitions[row] != defined;
      if (values instanceof BytesVector strings) {
        strings.starts[row] = isNull ? 0 : strings.starts[from];
        strings.lengths[row] = isNull ? 0 : strings.lengths[from];
      } else {
        long[] numbers = ((LongVector) values).values;
        numbers[row] = isNull ? 0 : numbers[from];
      }
      values.nulls[row] = isNull;
      from -= isNull ? 0 : 1;
    }
    values.hasNulls = present < values.size;
  }
}
