package io.tidemark.types.text;

import io.tidemark.types.SqlException;
import io.tidemark.types.SqlState;
import io.tidemark.types.SqlType;
import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.nio.charset.StandardCharsets;

/** Counts and checks characters in UTF-8 without decoding them. */
public final class Utf8 {
  private Utf8() {}

  /** Returns the position after this many characters, or {@code to} if there are fewer. */
  public static int advance(byte[] utf8, int from, int to, long characters) {
    int at = from;
    for (long left = characters; left > 0 && at < to; left--) {
      do {
        at++;
      } while (at < to && (utf8[at] & 0xc0) == 0x80);
    }
    return at;
  }

  /** Returns how many bytes of valid text the type keeps: only spaces may exceed its length. */
  static int checkedLength(SqlType type, byte[] utf8, int from, int to) {
    for (int i = from; i < to; i++) {
      if (utf8[i] <= 0) {
        validate(utf8, i, to);
        break;
      }
    }
    if (type.precision() == SqlType.ANY) {
      return to - from;
    }
    int end = advance(utf8, from, to, type.precision());
    for (int i = end; i < to; i++) {
      if (utf8[i] != ' ') {
        throw new SqlException(
            SqlState.STRING_DATA_RIGHT_TRUNCATION,
            "value too long for type " + TypeNames.declared(type));
      }
    }
    return end - from;
  }

  private static void validate(byte[] utf8, int from, int to) {
    boolean valid;
    try {
      valid =
          StandardCharsets.UTF_8
              .newDecoder()
              .decode(ByteBuffer.wrap(utf8, from, to - from))
              .chars()
              .allMatch(c -> c != 0);
    } catch (CharacterCodingException malformed) {
      valid = false;
    }
    if (!valid) {
      throw new SqlException(
          SqlState.CHARACTER_NOT_IN_REPERTOIRE, "invalid byte sequence for encoding \"UTF8\"");
    }
  }
}
