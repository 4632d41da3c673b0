package io.tidemark.dataflow.rejections;

import io.tidemark.plan.catalog.Relation;
import io.tidemark.plan.catalog.Upserts;
import io.tidemark.types.Column;
import io.tidemark.types.SqlException;
import io.tidemark.types.SqlType;
import io.tidemark.types.TypeNames;
import io.tidemark.types.Vector;
import io.tidemark.types.text.TextFormat;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Tells by its reason that a stored rejected event is not a source's own. Release 0.1.0 kept those
 * of a dropped source, under nothing but its name. But a reason may name a column and its type, and
 * a source never loses a column, nor changes one's name or type. A numeric's overflow names no
 * precision, but the event may show a number that fits. Other reasons need a format or a kind of
 * key, which a source cannot change either.
 */
final class RejectionReasons {
  private static final String COLUMN = "column \"";

  /** How earlier releases worded it. These texts are stored, so they do not follow today's. */
  private static final List<Pattern> NAMING_A_TYPE =
      List.of(
          Pattern.compile("invalid input syntax for type (?!json)([a-z ]+): \""),
          Pattern.compile("(?:value )?\"[^\"]*\" is out of range for type ([a-z ]+)$"),
          Pattern.compile("value too long for type ([a-z ]+\\([0-9]+\\))$"));

  private static final String OVERFLOW = "numeric field overflow";

  private static final String OF_KEY = "the record's key";
  private static final Pattern OF_PRIMARY_KEY =
      Pattern.compile(OF_KEY + " (has no|and its value differ in) \"");
  private static final Pattern OF_AVRO =
      Pattern.compile("it does not (start with a zero|fit its schema) |schema -?[0-9]+ ");
  private static final Pattern OF_JSON =
      Pattern.compile("invalid JSON: |the event is not valid UTF-8");

  /** How a payload shows the zero that a registry's header starts with. */
  private static final String STORED_ZERO = "\uFFFD";

  private RejectionReasons() {}

  /** Returns false only if the source cannot have given this reason. */
  static boolean mayBeFrom(Relation.Source source, String reason, String payload) {
    return fitsOptions(source, reason, payload) && fitsColumns(source, reason, payload);
  }

  private static boolean fitsOptions(Relation.Source source, String reason, String payload) {
    boolean isAvro = "avro".equalsIgnoreCase(source.options().get("format"));
    if (OF_PRIMARY_KEY.matcher(reason).lookingAt()) {
      return Upserts.feed(source);
    } else if (reason.startsWith(OF_KEY)) {
      return Upserts.feed(source) || source.options().containsKey("key_column");
    } else if (OF_JSON.matcher(reason).lookingAt()) {
      // An Avro source gives such reasons only for the JSON that it has made of an event.
      return !isAvro || !payload.startsWith(STORED_ZERO);
    }
    return isAvro || !OF_AVRO.matcher(reason).lookingAt();
  }

  private static boolean fitsColumns(Relation.Source source, String reason, String payload) {
    return !reason.startsWith(COLUMN)
        || source.columns().stream()
            .anyMatch(column -> {
              String start = COLUMN + column.name() + "\": ";
              return reason.startsWith(start)
                  && fits(column.type(), reason.substring(start.length()))
                  && !(reason.equals(start + OVERFLOW) && hasRoomFor(column, payload));
            });
  }

  /** Returns whether each field of the column's name, at any depth, is a number that fits it. */
  private static boolean hasRoomFor(Column column, String payload) {
    Pattern field =
        Pattern.compile(
            "\"" + Pattern.quote(column.name()) + "\"\\s*:\\s*\"?([^\\s\",}]*)",
            Pattern.CASE_INSENSITIVE);
    List<String> values = field.matcher(payload).results().map(found -> found.group(1)).toList();
    try {
      values.forEach(value -> TextFormat.parse(column.type(), value, Vector.of(column.type())));
    } catch (SqlException _) {
      return false;
    }
    return !values.isEmpty() && payload.stripTrailing().endsWith("}");
  }

  private static boolean fits(SqlType type, String problem) {
    SqlType element = type.element();
    if (element != null) {
      return fits(element, problem);
    }
    return NAMING_A_TYPE.stream()
        .map(pattern -> pattern.matcher(problem))
        .filter(Matcher::lookingAt)
        .map(found -> found.group(1))
        .allMatch(name -> name.equals(TypeNames.of(type)) || name.equals(TypeNames.declared(type)));
  }
}
