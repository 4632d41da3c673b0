package io.tidemark.connectors.protobuf;

import static java.util.Objects.requireNonNull;

import io.tidemark.connectors.json.ValueParser;
import io.tidemark.connectors.protobuf.MessageType.Field;
import io.tidemark.connectors.registry.ColumnAliases;
import io.tidemark.connectors.registry.UnreadableRecord;
import io.tidemark.plan.source.WantedColumns;
import io.tidemark.types.Batch;
import io.tidemark.types.BytesVector;
import io.tidemark.types.Column;
import io.tidemark.types.DoubleVector;
import io.tidemark.types.Json;
import io.tidemark.types.LongVector;
import io.tidemark.types.SqlException;
import io.tidemark.types.SqlType;
import io.tidemark.types.Timestamps;
import io.tidemark.types.Utf8;
import io.tidemark.types.Vector;
import io.tidemark.types.text.TextFormat;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Collects messages as rows. A value that its column takes as it is goes straight there. Any other
 * is spelled as JSON first, and follows the rules for that.
 */
public final class MessageRows {
  private enum Shortcut {
    LONG,
    INT,
    DOUBLE,
    STRING,
    SYMBOL,
    TIMESTAMP,
    NONE
  }

  public static final int RUN_SIZE = MessageRun.CAPACITY;

  private static final int NANOS_PER_MICRO = 1000;
  private static final int MAX_TYPES = 1000;

  /** How the messages of one type are read. The arrays are by column. */
  private record Reading(
      MessageFields fields,
      int[] indexes,
      Shortcut[] shortcuts,
      @Nullable MessageFields timestamp,
      MessageJudge.Verdict verdict) {}

  private final List<Column> columns;
  private final ValueParser parser;
  private final ValueParser[] parsers;
  private final ProtobufToJson text;
  private final MessageJudge judge;

  /** Those of the columns, and then those of the wanted paths, which stay NULL. */
  private final Vector[] vectors;

  private final @Nullable Vector[] defaults;
  private final Map<MessageType, Reading> readings = new HashMap<>();
  private @Nullable Reading last;
  private @Nullable MessageRun lastRun;
  private @Nullable MessageRun timestampRun;
  private final long[] spans = new long[RUN_SIZE];
  private int rows;

  public MessageRows(
      List<Column> columns,
      List<WantedColumns.Path> paths,
      ValueParser parser,
      ColumnAliases aliases,
      MessageJudge judge) {
    this.judge = judge;
    this.columns = columns;
    this.parser = parser;
    parsers =
        columns.stream().map(column -> parser.of(column.name(), false)).toArray(ValueParser[]::new);
    text = new ProtobufToJson(columns, parser.rules(), aliases);
    vectors =
        Batch.vectorsOf(
            Stream.concat(
                    columns.stream().map(Column::type),
                    paths.stream().map(WantedColumns.Path::type))
                .toList());
    defaults = new Vector[columns.size()];
    for (int i = 0; i < defaults.length; i++) {
      String value = parser.defaults().get(columns.get(i).name());
      defaults[i] = value == null ? null : TextFormat.parse(columns.get(i).type(), value);
    }
  }

  /** See {@link ProtobufToJson#weigh}. */
  public int weigh(Message message, byte[] bytes) {
    return text.weigh(message, bytes);
  }

  /** Adds a whole row, or nothing. */
  public void add(Message message, byte[] bytes, boolean wasCounted) throws UnreadableRecord {
    Reading reading = readingOf(message.type);
    int column = 0;
    text.begin(message);
    try {
      reading.fields.read(bytes, WireReader.span(message.from, message.end));
      String problem = wasCounted ? null : reading.verdict.whyNoRow(reading.fields);
      if (problem != null) {
        throw new UnreadableRecord(problem);
      }
      for (; column < defaults.length; column++) {
        addValue(reading, column, wasCounted);
      }
      for (; column < vectors.length; column++) {
        vectors[column].addNull();
      }
      rows++;
    } catch (IllegalArgumentException e) {
      throw message.type.misfit(e);
    } finally {
      takeBack(column < vectors.length ? column : 0);
    }
  }

  /**
   * Adds a row for each of up to {@link #RUN_SIZE} messages, or else adds none and returns false.
   * They then have to be added one by one.
   *
   * @param like a message of their type
   * @param skipped how many bytes lie between each start and its message
   */
  public boolean addedAll(
      Message like, byte[] bytes, int[] starts, int[] ends, int from, int size, int skipped) {
    Reading reading = readingOf(like.type);
    MessageRun run = lastRun == null ? new MessageRun(like.type) : lastRun;
    lastRun = run;
    for (int i = 0; i < size; i++) {
      spans[i] = WireReader.span(starts[from + i] + skipped, ends[from + i]);
    }
    try {
      if (!run.read(bytes, spans, size)) {
        return false;
      }
      text.begin(like.at(0, 0));
      for (int column = 0; column < vectors.length; column++) {
        addColumn(reading, run, bytes, column, size);
      }
      rows += size;
      return true;
    } catch (IllegalArgumentException | SqlException | UnreadableRecord _) {
      takeBack(vectors.length);
      return false;
    }
  }

  private void addColumn(Reading reading, MessageRun run, byte[] bytes, int column, int size)
      throws UnreadableRecord {
    int index = column < defaults.length ? reading.indexes[column] : -1;
    for (int i = index < 0 ? 0 : addUsual(reading, run, bytes, column, size); i < size; i++) {
      if (index < 0) {
        addDefault(column);
      } else {
        reading.fields.take(bytes, run, i, index);
        addValue(reading, column, false);
        text.clear();
      }
    }
  }

  /** Adds the first values of a run as far as one loop can, and returns their number. */
  private int addUsual(Reading reading, MessageRun run, byte[] bytes, int column, int size) {
    int index = reading.indexes[column];
    Field field = reading.fields.type.fields[index];
    int count = field.label() == MessageType.Label.PLAIN ? size : 0;
    while (count < size && run.present[index][count]) {
      count++;
    }
    long[] values = run.values[index];
    Shortcut shortcut = reading.shortcuts[column];
    return switch (shortcut) {
      case LONG, INT ->
          addIntegers(
              field.type(), values, count, shortcut == Shortcut.LONG, (LongVector) vectors[column]);
      case STRING -> addStrings(column, bytes, values, count);
      case TIMESTAMP -> addTimestamps(column, bytes, values, count);
      default -> 0;
    };
  }

  private static int addIntegers(
      FieldType type, long[] values, int count, boolean isWide, LongVector into) {
    int first = into.size;
    into.reserve(first + count);
    for (int i = 0; i < count; i++) {
      long number = type.integerOf(values[i]);
      if (!isWide && number != (int) number) {
        return 0;
      }
      into.values[first + i] = number;
    }
    into.size += count;
    return count;
  }

  private int addStrings(int column, byte[] bytes, long[] values, int count) {
    SqlType type = columns.get(column).type();
    boolean isText = type.equals(SqlType.TEXT);
    for (int i = 0; i < count; i++) {
      int start = WireReader.startOf(values[i]);
      int end = WireReader.endOf(values[i]);
      if (isText && Utf8.isValid(bytes, start, end)) {
        ((BytesVector) vectors[column]).add(bytes, start, end - start);
      } else {
        parse(column, bytes, start, end);
      }
    }
    return count;
  }

  private int addTimestamps(int column, byte[] bytes, long[] values, int count) {
    MessageRun parts = requireNonNull(timestampRun);
    int added = 0;
    if (parts.read(bytes, values, count)) {
      while (added < count
          && addedTimestamp(column, parts.values[0][added], parts.values[1][added])) {
        added++;
      }
    }
    return added;
  }

  /** Takes back what the first columns have beyond the whole rows. */
  private void takeBack(int columnCount) {
    for (int i = 0; i < columnCount; i++) {
      Arrays.fill(vectors[i].nulls, rows, vectors[i].size, false);
      vectors[i].size = rows;
    }
    text.clear();
  }

  public int size() {
    return rows;
  }

  /** Lends out the rows, if there are any, and then forgets them. */
  public void flush(Consumer<Batch> receiver) {
    try {
      if (rows > 0) {
        receiver.accept(new Batch(vectors, rows));
      }
    } finally {
      rows = 0;
      for (Vector vector : vectors) {
        vector.clear();
      }
    }
  }

  private void addValue(Reading reading, int column, boolean wasCounted) throws UnreadableRecord {
    int index = reading.indexes[column];
    try {
      if (index < 0 || !reading.fields.hasValue(index)) {
        addDefault(column);
      } else if (!addedDirectly(reading, column, index)) {
        addSpelled(reading.fields, column, index);
      }
    } catch (SqlException e) {
      String name = columns.get(column).name();
      if (!wasCounted || !parser.excusesCounted(name)) {
        throw new UnreadableRecord("column \"" + name + "\": " + e.getMessage());
      }
      parser.noteDefaultFor(columns.get(column).type(), e);
      addDefault(column);
    }
  }

  private void addDefault(int column) {
    Vector value = column < defaults.length ? defaults[column] : null;
    if (value == null) {
      vectors[column].addNull();
    } else {
      vectors[column].addFrom(value, 0);
    }
  }

  private boolean addedDirectly(Reading reading, int column, int index) {
    MessageFields fields = reading.fields;
    Field field = fields.type.fields[index];
    long value = fields.values[index];
    switch (reading.shortcuts[column]) {
      case LONG, INT -> {
        long number = field.type().integerOf(value);
        if (number != (int) number && reading.shortcuts[column] == Shortcut.INT) {
          return false;
        }
        ((LongVector) vectors[column]).add(number);
      }
      case DOUBLE -> {
        double number = Double.longBitsToDouble(value);
        ((DoubleVector) vectors[column]).add(Double.isNaN(number) ? Double.NaN : number);
      }
      case STRING ->
          parse(column, fields.bytes, WireReader.startOf(value), WireReader.endOf(value));
      case SYMBOL -> {
        String symbol = field.symbols().get((int) value);
        ((BytesVector) vectors[column])
            .add(symbol == null ? Integer.toString((int) value) : symbol);
      }
      case TIMESTAMP -> {
        return fields.count(index) == 1 && addedTimestamp(reading, column, value);
      }
      case NONE -> {
        return false;
      }
    }
    return true;
  }

  private boolean addedTimestamp(Reading reading, int column, long span) {
    MessageFields timestamp = requireNonNull(reading.timestamp);
    timestamp.read(reading.fields.bytes, span);
    return addedTimestamp(column, timestamp.integer(1), timestamp.integer(2));
  }

  private boolean addedTimestamp(int column, long seconds, long nanos) {
    if (nanos % NANOS_PER_MICRO != 0 || !WellKnown.isTimestamp(seconds, nanos)) {
      return false;
    }
    long micros = seconds * Timestamps.MICROS_PER_SECOND + nanos / NANOS_PER_MICRO;
    ((LongVector) vectors[column]).add(Timestamps.round(columns.get(column).type(), micros));
    return true;
  }

  private void addSpelled(MessageFields fields, int column, int index) throws UnreadableRecord {
    SqlType type = columns.get(column).type();
    int start = text.size();
    text.addField(fields, index, type);
    byte[] json = text.bytes();
    if (json[start] == 'n') {
      vectors[column].addNull();
    } else if (json[start] == '"' && !ValueParser.takesJson(type)) {
      byte[] string = Json.of(json, start, text.size()).text();
      parse(column, string, 0, string.length);
    } else {
      parse(column, json, start, text.size());
    }
  }

  private void parse(int column, byte[] bytes, int from, int end) {
    parsers[column].parse(columns.get(column).type(), bytes, from, end - from, vectors[column]);
  }

  private Reading readingOf(MessageType type) {
    if (last == null || !last.fields.type.equals(type)) {
      if (readings.size() > MAX_TYPES) {
        readings.clear();
      }
      last = readings.computeIfAbsent(type, this::plan);
      lastRun = null;
    }
    return last;
  }

  private Reading plan(MessageType type) {
    int[] indexes = text.ofValues.of(type);
    Shortcut[] shortcuts = new Shortcut[indexes.length];
    MessageFields timestamp = null;
    for (int i = 0; i < indexes.length; i++) {
      shortcuts[i] =
          indexes[i] < 0
              ? Shortcut.NONE
              : shortcutFor(type.fields[indexes[i]], columns.get(i).type());
      if (shortcuts[i] == Shortcut.TIMESTAMP) {
        timestamp = new MessageFields(requireNonNull(type.fields[indexes[i]].message()));
        timestampRun = new MessageRun(timestamp.type);
      }
    }
    return new Reading(new MessageFields(type), indexes, shortcuts, timestamp, judge.on(type));
  }

  private static Shortcut shortcutFor(Field field, SqlType column) {
    FieldType type = field.type();
    if (field.repeats() || field.declaredDefault() != null || ValueParser.takesJson(column)) {
      return Shortcut.NONE;
    } else if (type == FieldType.STRING) {
      return Shortcut.STRING;
    }
    return switch (column.kind()) {
      case BIGINT -> type.fitsLong() ? Shortcut.LONG : Shortcut.NONE;
      case INTEGER -> type.fitsLong() ? Shortcut.INT : Shortcut.NONE;
      case BOOLEAN -> type == FieldType.BOOL ? Shortcut.LONG : Shortcut.NONE;
      case DOUBLE -> type == FieldType.DOUBLE ? Shortcut.DOUBLE : Shortcut.NONE;
      case TEXT ->
          type == FieldType.ENUM && column.equals(SqlType.TEXT) ? Shortcut.SYMBOL : Shortcut.NONE;
      case TIMESTAMP, TIMESTAMPTZ ->
          field.message() != null && field.message().wellKnown == WellKnown.TIMESTAMP
              ? Shortcut.TIMESTAMP
              : Shortcut.NONE;
      default -> Shortcut.NONE;
    };
  }
}
