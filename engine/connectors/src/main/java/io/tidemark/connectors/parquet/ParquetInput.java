package io.tidemark.connectors.parquet;

import io.tidemark.runtime.ObjectStore;
import io.tidemark.runtime.ObjectStoreFailure;
import io.tidemark.types.SqlException;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.function.LongConsumer;
import java.util.function.Supplier;
import java.util.zip.CRC32C;
import org.apache.parquet.hadoop.metadata.BlockMetaData;
import org.apache.parquet.hadoop.metadata.ColumnChunkMetaData;
import org.apache.parquet.schema.MessageType;
import org.jspecify.annotations.Nullable;

/** A Parquet file of any writer, whose footer has been read. Safe from any thread. */
public final class ParquetInput {
  /** A file of up to this size is fetched whole, and is known by its contents. */
  public static final int SMALL_BYTES = 256 << 10;

  private static final int FIRST_READ_BYTES = 64 << 10;

  /** A footer takes about this many times its bytes once it has been parsed. */
  private static final int FOOTER_GROWTH = 12;

  final String url;
  private final ObjectStore store;
  private final ObjectStore.Version object;
  private final ParquetFooter footer;
  private final int footerBytes;
  private final int footerChecksum;
  private final byte @Nullable [] whole;

  private ParquetInput(
      ObjectStore store, ObjectStore.Version object, String url, LongConsumer memory)
      throws IOException {
    this.store = store;
    this.object = object;
    this.url = url;
    whole =
        object.bytes() <= SMALL_BYTES
            ? fetch(() -> store.read(object.name(), 0, SMALL_BYTES + 1))
            : null;
    if (whole != null && whole.length != object.bytes()) {
      throw ObjectStoreFailure.changed(url, "size is another", "" + object.bytes());
    }
    byte[] end = whole != null ? whole : readEnd(FIRST_READ_BYTES);
    footerBytes = ParquetFooter.lengthIn(end);
    if (footerBytes > object.bytes()) {
      throw new IOException("its footer is longer than the file");
    }
    memory.accept(heapBytes());
    end = footerBytes > end.length ? readEnd(footerBytes) : end;
    footerChecksum = checksum(end, end.length - footerBytes);
    footer = new ParquetFooter(end);
    for (BlockMetaData group : groups()) {
      check(group);
    }
  }

  /**
   * Reads a file's footer. All failures are {@link ObjectStoreFailure}s that name the file.
   *
   * @param memory is told how many bytes that will take, and may throw {@link PagesTooLarge}
   */
  public static ParquetInput open(
      ObjectStore store, ObjectStore.Version object, String url, LongConsumer memory) {
    return naming(url, () -> new ParquetInput(store, object, url, memory));
  }

  /** A step of decoding. */
  interface Decoding<T> {
    T run() throws IOException;
  }

  /** Damaged bytes make the library, and any loop over them, throw what they like. */
  static <T> T naming(String url, Decoding<T> step) {
    try {
      return step.run();
    } catch (ObjectStoreFailure e) {
      throw e;
    } catch (PagesTooLarge e) {
      if (e.isForGood()) {
        throw ObjectStoreFailure.unreadable("%s cannot be read: %s".formatted(url, e.getMessage()));
      }
      throw e;
    } catch (IOException | SqlException e) {
      throw ObjectStoreFailure.unreadable("%s cannot be read: %s".formatted(url, e.getMessage()));
    } catch (RuntimeException | StackOverflowError e) {
      throw ObjectStoreFailure.unreadable(
          "%s cannot be read: it is damaged (%s)".formatted(url, e));
    }
  }

  private void check(BlockMetaData group) throws IOException {
    if (group.getRowCount() < 0
        || group.getRowCount() > Integer.MAX_VALUE
        || group.getColumns().size() != schema().getPaths().size()) {
      throw new IOException("a row group does not fit its schema, or has an impossible size");
    }
    for (ColumnChunkMetaData chunk : group.getColumns()) {
      if (!PageCompression.READABLE.contains(chunk.getCodec())) {
        throw new IOException(
            "it is compressed with %s; use snappy, zstd, gzip or LZ4".formatted(chunk.getCodec()));
      } else if (chunk.getStartingPos() < 0
          || chunk.getTotalSize() < 0
          || chunk.getTotalSize() > object.bytes() - footerBytes - chunk.getStartingPos()
          || chunk.getValueCount() < group.getRowCount()) {
        throw new IOException("its footer is wrong about column " + chunk.getPath().toDotString());
      }
    }
  }

  public ObjectStore.Version object() {
    return object;
  }

  public int[] groupRows() {
    return groups().stream().mapToInt(group -> (int) group.getRowCount()).toArray();
  }

  public int footerChecksum() {
    return footerChecksum;
  }

  /** Returns that of all bytes of a small file, and otherwise the footer's. */
  public int checksum() {
    return whole == null ? footerChecksum : checksum(whole, 0);
  }

  public long heapBytes() {
    return (long) FOOTER_GROWTH * footerBytes + (whole == null ? 0 : whole.length);
  }

  MessageType schema() {
    return footer.metadata().getFileMetaData().getSchema();
  }

  JulianDates julianDates() {
    return JulianDates.of(footer);
  }

  String writer() {
    return String.valueOf(footer.metadata().getFileMetaData().getCreatedBy());
  }

  List<BlockMetaData> groups() {
    return footer.metadata().getBlocks();
  }

  byte[] read(long offset, int length) {
    return whole == null
        ? fetch(() -> store.read(object, offset, length))
        : Arrays.copyOfRange(whole, (int) offset, (int) offset + length);
  }

  /** Whatever a store throws says nothing of the file's bytes. */
  private static byte[] fetch(Supplier<byte[]> call) {
    try {
      return call.get();
    } catch (RuntimeException e) {
      throw ObjectStoreFailure.of(e);
    }
  }

  private byte[] readEnd(int length) {
    return read(object.bytes() - length, length);
  }

  private static int checksum(byte[] bytes, int from) {
    CRC32C sum = new CRC32C();
    sum.update(bytes, from, bytes.length - from);
    return (int) sum.getValue();
  }
}
