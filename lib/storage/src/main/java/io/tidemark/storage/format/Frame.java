package io.tidemark.storage.format;

import io.tidemark.runtime.Disk;
import io.tidemark.storage.StorageFailure;
import java.nio.ByteBuffer;
import java.util.zip.CRC32C;

/**
 * The unit of checksums and of format versions, in every file and message.
 *
 * <pre>
 * length: 4 | CRC32C of what follows: 4 | kind: 1 | version: 1 | body
 * </pre>
 */
public enum Frame {
  DELTA('D', 3),
  LOG_RECORD('L', 1),
  BLOCK('B', 1),
  DIRECTORY('S', 2),
  /** That of a segment's later file. */
  LATER_DIRECTORY('S', 3),
  TRAILER('E', 1),
  MANIFEST('M', 2),
  TRANSFER('T', 2);

  static final int PREFIX_BYTES = Long.BYTES;
  public static final int HEADER_BYTES = PREFIX_BYTES + 2;

  private static final int UNCHECKED_BYTES = 4 << 20;
  private static final int CHECK_BYTES = 256 << 10;

  private final byte kind;
  private final byte version;

  Frame(char kind, int version) {
    this.kind = (byte) kind;
    this.version = (byte) version;
  }

  /** Starts a frame, and returns where. */
  public int begin(Output out) {
    int start = out.size;
    out.reserve(HEADER_BYTES);
    out.data[start + PREFIX_BYTES] = kind;
    out.data[start + PREFIX_BYTES + 1] = version;
    out.size += HEADER_BYTES;
    return start;
  }

  public static void end(Output out, int start) {
    NativeWords.write(out.data, start, prefix(out.data, start, out.size));
  }

  /**
   * Returns the body of one whole frame.
   *
   * @throws StorageFailure if it is damaged
   * @throws UnknownFormat if it is sound, but from a later version of Tidemark
   */
  public Input open(byte[] frame) {
    return open(frame, 0, frame.length);
  }

  /** As {@link #open(byte[])}, for a frame within an array. */
  public Input open(byte[] data, int start, int end) {
    if (!isSound(data, start, end) || data[start + PREFIX_BYTES] != kind) {
      throw new StorageFailure("a %s frame fails its checksum".formatted(this), null);
    }
    if (data[start + PREFIX_BYTES + 1] != version) {
      throw new UnknownFormat(this, data[start + PREFIX_BYTES + 1], version);
    }
    return new Input(data, start + HEADER_BYTES, end);
  }

  /** Checks a frame of any kind, and tells whether it is of this one. */
  public boolean isKindOf(byte[] frame) {
    if (!isSound(frame, 0, frame.length)) {
      throw new StorageFailure("a frame fails its checksum", null);
    }
    return frame[PREFIX_BYTES] == kind;
  }

  /** Tells whether a frame says that it has this version, which means nothing if it is damaged. */
  public boolean isVersionOf(byte[] frame) {
    return frame.length >= HEADER_BYTES && frame[PREFIX_BYTES + 1] == version;
  }

  /** Returns the length of the frame that starts here, which means nothing if it is damaged. */
  public static int length(byte[] data, int start) {
    return (int) NativeWords.read(data, start);
  }

  /**
   * Checks a long frame where it lies. Its length may be damaged, and room for that much could be
   * more than the heap has.
   *
   * @throws StorageFailure if it is long and damaged
   */
  public static void checkIfLong(Disk.File file, long start, int length) {
    if (length <= UNCHECKED_BYTES) {
      return;
    }
    ByteBuffer buffer = ByteBuffer.allocate(CHECK_BYTES);
    file.read(start, buffer.limit(PREFIX_BYTES));
    long prefix = NativeWords.read(buffer.array(), 0);
    CRC32C checksum = new CRC32C();
    for (long at = PREFIX_BYTES; at < length; at += CHECK_BYTES) {
      int bytes = (int) Math.min(CHECK_BYTES, length - at);
      file.read(start + at, buffer.clear().limit(bytes));
      checksum.update(buffer.array(), 0, bytes);
    }
    if (prefix != prefix(checksum, length)) {
      throw new StorageFailure("a frame fails its checksum", null);
    }
  }

  private static boolean isSound(byte[] data, int start, int end) {
    return end - start >= HEADER_BYTES && NativeWords.read(data, start) == prefix(data, start, end);
  }

  private static long prefix(byte[] data, int start, int end) {
    CRC32C checksum = new CRC32C();
    checksum.update(data, start + PREFIX_BYTES, end - start - PREFIX_BYTES);
    return prefix(checksum, end - start);
  }

  private static long prefix(CRC32C checksum, int length) {
    return checksum.getValue() << Integer.SIZE | length;
  }
}
