package io.tidemark.connectors.parquet;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.util.Arrays;
import org.apache.parquet.bytes.BytesUtils;
import org.apache.parquet.format.Util;
import org.apache.parquet.format.converter.ParquetMetadataConverter;
import org.apache.parquet.hadoop.ParquetFileWriter;
import org.apache.parquet.hadoop.metadata.ColumnChunkMetaData;
import org.apache.parquet.hadoop.metadata.ParquetMetadata;
import org.jspecify.annotations.Nullable;

/** A Parquet file's schema and groups of rows. The caller fetches the bytes, and so bounds them. */
public final class ParquetFooter {
  private static final int TRAILER_BYTES = Integer.BYTES + ParquetFileWriter.MAGIC.length;

  private final ParquetMetadata metadata;

  /** Takes the end of a file, which must hold its whole footer. */
  public ParquetFooter(byte[] end) throws IOException {
    int length = lengthIn(end);
    // The limit keeps a damaged count from being allocated.
    metadata =
        new ParquetMetadataConverter()
            .fromParquetMetadata(
                Util.readFileMetaData(
                    new ByteArrayInputStream(end, end.length - length, length), length));
  }

  /** Returns how many of a file's last bytes its footer takes, given some of them. */
  public static int lengthIn(byte[] end) throws IOException {
    byte[] magic = ParquetFileWriter.MAGIC;
    int length =
        end.length >= TRAILER_BYTES
                && Arrays.equals(end, end.length - magic.length, end.length, magic, 0, magic.length)
            ? BytesUtils.readIntLittleEndian(end, end.length - TRAILER_BYTES) + TRAILER_BYTES
            : 0;
    if (length <= TRAILER_BYTES) {
      throw new IOException(
          end.length > magic.length
                  && Arrays.equals(
                      end,
                      end.length - magic.length,
                      end.length,
                      ParquetFileWriter.EFMAGIC,
                      0,
                      magic.length)
              ? "it is encrypted"
              : "it does not end as a Parquet file does");
    }
    return length;
  }

  ParquetMetadata metadata() {
    return metadata;
  }

  /** Returns what the writer has noted under a key, or null. */
  public @Nullable String note(String key) {
    return metadata.getFileMetaData().getKeyValueMetaData().get(key);
  }

  /**
   * Opens a column of a group, and decodes nothing of the others.
   *
   * @param bytes a part of the file that has the column's pages
   * @param start where that part lies in the file
   */
  public ColumnCursor open(int group, int column, byte[] bytes, long start) {
    ColumnChunkMetaData chunk = metadata.getBlocks().get(group).getColumns().get(column);
    return new ColumnCursor(
        chunk,
        metadata.getFileMetaData().getSchema().getColumns().get(column),
        bytes,
        Math.toIntExact(chunk.getStartingPos() - start));
  }
}
