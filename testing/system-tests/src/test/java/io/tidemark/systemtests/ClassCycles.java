package io.tidemark.systemtests;

import com.google.common.collect.Sets;
import com.google.common.graph.Graph;
import com.google.common.graph.GraphBuilder;
import com.google.common.graph.Graphs;
import com.google.common.graph.MutableGraph;
import com.tngtech.archunit.core.domain.JavaClass;
import com.tngtech.archunit.core.domain.JavaClasses;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;

/**
 * Finds the classes that all use each other, directly or not. A nested class is part of its file.
 */
final class ClassCycles {
  private ClassCycles() {}

  /** Returns which class uses which of its own package. Packages form no cycles. */
  static Graph<String> usesIn(JavaClasses code) {
    MutableGraph<String> uses = GraphBuilder.directed().allowsSelfLoops(true).build();
    for (JavaClass user : code) {
      user.getDirectDependenciesFromSelf().stream()
          .map(use -> use.getTargetClass().getBaseComponentType())
          .filter(used -> used.getPackageName().equals(user.getPackageName()))
          .forEach(used -> uses.putEdge(fileOf(user), fileOf(used)));
    }
    // A record's generated builder has this interface, and is part of the record to a reader.
    code.stream()
        .filter(type -> type.getName().endsWith("Builder$With"))
        .forEach(type -> uses.removeNode(fileOf(type)));
    return uses;
  }

  /**
   * Returns the cycles, by simple names, that have over so many classes besides those of the known
   * cycle that is most like them. So a known one may shrink, split, move or gain a few classes.
   */
  static List<Set<String>> beyond(int most, List<Set<String>> known, Graph<String> uses) {
    List<Set<String>> found = new ArrayList<>();
    Set<String> seen = new HashSet<>();
    for (String start : uses.nodes()) {
      if (!seen.contains(start)) {
        Set<String> cycle =
            Sets.intersection(
                Graphs.reachableNodes(uses, start),
                Graphs.reachableNodes(Graphs.transpose(uses), start));
        seen.addAll(cycle);
        Set<String> names =
            cycle.stream()
                .map(name -> name.substring(name.lastIndexOf('.') + 1))
                .collect(Collectors.toCollection(TreeSet::new));
        if (names.size() > most
            && known.stream().allMatch(old -> Sets.difference(names, old).size() > most)) {
          found.add(names);
        }
      }
    }
    return found;
  }

  private static String fileOf(JavaClass type) {
    return type.getName().replaceFirst("\\$.*", "");
  }
}
