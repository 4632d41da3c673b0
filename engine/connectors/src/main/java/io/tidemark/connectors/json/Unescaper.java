package io.tidemark.connectors.json;

import static io.tidemark.connectors.json.Tokens.DECLINED;

import java.nio.ByteBuffer;
import java.nio.CharBuffer;
import java.nio.charset.CharsetEncoder;
import java.nio.charset.StandardCharsets;
import java.util.HexFormat;

/** Turns the inside of a JSON string, whose escapes are well formed, into UTF-8. */
final class Unescaper {
  private static final int UNIT_BYTES = "\\u0000".length();

  private final CharsetEncoder encoder = StandardCharsets.UTF_8.newEncoder();
  private final CharBuffer units = CharBuffer.allocate(2);
  private ByteBuffer text = ByteBuffer.allocate(0);

  byte[] text() {
    return text.array();
  }

  /** Returns the text's length. It declines NUL and half of a surrogate pair. */
  int unescape(byte[] bytes, int from, int end) {
    if (text.capacity() < end - from) {
      text = ByteBuffer.allocate(end - from);
    }
    text.clear();
    int at = from;
    while (at < end && at != DECLINED) {
      if (bytes[at] != '\\') {
        text.put(bytes[at++]);
      } else if (bytes[at + 1] == 'u') {
        at = putUnits(bytes, at, end);
      } else {
        text.put((byte) "\"\\/\b\f\n\r\t".charAt(Tokens.ESCAPES.indexOf(bytes[at + 1])));
        at += 2;
      }
    }
    return at == DECLINED ? DECLINED : text.position();
  }

  private int putUnits(byte[] bytes, int from, int end) {
    char first = unitAt(bytes, from);
    int at = from + UNIT_BYTES;
    units.clear().put(first);
    if (Character.isHighSurrogate(first) && at < end && bytes[at] == '\\' && bytes[at + 1] == 'u') {
      units.put(unitAt(bytes, at));
      at += UNIT_BYTES;
    }
    return first == 0 || encoder.reset().encode(units.flip(), text, true).isError() ? DECLINED : at;
  }

  private static char unitAt(byte[] bytes, int at) {
    int unit = 0;
    for (int i = at + 2; i < at + UNIT_BYTES; i++) {
      unit = unit << 4 | HexFormat.fromHexDigit(bytes[i]);
    }
    return (char) unit;
  }
}
