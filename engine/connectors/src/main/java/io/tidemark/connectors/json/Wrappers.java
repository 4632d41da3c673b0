package io.tidemark.connectors.json;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tidemark.types.Column;
import java.io.ByteArrayInputStream;
import java.io.InputStreamReader;
import java.io.Reader;
import java.util.ArrayDeque;
import java.util.BitSet;
import java.util.Deque;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.core.ObjectReadContext;

/**
 * Notices events that are not the row itself, and so would give a row of NULLs. The readers only
 * collect the signs of the names that they pass, and the few doubtful events are looked at here.
 */
final class Wrappers {
  /** The sign of any field. */
  static final int ANY = 1;

  /** The sign of a column's field. */
  static final int ROW = 2;

  /** The sign of a field that is no column, and in which a known envelope keeps its row. */
  static final int HOLDER = 4;

  /** The sign of a field that such an envelope has beside the row. */
  static final int LABEL = 8;

  /**
   * The sign of {@link #DELETED_FIELD} in an upsert source that was not created with such a column.
   */
  static final int MAY_DELETE = 16;

  /** The sign of a field that is no column. */
  static final int FOREIGN = 32;

  /** Marks a delete among events that Debezium has flattened. */
  static final String DELETED_FIELD = "__deleted";

  // Those of Kafka Connect, Debezium, CloudEvents, Maxwell, Canal and GoldenGate.
  private static final List<String> HOLDERS = List.of("payload", "before", "after", "data");
  private static final List<String> LABELS = List.of("schema", "op", "specversion", "table");
  static final List<String> NAMES = Stream.concat(HOLDERS.stream(), LABELS.stream()).toList();

  private static final int MAX_NAMES_SHOWN = 5;
  private static final int MAX_NAME_CHARS = 64;

  private final List<Column> columns;
  private final ColumnNames names;

  /** If there is just one, an event may well leave it out. */
  private final int rowColumns;

  Wrappers(List<Column> columns, ColumnNames names, int rowColumns) {
    this.columns = columns;
    this.names = names;
    this.rowColumns = rowColumns;
  }

  static int signsOf(String name) {
    return HOLDERS.contains(name) ? HOLDER : LABELS.contains(name) ? LABEL : 0;
  }

  /** Returns whether an event whose fields have these signs needs a closer look. */
  static boolean inDoubt(int signs) {
    return (signs & (ANY | ROW)) == ANY || (signs & (HOLDER | LABEL)) == (HOLDER | LABEL);
  }

  /** Returns why a doubtful event is not a row, or null if it is one. */
  @Nullable String problem(JsonValue event, int signs) {
    BitSet found = new BitSet();
    Set<String> envelopeNames = new HashSet<>();
    event.forEachField((name, _) -> {
      int column = names.find(name).column();
      if (column >= 0) {
        found.set(column);
      }
      if (NAMES.contains(name)) {
        envelopeNames.add(name);
      }
    });
    Predicate<String> missing =
        name -> {
          int column = names.findAlwaysKnown(name);
          return column >= 0 && !found.get(column) && !names.isAdded(column);
        };
    boolean change =
        envelopeNames.contains("op")
            && (envelopeNames.contains("before") || envelopeNames.contains("after"));
    try {
      event.forEachField((name, value) -> {
        ColumnNames.Match match = names.find(name);
        boolean mayHold = (signs & ROW) == 0 ? match.column() < 0 : (match.signs() & HOLDER) != 0;
        String column = mayHold ? nameWithin(value.bytes, value.from, value.end, missing) : null;
        if (column != null) {
          throw new UnreadableEvent(change ? changeEvent() : liesUnder(column, name));
        }
      });
      if ((signs & ROW) != 0) {
        return null;
      }
      return change ? changeEvent() : foreignFields(event, found);
    } catch (UnreadableEvent e) {
      return e.reason();
    }
  }

  /** Returns whether an event with so few columns may be the envelope of a row that it holds. */
  boolean mayHoldRow(int columnsFound, byte[] bytes, int from, int end) {
    if (2 * columnsFound > names.firstAdded()) {
      return false;
    }
    int braces = 0;
    for (int at = from; at < end && braces < 2; at++) {
      braces += bytes[at] == '{' ? 1 : 0;
    }
    return braces == 2;
  }

  /** Returns why an event is no row, if an object in a foreign field has more columns than it. */
  @Nullable String heldRow(JsonValue event, int columnsFound) {
    try {
      event.forEachField((name, value) -> {
        if (names.find(name).column() < 0
            && mostColumnsWithin(value.bytes, value.from, value.end) > Math.max(1, columnsFound)) {
          throw new UnreadableEvent(
              ("the event has more columns inside its field %s than at the top level, where they"
                      + " are read: if it is a row all the same, add that field as a column")
                  .formatted(quoted(name)));
        }
      });
      return null;
    } catch (UnreadableEvent e) {
      return e.reason();
    }
  }

  /** An array is passed over, since it holds a row's parts more often than a row. */
  private int mostColumnsWithin(byte[] bytes, int from, int end) {
    int most = 0;
    Deque<BitSet> objects = new ArrayDeque<>();
    try (JsonParser parser = open(bytes, from, end)) {
      for (JsonToken token; (token = parser.nextToken()) != null; ) {
        switch (token) {
          case START_ARRAY -> parser.skipChildren();
          case START_OBJECT -> objects.push(new BitSet());
          case END_OBJECT -> most = Math.max(most, objects.pop().cardinality());
          case PROPERTY_NAME -> {
            int column = names.findAlwaysKnown(parser.currentName());
            if (column >= 0 && !names.isAdded(column)) {
              objects.element().set(column);
            }
          }
          case VALUE_STRING -> {
            if (parser.getString().startsWith("{")) {
              byte[] inner = parser.getString().getBytes(UTF_8);
              most = Math.max(most, mostColumnsWithin(inner, 0, inner.length));
            }
          }
          default -> {}
        }
      }
      return most;
    } catch (JacksonException _) {
      return 0;
    }
  }

  private static JsonParser open(byte[] bytes, int from, int end) {
    Reader text = new InputStreamReader(new ByteArrayInputStream(bytes, from, end - from), UTF_8);
    return GeneralParser.JSON.createParser(ObjectReadContext.empty(), text);
  }

  private @Nullable String foreignFields(JsonValue event, BitSet found) throws UnreadableEvent {
    Set<String> shown = new LinkedHashSet<>();
    event.forEachField((name, _) -> {
      if (shown.size() < MAX_NAMES_SHOWN) {
        shown.add(name);
      }
      for (Column column : columns) {
        if (names.find(name).column() < 0
            && letters(name).equalsIgnoreCase(letters(column.name()))) {
          throw new UnreadableEvent(
              "the event spells column \"%s\" as %s: name the column like the field"
                  .formatted(column.name(), quoted(name)));
        }
      }
    });
    if (!found.isEmpty() || rowColumns == 1) {
      return null;
    }
    return shown.stream()
        .map(Wrappers::quoted)
        .collect(
            Collectors.joining(
                ", ", "none of the event's fields is a column of the source: it has ", ""));
  }

  /** Looks through objects, arrays and strings that hold an object's JSON. */
  private static @Nullable String nameWithin(
      byte[] bytes, int from, int end, Predicate<String> wanted) {
    String name = null;
    try (JsonParser parser = open(bytes, from, end)) {
      for (JsonToken token; (token = parser.nextToken()) != null; ) {
        if (name == null && token == JsonToken.PROPERTY_NAME && wanted.test(parser.currentName())) {
          name = parser.currentName();
        } else if (name == null
            && token == JsonToken.VALUE_STRING
            && parser.getString().startsWith("{")) {
          byte[] inner = parser.getString().getBytes(UTF_8);
          name = nameWithin(inner, 0, inner.length, wanted);
        }
      }
      return name;
    } catch (JacksonException _) {
      return null;
    }
  }

  private static String changeEvent() {
    return "the event is a change event, with its row under \"before\" or \"after\": read it with a"
        + " PRIMARY KEY and envelope = 'debezium'";
  }

  private static String liesUnder(String column, String holder) {
    return "the event has %s only inside its field %s, and columns are read from the top level"
        .formatted(quoted(column), quoted(holder));
  }

  private static String letters(String name) {
    return name.replace("_", "").replace("-", "").replace(" ", "");
  }

  /** Returns the start of a name, as a text that a table can hold. */
  static String quoted(String name) {
    String start = name.substring(0, Math.min(name.length(), MAX_NAME_CHARS));
    return '"' + start.replace("\0", "\\u0000") + '"';
  }
}
