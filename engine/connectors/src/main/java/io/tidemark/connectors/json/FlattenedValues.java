package io.tidemark.connectors.json;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import io.tidemark.connectors.avro.AvroToJson;
import io.tidemark.connectors.decoding.BinaryText;
import io.tidemark.connectors.decoding.DecodingRules;
import io.tidemark.connectors.json.FlattenedUpdates.ChangeHeaders;
import io.tidemark.connectors.json.JsonValue.Envelope;
import io.tidemark.types.Column;
import io.tidemark.types.JsonParser;
import io.tidemark.types.SqlException;
import io.tidemark.types.SqlState;
import io.tidemark.types.SqlType;
import java.io.ByteArrayOutputStream;
import java.util.HexFormat;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Spells out the strings in which Debezium sends documents and bytes, in a flattened row with no
 * schema. A string that holds no such value stays as it is. So does a key, since rows are stored
 * under it.
 */
final class FlattenedValues {
  private final List<Column> columns;
  private final ColumnNames names;
  private final DecodingRules rules;
  private final boolean mayOccur;

  FlattenedValues(List<Column> columns, ColumnNames names, DecodingRules rules) {
    this.columns = columns;
    this.names = names;
    this.rules = rules;
    mayOccur = mayOccur(columns, rules);
  }

  /** Returns whether a source has a column for such strings. */
  static boolean mayOccur(List<Column> columns, DecodingRules rules) {
    return rules.isJson() && columns.stream().anyMatch(column -> isEncoded(column, rules));
  }

  private static boolean isEncoded(Column column, DecodingRules rules) {
    return !rules.keyColumns().contains(column.name())
        && switch (kindOf(column)) {
          case JSON, JSONB -> true;
          case BYTEA -> rules.binaryText() == BinaryText.UNKNOWN;
          default -> false;
        };
  }

  private static SqlType.Kind kindOf(Column column) {
    return requireNonNullElse(column.type().element(), column.type()).kind();
  }

  /** Returns the row with its values spelled out, or null if it is to be read as it stands. */
  @Nullable JsonValue spelled(
      byte[] bytes, int from, int end, ChangeHeaders headers, boolean wasCounted)
      throws UnreadableEvent {
    if (!mayOccur || (headers.equals(ChangeHeaders.NONE) && !mayHaveAddedField(bytes, from, end))) {
      return null;
    }
    JsonValue row = JsonValue.ofEvent(bytes, from, end);
    Envelope members = row.envelope();
    if (members == null
        || !FlattenedUpdates.showsOrigin(members, headers)
        || JsonDecoder.isMarkedAsDelete(bytes, from, end)) {
      return null;
    }
    // A string in one of MongoDB's documents is only a string.
    boolean opensJson = !FlattenedUpdates.mayBeDocument(members, headers);
    Copy copy = new Copy(row);
    row.forEachField((name, value) -> {
      int index = names.find(name).column();
      if (index < 0
          || !isEncoded(columns.get(index), rules)
          || PlaceholderTexts.matches(bytes, value.from, value.end)) {
        return;
      }
      Column column = columns.get(index);
      JsonValue.Visitor<UnreadableEvent> spell =
          (_, part) -> {
            if (part.startsWith('"') && kindOf(column) == SqlType.Kind.BYTEA) {
              copy.replace(part, bytesIn(part.text(), column, wasCounted));
            } else if (part.startsWith('"') && opensJson) {
              copy.replace(part, documentIn(part.text()));
            }
          };
      if (column.type().element() == null) {
        spell.visit(name, value);
      } else {
        value.forEachElement(spell);
      }
    });
    return copy.finish();
  }

  private static boolean mayHaveAddedField(byte[] bytes, int from, int end) {
    for (int at = from + 2; at < end; at++) {
      if (bytes[at] == '_' && bytes[at - 1] == '_' && bytes[at - 2] == '"') {
        return true;
      }
    }
    return false;
  }

  private static @Nullable String documentIn(String text) throws UnreadableEvent {
    byte[] bytes = text.getBytes(UTF_8);
    try {
      JsonParser.check(bytes, 0, bytes.length);
    } catch (SqlException e) {
      if (e.state() == SqlState.INVALID_TEXT_REPRESENTATION) {
        return null;
      }
      throw new UnreadableEvent("a string holds JSON that cannot be read: " + e.getMessage());
    }
    return text.strip().equals("null") ? AvroToJson.JSON_NULL : text;
  }

  private @Nullable String bytesIn(String text, Column column, boolean wasCounted)
      throws UnreadableEvent {
    if (BinaryText.isHex(text) && rules.rejectsAmbiguous() && !wasCounted) {
      throw new UnreadableEvent("column \"" + column.name() + "\": " + BinaryText.WHY_AMBIGUOUS);
    }
    return BinaryText.isHex(text) || !BinaryText.isWholeBase64(text)
        ? null
        : "\"\\\\x"
            + HexFormat.of().formatHex(requireNonNull(BinaryText.BASE64.decode(text)))
            + '"';
  }

  /** A row in which some values are replaced, from left to right. */
  private static final class Copy {
    private final ByteArrayOutputStream out = new ByteArrayOutputStream();
    private final JsonValue row;
    private int copied;

    Copy(JsonValue row) {
      this.row = row;
      copied = row.from;
    }

    void replace(JsonValue part, @Nullable String json) {
      if (json != null) {
        out.write(row.bytes, copied, part.from - copied);
        out.writeBytes(json.getBytes(UTF_8));
        copied = part.end;
      }
    }

    @Nullable JsonValue finish() {
      if (copied == row.from) {
        return null;
      }
      out.write(row.bytes, copied, row.end - copied);
      return new JsonValue(out.toByteArray(), 0, out.size());
    }
  }
}
