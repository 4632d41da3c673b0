package io.tidemark.types.text;

import io.tidemark.types.BytesVector;
import io.tidemark.types.SqlException;
import io.tidemark.types.SqlState;
import io.tidemark.types.SqlType;
import java.nio.ByteBuffer;
import java.util.HexFormat;
import java.util.UUID;

/** UUIDs and bytea as text. */
final class BinaryText {
  private static final int UUID_BYTES = 16;

  private BinaryText() {}

  static void parseUuid(byte[] text, int from, int to, BytesVector into) {
    boolean braced = to - from > 2 && text[from] == '{' && text[to - 1] == '}';
    int at = braced ? from + 1 : from;
    int end = braced ? to - 1 : to;
    into.reserveBytes(UUID_BYTES);
    int length = 0;
    for (; length < UUID_BYTES && isHexPair(text, at, end); length++) {
      into.data[into.used + length] = hexPair(text, at);
      at += 2;
      if (length % 2 == 1 && length < UUID_BYTES - 1 && at < end && text[at] == '-') {
        at++;
      }
    }
    if (length < UUID_BYTES || at != end) {
      throw TextFormat.invalid(
          SqlState.INVALID_TEXT_REPRESENTATION, SqlType.UUID, TextFormat.string(text, from, to));
    }
    into.addWritten(UUID_BYTES);
  }

  static String formatUuid(byte[] bytes) {
    ByteBuffer halves = ByteBuffer.wrap(bytes);
    return new UUID(halves.getLong(), halves.getLong()).toString();
  }

  static void parseBytea(byte[] text, int from, int to, BytesVector into) {
    into.reserveBytes(to - from);
    boolean hex = to - from >= 2 && text[from] == '\\' && text[from + 1] == 'x';
    int end = hex ? readHex(text, from + 2, to, into) : readEscaped(text, from, to, into);
    into.addWritten(end - into.used);
  }

  static String formatBytea(byte[] bytes) {
    return "\\x" + HexFormat.of().formatHex(bytes);
  }

  private static int readHex(byte[] text, int from, int to, BytesVector into) {
    int end = into.used;
    int at = from;
    while (at < to) {
      if (isHexPair(text, at, to)) {
        into.data[end++] = hexPair(text, at);
        at += 2;
      } else if (!Character.isWhitespace(text[at++])) {
        throw new SqlException(SqlState.INVALID_PARAMETER_VALUE, "invalid hexadecimal data");
      }
    }
    return end;
  }

  private static int readEscaped(byte[] text, int from, int to, BytesVector into) {
    int end = into.used;
    int at = from;
    while (at < to) {
      if (text[at] != '\\' || (at + 1 < to && text[at + 1] == '\\')) {
        into.data[end++] = text[at];
        at += text[at] == '\\' ? 2 : 1;
        continue;
      }
      String octal = TextFormat.string(text, at + 1, Math.min(at + 4, to));
      if (!octal.matches("[0-3][0-7][0-7]")) {
        throw new SqlException(
            SqlState.INVALID_TEXT_REPRESENTATION, "invalid input syntax for type bytea");
      }
      into.data[end++] = (byte) Integer.parseInt(octal, 8);
      at += 4;
    }
    return end;
  }

  private static boolean isHexPair(byte[] text, int at, int to) {
    return at + 1 < to && HexFormat.isHexDigit(text[at]) && HexFormat.isHexDigit(text[at + 1]);
  }

  private static byte hexPair(byte[] text, int at) {
    return (byte) (HexFormat.fromHexDigit(text[at]) << 4 | HexFormat.fromHexDigit(text[at + 1]));
  }
}
