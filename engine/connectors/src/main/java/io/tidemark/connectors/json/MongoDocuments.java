package io.tidemark.connectors.json;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tidemark.connectors.decoding.DecodingRules;
import io.tidemark.plan.source.IdType;
import io.tidemark.types.Column;
import io.tidemark.types.JsonParser;
import io.tidemark.types.SqlType;
import io.tidemark.types.Utf8;
import java.nio.ByteBuffer;
import java.time.Instant;
import java.util.Base64;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.StringJoiner;
import java.util.UUID;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.node.StringNode;

/**
 * Rewrites what Debezium's connector for MongoDB sends as plain JSON. It puts each document, and
 * the document's {@code _id} as the key's {@code id}, in a string of MongoDB's Extended JSON.
 */
final class MongoDocuments {
  static final String ID = "_id";
  static final String KEY_FIELD = "id";
  static final String WHY_MISSING =
      "MongoDB's document has been deleted since, or Debezium's capture.mode is not change_streams_update_full";
  private static final int UUID_SUBTYPE = 4;
  private static final int UUID_BYTES = 16;

  /** A string, or else a double that is not finite, which Debezium writes as a bare word. */
  private static final Pattern NOT_FINITE =
      Pattern.compile("\"(?:[^\"\\\\]++|\\\\.)*+\"?|(NaN|-?Infinity)");

  private final List<Column> columns;
  private final ColumnNames names;
  private final DecodingRules rules;

  /** Whether the source calls its key as the record's key does, and not as the document does. */
  private final boolean renamesId;

  private IdType idType = IdType.NONE;

  MongoDocuments(List<Column> columns, DecodingRules rules) {
    this.columns = columns;
    this.rules = rules;
    names = new ColumnNames(columns, rules);
    renamesId = isKey(KEY_FIELD) && !isKey(ID);
  }

  /** Returns the type of the last id that was read since {@link #forgetId}, if it is a key. */
  IdType idType() {
    return idType;
  }

  /**
   * Returns the type of a flattened document's id. The record's key has it as "id", and only a
   * number can still be told from the rest.
   */
  IdType idTypeOfFlattened(JsonValue event) {
    JsonValue.Envelope members = renamesId ? event.envelope() : null;
    JsonValue.Envelope row = members == null ? null : members.unwrapped();
    return row == null || row.field(ID).isNull() || !row.field(KEY_FIELD).isNull()
        ? idType
        : typeOfId(row.field(ID));
  }

  void forgetId() {
    idType = IdType.NONE;
  }

  private boolean isKey(String field) {
    int column = names.find(field).column();
    return column >= 0 && rules.keyColumns().contains(columns.get(column).name());
  }

  private SqlType typeOf(String field) {
    int column = names.find(field).column();
    return column < 0 ? SqlType.TEXT : columns.get(column).type();
  }

  /** Returns the row of a document in a string. Any other value is returned as it is. */
  JsonValue rowOf(JsonValue value) throws UnreadableEvent {
    if (!value.startsWith('"')) {
      return value;
    }
    StringJoiner row = new StringJoiner(",", "{", "}");
    boolean isObject =
        Utf8.isValid(value.bytes, value.from, value.end)
            && extendedJsonIn(value).forEachField((name, field) -> addField(name, field, row));
    if (!isObject) {
      throw new UnreadableEvent("the change event's row is a string that holds no JSON object");
    }
    return jsonOf(row.toString());
  }

  private void addField(String name, JsonValue value, StringJoiner row) throws UnreadableEvent {
    boolean isId = name.equals(ID);
    // A tombstone does not show whether the quotes in its "id" are MongoDB's or part of a text.
    if (renamesId && (isId ? value.startsWith('"') : isKey(name))) {
      throw new UnreadableEvent(
          "the document's _id is a string, or it has an id too: name the primary key's column _id");
    } else if (renamesId && isId) {
      row.add(quoted(KEY_FIELD) + ":" + forId(value, typeOf(KEY_FIELD)));
    }
    row.add(
        quoted(name) + ":" + (isId ? forId(value, typeOf(name)) : forColumn(value, typeOf(name))));
  }

  /** Returns a key of MongoDB's as an object with the source's key. Returns null for any other. */
  @Nullable JsonValue keyOf(JsonValue key, boolean primary) throws UnreadableEvent {
    if (!rules.rejectsAmbiguous() || !(renamesId ? rules.debezium() : isKey(ID))) {
      return null;
    }
    Map<String, JsonValue> fields = fewFieldsOf(key);
    JsonValue field = fields.size() == 1 ? fields.get(KEY_FIELD) : null;
    if (field != null && primary && !rules.debezium() && !isKey(KEY_FIELD)) {
      // Flattening has made the id a plain value.
      idType = typeOfId(field);
      return jsonOf("{" + quoted(ID) + ":" + field.asWritten() + "}");
    } else if (field == null || !rules.debezium() || !field.startsWith('"')) {
      return null;
    }
    String name = renamesId ? KEY_FIELD : ID;
    SqlType type = typeOf(name);
    JsonValue id = renamesId ? jsonOf(field.text()) : extendedJsonIn(field);
    boolean isMongos =
        renamesId
            ? (isInteger(type) && id.isNumber()) || unwrapped(id, type) != null
            : id.isWellFormed();
    return isMongos ? jsonOf("{" + quoted(name) + ":" + forId(id, type) + "}") : null;
  }

  private static boolean isInteger(SqlType type) {
    return switch (type.kind()) {
      case SMALLINT, INTEGER, BIGINT -> true;
      default -> false;
    };
  }

  /** In a column of JSON, an id keeps the name of its type if it would otherwise be a string. */
  private String forId(JsonValue id, SqlType column) throws UnreadableEvent {
    idType = renamesId || isKey(ID) ? typeOfId(id) : IdType.NONE;
    String scalar = ValueParser.takesJson(column) ? unwrapped(id, column) : null;
    if (scalar == null || !scalar.startsWith("\"")) {
      return forColumn(id, column);
    }
    return quoted("{" + quoted(wrapperOf(id)) + ":" + scalar + "}");
  }

  /** Only "$binary" can have a second field, which is "$type". */
  private static String wrapperOf(JsonValue value) {
    return fewFieldsOf(value).keySet().stream().min(String::compareTo).orElse("");
  }

  private static IdType typeOfId(JsonValue id) {
    return switch (wrapperOf(id)) {
      case "$oid" -> IdType.OBJECT_ID;
      case "$symbol" -> IdType.STRING;
      case "$numberInt", "$numberLong", "$numberDouble", "$numberDecimal" -> IdType.NUMBER;
      case "$binary", "$uuid" -> IdType.BINARY;
      case "$date" -> IdType.DATE;
      default -> id.startsWith('"') ? IdType.STRING : id.isNumber() ? IdType.NUMBER : IdType.OTHER;
    };
  }

  /** A change event has the JSON for a json or jsonb column in a string. */
  private static String forColumn(JsonValue value, SqlType column) throws UnreadableEvent {
    SqlType element = column.element();
    if (element != null && value.startsWith('[')) {
      StringJoiner array = new StringJoiner(",", "[", "]");
      value.forEachElement((_, item) -> array.add(forColumn(item, element)));
      return array.toString();
    }
    String plain = plain(value, column, 0);
    return element == null && ValueParser.takesJson(column) && !value.isNull()
        ? quoted(plain)
        : plain;
  }

  private static String plain(JsonValue value, SqlType column, int depth) throws UnreadableEvent {
    if (depth > JsonParser.MAX_DEPTH) {
      throw new UnreadableEvent("the document nests over " + JsonParser.MAX_DEPTH + " deep");
    }
    boolean isObject = value.startsWith('{');
    if (!isObject && !value.startsWith('[')) {
      return new String(value.copy(), UTF_8);
    }
    String scalar = unwrapped(value, column);
    if (scalar != null) {
      return scalar;
    }
    StringBuilder parts = new StringBuilder();
    JsonValue.Visitor<UnreadableEvent> add =
        (name, part) ->
            parts
                .append(parts.isEmpty() ? "" : ",")
                .append(isObject ? quoted(name) + ":" : "")
                .append(plain(part, SqlType.TEXT, depth + 1));
    if (isObject) {
      value.forEachField(add);
      return "{" + parts + "}";
    }
    value.forEachElement(add);
    return "[" + parts + "]";
  }

  /** Returns the JSON of the scalar that an object such as {"$oid": …} stands for, or else null. */
  private static @Nullable String unwrapped(JsonValue value, SqlType column)
      throws UnreadableEvent {
    Map<String, JsonValue> fields = fewFieldsOf(value);
    JsonValue oldSubtype = fields.containsKey("$binary") ? fields.remove("$type") : null;
    if (fields.size() != 1) {
      return null;
    }
    String type = fields.keySet().iterator().next();
    JsonValue inner = fields.values().iterator().next();
    try {
      return switch (type) {
        case "$oid", "$symbol", "$uuid" -> quoted(inner.text());
        case "$numberInt", "$numberLong", "$numberDouble", "$numberDecimal" ->
            jsonOf(inner.text()).isNumber() ? inner.text() : quoted(inner.text());
        case "$date" -> quoted(inner.startsWith('"') ? inner.text() : timeOf(inner));
        case "$binary" -> {
          Map<String, JsonValue> parts = fewFieldsOf(inner);
          yield quoted(
              bytesOf(
                  parts.getOrDefault("base64", inner),
                  oldSubtype != null ? oldSubtype : parts.getOrDefault("subType", JsonValue.NULL),
                  column));
        }
        default -> null;
      };
    } catch (IllegalArgumentException _) {
      throw new UnreadableEvent("the document has a malformed " + type);
    }
  }

  private static String timeOf(JsonValue millis) {
    String count = fewFieldsOf(millis).getOrDefault("$numberLong", millis).text();
    return Instant.ofEpochMilli(Long.parseLong(count)).toString().replace("+", "");
  }

  private static String bytesOf(JsonValue base64, JsonValue subtype, SqlType column) {
    byte[] bytes = Base64.getDecoder().decode(base64.text());
    if (HexFormat.fromHexDigits(subtype.text()) == UUID_SUBTYPE
        && bytes.length == UUID_BYTES
        && column.kind() != SqlType.Kind.BYTEA) {
      ByteBuffer halves = ByteBuffer.wrap(bytes);
      return new UUID(halves.getLong(), halves.getLong()).toString();
    }
    return "\\x" + HexFormat.of().formatHex(bytes);
  }

  /** Returns up to three fields of an object, which is more than any wrapper of a scalar has. */
  private static Map<String, JsonValue> fewFieldsOf(JsonValue value) {
    Map<String, JsonValue> fields = new HashMap<>();
    boolean isObject =
        value.forEachField((name, field) -> {
          if (fields.size() < 3) {
            fields.put(name, field);
          }
        });
    return isObject ? fields : Map.of();
  }

  private static JsonValue extendedJsonIn(JsonValue string) {
    String text = string.text();
    return jsonOf(
        text.contains("NaN") || text.contains("Infinity")
            ? NOT_FINITE
                .matcher(text)
                .replaceAll(found ->
                    Matcher.quoteReplacement(
                        found.group(1) == null
                            ? found.group()
                            : "{\"$numberDouble\":" + quoted(found.group()) + "}"))
            : text);
  }

  private static JsonValue jsonOf(String text) {
    byte[] bytes = text.getBytes(UTF_8);
    return new JsonValue(bytes, 0, bytes.length);
  }

  private static String quoted(String text) {
    return StringNode.valueOf(text).toString();
  }
}
