package io.tidemark.connectors.parquet;

import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import org.apache.parquet.bytes.BytesUtils;
import org.xerial.snappy.Snappy;

/**
 * Unpacks one long block of Snappy as a stream, which its library cannot. Its compressor packs each
 * 64 KiB by themselves, so this only finds where these end, and hands them to the library.
 */
final class SnappyFragments extends InputStream {
  private static final int FRAGMENT_BYTES = 64 << 10;

  /** A fragment's length, as a varint. */
  private static final int HEADER_BYTES = 3;

  private static final int LONG_LITERAL = 60;

  private final InputStream in;
  private final byte[] packed = new byte[HEADER_BYTES + 2 * FRAGMENT_BYTES];
  private final ByteBuffer plain = ByteBuffer.allocate(FRAGMENT_BYTES).limit(0);
  private int packedEnd = HEADER_BYTES;
  private int left;

  SnappyFragments(InputStream in) throws IOException {
    this.in = in;
    left = BytesUtils.readUnsignedVarInt(in);
  }

  @Override
  public int read() throws IOException {
    return fill() ? Byte.toUnsignedInt(plain.get()) : -1;
  }

  @Override
  public int read(byte[] into, int start, int length) throws IOException {
    if (!fill()) {
      return -1;
    }
    int count = Math.min(length, plain.remaining());
    plain.get(into, start, count);
    return count;
  }

  private boolean fill() throws IOException {
    if (plain.hasRemaining() || left <= 0) {
      return plain.hasRemaining();
    }
    packedEnd += in.readNBytes(packed, packedEnd, packed.length - packedEnd);
    int size = Math.min(left, FRAGMENT_BYTES);
    int end = endOf(size);
    packed[0] = (byte) (size | 0x80);
    packed[1] = (byte) (size >> 7 | 0x80);
    packed[2] = (byte) (size >> 14);
    plain.clear().limit(Snappy.uncompress(packed, 0, end, plain.array(), 0));
    System.arraycopy(packed, end, packed, HEADER_BYTES, packedEnd - end);
    packedEnd -= end - HEADER_BYTES;
    left -= size;
    return true;
  }

  /** Walks the tags that give so many bytes. */
  private int endOf(int size) throws IOException {
    int at = HEADER_BYTES;
    long given = 0;
    while (given < size && at < packedEnd) {
      int tag = Byte.toUnsignedInt(packed[at++]);
      int length = tag >> 2;
      switch (tag & 3) {
        case 0 -> {
          if (length >= LONG_LITERAL) {
            int bytes = length - LONG_LITERAL + 1;
            length = (int) HybridRuns.INTS.get(packed, at) & (bytes == 1 ? 0xFF : 0xFFFF);
            at += bytes;
          }
          at += length + 1;
          given += length + 1;
        }
        case 1 -> {
          at++;
          given += (length & 7) + 4;
        }
        default -> {
          at += (tag & 1) == 0 ? Short.BYTES : Integer.BYTES;
          given += length + 1;
        }
      }
    }
    if (given != size || at > packedEnd) {
      throw new IOException("a large page is damaged, or not packed in Snappy's usual parts");
    }
    return at;
  }
}
