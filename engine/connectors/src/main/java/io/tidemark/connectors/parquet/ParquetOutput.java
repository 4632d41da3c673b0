package io.tidemark.connectors.parquet;

import com.github.luben.zstd.Zstd;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.Map;
import org.apache.parquet.bytes.ByteBufferAllocator;
import org.apache.parquet.bytes.BytesInput;
import org.apache.parquet.bytes.HeapByteBufferAllocator;
import org.apache.parquet.column.ColumnDescriptor;
import org.apache.parquet.column.ColumnWriteStore;
import org.apache.parquet.column.ColumnWriter;
import org.apache.parquet.column.ParquetProperties;
import org.apache.parquet.column.values.ValuesWriter;
import org.apache.parquet.column.values.delta.DeltaBinaryPackingValuesWriterForInteger;
import org.apache.parquet.column.values.delta.DeltaBinaryPackingValuesWriterForLong;
import org.apache.parquet.column.values.deltalengthbytearray.DeltaLengthByteArrayValuesWriter;
import org.apache.parquet.column.values.factory.ValuesWriterFactory;
import org.apache.parquet.column.values.plain.BooleanPlainValuesWriter;
import org.apache.parquet.column.values.plain.PlainValuesWriter;
import org.apache.parquet.compression.CompressionCodecFactory;
import org.apache.parquet.hadoop.ColumnChunkPageWriteStore;
import org.apache.parquet.hadoop.ParquetFileWriter;
import org.apache.parquet.hadoop.metadata.CompressionCodecName;
import org.apache.parquet.io.DelegatingPositionOutputStream;
import org.apache.parquet.io.OutputFile;
import org.apache.parquet.io.PositionOutputStream;
import org.apache.parquet.schema.MessageType;
import org.apache.parquet.schema.PrimitiveType.PrimitiveTypeName;

/**
 * One Parquet file that is written in memory, a group of rows at a time. The caller fills its
 * columns directly. One thread uses it at a time.
 */
public final class ParquetOutput {
  /** Stays in a core's second-level cache while it is compressed or read. */
  private static final int PAGE_BYTES = 256 << 10;

  private static final int ZSTD_LEVEL = 1;

  private final MessageType schema;
  private final ParquetProperties properties;
  private final Bytes bytes = new Bytes();
  private final ParquetFileWriter file;
  private ColumnChunkPageWriteStore pages;
  private ColumnWriteStore columns;
  private long rows;

  public ParquetOutput(MessageType schema) {
    this.schema = schema;
    ParquetProperties.Builder builder =
        ParquetProperties.builder()
            .withPageSize(PAGE_BYTES)
            .withValuesWriterFactory(new Encodings())
            .withSizeStatisticsEnabled(false);
    for (ColumnDescriptor column : schema.getColumns()) {
      // The least and the greatest of long strings would fill the footer.
      builder.withStatisticsEnabled(
          String.join(".", column.getPath()),
          column.getPrimitiveType().getPrimitiveTypeName() != PrimitiveTypeName.BINARY);
    }
    properties = builder.build();
    try {
      file =
          new ParquetFileWriter(
              bytes,
              schema,
              ParquetFileWriter.Mode.CREATE,
              Long.MAX_VALUE,
              /* maxPaddingSize= */ 0,
              properties.getColumnIndexTruncateLength(),
              properties.getStatisticsTruncateLength(),
              /* pageWriteChecksumEnabled= */ true);
      file.start();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    pages = newPages();
    columns = properties.newColumnWriteStore(schema, pages);
  }

  /** Returns the writers of the schema's columns, in its order. They last until the group ends. */
  public ColumnWriter[] columns() {
    return schema.getColumns().stream().map(columns::getColumnWriter).toArray(ColumnWriter[]::new);
  }

  public void endRow() {
    columns.endRecord();
    rows++;
  }

  /** Ends a group, which must have rows. */
  public void endGroup() {
    try {
      file.startBlock(rows);
      columns.flush();
      pages.flushToFileWriter(file);
      file.endBlock();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    rows = 0;
    pages = newPages();
    columns = properties.newColumnWriteStore(schema, pages);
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
        .withCompressorProvider(_ -> new Compressor())
        .withSchema(schema)
        .withAllocator(properties.getAllocator())
        .withColumnIndexTruncateLength(properties.getColumnIndexTruncateLength())
        .withPageWriteChecksumEnabled(true)
        .build();
  }

  /** Chooses the encodings that cost no search. The compressor finds what repeats. */
  private static final class Encodings implements ValuesWriterFactory {
    private static final int FIRST_BYTES = 1 << 10;

    @Override
    public void initialize(ParquetProperties properties) {}

    @Override
    public ValuesWriter newValuesWriter(ColumnDescriptor column) {
      ByteBufferAllocator heap = HeapByteBufferAllocator.getInstance();
      return switch (column.getPrimitiveType().getPrimitiveTypeName()) {
        case INT32 -> new DeltaBinaryPackingValuesWriterForInteger(FIRST_BYTES, PAGE_BYTES, heap);
        case INT64 -> new DeltaBinaryPackingValuesWriterForLong(FIRST_BYTES, PAGE_BYTES, heap);
        case BINARY -> new DeltaLengthByteArrayValuesWriter(FIRST_BYTES, PAGE_BYTES, heap);
        case BOOLEAN -> new BooleanPlainValuesWriter();
        default -> new PlainValuesWriter(FIRST_BYTES, PAGE_BYTES, heap);
      };
    }
  }

  private static final class Compressor implements CompressionCodecFactory.BytesInputCompressor {
    @Override
    public BytesInput compress(BytesInput page) throws IOException {
      Buffer plain = new Buffer(Math.toIntExact(page.size()));
      page.writeAllTo(plain);
      return BytesInput.from(Zstd.compress(plain.lend().array(), ZSTD_LEVEL));
    }

    @Override
    public CompressionCodecName getCodecName() {
      return CompressionCodecName.ZSTD;
    }

    @Override
    public void release() {}
  }

  private static final class Buffer extends ByteArrayOutputStream {
    Buffer(int capacity) {
      super(capacity);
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
