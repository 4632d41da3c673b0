package io.tidemark.connectors.json;

import io.tidemark.types.Batch;
import io.tidemark.types.BytesVector;
import io.tidemark.types.Column;
import io.tidemark.types.LongVector;
import io.tidemark.types.SqlException;
import io.tidemark.types.SqlType;
import io.tidemark.types.Vector;
import io.tidemark.types.text.TextFormat;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Collects JSON events as rows. An event is added whole or not at all. */
public final class JsonDecoder {
  /** How a column's text may be converted more cheaply than by {@link TextFormat}. */
  private enum Shortcut {
    INTEGER,
    COPY,
    SKIP,
    NONE
  }

  private final List<Column> columns;
  private final SqlType[] types;
  private final Shortcut[] shortcuts;
  private final Vector[] vectors;
  private final PredictingScanner scanner;
  private final GeneralParser parser;
  private final FieldTexts texts;
  private final ShapeLearner shapes;
  private int rows;

  /** Checks the values of all columns, but leaves those that are not wanted undefined. */
  public JsonDecoder(List<Column> columns, BitSet wanted) {
    this.columns = columns;
    types = columns.stream().map(Column::type).toArray(SqlType[]::new);
    shortcuts = new Shortcut[types.length];
    Arrays.setAll(shortcuts, i -> shortcutFor(types[i], wanted.get(i)));
    vectors = Batch.vectorsOf(List.of(types));
    ColumnNames names = new ColumnNames(columns);
    scanner = new PredictingScanner(names);
    parser = new GeneralParser(names);
    texts = new FieldTexts(types.length);
    BitSet skipped = new BitSet();
    IntStream.range(0, types.length).forEach(i -> skipped.set(i, shortcuts[i] == Shortcut.SKIP));
    shapes = new ShapeLearner(names, types, vectors, skipped);
  }

  /** Refuses columns that cannot be read from JSON. */
  public static void check(List<Column> columns) {
    if (columns.stream().anyMatch(column -> column.type().kind() == SqlType.Kind.ARRAY)) {
      throw SqlException.unsupported("an array column in a JSON source");
    }
  }

  /** Adds the event as a row and returns null, or returns why it cannot be read. */
  public @Nullable String add(byte[] bytes, int from, int end) {
    boolean checkedText = scanner.scan(bytes, from, end, texts);
    String problem = checkedText ? null : parser.parse(bytes, from, end, texts);
    return problem != null ? problem : addRow(checkedText);
  }

  /** Adds the events that can be read, in order, and empties the list. */
  public void addAll(Events events, Events.Rejections rejections) {
    Shape shape = events.size == 0 ? null : shapes.next(events);
    int firstRow = rows;
    if (shape != null) {
      shape.read(events, firstRow);
    }
    for (int event = 0; event < events.size; event++) {
      if (shape != null && shape.hasRead(events, event)) {
        if (rows < firstRow + event) {
          moveRow(firstRow + event);
        }
        rows++;
        continue;
      }
      if (shape != null) {
        takeBack(vectors.length);
      }
      String problem = add(events.bytes, events.starts[event], events.ends[event]);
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

  /** Moves a row up, to close the gap that rejected events left. */
  private void moveRow(int from) {
    for (int i = 0; i < vectors.length; i++) {
      if (shortcuts[i] != Shortcut.SKIP) {
        vectors[i].nulls[rows] = false;
        vectors[i].setFrom(rows, vectors[i], from);
      }
    }
  }

  /**
   * Adds a row of one column, from an object, from a JSON string or else from the bytes as text.
   * Returns null, or why it cannot be read.
   */
  public @Nullable String addObjectOrValue(byte[] bytes, int from, int end) {
    int first = from;
    while (first < end && bytes[first] == ' ') {
      first++;
    }
    if (first < end && bytes[first] == '{' && scanner.scan(bytes, from, end, texts)) {
      return addRow(true);
    }
    boolean parsed =
        first < end
            && switch (bytes[first]) {
              case '{' -> parser.parse(bytes, from, end, texts) == null;
              case '"' -> parser.parseString(bytes, from, end, texts);
              default -> false;
            };
    if (!parsed) {
      texts.bytes = bytes;
      texts.set(0, true, from, end);
    }
    return addRow(false);
  }

  public void addNulls() {
    texts.clear();
    var _ = addRow(true);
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

  private @Nullable String addRow(boolean checkedText) {
    int column = 0;
    try {
      for (; column < vectors.length; column++) {
        addValue(column, checkedText);
      }
    } catch (SqlException e) {
      takeBack(column);
      return "column \"" + columns.get(column).name() + "\": " + e.getMessage();
    }
    rows++;
    return null;
  }

  private void addValue(int column, boolean checkedText) {
    Shortcut shortcut = shortcuts[column];
    Vector vector = vectors[column];
    int start = texts.starts[column];
    int length = texts.ends[column] - start;
    if (start == FieldTexts.NULL) {
      vector.addNull();
      return;
    }
    if (shortcut == Shortcut.INTEGER && length > 0 && length <= Long.BYTES) {
      long word = Words.at(texts.bytes, start);
      if (Words.first(Words.notDigit(word)) >= length) {
        ((LongVector) vector).add(Words.number(word, length));
        return;
      }
    } else if (shortcut == Shortcut.COPY && checkedText) {
      ((BytesVector) vector).add(texts.bytes, start, length);
      return;
    } else if (shortcut == Shortcut.SKIP && checkedText) {
      return;
    }
    TextFormat.parse(types[column], texts.bytes, start, length, vector);
  }
}
