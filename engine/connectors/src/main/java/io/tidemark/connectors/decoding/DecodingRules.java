package io.tidemark.connectors.decoding;

import io.tidemark.connectors.SourceOptions;
import io.tidemark.plan.catalog.ColumnDefault;
import io.tidemark.plan.catalog.Relation;
import io.tidemark.plan.catalog.Upserts;
import io.tidemark.plan.source.ReadingOption;
import io.tidemark.types.Column;
import io.tidemark.types.SqlType;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * What a source's options say about its events that the events do not say themselves.
 *
 * <p>A source of an earlier release gets each correction of a value, but goes on reading its keys
 * as it did, since rows and groups are stored under them. It also goes on accepting values that are
 * only ambiguous, which it may have read rightly all along.
 *
 * @param debezium whether the events are Debezium's change events
 * @param rejectsAmbiguous false for a source from before {@code key_version = '4'}
 * @param onDefault what to do at a default that Kafka Connect may have put for a NULL
 * @param onNullArray what to do at a null that Debezium may have put for an array
 * @param keyColumns the names of the columns that come from a record's key
 * @param apartFromKeys the names of the added columns that have no part in the text of a key
 * @param readAnew the names of the columns that a former {@link ReadingOption} read differently
 * @param schemasTellRows whether a record's schema, and not its JSON, shows if it is an envelope
 * @param opensNamesakes false for a source from before {@code key_version = '5'}, whose only column
 *     may take Kafka Connect's {@code payload} whole although the row has a field of that name
 */
public record DecodingRules(
    TimestampUnits timestampUnits,
    BinaryText binaryText,
    Set<BinaryText> formerBinaryTexts,
    boolean debezium,
    boolean rejectsAmbiguous,
    OnDoubt onDefault,
    OnDoubt onNullArray,
    Set<String> keyColumns,
    Set<String> apartFromKeys,
    Set<String> readAnew,
    boolean schemasTellRows,
    boolean opensNamesakes) {
  public static final DecodingRules DEFAULT = new DecodingRules(TimestampUnits.NONE);

  /** Makes the rules of a new source that has no other option. */
  public DecodingRules(TimestampUnits timestampUnits) {
    this(
        timestampUnits,
        BinaryText.UNKNOWN,
        Set.of(),
        false,
        true,
        OnDoubt.STOP,
        OnDoubt.ACCEPT,
        Set.of(),
        Set.of(),
        Set.of(),
        false,
        true);
  }

  public static DecodingRules of(
      SourceOptions options,
      Relation.Source source,
      Set<String> keyColumns,
      boolean debezium,
      int keyVersion) {
    boolean rejectsAmbiguous = keyVersion >= 4;
    OnDoubt byDefault = rejectsAmbiguous ? OnDoubt.STOP : OnDoubt.ACCEPT;
    return new DecodingRules(
        TimestampUnits.of(options, source.columns()),
        BinaryText.of(options),
        BinaryText.formerOf(options),
        debezium,
        rejectsAmbiguous,
        OnDoubt.of("on_default_value", options, byDefault),
        Upserts.feed(source) ? OnDoubt.of("on_null_array", options, byDefault) : OnDoubt.ACCEPT,
        keyColumns,
        source.defaults().stream()
            .filter(ColumnDefault::leavesKeysAlone)
            .map(each -> source.columns().get(each.column()).name())
            .collect(Collectors.toSet()),
        source.columns().stream()
            .filter(column ->
                Stream.of(ReadingOption.values())
                    .anyMatch(option -> option.hasChangedFor(column, source.options())))
            .map(Column::name)
            .collect(Collectors.toSet()),
        options.text("format").equals("protobuf"),
        keyVersion >= 5);
  }

  /**
   * Returns whether a field of a key is spelled for this column. A key's whole text may be stored,
   * so ADD COLUMN must not change it.
   */
  public boolean spellsKeys(Column column) {
    return !apartFromKeys.contains(column.name());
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
    return onDefault != OnDoubt.ACCEPT && !keyColumns.contains(column.name());
  }

  /**
   * Returns whether a null in an optional field with a default proves that the event's NULLs were
   * kept. Flattening may replace those of the row, but leaves alone nested fields and its own.
   */
  public boolean provesNullsAreKept(String field, boolean isFieldOfRow) {
    return debezium || (isFieldOfRow && !field.startsWith("__"));
  }

  /** Returns the reason for stopping at a default, or for rejecting it. */
  public static String whyDefaultIsAmbiguous(String field) {
    return ("field \"%s\" has its default, which Kafka Connect also writes for a NULL: give the"
            + " converter replace.null.with.default = false (for Avro,"
            + " ignore.default.for.nullables = true), and the source on_default_value = 'accept'."
            + " If the origin has NULLs there, also take a new snapshot")
        .formatted(field);
  }
}
