package io.tidemark.connectors.json;

import static io.tidemark.connectors.json.Tokens.DECLINED;

import io.tidemark.types.SqlType;
import io.tidemark.types.Vector;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Makes the {@link EventShape} of one valid event. An object with wanted paths is opened: its
 * braces become part of the leads, so its fields are read as those at the top are.
 */
final class ShapeDraft {
  private static final int MAX_FIELDS = 256;

  /**
   * Where a decoder's values go.
   *
   * @param skipped the columns that are only checked, and need no rows
   * @param documents by column
   * @param parsers one for each vector
   */
  record Target(
      ColumnNames names,
      SqlType[] types,
      Vector[] vectors,
      BitSet skipped,
      Map<Integer, PathTree> documents,
      List<ValueParser> parsers) {}

  private final Target target;
  private final byte[] event;
  private final Tokens tokens = new Tokens();
  private final StrictUtf8 utf8 = new StrictUtf8();
  private final List<FieldReader> fields = new ArrayList<>();
  private final BitSet filled = new BitSet();

  /**
   * Where the next lead starts, and where the event has been read to. Only brackets lie between.
   */
  private int leadStart;

  private int at;

  /** Where the comma or the brace before the last name is looked for. */
  private int nameLead;

  private ShapeDraft(Target target, byte[] event) {
    this.target = target;
    this.event = event;
  }

  /** Returns null if no shape can read the event. */
  static @Nullable EventShape of(Target target, byte[] event) {
    return new ShapeDraft(target, event).shape();
  }

  private @Nullable EventShape shape() {
    BitSet named = new BitSet();
    Set<String> fieldNames = new HashSet<>();
    int signs = 0;
    while (at == 0 || !Tokens.closes(event, at, event.length)) {
      String name = nextName(at == 0 ? '{' : ',');
      ColumnNames.Match match = name == null ? null : target.names.find(name);
      if (match == null || (match.column() >= 0 && named.get(match.column()))) {
        return null;
      }
      if (match.column() >= 0) {
        named.set(match.column());
      }
      signs |= match.signs();
      fieldNames.add(name);
      PathTree document = target.documents.get(match.column());
      if (!(document == null ? addValue(match, false) : addPaths(document, match.signs()))) {
        return null;
      }
    }
    if (leadStart < at) {
      fields.add(new Brackets(Arrays.copyOfRange(event, leadStart, at)));
    }
    filled.or(target.skipped);
    Vector[] vectors = target.vectors;
    return Wrappers.inDoubt(signs) || fieldNames.containsAll(WrappedRows.PARTS)
        ? null
        : new EventShape(
            fields,
            IntStream.range(0, vectors.length)
                .filter(column -> !filled.get(column))
                .mapToObj(column -> vectors[column])
                .toList());
  }

  private boolean addPaths(PathTree wanted, int signs) {
    if (wanted.fields.isEmpty()) {
      return addValue(new ColumnNames.Match(wanted.column, signs), true);
    } else if (tokens.valueEnd(event, at, event.length, 0) == DECLINED) {
      return false;
    }
    Set<String> seen = new HashSet<>();
    do {
      String name = nextName(seen.isEmpty() ? '{' : ',');
      if (name == null
          || !seen.add(name)
          || !addPaths(wanted.fields.getOrDefault(name, PathTree.NOTHING), signs)) {
        return false;
      }
    } while (Tokens.expect(event, at, event.length, '}') == DECLINED);
    at = Tokens.expect(event, at, event.length, '}');
    return true;
  }

  private boolean addValue(ColumnNames.Match match, boolean inDocument) {
    Lead lead =
        new Lead(Arrays.copyOfRange(event, leadStart, at), match, leadStart < nameLead, inDocument);
    int column = match.column();
    if (column < 0 || target.skipped.get(column)) {
      fields.add(new FieldSkipper(lead));
    } else {
      fields.add(
          FieldReader.of(
              lead, target.types[column], target.vectors[column], target.parsers.get(column)));
      filled.set(column);
    }
    at = tokens.valueEnd(event, at, event.length, 0);
    leadStart = at;
    return at != DECLINED && fields.size() <= MAX_FIELDS;
  }

  /** Moves to a field's value and returns its name, or null if no plain name follows. */
  private @Nullable String nextName(char separator) {
    nameLead = at;
    int start = Tokens.nameStart(event, at, event.length, separator);
    int end = start == DECLINED ? start : tokens.closingQuote(event, start, event.length);
    CharSequence name = end == DECLINED ? null : utf8.decode(event, start, end);
    if (name == null) {
      return null;
    }
    at = Tokens.skipSpace(event, Tokens.expect(event, end + 1, event.length, ':'), event.length);
    return name.toString();
  }
}
