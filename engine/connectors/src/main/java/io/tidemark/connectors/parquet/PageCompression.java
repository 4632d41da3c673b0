package io.tidemark.connectors.parquet;

import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdInputStream;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.util.Set;
import java.util.zip.GZIPInputStream;
import net.jpountz.lz4.LZ4Factory;
import org.apache.parquet.hadoop.metadata.CompressionCodecName;
import org.xerial.snappy.Snappy;

/** The ways in which pages are written, under Parquet's names. See journal/archive-files.md. */
public enum PageCompression {
  LZ4_RAW,
  ZSTD;

  /** All that can be read. */
  static final Set<CompressionCodecName> READABLE =
      Set.of(
          CompressionCodecName.UNCOMPRESSED,
          CompressionCodecName.SNAPPY,
          CompressionCodecName.GZIP,
          CompressionCodecName.ZSTD,
          CompressionCodecName.LZ4,
          CompressionCodecName.LZ4_RAW);

  private static final int ZSTD_LEVEL = 1;

  /** Returns the most that so many bytes can become. */
  static int bound(int length) {
    return length + length / 128 + 128;
  }

  /** Returns how much of the second array it has filled. */
  int compress(byte[] plain, int length, byte[] packed) {
    return switch (this) {
      case LZ4_RAW ->
          LZ4Factory.fastestInstance().fastCompressor().compress(plain, 0, length, packed, 0);
      case ZSTD ->
          Math.toIntExact(
              Zstd.compressByteArray(packed, 0, packed.length, plain, 0, length, ZSTD_LEVEL));
    };
  }

  /** Fills the rest of the second buffer, and fails unless the first has just so much. */
  @SuppressWarnings("ByteBufferBackingArray") // Both wrap whole arrays.
  static void decompress(CompressionCodecName codec, ByteBuffer packed, ByteBuffer plain)
      throws IOException {
    byte[] from = packed.array();
    int start = packed.position();
    int length = packed.remaining();
    byte[] to = plain.array();
    int at = plain.position();
    int size = plain.remaining();
    long filled =
        switch (codec) {
          case UNCOMPRESSED -> plain.put(packed).position() - at;
          // Its native code trusts the length that the bytes state.
          case SNAPPY ->
              Snappy.uncompressedLength(from, start, length) == size
                  ? Snappy.uncompress(from, start, length, to, at)
                  : -1;
          case GZIP -> {
            try (var in = new GZIPInputStream(new ByteArrayInputStream(from, start, length))) {
              int count = in.readNBytes(to, at, size);
              // The end has the checksum.
              yield in.read() < 0 ? count : -1;
            }
          }
          case ZSTD -> Zstd.decompressByteArray(to, at, size, from, start, length);
          case LZ4_RAW, LZ4 ->
              codec == CompressionCodecName.LZ4 && isFramed(packed, size)
                  ? unframe(from, packed, to, at, at + size) - at
                  : LZ4Factory.fastestInstance()
                      .safeDecompressor()
                      .decompress(from, start, length, to, at, size);
          default -> throw new IOException("it is compressed with " + codec);
        };
    if (filled != size) {
      throw new IOException("a page does not have the size that its header states");
    }
  }

  static boolean canStream(CompressionCodecName codec) {
    return codec != CompressionCodecName.LZ4 && codec != CompressionCodecName.LZ4_RAW;
  }

  /** Returns the unpacked bytes of a page in such a codec. */
  static InputStream stream(CompressionCodecName codec, InputStream packed) throws IOException {
    return switch (codec) {
      case SNAPPY -> new SnappyFragments(packed);
      case GZIP -> new GZIPInputStream(packed, 1 << 16);
      case ZSTD -> new ZstdInputStream(packed);
      default -> packed;
    };
  }

  /**
   * Under the same name, fastparquet writes a bare block. That begins with a count of literals,
   * which would be a length of over 256 MB.
   */
  private static boolean isFramed(ByteBuffer packed, int size) {
    return packed.remaining() >= Integer.BYTES
        && Integer.toUnsignedLong(packed.getInt(packed.position())) <= size;
  }

  /** Hadoop, and so Spark, puts lengths before LZ4's blocks. Returns where the bytes end. */
  private static int unframe(byte[] from, ByteBuffer packed, byte[] to, int start, int limit) {
    int at = start;
    while (packed.hasRemaining()) {
      int end = Math.min(limit, at + packed.getInt());
      while (at < end) {
        int length = packed.getInt();
        at +=
            LZ4Factory.fastestInstance()
                .safeDecompressor()
                .decompress(from, packed.position(), length, to, at, end - at);
        packed.position(packed.position() + length);
      }
    }
    return at;
  }
}
