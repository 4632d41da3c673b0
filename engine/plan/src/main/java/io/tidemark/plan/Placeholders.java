package io.tidemark.plan;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tidemark.types.BytesVector;
import io.tidemark.types.Json;
import io.tidemark.types.LongVector;
import io.tidemark.types.ObjectVector;
import io.tidemark.types.Vector;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.UUID;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** The values that Debezium sends for a large one that an update has left as it was. */
public final class Placeholders {
  private static final String UNCHANGED = "__debezium_unavailable_value";
  private static final byte[] BYTES = UNCHANGED.getBytes(UTF_8);

  /** The one element of an unchanged array of UUIDs. */
  private static final byte[] AS_UUID =
      HexFormat.of().parseHex(UUID.nameUUIDFromBytes(BYTES).toString().replace("-", ""));

  /** What stands for an unchanged text, bytea or JSON, and for an array or a map of them. */
  private static final List<byte[]> FORMS =
      Stream.of(
              UNCHANGED,
              "\\x" + HexFormat.of().formatHex(UNCHANGED.getBytes(UTF_8)),
              "\"%s\"".formatted(UNCHANGED),
              "{\"%1$s\": \"%1$s\"}".formatted(UNCHANGED),
              "[\"%s\"]".formatted(UNCHANGED),
              Arrays.toString(UNCHANGED.getBytes(UTF_8)).replace(" ", ""),
              "{\"%1$s\":\"%1$s\"}".formatted(UNCHANGED))
          .map(text -> text.getBytes(UTF_8))
          .toList();

  private Placeholders() {}

  /** Returns whether a source's events may hold placeholders. */
  public static boolean occurIn(Relation.Source source) {
    return "debezium".equals(source.options().get("envelope"));
  }

  /** Returns the reason for rejecting an event whose placeholder stands for no known value. */
  public static String whyIncomplete(String column) {
    return "column \"%s\": Debezium left out a value that the source never had: set the table's REPLICA IDENTITY to FULL"
        .formatted(column);
  }

  /** Returns whether a text is the placeholder itself. */
  public static boolean isText(byte[] utf8) {
    return Arrays.equals(utf8, BYTES);
  }

  /** Returns whether the value in a row is a placeholder. */
  public static boolean standsAt(Vector column, int row) {
    if (column.isNull(row)) {
      return false;
    } else if (column instanceof BytesVector texts) {
      return isForm(texts.data, texts.starts[row], texts.starts[row] + texts.lengths[row]);
    }
    return column instanceof ObjectVector objects
        && switch (objects.values[row]) {
          case Json json -> isForm(json.bytes, json.from, json.to);
          case LongVector numbers ->
              numbers.size == BYTES.length
                  && IntStream.range(0, BYTES.length).allMatch(i -> numbers.values[i] == BYTES[i]);
          case BytesVector array when array.size == 1 && !array.isNull(0) ->
              standsAt(array, 0) || Arrays.equals(array.bytes(0), AS_UUID);
          case Vector array -> array.size == 1 && standsAt(array, 0);
          default -> false;
        };
  }

  private static boolean isForm(byte[] bytes, int from, int to) {
    for (byte[] text : FORMS) {
      if (text.length == to - from && Arrays.equals(text, 0, text.length, bytes, from, to)) {
        return true;
      }
    }
    return false;
  }
}
