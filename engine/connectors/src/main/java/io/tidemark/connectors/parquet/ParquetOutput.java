package io.tidemark.connectors.parquet;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.Map;
import org.apache.parquet.bytes.BytesInput;
import org.apache.parquet.bytes.HeapByteBufferAllocator;
import org.apache.parquet.column.ParquetProperties;
import org.apache.parquet.column.page.PageWriteStore;
import org.apache.parquet.compression.CompressionCodecFactory;
import org.apache.parquet.hadoop.ColumnChunkPageWriteStore;
import org.apache.parquet.hadoop.ParquetFileWriter;
import org.apache.parquet.hadoop.metadata.CompressionCodecName;
import org.apache.parquet.io.DelegatingPositionOutputStream;
import org.apache.parquet.io.OutputFile;
import org.apache.parquet.io.PositionOutputStream;
import org.apache.parquet.schema.MessageType;

/**
 * One Parquet file that is written in memory, a group of rows at a time. One thread uses it at a
 * time.
 */
public final class ParquetOutput {
  final MessageType schema;
  private final Bytes bytes = new Bytes();
  private final Compressor compressor = new Compressor();
  private final ParquetFileWriter file;
  private ColumnChunkPageWriteStore pages;

  public ParquetOutput(MessageType schema) {
    this.schema = schema;
    try {
      file =
          new ParquetFileWriter(
              bytes,
              schema,
              ParquetFileWriter.Mode.CREATE,
              Long.MAX_VALUE,
              /* maxPaddingSize= */ 0,
              ParquetProperties.DEFAULT_COLUMN_INDEX_TRUNCATE_LENGTH,
              ParquetProperties.DEFAULT_STATISTICS_TRUNCATE_LENGTH,
              /* pageWriteChecksumEnabled= */ true);
      file.start();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    pages = newPages();
  }

  /** Chooses another codec than LZ4, before any column has an entry. */
  public void compressWith(PageCompression codec) {
    compressor.codec = codec;
  }

  /** Returns where the pages of the open group go. */
  PageWriteStore pages() {
    return pages;
  }

  /** Ends a group of at least one row, whose pages have all been written. */
  void endGroup(int rows) {
    try {
      file.startBlock(rows);
      pages.flushToFileWriter(file);
      file.endBlock();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    pages = newPages();
  }

  /** Lends out the file up to the end of the last group. */
  public ByteBuffer written() {
    return bytes.out.lend();
  }

  /** Adds the footer after the last group has ended, and returns the file. */
  public byte[] finish(Map<String, String> metadata) {
    try {
      file.end(metadata);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return bytes.out.toByteArray();
  }

  private ColumnChunkPageWriteStore newPages() {
    return ColumnChunkPageWriteStore.builder()
        .withCompressorProvider(_ -> compressor)
        .withSchema(schema)
        .withAllocator(HeapByteBufferAllocator.getInstance())
        .withColumnIndexTruncateLength(ParquetProperties.DEFAULT_COLUMN_INDEX_TRUNCATE_LENGTH)
        .withPageWriteChecksumEnabled(true)
        .build();
  }

  /** Each page is copied away before the next comes. */
  private static final class Compressor implements CompressionCodecFactory.BytesInputCompressor {
    private final Buffer plain = new Buffer(0);
    private byte[] packed = new byte[0];
    private PageCompression codec = PageCompression.LZ4_RAW;

    @Override
    public BytesInput compress(BytesInput page) throws IOException {
      plain.reset();
      page.writeAllTo(plain);
      int bound = PageCompression.bound(plain.size());
      if (bound > packed.length) {
        packed = new byte[bound + bound / 8];
      }
      return BytesInput.from(packed, 0, codec.compress(plain.array(), plain.size(), packed));
    }

    @Override
    public CompressionCodecName getCodecName() {
      return CompressionCodecName.valueOf(codec.name());
    }

    @Override
    public void release() {}
  }

  private static final class Buffer extends ByteArrayOutputStream {
    Buffer(int capacity) {
      super(capacity);
    }

    byte[] array() {
      return buf;
    }

    ByteBuffer lend() {
      return ByteBuffer.wrap(buf, 0, count);
    }
  }

  private static final class Bytes implements OutputFile {
    final Buffer out = new Buffer(1 << 12);

    @Override
    public PositionOutputStream create(long blockSizeHint) {
      return new DelegatingPositionOutputStream(out) {
        @Override
        public long getPos() {
          return out.size();
        }
      };
    }

    @Override
    public PositionOutputStream createOrOverwrite(long blockSizeHint) {
      return create(blockSizeHint);
    }

    @Override
    public boolean supportsBlockSize() {
      return false;
    }

    @Override
    public long defaultBlockSize() {
      return 0;
    }
  }
}
