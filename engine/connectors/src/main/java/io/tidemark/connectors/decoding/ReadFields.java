package io.tidemark.connectors.decoding;

import static java.util.function.Predicate.not;

import io.tidemark.plan.source.WantedColumns.Field;
import io.tidemark.types.Column;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;

/**
 * The names that views read of events, at any depth, except those that {@link MissingFields} lets
 * go. A view that takes a whole value reads all the names in it. An inner name is written after
 * those around it, with dots between. See journal/names-that-views-read.md.
 */
public final class ReadFields {
  /** The name of an array's elements or a map's values, once a type has ceased to have them. */
  private static final String ELEMENTS = "[]";

  /** Types that share types can have very many uses. The next stop names more of them. */
  private static final int MAX_NAMED = 100;

  private final Set<String> columns = new HashSet<>();

  /** For each column whose values can show names, the paths into it. An empty one takes all. */
  private final Map<String, Set<List<String>>> paths = new HashMap<>();

  private final Set<String> documents = new HashSet<>();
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
        switch (DecodingRules.kindOf(column.type())) {
          case JSON, JSONB -> documents.add(column.name());
          default -> {}
        }
      }
    }
  }

  public Set<String> columns() {
    return columns;
  }

  /** Returns whether a column is read that can show names. */
  public boolean mayLookInside(String column) {
    return paths.containsKey(column);
  }

  /** Returns whether names inside a column are likely to matter, if it has these contents. */
  public boolean looksInside(String column, Contents own) {
    Set<List<String>> reads = paths.get(column);
    return reads != null
        && (documents.contains(column)
            || !own.fields().isEmpty()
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

    /** The types around the present place, and those that can lose nothing except through them. */
    private final SequencedSet<Contents.Pair> comparedWhole = new LinkedHashSet<>();

    /** How many names have gone or been let go. Each holds for one use of its type only. */
    private int findings;

    Comparison(boolean isEarlier) {
      this.isEarlier = isEarlier;
    }

    void walk(String at, Contents own, Contents other, Set<List<String>> reads) {
      int compared = comparedWhole.size();
      int found = findings;
      boolean takesAll =
          isEarlier
              && reads.contains(List.of())
              && comparedWhole.add(new Contents.Pair(own, other));
      if (gone.size() >= MAX_NAMED || (!takesAll && namedBy(reads).isEmpty())) {
        return;
      }
      compareElements(at, own, other, reads, takesAll);
      if (takesAll) {
        compareSymbols(at, own.symbols(), other.symbols());
      }
      compareFields(at, own.fields(), other.fields(), reads, takesAll);
      own.branchesBeside(other).forEach(pair -> walk(at, pair.own(), pair.other(), reads));
      while (findings > found && comparedWhole.size() > compared) {
        comparedWhole.removeLast();
      }
    }

    private void compareElements(
        String at, Contents own, Contents other, Set<List<String>> reads, boolean takesAll) {
      Contents element = own.element();
      Contents otherElement = other.element();
      if (element != null && otherElement != null) {
        walk(at, element, otherElement, inElements(reads));
      } else if (otherElement != null
          && isEarlier
          && (takesAll || !own.fields().keySet().containsAll(namedBy(reads)))) {
        lose(at + "." + ELEMENTS);
      }
    }

    private void compareFields(
        String at,
        Map<String, Contents> fields,
        Map<String, Contents> others,
        Set<List<String>> reads,
        boolean takesAll) {
      Set<String> named = namedBy(reads);
      List<String> ownOnly = fields.keySet().stream().filter(not(others::containsKey)).toList();
      boolean counts =
          isEarlier || (!ownOnly.isEmpty() && ownOnly.stream().noneMatch(named::contains));
      others.forEach((name, then) -> {
        String inner = at + "." + name;
        Contents now = fields.get(name);
        if (takesAll || named.contains(name)) {
          if (now != null && !missing.accepts(inner)) {
            walk(inner, now, then, inside(name, reads));
          } else if (counts) {
            lose(inner);
          }
        }
      });
    }

    /**
     * A symbol that has only been removed changes no value. A new one stands for the one whose
     * number it has taken, if that has gone, or else for any that has.
     */
    private void compareSymbols(String at, Map<Integer, String> own, Map<Integer, String> earlier) {
      Set<Integer> added = numbersOnlyIn(own, earlier);
      Set<Integer> removed = numbersOnlyIn(earlier, own);
      boolean mayHaveMoved = !removed.containsAll(added);
      removed.stream()
          .filter(number -> mayHaveMoved || added.contains(number))
          .forEach(number -> lose(at + "." + earlier.get(number)));
    }

    private void lose(String name) {
      findings++;
      if (!missing.accepts(name)) {
        gone.add(name);
      }
    }
  }

  private static Set<Integer> numbersOnlyIn(Map<Integer, String> one, Map<Integer, String> other) {
    Map<Integer, String> only = new TreeMap<>(one);
    only.values().removeAll(new HashSet<>(other.values()));
    return only.keySet();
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
