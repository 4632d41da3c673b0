package io.tidemark.connectors.parquet;

import com.github.luben.zstd.Zstd;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import org.apache.parquet.bytes.BytesInput;
import org.apache.parquet.column.page.DataPage;
import org.apache.parquet.column.page.DataPageV1;
import org.apache.parquet.column.page.DictionaryPage;
import org.apache.parquet.column.page.PageReader;
import org.apache.parquet.format.DataPageHeader;
import org.apache.parquet.format.PageHeader;
import org.apache.parquet.format.PageType;
import org.apache.parquet.format.Util;
import org.apache.parquet.format.converter.ParquetMetadataConverter;
import org.apache.parquet.hadoop.metadata.ColumnChunkMetaData;
import org.apache.parquet.hadoop.metadata.CompressionCodecName;
import org.jspecify.annotations.Nullable;

/**
 * Unpacks one column of one group, a page at a time. It takes the pages that {@link ParquetOutput}
 * writes, and refuses all other kinds.
 */
final class ChunkPages implements PageReader {
  private static final ParquetMetadataConverter CONVERTER = new ParquetMetadataConverter();

  private final ColumnChunkMetaData chunk;
  private final byte[] bytes;
  private final int end;
  private final ByteArrayInputStream in;

  ChunkPages(ColumnChunkMetaData chunk, byte[] bytes, int start) {
    this.chunk = chunk;
    this.bytes = bytes;
    end = Math.toIntExact(start + chunk.getTotalSize());
    in = new ByteArrayInputStream(bytes, start, end - start);
  }

  @Override
  public @Nullable DictionaryPage readDictionaryPage() {
    return null;
  }

  @Override
  public long getTotalValueCount() {
    return chunk.getValueCount();
  }

  @Override
  public DataPage readPage() {
    try {
      PageHeader header = Util.readPageHeader(in);
      if (header.getType() != PageType.DATA_PAGE || chunk.getCodec() != CompressionCodecName.ZSTD) {
        throw new IOException("it has a %s in %s".formatted(header.getType(), chunk.getCodec()));
      }
      byte[] plain = new byte[header.getUncompressed_page_size()];
      var _ =
          Zstd.decompressByteArray(
              plain,
              0,
              plain.length,
              bytes,
              end - in.available(),
              header.getCompressed_page_size());
      in.skipNBytes(header.getCompressed_page_size());
      DataPageHeader data = header.getData_page_header();
      return new DataPageV1(
          BytesInput.from(plain),
          data.getNum_values(),
          plain.length,
          null,
          CONVERTER.getEncoding(data.getRepetition_level_encoding()),
          CONVERTER.getEncoding(data.getDefinition_level_encoding()),
          CONVERTER.getEncoding(data.getEncoding()));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
