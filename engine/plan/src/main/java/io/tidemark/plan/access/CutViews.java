package io.tidemark.plan.access;

import io.tidemark.plan.catalog.Catalog;
import io.tidemark.plan.catalog.Relation;
import io.tidemark.plan.catalog.Statement;
import io.tidemark.plan.upstream.SlotOptions;
import io.tidemark.types.RelationId;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;

/** Finds the views that a replacement cuts off from events which they have counted. */
final class CutViews {
  /** The options that say which log a source reads. */
  private static final List<String> LOG_OPTIONS = List.of("topic", "url", "stream");

  private CutViews() {}

  /**
   * Returns the old versions. One that gains a log for a lost one is left out, since that is a
   * move, which its build refuses unless no event is lost.
   */
  static List<Relation> of(Statement.Replace replace, Catalog catalog) {
    List<Relation> cut = new ArrayList<>();
    Map<RelationId, Set<String>> logsOfVersions = new HashMap<>();
    for (int i = 0; i < replace.versions().size(); i++) {
      Relation old = catalog.find(replace.replaced().get(i)).orElse(null);
      if (old == null || !(replace.versions().get(i) instanceof Relation.View version)) {
        continue;
      }
      Set<String> after = new HashSet<>();
      for (RelationId input : version.reads()) {
        if (!logsOfVersions.containsKey(input) && catalog.find(input).isEmpty()) {
          // The replacement fails, with an error that clients retry.
          return List.of();
        }
        after.addAll(logsOfVersions.getOrDefault(input, logsUnder(input, catalog)));
      }
      logsOfVersions.put(version.id(), after);
      if (cuts(logsUnder(old.id(), catalog), after)) {
        cut.add(old);
      }
    }
    return cut;
  }

  static boolean cuts(Set<String> logsBefore, Set<String> logsAfter) {
    return logsBefore.containsAll(logsAfter) && !logsAfter.containsAll(logsBefore);
  }

  /** Returns whether it is a source whose events may be gone. PostgreSQL keeps its own rows. */
  static boolean hasEvents(Relation relation) {
    return relation instanceof Relation.Source && !SlotOptions.areIn(relation);
  }

  static Set<String> logsUnder(RelationId relation, Catalog catalog) {
    return Set.copyOf(
        Stream.concat(Stream.of(relation), catalog.inputs().rootsOf(relation).stream())
            .flatMap(id -> catalog.find(id).stream())
            .filter(CutViews::hasEvents)
            .map(source -> logOf((Relation.Source) source))
            .toList());
  }

  private static String logOf(Relation.Source source) {
    return LOG_OPTIONS.stream().map(source.options()::get).toList().toString();
  }
}
