package io.tidemark.types;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.ByteArrayOutputStream;
import java.util.Arrays;
import java.util.HexFormat;

/** The escapes in JSON's strings. */
final class JsonStrings {
  static final String ESCAPES = "\"\\/bfnrt";
  static final String ESCAPED = "\"\\/\b\f\n\r\t";

  /** The length of a backslash, a {@code u} and four digits. */
  static final int UNIT_BYTES = 6;

  private JsonStrings() {}

  static boolean hasEscapes(byte[] text, int from, int to) {
    for (int at = from; at < to; at++) {
      if (text[at] == '\\') {
        return true;
      }
    }
    return false;
  }

  /** Returns the UTF-8 that the inside of a valid string stands for. */
  static byte[] unescape(byte[] text, int from, int to) {
    if (!hasEscapes(text, from, to)) {
      return Arrays.copyOfRange(text, from, to);
    }
    ByteArrayOutputStream out = new ByteArrayOutputStream(to - from);
    for (int at = from; at < to; ) {
      if (text[at] != '\\') {
        out.write(text[at++]);
      } else if (text[at + 1] != 'u') {
        out.write(ESCAPED.charAt(ESCAPES.indexOf(text[at + 1])));
        at += 2;
      } else {
        int point = unitAt(text, at);
        at += UNIT_BYTES;
        if (Character.isHighSurrogate((char) point)) {
          point = Character.toCodePoint((char) point, (char) unitAt(text, at));
          at += UNIT_BYTES;
        }
        out.writeBytes(Character.toString(point).getBytes(UTF_8));
      }
    }
    return out.toByteArray();
  }

  /** Returns the number in the four digits of an escape, or -1 if they are no digits. */
  static int unitAt(byte[] text, int backslash) {
    int unit = 0;
    for (int at = backslash + 2; at < backslash + UNIT_BYTES; at++) {
      if (!HexFormat.isHexDigit(text[at])) {
        return -1;
      }
      unit = unit << 4 | HexFormat.fromHexDigit(text[at]);
    }
    return unit;
  }
}
