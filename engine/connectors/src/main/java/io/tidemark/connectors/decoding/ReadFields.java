package io.tidemark.connectors.decoding;

import static java.util.function.Predicate.not;

import io.tidemark.plan.source.WantedColumns.Field;
import io.tidemark.types.Column;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * The names that views read of events, at any depth, except those that {@link MissingFields} lets
 * go. A view that takes a whole value reads all the names in it. An inner name is written after
 * those around it, with dots between. See journal/names-that-views-read.md.
 */
public final class ReadFields {
  private final Set<String> columns = new HashSet<>();

  /** For each column whose values can show names, the paths into it. An empty one takes all. */
  private final Map<String, Set<List<String>>> paths = new HashMap<>();

  private final MissingFields missing;

  public ReadFields(List<Column> all, Set<Field> fields, MissingFields missing) {
    this.missing = missing;
    for (Field field : fields) {
      Column column = all.get(field.column());
      if (!missing.accepts(column.name())) {
        columns.add(column.name());
        switch (DecodingRules.kindOf(column.type())) {
          case JSON, JSONB, TEXT, VARCHAR ->
              paths.computeIfAbsent(column.name(), _ -> new HashSet<>()).add(field.names());
          default -> {}
        }
      }
    }
  }

  public Set<String> columns() {
    return columns;
  }

  /** Returns whether names inside a column may matter, if it has these contents. */
  public boolean looksInside(String column, Contents own) {
    Set<List<String>> reads = paths.get(column);
    return reads != null
        && (!own.fields().isEmpty()
            || !own.symbols().isEmpty()
            || own.element() != null
            || reads.stream().anyMatch(path -> !path.isEmpty()));
  }

  /**
   * Returns the names that are read inside a column, and that only another version of its schema
   * has. One of a later version counts only if a view names it, and it may have replaced a field,
   * and views name none that it may have replaced.
   */
  public Set<String> goneInside(String column, Contents own, Contents other, boolean isEarlier) {
    Comparison comparison = new Comparison(isEarlier);
    comparison.walk(column, own, other, paths.getOrDefault(column, Set.of()));
    return comparison.gone;
  }

  /**
   * Returns the names that views give inside a column, and that its schema lacks beside a field
   * that they do not give. That is all that shows of a rename if no other version is known.
   */
  public Set<String> lackedInside(String column, Contents own) {
    Set<String> lacked = new LinkedHashSet<>();
    findLacked(column, own, paths.getOrDefault(column, Set.of()), lacked);
    return lacked;
  }

  private void findLacked(String at, Contents own, Set<List<String>> reads, Set<String> lacked) {
    Contents element = own.element();
    if (element != null) {
      findLacked(at, element, inElements(reads), lacked);
    }
    Map<String, Contents> fields = own.fields();
    Set<String> named = namedBy(reads);
    for (String name : named.stream().sorted().toList()) {
      String inner = at + "." + name;
      Contents field = fields.get(name);
      if (missing.accepts(inner)) {
        continue;
      }
      if (field != null) {
        findLacked(inner, field, inside(name, reads), lacked);
      } else if (!named.containsAll(fields.keySet())) {
        lacked.add(inner);
      }
    }
  }

  private final class Comparison {
    private final boolean isEarlier;
    private final Set<String> gone = new LinkedHashSet<>();
    private final Set<List<Contents>> comparedWhole = new HashSet<>();

    Comparison(boolean isEarlier) {
      this.isEarlier = isEarlier;
    }

    void walk(String at, Contents own, Contents other, Set<List<String>> reads) {
      Set<String> named = namedBy(reads);
      boolean takesAll =
          isEarlier && reads.contains(List.of()) && comparedWhole.add(List.of(own, other));
      if (!takesAll && named.isEmpty()) {
        return;
      }
      Contents element = own.element();
      Contents otherElement = other.element();
      if (element != null && otherElement != null) {
        walk(at, element, otherElement, inElements(reads));
      }
      if (takesAll) {
        compareSymbols(at, own.symbols(), other.symbols());
      }
      Map<String, Contents> fields = own.fields();
      Map<String, Contents> others = other.fields();
      List<String> ownOnly = fields.keySet().stream().filter(not(others::containsKey)).toList();
      boolean counts =
          isEarlier || (!ownOnly.isEmpty() && ownOnly.stream().noneMatch(named::contains));
      others.forEach((name, then) -> {
        String inner = at + "." + name;
        Contents now = fields.get(name);
        if ((takesAll || named.contains(name)) && !missing.accepts(inner)) {
          if (now != null) {
            walk(inner, now, then, inside(name, reads));
          } else if (counts) {
            gone.add(inner);
          }
        }
      });
    }

    /** A symbol that has only been removed changes no value. */
    private void compareSymbols(String at, Map<Integer, String> own, Map<Integer, String> earlier) {
      Set<String> names = new HashSet<>(own.values());
      Set<String> earlierNames = new HashSet<>(earlier.values());
      earlier.forEach((number, symbol) -> {
        if (!names.contains(symbol)
            && own.containsKey(number)
            && !earlierNames.contains(own.get(number))
            && !missing.accepts(at + "." + symbol)) {
          gone.add(at + "." + symbol);
        }
      });
    }
  }

  private static Set<String> namedBy(Set<List<String>> reads) {
    return reads.stream()
        .filter(path -> !path.isEmpty())
        .map(List::getFirst)
        .collect(Collectors.toSet());
  }

  private static Set<List<String>> inside(String name, Set<List<String>> reads) {
    return inElements(
        reads.stream()
            .filter(path -> path.isEmpty() || path.getFirst().equals(name))
            .collect(Collectors.toSet()));
  }

  /** Takes the first step of each path, whichever index or key that is. */
  private static Set<List<String>> inElements(Set<List<String>> reads) {
    return reads.stream().map(path -> path.stream().skip(1).toList()).collect(Collectors.toSet());
  }
}
