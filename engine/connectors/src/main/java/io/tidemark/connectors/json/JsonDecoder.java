package io.tidemark.connectors.json;

import static java.util.Objects.requireNonNull;

import io.tidemark.connectors.decoding.FieldMatcher.Likeness;
import io.tidemark.connectors.decoding.JsonStrings;
import io.tidemark.connectors.json.JsonValue.Envelope;
import io.tidemark.plan.source.OtherFields;
import io.tidemark.plan.source.WantedColumns;
import io.tidemark.types.Batch;
import io.tidemark.types.BytesVector;
import io.tidemark.types.Column;
import io.tidemark.types.LongVector;
import io.tidemark.types.SqlException;
import io.tidemark.types.SqlType;
import io.tidemark.types.Vector;
import io.tidemark.types.text.TextFormat;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Collects JSON events as rows. An event is added whole or not at all. */
public final class JsonDecoder {
  /** The reason for an event that is JSON's {@code null}, or an upsert marked as a delete. */
  public static final String NULL_EVENT = "the event is not a JSON object but null";

  static final String NOT_JSON_AFTER_HEADER =
      "the event is not JSON, and starts with a zero as one from a schema registry does: read Avro"
          + " with format = 'avro'";

  private static final byte[] SCHEMA_START = "{\"schema\":{".getBytes(StandardCharsets.US_ASCII);

  /** How a column's text may be converted more cheaply than by {@link TextFormat}. */
  private enum Shortcut {
    INTEGER,
    COPY,
    SKIP,
    /** A path, which only a {@link EventShape} fills. Otherwise its document is delivered. */
    PATH,
    NONE
  }

  private final List<Column> columns;
  private final SqlType[] types;
  private final Shortcut[] shortcuts;
  private final Vector[] vectors;

  /** For each wanted column with a default, that value. */
  private final Map<Integer, Vector> defaults = new HashMap<>();

  private final PredictingScanner scanner;
  private final GeneralParser parser;
  private final FieldTexts texts;
  private final ShapeLearner shapes;
  private final ValueParser values;
  private final List<ValueParser> columnParsers;
  private final Wrappers wrappers;
  private final ColumnNames names;
  private final List<Integer> primaryKey;
  private final UpsertGaps gaps;
  private @Nullable JsonValue markedDelete;

  /** Whether the event at hand is known to be a row, because the source once took it for one. */
  private boolean wasCounted;

  private final WrappedRows wrapped;
  private final ConnectFields connectFields;
  private int rows;

  /** Whether {@link #texts} are known to be UTF-8 with no NUL. */
  private boolean checkedText;

  public JsonDecoder(List<Column> columns, BitSet wanted) {
    this(columns, wanted, List.of(), ValueParser.DEFAULT);
  }

  public JsonDecoder(
      List<Column> columns, BitSet wanted, List<Integer> primaryKey, ValueParser values) {
    this(columns, new WantedColumns(wanted), primaryKey, values);
  }

  /** Checks the values of all columns, but leaves those that are not wanted undefined. */
  public JsonDecoder(
      List<Column> columns, WantedColumns wanted, List<Integer> primaryKey, ValueParser values) {
    this.columns = columns;
    this.values = values;
    types =
        Stream.concat(
                columns.stream().map(Column::type),
                wanted.paths().stream().map(WantedColumns.Path::type))
            .toArray(SqlType[]::new);
    shortcuts = new Shortcut[types.length];
    Arrays.setAll(
        shortcuts,
        i -> i < columns.size() ? shortcutFor(types[i], wanted.columns().get(i)) : Shortcut.PATH);
    vectors = Batch.vectorsOf(List.of(types));
    for (int column = 0; column < columns.size(); column++) {
      String text = values.defaults().get(columns.get(column).name());
      if (text != null && wanted.columns().get(column)) {
        defaults.put(column, TextFormat.parse(types[column], text));
      }
    }
    this.primaryKey = primaryKey;
    int firstAdded =
        (int) columns.stream().filter(column -> !values.added().contains(column.name())).count();
    names = new ColumnNames(columns, values.rules(), primaryKey, firstAdded);
    wrappers = new Wrappers(columns, names, firstAdded - primaryKey.size());
    wrapped = new WrappedRows(columns, values.rules(), names, !primaryKey.isEmpty());
    connectFields = new ConnectFields(columns, wanted, names, values.rules());
    gaps = new UpsertGaps(names, columns.size(), primaryKey);
    scanner = new PredictingScanner(names);
    parser = new GeneralParser(names);
    texts = new FieldTexts(types.length);
    BitSet skipped = new BitSet();
    IntStream.range(0, types.length).forEach(i -> skipped.set(i, shortcuts[i] == Shortcut.SKIP));
    Map<Integer, PathTree> documents = PathTree.byColumn(columns, wanted);
    // A document that is not built would be taken for a missing one.
    documents.keySet().removeAll(defaults.keySet());
    if (values.rules().jsonStrings() == JsonStrings.PARSE) {
      // A shape follows no path into a string.
      documents.clear();
    }
    columnParsers =
        IntStream.range(0, types.length)
            .mapToObj(i -> i < columns.size() ? values.of(columns.get(i).name(), false) : values)
            .toList();
    shapes =
        new ShapeLearner(
            new ShapeDraft.Target(names, types, vectors, skipped, documents, columnParsers));
  }

  /** Adds the event as a row and returns null, or returns why it cannot be read. */
  public @Nullable String add(byte[] bytes, int from, int end) {
    int start = RegistryHeader.skip(bytes, from, end);
    String problem = scan(bytes, start, end);
    if (problem != null) {
      return start == from || problem.equals(NULL_EVENT) ? problem : NOT_JSON_AFTER_HEADER;
    }
    Envelope members = wrapperIn(bytes, start, end);
    if (members == null) {
      return addIfRow(bytes, start, end);
    }
    try {
      JsonValue payload = wrapped.rowOf(members, wasCounted);
      return addUnwrapped(payload.bytes, payload.from, payload.end);
    } catch (UnreadableEvent e) {
      return e.reason();
    }
  }

  /** Returns why the source must stop before an event, or else null. */
  public @Nullable String reasonToStop(byte[] bytes, int from, int end) {
    String reason = wrapped.reasonToStop(bytes, from, end);
    return ifWrapped(
        reason != null ? reason : whyFieldsHaveGone(bytes, from, end), bytes, from, end);
  }

  /** Does the same for a replay of an event that the source has accepted. */
  public @Nullable String reasonToStopReplay(byte[] bytes, int from, int end) {
    return ifWrapped(whyFieldsHaveGone(bytes, from, end), bytes, from, end);
  }

  private @Nullable String ifWrapped(@Nullable String reason, byte[] bytes, int from, int end) {
    int start = RegistryHeader.skip(bytes, from, end);
    return reason == null || scan(bytes, start, end) != null || wrapperIn(bytes, start, end) == null
        ? null
        : reason;
  }

  /** See {@link ConnectFields}. */
  public @Nullable String whyFieldsHaveGone(byte[] bytes, int from, int end) {
    return connectFields.reasonToStop(bytes, from, end);
  }

  /** Returns the members of the object that was scanned last, if it only wraps the row. */
  @Nullable Envelope wrapperIn(byte[] bytes, int from, int end) {
    return wrapped.wrapperIn(bytes, from, end, foundColumn());
  }

  /** Returns whether an event begins as Kafka Connect writes one with a schema. */
  public static boolean startsWithSchema(byte[] bytes, int from, int end) {
    int length = Math.min(end - from, SCHEMA_START.length);
    return Arrays.equals(SCHEMA_START, 0, SCHEMA_START.length, bytes, from, from + length);
  }

  /** Returns how many events in a row, from the first, have neither a header nor a wrapper. */
  public static int countPlain(byte[] bytes, int[] starts, int[] ends, int count) {
    int event = 0;
    while (event < count
        && !RegistryHeader.starts(bytes, starts[event], ends[event])
        && !ConnectJson.mayWrap(bytes, starts[event], ends[event])) {
      event++;
    }
    return event;
  }

  /** Like {@link #add}, for an event that has no header or wrapper any more. */
  @Nullable String addUnwrapped(byte[] bytes, int from, int end) {
    String problem = scan(bytes, from, end);
    return problem != null ? problem : addIfRow(bytes, from, end);
  }

  /** Returns whether an event is a delete that Debezium has flattened. Only its key is real. */
  public static boolean isMarkedAsDelete(byte[] bytes, int from, int end) {
    Envelope members = JsonValue.ofEvent(bytes, from, end).envelope();
    return members != null && members.field(Wrappers.DELETED_FIELD).text().equals("true");
  }

  private @Nullable String addIfRow(byte[] bytes, int from, int end) {
    if ((texts.signs & Wrappers.MAY_DELETE) != 0 && isMarkedAsDelete(bytes, from, end)) {
      markedDelete = JsonValue.ofEvent(bytes, from, end);
      return NULL_EVENT;
    }
    String problem =
        wasCounted || values.rules().schemasTellRows() ? null : whyScannedIsNoRow(bytes, from, end);
    if (problem == null && !primaryKey.isEmpty()) {
      gaps.noteIn(texts, bytes, from, end);
    }
    return problem != null ? problem : addScanned();
  }

  /** Returns why an object would be rejected as an envelope or a stranger, or else null. */
  public @Nullable String whyNoRow(byte[] bytes, int from, int end) {
    return scan(bytes, from, end) == null ? whyScannedIsNoRow(bytes, from, end) : null;
  }

  private @Nullable String whyScannedIsNoRow(byte[] bytes, int from, int end) {
    String problem =
        Wrappers.inDoubt(texts.signs)
            ? wrappers.problem(JsonValue.ofEvent(bytes, from, end), texts.signs)
            : null;
    return problem != null ? problem : heldRow(bytes, from, end);
  }

  /** Returns why the event that was scanned last is only an envelope, or else null. */
  private @Nullable String heldRow(byte[] bytes, int from, int end) {
    if ((texts.signs & Wrappers.FOREIGN) == 0 || !values.knowsAnyEnvelope()) {
      return null;
    }
    int found = 0;
    for (int column = 0; column < names.firstAdded(); column++) {
      found += texts.isMissing(column) ? 0 : 1;
    }
    return wrappers.mayHoldRow(found, bytes, from, end)
        ? wrappers.heldRow(JsonValue.ofEvent(bytes, from, end), found)
        : null;
  }

  /** Returns the same verdict on an event that a shape has read, mostly without scanning it. */
  private boolean holdsRow(Events events, int event, int row) {
    int surelyFound = 0;
    for (int column = 0; column < names.firstAdded(); column++) {
      surelyFound += shortcuts[column] == Shortcut.SKIP || vectors[column].nulls[row] ? 0 : 1;
    }
    int from = events.starts[event];
    int end = events.ends[event];
    return wrappers.mayHoldRow(surelyFound, events.bytes, from, end)
        && scan(events.bytes, from, end) == null
        && heldRow(events.bytes, from, end) != null;
  }

  /** Returns the upsert's fields that have no column. */
  public OtherFields otherFields() {
    return gaps.otherFields();
  }

  /** Begins an upsert: forgets what is known of the last. A verbatim one has no placeholders. */
  public void beginUpsert(boolean isVerbatim) {
    gaps.begin(isVerbatim);
    markedDelete = null;
  }

  /**
   * Returns the columns for which the upsert has Debezium's placeholder. Its row has NULL there.
   */
  public BitSet leftOut() {
    return gaps.leftOut();
  }

  /** Returns whether the upsert is a delete that Debezium has flattened. */
  public boolean isMarkedAsDelete() {
    return markedDelete != null;
  }

  /** Adds the key that such a delete names. Returns null, or why it cannot be read. */
  public @Nullable String addKeyOfDelete(KeyDecoder keys) {
    return keys.addFromRow(requireNonNull(markedDelete), true);
  }

  /** Finds the fields of an object and returns null, or returns why the bytes are no object. */
  @Nullable String scan(byte[] bytes, int from, int end) {
    checkedText = scanner.scan(bytes, from, end, texts);
    return checkedText ? null : parser.parse(bytes, from, end, texts);
  }

  /** Returns whether the bytes are one JSON string, which then is the first column's text. */
  boolean scanString(byte[] bytes, int from, int end) {
    checkedText = false;
    return !ValueParser.takesJson(types[0]) && parser.parseString(bytes, from, end, texts);
  }

  /** Returns whether the object that was scanned last has a field of the row. */
  boolean foundColumn() {
    return (texts.signs & Wrappers.ROW) != 0;
  }

  /** Returns whether the object that was scanned last has a field that is no column. */
  boolean foundOtherField() {
    return (texts.signs & Wrappers.FOREIGN) != 0;
  }

  /** Returns the quoted name of such a field. */
  String otherFieldOf(JsonValue object) {
    String[] last = {""};
    object.forEachField((name, _) -> last[0] = names.find(name).column() < 0 ? name : last[0]);
    return Wrappers.quoted(last[0]);
  }

  /** Adds the events that can be read, in order, and empties the list. */
  public void addAll(Events events, Events.Rejections rejections) {
    EventShape shape = events.size == 0 ? null : shapes.next(events);
    int firstRow = rows;
    if (shape != null) {
      shape.read(events, firstRow);
      rows += defaults.isEmpty() ? shape.countPlain(events) : 0;
    }
    for (int event = rows - firstRow; event < events.size; event++) {
      if (shape != null
          && shape.hasRead(events, event)
          && !(events.nested[event]
              && !values.rules().schemasTellRows()
              && holdsRow(events, event, firstRow + event))
          && (defaults.isEmpty() || hasDefaults(shape, firstRow + event))) {
        if (rows < firstRow + event) {
          moveRow(firstRow + event);
        }
        rows++;
        continue;
      }
      if (shape != null) {
        takeBack(vectors.length);
      }
      wasCounted = events.counted[event];
      String problem = add(events.bytes, events.starts[event], events.ends[event]);
      wasCounted = false;
      if (problem == null) {
        shapes.missed(events.bytes, events.starts[event], events.ends[event]);
      } else {
        rejections.rejected(event, problem);
      }
    }
    for (int i = 0; shape != null && i < vectors.length; i++) {
      if (shortcuts[i] != Shortcut.SKIP) {
        vectors[i].size = rows;
        Arrays.fill(vectors[i].nulls, rows, firstRow + events.size, false);
      }
    }
    events.size = 0;
  }

  /**
   * Fills a row's defaults in, or returns false if only the event's text tells missing from null.
   */
  private boolean hasDefaults(EventShape shape, int row) {
    for (Map.Entry<Integer, Vector> value : defaults.entrySet()) {
      Vector column = vectors[value.getKey()];
      if (shape.lacks(column)) {
        column.nulls[row] = false;
        column.setFrom(row, value.getValue(), 0);
      } else if (column.nulls[row]) {
        return false;
      }
    }
    return true;
  }

  /** Moves a row up, to close the gap that rejected events left. */
  private void moveRow(int from) {
    for (int i = 0; i < vectors.length; i++) {
      if (shortcuts[i] != Shortcut.SKIP) {
        vectors[i].nulls[rows] = false;
        vectors[i].setFrom(rows, vectors[i], from);
      }
    }
  }

  /** Adds a row of one column from its text, and returns null or why it cannot be read. */
  @Nullable String addText(byte[] bytes, int from, int end) {
    checkedText = false;
    texts.bytes = bytes;
    texts.set(0, Likeness.EXACT, from, end);
    return addScanned();
  }

  /** Adds a row of one column that holds these very bytes. */
  void addBytes(byte[] bytes, int from, int end) {
    ((BytesVector) vectors[0]).add(bytes, from, end - from);
    rows++;
  }

  public void addNulls() {
    texts.clear();
    var _ = addScanned();
  }

  /** Returns the values of a wanted column so far. */
  public Vector column(int index) {
    return vectors[index];
  }

  /** Takes back the last row, if there are more than this many. */
  public void keepFirst(int count) {
    if (rows > count) {
      rows = count;
      takeBack(vectors.length);
    }
  }

  private void takeBack(int columnCount) {
    for (int i = 0; i < columnCount; i++) {
      if (shortcuts[i] != Shortcut.SKIP) {
        vectors[i].size = rows;
        vectors[i].nulls[rows] = false;
      }
    }
  }

  public int size() {
    return rows;
  }

  /** Lends out the rows, if there are any, and then forgets them. */
  public void flush(Consumer<Batch> receiver) {
    int size = rows;
    rows = 0;
    try {
      if (size > 0) {
        for (int column = 0; column < vectors.length; column++) {
          if (shortcuts[column] == Shortcut.SKIP) {
            vectors[column].reset(size);
          }
        }
        receiver.accept(new Batch(vectors, size));
      }
    } finally {
      for (Vector vector : vectors) {
        vector.clear();
      }
    }
  }

  private static Shortcut shortcutFor(SqlType type, boolean wanted) {
    return switch (type.kind()) {
      case INTEGER, BIGINT -> Shortcut.INTEGER;
      case TEXT -> wanted ? Shortcut.COPY : Shortcut.SKIP;
      default -> Shortcut.NONE;
    };
  }

  /** Adds what was scanned last as a row, and returns null or why it cannot be read. */
  @Nullable String addScanned() {
    int column = 0;
    try {
      for (; column < vectors.length; column++) {
        addValue(column);
      }
    } catch (SqlException e) {
      takeBack(column);
      return "column \"" + columns.get(column).name() + "\": " + e.getMessage();
    }
    rows++;
    return null;
  }

  private void addValue(int column) {
    Shortcut shortcut = shortcuts[column];
    Vector vector = vectors[column];
    int start = texts.starts[column];
    int length = texts.ends[column] - start;
    if (start == FieldTexts.NULL || shortcut == Shortcut.PATH) {
      addDefaultOrNull(column, !defaults.isEmpty() && texts.isMissing(column));
      return;
    }
    if (shortcut == Shortcut.INTEGER && length > 0 && length <= Long.BYTES) {
      long word = ByteTests.at(texts.bytes, start);
      if (ByteTests.first(ByteTests.notDigit(word)) >= length) {
        ((LongVector) vector).add(ByteTests.number(word, length));
        return;
      }
    } else if (shortcut == Shortcut.COPY && checkedText) {
      ((BytesVector) vector).add(texts.bytes, start, length);
      return;
    } else if (shortcut == Shortcut.SKIP && checkedText) {
      return;
    }
    try {
      columnParsers.get(column).parse(types[column], texts.bytes, start, length, vector);
    } catch (SqlException e) {
      addRefused(column, e);
    }
  }

  /** Throws the refusal of a value, unless the source has accepted such an event before. */
  private void addRefused(int column, SqlException refusal) {
    // Older sources used to pass over a field of another spelling, whatever it held.
    if ((wasCounted && values.excusesCounted(columns.get(column).name()))
        || (!values.rules().rejectsAmbiguous() && texts.isRespelled(column))) {
      values.noteDefaultFor(columns.get(column).type(), refusal);
      addDefaultOrNull(column, true);
    } else if (wasCounted) {
      int start = texts.starts[column];
      values
          .of(columns.get(column).name(), true)
          .parse(types[column], texts.bytes, start, texts.ends[column] - start, vectors[column]);
    } else {
      throw refusal;
    }
  }

  private void addDefaultOrNull(int column, boolean isMissing) {
    Vector value = isMissing ? defaults.get(column) : null;
    if (value == null) {
      vectors[column].addNull();
    } else {
      vectors[column].addFrom(value, 0);
    }
  }
}
