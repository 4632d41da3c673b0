package io.tidemark.connectors.json;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.tidemark.connectors.avro.AvroToJson;
import io.tidemark.connectors.decoding.Ambiguities;
import io.tidemark.connectors.decoding.BinaryText;
import io.tidemark.connectors.decoding.DecodingRules;
import io.tidemark.connectors.decoding.JsonStrings;
import io.tidemark.connectors.decoding.TimestampCounts;
import io.tidemark.connectors.decoding.TimestampUnits;
import io.tidemark.plan.source.ReadingOption;
import io.tidemark.types.BytesVector;
import io.tidemark.types.Decimals;
import io.tidemark.types.InputLimit;
import io.tidemark.types.Json;
import io.tidemark.types.JsonParser;
import io.tidemark.types.LongVector;
import io.tidemark.types.ObjectVector;
import io.tidemark.types.SqlException;
import io.tidemark.types.SqlState;
import io.tidemark.types.SqlType;
import io.tidemark.types.TimesOfDay;
import io.tidemark.types.Timestamps;
import io.tidemark.types.Vector;
import io.tidemark.types.text.TextFormat;
import java.math.BigDecimal;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Reads a field's text as PostgreSQL reads the column's type, and numbers as JSON means them: a
 * whole number may have a point or an exponent, and a timestamp may be a count since 1970.
 *
 * @param defaults by column, the text of its value in an event that lacks the field
 * @param added the names of the columns that came by ADD COLUMN
 * @param decimalsAreText whether Debezium is said to send decimals as text, and not in base64
 * @param knowsAnyEnvelope whether an event may be rejected for the columns in an unknown field
 * @param droppedLargeValue set once {@link #noteDefaultFor} has met one, by any decoder of a reader
 * @param readNumberAsDate set likewise; see {@link io.tidemark.plan.source.DecodingNotes}
 * @param column the name of the column at hand
 * @param counts how the column at hand reads such a count, or null if the source does not say
 * @param isLenient whether the column at hand takes each value as it stands, as older releases did
 */
public record ValueParser(
    DecodingRules rules,
    Map<String, String> defaults,
    Set<String> added,
    boolean decimalsAreText,
    boolean knowsAnyEnvelope,
    AtomicBoolean droppedLargeValue,
    AtomicBoolean readNumberAsDate,
    String column,
    @Nullable TimestampCounts counts,
    boolean isLenient) {
  public static final ValueParser DEFAULT = new ValueParser(null);

  private static final byte[] JSON_NULL = AvroToJson.JSON_NULL.getBytes(ISO_8859_1);

  /** The limits keep arithmetic on a number cheap. */
  private static final Pattern NUMBER =
      Pattern.compile("-?\\d{1,40}(\\.\\d{1,40})?([eE][-+]?\\d{1,3})?");

  private static final int MAX_LONG_DIGITS = 18;
  private static final int COMPACT_DATE_DIGITS = "20300131".length();

  public ValueParser(@Nullable TimeUnit timestampUnit) {
    this(
        new DecodingRules(new TimestampUnits(timestampUnit, Map.of(), List.of())),
        Map.of(),
        Set.of(),
        false,
        true);
  }

  public ValueParser(
      DecodingRules rules,
      Map<String, String> defaults,
      Set<String> added,
      boolean decimalsAreText,
      boolean knowsAnyEnvelope) {
    this(
        rules,
        defaults,
        added,
        decimalsAreText,
        knowsAnyEnvelope,
        new AtomicBoolean(),
        new AtomicBoolean(),
        "",
        null,
        false);
  }

  /** Returns a parser that reports the strings with two readings, and leaves no other trace. */
  public ValueParser reportingTo(Ambiguities listener) {
    return new ValueParser(
        rules.withAmbiguities(listener), defaults, added, decimalsAreText, knowsAnyEnvelope);
  }

  /**
   * Returns the parser of one column. An event that {@code wasCounted} by an older source stays
   * counted. A newer source has counted only plausible values, so any other means that its options
   * have changed, and do not fit the event.
   */
  public ValueParser of(String column, boolean wasCounted) {
    return new ValueParser(
        rules,
        defaults,
        added,
        decimalsAreText,
        knowsAnyEnvelope,
        droppedLargeValue,
        readNumberAsDate,
        column,
        rules.timestampUnits().countsOf(column),
        (wasCounted && !rules.rejectsAmbiguous()) || rules.isOldKey(column));
  }

  /**
   * Returns whether an event that the source has accepted counts even if a column now refuses its
   * value. That column was added since, or is read in another way, and then no backfill may use it.
   */
  public boolean excusesCounted(String column) {
    return added.contains(column) || rules.readAnew().contains(column);
  }

  /** Notes that an added column has got its default in the place of a value that was refused. */
  public void noteDefaultFor(SqlType type, SqlException refusal) {
    if (ReadingOption.TIMESTAMP_UNIT.appliesTo(type)) {
      // It may have been a number, which a unit would make a time.
      readNumberAsDate.set(true);
    }
    if (refusal.state() == SqlState.NUMERIC_VALUE_OUT_OF_RANGE
        || refusal.state() == SqlState.STRING_DATA_RIGHT_TRUNCATION) {
      droppedLargeValue.set(true);
    }
  }

  /** Returns whether {@link #parse} takes a value's JSON for this type, with a string's quotes. */
  public static boolean takesJson(SqlType type) {
    return switch (type.kind()) {
      case JSON, JSONB, ARRAY -> true;
      default -> false;
    };
  }

  /** Appends one value, or throws a {@link SqlException} and appends nothing. */
  public void parse(SqlType type, byte[] text, int from, int length, Vector into) {
    if (takesJson(type)) {
      parseNested(type, text, from, length, into);
      return;
    }
    Decimals.checkCheap(type, text, from, length);
    SqlType.Kind kind = type.kind();
    boolean timestamp = kind == SqlType.Kind.TIMESTAMP || kind == SqlType.Kind.TIMESTAMPTZ;
    boolean moment = timestamp || kind == SqlType.Kind.DATE;
    String respelled =
        moment && rules.debezium() && !isLenient
            ? DebeziumTimes.respelled(text, from, length)
            : null;
    if (respelled != null) {
      TextFormat.parse(type, respelled, into);
      return;
    }
    BigDecimal count = moment || kind == SqlType.Kind.TIME ? number(text, from, length) : null;
    if (count != null && !moment) {
      ((LongVector) into).add(TimesOfDay.of(type, sinceMidnight(count)));
      return;
    } else if (count != null && timestamp && counts != null) {
      addCount(type, count, counts, into);
      return;
    } else if (kind == SqlType.Kind.BYTEA && addedEncodedBytes(text, from, length, into)) {
      return;
    }
    try {
      if (count != null && (length != COMPACT_DATE_DIGITS || count.scale() != 0)) {
        throw notAMoment(count, timestamp);
      }
      TextFormat.parse(type, text, from, length, into);
      if (count != null && timestamp) {
        readNumberAsDate.set(true);
      }
    } catch (SqlException e) {
      if (count != null) {
        throw notAMoment(count, timestamp);
      }
      parseUnusual(type, text, from, length, into, e);
    }
  }

  private void addCount(SqlType type, BigDecimal count, TimestampCounts counts, Vector into) {
    if (!isLenient && counts.isInfinite(count, rules.debezium())) {
      TextFormat.parse(type, count.signum() > 0 ? "infinity" : "-infinity", into);
      return;
    }
    long micros = counts.micros(count);
    counts.checkIsNotOfFormerUnit(count, micros);
    if (!isLenient) {
      counts.checkPlausible(count, micros, rules.rejectsAmbiguous());
    }
    ((LongVector) into).add(Timestamps.round(type, micros));
  }

  /** Milliseconds would all pass for microseconds, so the source's common unit is not trusted. */
  private long sinceMidnight(BigDecimal count) {
    if (counts == null || !counts.isColumnsOwn()) {
      throw new SqlException(
          SqlState.INVALID_TEXT_REPRESENTATION,
          "the number %s is a time only if its column has its own unit, as in timestamp_unit = 'COLUMN = microseconds'"
              .formatted(count));
    }
    return counts.micros(count);
  }

  private boolean addedEncodedBytes(byte[] text, int from, int length, Vector into) {
    if (length >= 2 && text[from] == '\\' && text[from + 1] == 'x') {
      return false;
    }
    String written = new String(text, from, length, ISO_8859_1);
    if (rules.isKeyReadAnew(column) && !written.isEmpty() && !BinaryText.mayBeEncoded(written)) {
      return false;
    }
    rules.binaryText().checkIsNotOf(rules.formerBinaryTexts(), written);
    byte[] bytes = rules.binaryText().decode(written);
    if (bytes != null) {
      ((BytesVector) into).add(bytes);
      return true;
    }
    Ambiguities listener = rules.ambiguities();
    if (listener != null
        && !isLenient
        && rules.binaryText() == BinaryText.UNKNOWN
        && BinaryText.mayBeEncoded(written)) {
      listener.noteBytes(column, BinaryText.TEXT);
    } else if (!isLenient && rules.rejectsAmbiguous()) {
      rules.binaryText().checkIsNoList(written);
    }
    return false;
  }

  /** Tells a listener if a value is a string whose text is JSON. */
  private void reportDocument(Ambiguities listener, byte[] text, int from, int length) {
    JsonValue document =
        isLenient || rules.jsonStrings() != JsonStrings.UNKNOWN
            ? null
            : documentIn(text, from, length);
    if (document != null) {
      listener.noteDocument(
          column,
          !document.startsWith('{') && !document.startsWith('[') && !document.startsWith('"'));
    }
  }

  /** Returns null unless a value is a string whose text is JSON. */
  private static @Nullable JsonValue documentIn(byte[] text, int from, int length) {
    if (length == 0 || text[from] != '"') {
      return null;
    }
    try {
      JsonParser.check(text, from, from + length);
      byte[] inner = Json.of(text, from, from + length).text();
      JsonParser.check(inner, 0, inner.length);
      return new JsonValue(inner, 0, inner.length);
    } catch (SqlException _) {
      return null;
    }
  }

  private void parseNested(SqlType type, byte[] text, int from, int length, Vector into) {
    SqlType element = type.element();
    if (Arrays.equals(JSON_NULL, 0, JSON_NULL.length, text, from, from + length)) {
      TextFormat.parse(type, "null", into);
      return;
    } else if (element == null
        && (rules.jsonStrings() != JsonStrings.PARSE
            || (rules.isKeyReadAnew(column) && documentIn(text, from, length) == null))) {
      Ambiguities listener = rules.ambiguities();
      if (listener != null) {
        reportDocument(listener, text, from, length);
      }
      TextFormat.parse(type, text, from, length, into);
      return;
    }
    JsonParser.check(text, from, from + length);
    Json value = Json.of(text, from, from + length);
    if (element == null || value.type() != Json.Type.ARRAY) {
      byte[] inner = value.text();
      Decimals.checkCheap(type, inner, 0, inner.length);
      TextFormat.parse(type, inner, 0, inner.length, into);
      return;
    }
    Vector array = Vector.of(element);
    InputLimit limit = new InputLimit();
    for (Json item : value.elements()) {
      if (item.type() == Json.Type.NULL) {
        array.addNull();
      } else if (takesJson(element)) {
        parse(element, item.bytes, item.from, item.length(), array);
      } else {
        byte[] own = item.text();
        parse(element, own, 0, own.length, array);
      }
      limit.countLast(array);
    }
    ((ObjectVector) into).add(array);
  }

  private static void parseUnusual(
      SqlType type, byte[] text, int from, int length, Vector into, SqlException refusal) {
    BigDecimal number =
        switch (type.kind()) {
          case SMALLINT, INTEGER, BIGINT -> number(text, from, length);
          default -> null;
        };
    if (number != null && number.stripTrailingZeros().scale() <= 0) {
      TextFormat.parse(type, number.toBigInteger().toString(), into);
      return;
    }
    for (int at = from; at < from + length; at++) {
      if (text[at] == 0) {
        throw new SqlException(
            SqlState.CHARACTER_NOT_IN_REPERTOIRE,
            "the character \\u0000 (NUL) cannot be converted to text");
      }
    }
    throw refusal;
  }

  private static @Nullable BigDecimal number(byte[] text, int from, int length) {
    long value = 0;
    int at = from;
    for (; at < from + length && text[at] >= '0' && text[at] <= '9'; at++) {
      value = 10 * value + (text[at] - '0');
    }
    if (at == from + length && length > 0 && length <= MAX_LONG_DIGITS) {
      return BigDecimal.valueOf(value);
    }
    if (at > from && at < from + length && (text[at] == '-' || text[at] == ':')) {
      // The usual dates and times end here.
      return null;
    }
    String written = new String(text, from, length, ISO_8859_1);
    return NUMBER.matcher(written).matches() ? new BigDecimal(written) : null;
  }

  private static SqlException notAMoment(BigDecimal count, boolean timestamp) {
    String advice =
        timestamp
            ? "a timestamp only if the source's option timestamp_unit says what it counts"
            : "no date: read it into an integer column, or into a timestamp with the option"
                + " timestamp_unit";
    return new SqlException(
        SqlState.INVALID_TEXT_REPRESENTATION, "the number " + count + " is " + advice);
  }
}
