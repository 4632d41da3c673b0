package io.tidemark.connectors.decoding;

import io.tidemark.plan.catalog.Relation;
import io.tidemark.plan.source.ReadingOption;
import io.tidemark.plan.source.WayOn;
import io.tidemark.types.Column;
import java.util.List;
import java.util.Locale;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Hears of the strings with two readings that one decoder meets, and words the first as a reason to
 * stop. See journal/values-with-two-readings.md.
 */
public final class Ambiguities {
  private static final String FIXED_BY_KEYS =
      "An earlier release has stored its keys by one reading, so any other needs a new source with this option. To keep that reading";

  private final Relation.Source source;
  private final List<Column> primaryKey;
  private Predicate<String> columns = _ -> true;
  private boolean countsScalars;
  private @Nullable String first;

  public Ambiguities(Relation.Source source) {
    this.source = source;
    primaryKey = source.primaryKey().stream().map(source.columns()::get).toList();
  }

  /**
   * Forgets what it has heard, and listens for some columns.
   *
   * @param withScalars whether a string such as "12" or "true" may be a whole document
   */
  public void begin(Predicate<String> heard, boolean withScalars) {
    columns = heard;
    countsScalars = withScalars;
    first = null;
  }

  /** Returns what completes "the event at offset 7 …", or null if it has heard nothing. */
  public @Nullable String reasonToStop() {
    return first;
  }

  /** Takes a string for a column of JSON whose text is JSON. */
  public void noteDocument(String column, boolean isScalar) {
    // A later option must not read a stored key in another way.
    if (isScalar && !countsScalars && !isInPrimaryKey(column)) {
      return;
    }
    ReadingOption option = ReadingOption.JSON_STRINGS;
    if (option.isFixedBy(primaryKey, source.options())) {
      note(column, "a document or just a string. " + FIXED_BY_KEYS, option.option(), "keep");
    } else {
      note(
          column,
          "a document or just a string. Put 'keep' in this statement if such strings are strings. If they are documents, as Debezium's are",
          option.option(),
          "parse");
    }
  }

  /** Takes a string for a bytea, and the mode that reads it as the source has read such strings. */
  public void noteBytes(String column, BinaryText soFar) {
    ReadingOption option = ReadingOption.BINARY_HANDLING_MODE;
    String readings = "base64, hexadecimal or the bytes themselves. ";
    if (option.isFixedBy(primaryKey, source.options())) {
      note(
          column, readings + FIXED_BY_KEYS, option.option(), soFar.name().toLowerCase(Locale.ROOT));
    } else {
      note(
          column,
          readings
              + "Put 'hex' or 'text' in this statement for those two, or 'bytes' if it is from Debezium in its default mode. For any other base64",
          option.option(),
          "base64");
    }
  }

  private boolean isInPrimaryKey(String column) {
    return primaryKey.stream().anyMatch(key -> key.name().equals(column));
  }

  public void noteDecimal(String column) {
    note(
        column,
        "a number or a decimal in base64, which cannot be read without a schema. If Debezium's decimal.handling.mode is string",
        "decimal_handling_mode",
        "string");
  }

  private void note(String column, String readings, String option, String value) {
    if (first == null && columns.test(column)) {
      first =
          "has a string for column \"%s\" that may be %s, %s"
              .formatted(column, readings, WayOn.bySetting(option, value));
    }
  }
}
