package io.tidemark.protocol;

import io.tidemark.runtime.ObjectStoreFailure;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.zip.CRC32C;
import net.jpountz.lz4.LZ4Factory;

/**
 * What a backup's objects consist of. A block is its two lengths, plain and packed, and then LZ4.
 */
public final class BackupBlocks {
  private static final LZ4Factory LZ4 = LZ4Factory.fastestInstance();
  private static final int HEADER_BYTES = 2 * Integer.BYTES;

  private BackupBlocks() {}

  public static byte[] pack(byte[] plain) {
    byte[] block = new byte[HEADER_BYTES + LZ4.fastCompressor().maxCompressedLength(plain.length)];
    int length = LZ4.fastCompressor().compress(plain, 0, plain.length, block, HEADER_BYTES);
    ByteBuffer.wrap(block).putInt(plain.length).putInt(length);
    return Arrays.copyOf(block, HEADER_BYTES + length);
  }

  static List<byte[]> unpack(String object, byte[] bytes, int offset, int length, int checksum) {
    check(object, bytes, offset, length, checksum);
    List<byte[]> blocks = new ArrayList<>();
    for (ByteBuffer in = ByteBuffer.wrap(bytes, offset, length); in.hasRemaining(); ) {
      byte[] plain = new byte[in.getInt()];
      int packed = in.getInt();
      LZ4.safeDecompressor().decompress(bytes, in.position(), packed, plain, 0);
      in.position(in.position() + packed);
      blocks.add(plain);
    }
    return blocks;
  }

  static void check(String object, byte[] bytes, int offset, int length, int checksum) {
    if (offset + length > bytes.length || checksum(bytes, offset, length) != checksum) {
      throw damaged(object);
    }
  }

  static int checksum(byte[] bytes, int offset, int length) {
    CRC32C crc = new CRC32C();
    crc.update(bytes, offset, length);
    return (int) crc.getValue();
  }

  static ObjectStoreFailure damaged(String object) {
    return ObjectStoreFailure.unreadable("the object %s is damaged".formatted(object));
  }
}
