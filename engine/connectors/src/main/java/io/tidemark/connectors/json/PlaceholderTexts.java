package io.tidemark.connectors.json;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tidemark.connectors.decoding.BinaryText;
import io.tidemark.types.BytesVector;
import io.tidemark.types.Json;
import io.tidemark.types.ObjectVector;
import io.tidemark.types.SqlType;
import io.tidemark.types.Vector;
import io.tidemark.types.text.TextFormat;
import java.time.LocalDate;
import java.util.Arrays;
import java.util.Base64;
import java.util.HexFormat;
import java.util.List;
import java.util.UUID;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;

/**
 * Knows the values that Debezium sends for a large one that an update has left as it was. They are
 * found in a field's text, since its column may change or refuse them.
 */
public final class PlaceholderTexts {
  private static final String TEXT = BinaryText.PLACEHOLDER;
  private static final byte[] BYTES = TEXT.getBytes(UTF_8);
  private static final String HEX = HexFormat.of().formatHex(BYTES);

  /** The text, and its bytes in each spelling. */
  private static final List<String> STRINGS =
      List.of(TEXT, "\\x" + HEX, HEX, Base64.getEncoder().encodeToString(BYTES));

  /** The one element of an unchanged array of UUIDs. */
  private static final String AS_UUID = UUID.nameUUIDFromBytes(BYTES).toString();

  private static final int MAX_BYTES = 2048;
  private static final String PUNCTUATION = "[{\"\\ \n\r\t";

  /** How each form begins, after any punctuation. */
  private static final List<byte[]> STARTS =
      Stream.of("__deb", "x5f5f", "5f5f", "X19k", "95", dayOf(BYTES[0]), AS_UUID.substring(0, 8))
          .map(start -> start.getBytes(UTF_8))
          .toList();

  private PlaceholderTexts() {}

  /** Returns whether a string's content, or a value's JSON, is a placeholder. */
  public static boolean matches(byte[] bytes, int from, int end) {
    if (end - from < BYTES.length || end - from > MAX_BYTES) {
      return false;
    }
    int at = from;
    while (at < end && PUNCTUATION.indexOf(bytes[at]) >= 0) {
      at++;
    }
    for (byte[] start : STARTS) {
      if (Arrays.equals(start, 0, start.length, bytes, at, Math.min(end, at + start.length))) {
        String text = new String(bytes, from, end - from, UTF_8);
        return STRINGS.contains(text) || matches(new JsonValue(bytes, from, end).tree());
      }
    }
    return false;
  }

  private static boolean matches(JsonNode value) {
    if (value.isString()) {
      byte[] text = value.asString().getBytes(UTF_8);
      return matches(text, 0, text.length);
    } else if (value.isObject()) {
      return value.size() == 1 && value.path(TEXT).asString("").equals(TEXT);
    } else if (value.size() == 1) {
      return value.get(0).asString("").equals(AS_UUID) || matches(value.get(0));
    }
    return value.size() == BYTES.length
        && IntStream.range(0, BYTES.length).allMatch(i -> isByte(value.get(i), BYTES[i]));
  }

  /**
   * Returns whether a value could be read as a placeholder, in a format that does not spell it as
   * JSON. Any array of a placeholder's length counts, since numbers have many spellings.
   */
  public static boolean mayMatch(SqlType type, Vector values, int row) {
    SqlType element = type.element();
    if (values.isNull(row)) {
      return false;
    } else if (element != null) {
      Vector items = (Vector) ((ObjectVector) values).values[row];
      if (items.size != 1) {
        return items.size == BYTES.length;
      }
      String only = TextFormat.format(element, items, 0);
      return only != null && (only.contains(AS_UUID) || mayMatch(element, items, 0));
    } else if (values instanceof ObjectVector objects && objects.values[row] instanceof Json json) {
      return matches(json.bytes, json.from, json.to);
    }
    return values instanceof BytesVector texts
        && matches(texts.data, texts.starts[row], texts.starts[row] + texts.lengths[row]);
  }

  /** An array of dates has the numbers of an array of integers, which were spelled as days. */
  private static boolean isByte(JsonNode element, byte expected) {
    return element.asDouble(0) == expected || element.asString("").equals(dayOf(expected));
  }

  private static String dayOf(byte count) {
    return LocalDate.ofEpochDay(count).toString();
  }
}
