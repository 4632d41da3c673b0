package io.tidemark.connectors.decoding;

import io.tidemark.connectors.SourceOptions;
import io.tidemark.types.Column;
import io.tidemark.types.SqlType;
import java.util.List;
import java.util.Set;

/**
 * What a source's options say about its events that the events do not say themselves.
 *
 * <p>A source of an earlier release gets each correction of a value, but goes on reading its keys
 * as it did, since rows and groups are stored under them. It also goes on accepting values that are
 * only ambiguous, which it may have read rightly all along.
 *
 * @param debezium whether the events are Debezium's change events
 * @param rejectsAmbiguous false for a source from before {@code key_version = '4'}
 * @param rejectsDefaults whether to reject a default that Kafka Connect may have put for a NULL
 * @param rejectsNullArrays whether to reject a null that Debezium may have put for an array
 * @param keyColumns the names of the columns that come from a record's key
 */
public record DecodingRules(
    TimestampUnits timestampUnits,
    BinaryText binaryText,
    boolean debezium,
    boolean rejectsAmbiguous,
    boolean rejectsDefaults,
    boolean rejectsNullArrays,
    Set<String> keyColumns) {
  public static final DecodingRules DEFAULT = new DecodingRules(TimestampUnits.NONE);

  /** Makes the rules of a new source that has no other option. */
  public DecodingRules(TimestampUnits timestampUnits) {
    this(timestampUnits, BinaryText.UNKNOWN, false, true, true, false, Set.of());
  }

  public static DecodingRules of(
      SourceOptions options,
      List<Column> columns,
      Set<String> keyColumns,
      boolean debezium,
      int keyVersion) {
    boolean rejectsAmbiguous = keyVersion >= 4;
    // Accepting keeps events that are right; no other gain was measured. It is off because a value
    // that the connector has lost then passes for data. Turn it on once the connector is set up as
    // the manual says. See journal/ambiguous-values.md.
    boolean rejectsDefaults = rejects("on_default_value", options, rejectsAmbiguous);
    boolean rejectsNullArrays = debezium && rejects("on_null_array", options, rejectsAmbiguous);
    return new DecodingRules(
        TimestampUnits.of(options, columns),
        BinaryText.of(options),
        debezium,
        rejectsAmbiguous,
        rejectsDefaults,
        rejectsNullArrays,
        keyColumns);
  }

  private static boolean rejects(String option, SourceOptions options, boolean byDefault) {
    return options.optionalText(option).isEmpty()
        ? byDefault
        : options.choice(option, "reject", "accept").equals("reject");
  }

  /** Returns whether a column is part of a key that must be read as an earlier release did. */
  public boolean isOldKey(String column) {
    return !rejectsAmbiguous && keyColumns.contains(column);
  }

  /**
   * Returns the type for which a schema's values are spelled in JSON. That is the column's, but
   * text if a string of JSON is to stay a string: in a change event, whose strings are all opened
   * later, in an old key, and where it is only a part of the column's document.
   */
  public SqlType spellingFor(Column column, boolean isFieldOfRow, boolean isArray) {
    SqlType element = column.type().element();
    SqlType.Kind kind = (element == null ? column.type() : element).kind();
    boolean staysString =
        debezium || isOldKey(column.name()) || !isFieldOfRow || (isArray && element == null);
    return staysString && (kind == SqlType.Kind.JSON || kind == SqlType.Kind.JSONB)
        ? SqlType.TEXT
        : column.type();
  }

  /** Returns whether a column's value is ambiguous if it equals the default of its field. */
  public boolean distrustsDefaultOf(Column column) {
    return rejectsDefaults && !keyColumns.contains(column.name());
  }

  /** Returns the reason for rejecting such a value. */
  public static String whyDefaultIsAmbiguous(String field) {
    return ("field \"%s\" has its default, which Kafka Connect also writes for a NULL: give the"
            + " converter replace.null.with.default = false (for Avro,"
            + " ignore.default.for.nullables = true), and the source on_default_value = 'accept'")
        .formatted(field);
  }
}
