package io.tidemark.storage.format;

import io.tidemark.storage.StorageFailure;
import java.util.zip.CRC32C;

/**
 * The unit of checksums and of format versions, in every file and message.
 *
 * <pre>
 * length: 4 | CRC32C of what follows: 4 | kind: 1 | version: 1 | body
 * </pre>
 */
public enum Frame {
  DELTA('D', 1),
  LOG_RECORD('L', 1),
  SEGMENT('S', 1),
  MANIFEST('M', 1),
  TRANSFER('T', 1);

  static final int PREFIX_BYTES = Long.BYTES;
  private static final int HEADER_BYTES = PREFIX_BYTES + 2;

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
    Words.write(out.data, start, prefix(out.data, start, out.size));
  }

  /**
   * Returns the body of one whole frame.
   *
   * @throws StorageFailure if it is damaged
   * @throws UnknownFormat if it is sound, but from a later version of Tidemark
   */
  public Input open(byte[] frame) {
    if (frame.length < HEADER_BYTES
        || Words.read(frame, 0) != prefix(frame, 0, frame.length)
        || frame[PREFIX_BYTES] != kind) {
      throw new StorageFailure("a %s frame fails its checksum".formatted(this), null);
    }
    if (frame[PREFIX_BYTES + 1] != version) {
      throw new UnknownFormat(this, frame[PREFIX_BYTES + 1], version);
    }
    return new Input(frame, HEADER_BYTES, frame.length);
  }

  /** Returns the length of the frame that starts here, which means nothing if it is damaged. */
  static int length(byte[] data, int start) {
    return (int) Words.read(data, start);
  }

  private static long prefix(byte[] data, int start, int end) {
    CRC32C checksum = new CRC32C();
    checksum.update(data, start + PREFIX_BYTES, end - start - PREFIX_BYTES);
    return checksum.getValue() << Integer.SIZE | (end - start);
  }
}
