package io.tidemark.connectors.decoding;

import io.soabase.recordbuilder.core.RecordBuilder;
import io.tidemark.connectors.SourceOptions;
import io.tidemark.plan.catalog.ColumnDefault;
import io.tidemark.plan.catalog.Relation;
import io.tidemark.plan.catalog.Upserts;
import io.tidemark.plan.source.DecodingVersion;
import io.tidemark.plan.source.ReadingOption;
import io.tidemark.plan.source.WayOn;
import io.tidemark.types.Column;
import io.tidemark.types.SqlType;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What a source's options say about its events that the events do not say themselves.
 *
 * <p>A source of an earlier release gets each correction of a value, but goes on reading its keys
 * as it did, since rows and groups are stored under them.
 *
 * @param debezium whether the events are Debezium's change events
 * @param rejectsAmbiguous false for a source from before {@code key_version = '4'}
 * @param onDefault what to do at a default that Kafka Connect may have put for a NULL
 * @param onNullArray what to do at a null that Debezium may have put for an array
 * @param acceptsFlattened whether it takes Debezium's flattened events that hide what happened
 * @param ambiguities hears of strings with two readings, in a decoder that only looks for those
 * @param keyColumns the names of the columns that come from a record's key
 * @param apartFromKeys the names of the added columns that have no part in the text of a key
 * @param readAnew the names of the columns that a former {@link ReadingOption} read differently
 * @param schemasTellRows whether a record's schema, and not its JSON, shows if it is an envelope
 * @param opensNamesakes false for a source from before {@code key_version = '5'}, whose only column
 *     may take Kafka Connect's {@code payload} whole although the row has a field of that name
 */
@RecordBuilder
public record DecodingRules(
    TimestampUnits timestampUnits,
    BinaryText binaryText,
    Set<BinaryText> formerBinaryTexts,
    JsonStrings jsonStrings,
    boolean debezium,
    boolean rejectsAmbiguous,
    OnDoubt onDefault,
    OnDoubt onNullArray,
    boolean acceptsFlattened,
    @Nullable Ambiguities ambiguities,
    Set<String> keyColumns,
    Set<String> apartFromKeys,
    Set<String> readAnew,
    boolean schemasTellRows,
    boolean opensNamesakes,
    MissingFields missingFields)
    implements DecodingRulesBuilder.With {
  public static final String ON_DEFAULT = "on_default_value";
  public static final String ON_NULL_ARRAY = "on_null_array";
  public static final String ON_FLATTENED = "on_flattened";

  public static final DecodingRules DEFAULT = new DecodingRules(TimestampUnits.NONE);

  /** Makes the rules of a new source that has no other option. */
  public DecodingRules(TimestampUnits timestampUnits) {
    this(
        timestampUnits,
        BinaryText.UNKNOWN,
        Set.of(),
        JsonStrings.UNKNOWN,
        false,
        true,
        OnDoubt.STOP,
        OnDoubt.ACCEPT,
        false,
        null,
        Set.of(),
        Set.of(),
        Set.of(),
        false,
        true,
        MissingFields.NONE);
  }

  public static DecodingRules of(
      SourceOptions options,
      Relation.Source source,
      Set<String> keyColumns,
      boolean debezium,
      DecodingVersion version) {
    boolean upserts = Upserts.feed(source);
    return new DecodingRules(
        TimestampUnits.of(options, source.columns()),
        BinaryText.of(options),
        BinaryText.formerOf(options),
        debezium ? JsonStrings.PARSE : JsonStrings.of(options),
        debezium,
        version.rejectsAmbiguous(),
        OnDoubt.of(ON_DEFAULT, options),
        upserts ? OnDoubt.of(ON_NULL_ARRAY, options) : OnDoubt.ACCEPT,
        // Accepting reads such topics at all. It is off because a row can then go back or lack
        // values unnoticed. Turn it on if the connector cannot be changed. See
        // journal/values-with-two-readings.md.
        upserts && !debezium && options.choice(ON_FLATTENED, "stop", "accept").equals("accept"),
        null,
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
        version.opensNamesakes(),
        MissingFields.of(options, source));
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
   * Returns whether a column is part of a key that got its option late. A string with only one
   * reading keeps that there, since a row may be stored under it.
   */
  public boolean isKeyReadAnew(String column) {
    return readAnew.contains(column) && keyColumns.contains(column);
  }

  /** Returns the kind of a type, or of its elements. */
  public static SqlType.Kind kindOf(SqlType type) {
    SqlType element = type.element();
    return (element == null ? type : element).kind();
  }

  public static boolean takesNumbers(Column column) {
    return switch (kindOf(column.type())) {
      case SMALLINT, INTEGER, BIGINT, REAL, DOUBLE, NUMERIC -> true;
      default -> false;
    };
  }

  /** Returns whether no option says which of two readings a string has for a column. */
  public boolean doubtsStringsFor(Column column) {
    return !isOldKey(column.name())
        && switch (kindOf(column.type())) {
          case JSON, JSONB -> jsonStrings == JsonStrings.UNKNOWN;
          case BYTEA -> binaryText == BinaryText.UNKNOWN;
          default -> false;
        };
  }

  /**
   * Returns the type for which a schema's values are spelled in JSON. That is the column's, but
   * text if a string of JSON is to stay a string: where all strings are opened later, in an old
   * key, and where it is only a part of the column's document.
   */
  public SqlType spellingFor(Column column, boolean isFieldOfRow, boolean isArray) {
    SqlType element = column.type().element();
    SqlType.Kind kind = kindOf(column.type());
    boolean staysString =
        jsonStrings == JsonStrings.PARSE
            || isOldKey(column.name())
            || !isFieldOfRow
            || (isArray && element == null);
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
  public String whyDefaultIsAmbiguous(String field) {
    return "field \"%s\" has its default, which Kafka Connect also writes for a NULL: %s"
        .formatted(field, againstDefaults());
  }

  /** Returns the reason for stopping at an event of Debezium's that has no schema. */
  public String whyDefaultsAreHidden() {
    return "Kafka Connect writes a column's default for a NULL, and without a schema nothing shows where: "
        + againstDefaults();
  }

  private String againstDefaults() {
    return "give the converter replace.null.with.default = false (for Avro,"
        + " ignore.default.for.nullables = true), and take a new snapshot if the origin has NULLs"
        + " in columns with defaults. Then "
        + accepting(ON_DEFAULT);
  }

  /** Returns the end of a sentence that has the statements with which the source goes on. */
  public String accepting(String option) {
    return WayOn.bySetting(option, "accept");
  }
}
