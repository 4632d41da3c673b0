package io.tidemark.connectors.archive;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.util.Arrays;
import java.util.HexFormat;
import org.apache.parquet.schema.MessageType;
import org.apache.parquet.schema.MessageTypeParser;

/** The columns of an archive's files, and the notes in their footers. These are a stored format. */
final class RecordTable {
  static final MessageType SCHEMA =
      MessageTypeParser.parseMessageType(
          """
          message record {
            required int32 partition;
            required int64 offset;
            optional int64 timestamp (TIMESTAMP(MILLIS, true));
            optional binary key;
            optional binary value;
            required group headers (LIST) {
              repeated group list {
                required group element {
                  required binary key;
                  optional binary value;
                }
              }
            }
            optional boolean too_large;
          }
          """);

  static final int PARTITION = 0;
  static final int OFFSET = 1;
  static final int TIMESTAMP = 2;
  static final int KEY = 3;
  static final int VALUE = 4;
  static final int HEADER_KEY = 5;
  static final int HEADER_VALUE = 6;
  static final int TOO_LARGE = 7;

  /** Has the {@link FileSummary}. Another format needs another key. */
  static final String SUMMARY = "tidemark.archive.1";

  /** Has the seal: the length and the CRC-32C of all that follows the last group, as hex digits. */
  static final String SEAL = "tidemark.seal";

  /** The seal's value while its checksum is computed. */
  static final String BLANK_SEAL = "seal of the end:0000000000000000";

  private static final int DIGITS = 16;
  private static final byte[] SEAL_START =
      BLANK_SEAL.substring(0, BLANK_SEAL.length() - DIGITS).getBytes(UTF_8);

  private RecordTable() {}

  /** Fills in the seal of a file whose groups end at an index. */
  static void seal(byte[] file, int groupsEnd) {
    long seal =
        (long) (file.length - groupsEnd) << Integer.SIZE
            | Integer.toUnsignedLong(ArchiveStore.checksum(file, groupsEnd, file.length));
    byte[] digits = HexFormat.of().toHexDigits(seal).getBytes(UTF_8);
    System.arraycopy(digits, 0, file, sealIn(file), DIGITS);
  }

  /** Returns how many of a file's last bytes its seal covers, given at least its footer. */
  static int sealedBytes(byte[] end) throws IOException {
    return (int) (readSeal(end) >>> Integer.SIZE);
  }

  /** Checks the end of a file, which must have all that the seal covers, and blanks the seal. */
  static void unseal(byte[] end) throws IOException {
    int length = sealedBytes(end);
    int expected = (int) readSeal(end);
    int at = sealIn(end);
    Arrays.fill(end, at, at + DIGITS, (byte) '0');
    if (length <= 0
        || length > end.length
        || ArchiveStore.checksum(end, end.length - length, end.length) != expected) {
      throw new IOException("the checksum of its footer is wrong");
    }
  }

  private static long readSeal(byte[] end) throws IOException {
    int at = sealIn(end);
    String digits = at < 0 ? "" : new String(end, at, DIGITS, UTF_8);
    if (!digits.matches("[0-9a-f]{" + DIGITS + "}")) {
      throw new IOException("its footer has no checksum");
    }
    return HexFormat.fromHexDigitsToLong(digits);
  }

  /** Returns where the digits are, or -1. No record's bytes come after them. */
  private static int sealIn(byte[] end) {
    for (int at = end.length - DIGITS; at >= SEAL_START.length; at--) {
      if (Arrays.equals(end, at - SEAL_START.length, at, SEAL_START, 0, SEAL_START.length)) {
        return at;
      }
    }
    return -1;
  }
}
