package io.tidemark.connectors.parquet;

import com.github.luben.zstd.Zstd;
import net.jpountz.lz4.LZ4Factory;

/** The ways in which pages are compressed, under Parquet's names. See journal/archive-files.md. */
public enum PageCompression {
  LZ4_RAW,
  ZSTD;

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

  /** Returns how much of the second array it has filled. */
  int decompress(byte[] packed, int start, int length, byte[] plain) {
    return switch (this) {
      case LZ4_RAW ->
          LZ4Factory.fastestInstance()
              .safeDecompressor()
              .decompress(packed, start, length, plain, 0);
      case ZSTD ->
          Math.toIntExact(Zstd.decompressByteArray(plain, 0, plain.length, packed, start, length));
    };
  }
}
