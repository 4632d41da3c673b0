package io.tidemark.connectors.parquet;

import com.google.common.io.ByteStreams;
import java.io.BufferedInputStream;
import java.io.DataInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.util.function.LongConsumer;
import java.util.zip.CRC32;
import java.util.zip.CheckedInputStream;
import org.apache.parquet.format.DataPageHeaderV2;
import org.apache.parquet.format.Encoding;
import org.apache.parquet.format.PageHeader;
import org.apache.parquet.format.Util;
import org.apache.parquet.hadoop.metadata.ColumnChunkMetaData;
import org.apache.parquet.hadoop.metadata.CompressionCodecName;
import org.jspecify.annotations.Nullable;

/** The pages of one column of one group. It fetches a window of them at a time. */
final class ChunkPages extends InputStream {
  /** Lets a decoder read a whole word at any byte of a page. */
  static final int PADDING = Long.BYTES;

  private static final int WINDOW_BYTES = 1 << 20;
  private static final int LARGE_PAGE_BYTES = 4 << 20;

  private final ParquetInput file;
  private final CompressionCodecName codec;
  private final LongConsumer memory;
  private final long end;
  private long position;
  private byte[] window = new byte[0];
  private long windowStart;
  private @Nullable InputStream streamed;
  private long streamEnd;

  /**
   * Makes the pages of a chunk, and fetches nothing yet.
   *
   * @param memory is told of each change in the bytes that it holds, before they are allocated
   */
  ChunkPages(ParquetInput file, ColumnChunkMetaData chunk, LongConsumer memory) {
    this.file = file;
    this.memory = memory;
    codec = chunk.getCodec();
    position = chunk.getStartingPos();
    windowStart = position;
    end = position + chunk.getTotalSize();
  }

  String writer() {
    return file.writer();
  }

  /** Reads the next header. Its page must then be unpacked or skipped. */
  PageHeader next() throws IOException {
    endStream();
    PageHeader header = Util.readPageHeader(this);
    if (header.compressed_page_size < 0
        || header.uncompressed_page_size < 0
        || header.compressed_page_size > end - position) {
      throw new IOException("a page's header is damaged");
    }
    return header;
  }

  void skip(PageHeader header) {
    position += header.compressed_page_size;
  }

  /** Returns the page in an array of its own, with padding. The caller accounts for that. */
  byte[] unpack(PageHeader header) throws IOException {
    int length = header.compressed_page_size;
    int start = fetch(length);
    if (header.isSetCrc()) {
      CRC32 sum = new CRC32();
      sum.update(window, start, length);
      check(sum, header, position + length);
    }
    int size = header.uncompressed_page_size;
    byte[] page = new byte[Math.addExact(size, PADDING)];
    DataPageHeaderV2 second = header.data_page_header_v2;
    int levels =
        second == null
            ? 0
            : second.repetition_levels_byte_length + second.definition_levels_byte_length;
    System.arraycopy(window, start, page, 0, levels);
    if (size != levels) {
      PageCompression.decompress(
          second == null || second.is_compressed ? codec : CompressionCodecName.UNCOMPRESSED,
          ByteBuffer.wrap(window, start + levels, length - levels),
          ByteBuffer.wrap(page, levels, size - levels));
    }
    position += length;
    if (position == end || window.length > WINDOW_BYTES) {
      dropWindow();
    }
    return page;
  }

  /**
   * Returns whether a page is so large that it is better {@linkplain #stream streamed}. DuckDB puts
   * up to 100 MB of a column into one.
   */
  boolean isStreamed(PageHeader header) {
    return header.uncompressed_page_size > LARGE_PAGE_BYTES
        && header.data_page_header != null
        && header.data_page_header.encoding == Encoding.PLAIN
        && PageCompression.canStream(codec);
  }

  /** Returns such a page's bytes, which are fetched as they are read, until the next header is. */
  DataInputStream stream(PageHeader header) throws IOException {
    long start = position;
    int length = header.compressed_page_size;
    if (header.isSetCrc()) {
      // No row may be handed out before that, so the page is fetched twice.
      CRC32 sum = new CRC32();
      ByteStreams.exhaust(new CheckedInputStream(ByteStreams.limit(this, length), sum));
      check(sum, header, position);
      position = start;
      dropWindow();
    }
    streamEnd = start + length;
    streamed = PageCompression.stream(codec, ByteStreams.limit(this, length));
    return new DataInputStream(new BufferedInputStream(streamed, 1 << 16));
  }

  private static void check(CRC32 sum, PageHeader header, long end) throws IOException {
    if ((int) sum.getValue() != header.crc) {
      throw new IOException("the checksum of the page before byte %d is wrong".formatted(end));
    }
  }

  /** Frees what a decompressor holds outside the heap. Further pages can still be read. */
  void endStream() throws IOException {
    if (streamed != null) {
      streamed.close();
      streamed = null;
      position = streamEnd;
    }
  }

  @Override
  public int read(byte[] into, int start, int length) throws IOException {
    if (length == 0) {
      return 0;
    }
    int at = fetch(1);
    int count = Math.min(length, window.length - at);
    System.arraycopy(window, at, into, start, count);
    position += count;
    return count;
  }

  @Override
  public int read() throws IOException {
    int at = fetch(1);
    position++;
    return Byte.toUnsignedInt(window[at]);
  }

  /** Has the window hold the next bytes, and returns where they start in it. */
  private int fetch(int length) throws IOException {
    if (length > end - position) {
      throw new IOException("a column ends before its values do");
    }
    if (position + length > windowStart + window.length) {
      int wanted = (int) Math.min(end - position, Math.max(length, WINDOW_BYTES));
      dropWindow();
      memory.accept(wanted);
      window = file.read(position, wanted);
    }
    return (int) (position - windowStart);
  }

  private void dropWindow() {
    memory.accept(-window.length);
    window = new byte[0];
    windowStart = position;
  }
}
