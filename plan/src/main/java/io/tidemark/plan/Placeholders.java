package io.tidemark.plan;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tidemark.types.BytesVector;
import io.tidemark.types.Vector;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.stream.Stream;

/** The values that Debezium sends for a large one that an update has left as it was. */
public final class Placeholders {
  private static final String UNCHANGED = "__debezium_unavailable_value";

  /** What stands for an unchanged text or bytea, and for an array or a map of them. */
  private static final List<byte[]> FORMS =
      Stream.of(
              UNCHANGED,
              "\\x" + HexFormat.of().formatHex(UNCHANGED.getBytes(UTF_8)),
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

  /** Returns whether the value in a row is a placeholder. */
  public static boolean standsAt(Vector column, int row) {
    if (column instanceof BytesVector texts && !texts.isNull(row)) {
      int start = texts.starts[row];
      for (byte[] text : FORMS) {
        if (text.length == texts.lengths[row]
            && Arrays.equals(text, 0, text.length, texts.data, start, start + text.length)) {
          return true;
        }
      }
    }
    return false;
  }
}
