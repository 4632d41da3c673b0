package io.tidemark.consensus.log;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * The framing of the log's file. A block is its body's length, the format's version, the body's
 * checksum, a checksum of those three, and the body.
 */
final class Blocks {
  /**
   * The blocks up to the first bad one.
   *
   * @param damaged whether a good block follows a bad one. Each block is synced before the next is
   *     written, so a power cut can tear only the last.
   */
  record Scan(List<byte[]> bodies, boolean damaged) {}

  private static final int VERSION = 1;
  private static final int VERSION_AT = 4;
  private static final int BODY_CHECKSUM_AT = 8;
  private static final int HEADER_CHECKSUM_AT = 12;
  private static final int HEADER_BYTES = 16;

  private Blocks() {}

  static byte[] frame(byte[] body) {
    ByteBuffer block = ByteBuffer.allocate(HEADER_BYTES + body.length);
    block.putInt(body.length).putInt(VERSION).putInt(checksum(body, 0, body.length));
    return block.putInt(checksum(block.array(), 0, HEADER_CHECKSUM_AT)).put(body).array();
  }

  static Scan scan(byte[] file) {
    List<byte[]> bodies = new ArrayList<>();
    int start = 0;
    for (byte[] body = bodyAt(file, start); body != null; body = bodyAt(file, start)) {
      bodies.add(body);
      start += HEADER_BYTES + body.length;
    }
    return new Scan(
        bodies, IntStream.range(start, file.length).anyMatch(later -> bodyAt(file, later) != null));
  }

  private static byte @Nullable [] bodyAt(byte[] file, int start) {
    ByteBuffer bytes = ByteBuffer.wrap(file);
    int bodyStart = start + HEADER_BYTES;
    if (bodyStart > file.length
        || bytes.getInt(start + HEADER_CHECKSUM_AT) != checksum(file, start, HEADER_CHECKSUM_AT)) {
      return null;
    }
    int length = bytes.getInt(start);
    if (length < 0
        || length > file.length - bodyStart
        || bytes.getInt(start + BODY_CHECKSUM_AT) != checksum(file, bodyStart, length)) {
      return null;
    }
    int version = bytes.getInt(start + VERSION_AT);
    if (version != VERSION) {
      throw new IllegalStateException(
          "the coordinators' log has format "
              + version
              + ", and this version reads only format "
              + VERSION);
    }
    return Arrays.copyOfRange(file, bodyStart, bodyStart + length);
  }

  private static int checksum(byte[] bytes, int start, int length) {
    var checksum = new CRC32C();
    checksum.update(bytes, start, length);
    return (int) checksum.getValue();
  }
}
