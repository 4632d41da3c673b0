package io.tidemark.upgrade;

import io.tidemark.dataflow.graph.OperatorNode;
import io.tidemark.dataflow.graph.PhysicalGraph;
import io.tidemark.plan.Rel;
import io.tidemark.plan.SortKey;
import io.tidemark.plan.catalog.Catalog;
import io.tidemark.plan.catalog.Defect;
import io.tidemark.plan.catalog.Relation;
import io.tidemark.sql.grammar.SqlParser;
import io.tidemark.sql.syntax.ScriptParser;
import io.tidemark.types.SqlException;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.antlr.v4.runtime.tree.ParseTree;
import org.antlr.v4.runtime.tree.Trees;

/**
 * Finds the rankings that 0.1.0 made of one WITH query, once for each use. Each broke ties by the
 * columns that its use needed, so they may have kept different rows.
 */
final class SplitTies {
  private static final Set<String> CUTTING_WORDS =
      Set.of("limit", "fetch", "row_number", "distinct");

  private SplitTies() {}

  /** Judges an operator that 0.1.0 may have filled. */
  static Optional<Defect> at(
      OperatorNode node, int operator, Relation.View view, PhysicalGraph graph, Catalog catalog) {
    boolean maySplit =
        node instanceof OperatorNode.Top ranking
            && breaksTies(ranking)
            && graph.nodes().stream()
                .anyMatch(each ->
                    each instanceof OperatorNode.Top other
                        && breaksTies(other)
                        && mayDisagree(ranking, other))
            && repeatsRankedQuery(view, catalog);
    return Optional.of(
            new Defect(
                "release 0.1.0 let the uses of one WITH query keep different rows of a tie",
                operator,
                null))
        .filter(_ -> maySplit);
  }

  private static boolean breaksTies(OperatorNode.Top top) {
    if (top instanceof OperatorNode.PartialTopN || top.topN().ranking() != Rel.Ranking.ROW_NUMBER) {
      return false;
    }
    List<Integer> ordered =
        Stream.concat(
                top.topN().partition().stream(), top.topN().order().stream().map(SortKey::column))
            .toList();
    List<Integer> unique = top.edges().getFirst().traits().uniqueKey();
    return top.edges().size() > 1 || unique == null || !ordered.containsAll(unique);
  }

  private static boolean mayDisagree(OperatorNode.Top one, OperatorNode.Top other) {
    return !one.equals(other)
        && one.topN().partition().size() == other.topN().partition().size()
        && directions(one).equals(directions(other));
  }

  private static List<Boolean> directions(OperatorNode.Top top) {
    return top.topN().order().stream().map(SortKey::descending).toList();
  }

  /** Returns whether a definition, or that of a plain view in it, names such a query twice. */
  private static boolean repeatsRankedQuery(Relation.Derived view, Catalog catalog) {
    List<Relation.PlainView> inlined =
        view.definition().inputs().stream()
            .flatMap(input -> catalog.find(input.relation()).stream())
            .filter(Relation.PlainView.class::isInstance)
            .map(Relation.PlainView.class::cast)
            .toList();
    ParseTree text;
    try {
      text = ScriptParser.parse(view.definition().sql()).getFirst();
    } catch (SqlException _) {
      // Only that release could read it, so nothing shows that the rankings are unrelated.
      return true;
    }
    Set<String> ranked = new HashSet<>();
    inlined.forEach(
        plain -> ranked.add(view.definition().input(plain.id()).orElseThrow().name().toString()));
    List<String> named = tablesIn(text);
    for (ParseTree part : Trees.getDescendants(text)) {
      if (part instanceof SqlParser.CommonTableContext query
          && (cutsRows(query) || tablesIn(query).stream().anyMatch(ranked::contains))) {
        ranked.add(query.name().getText());
        if (Collections.frequency(named, query.name().getText()) > 1) {
          return true;
        }
      }
    }
    return inlined.stream().anyMatch(plain -> repeatsRankedQuery(plain, catalog));
  }

  private static boolean cutsRows(ParseTree query) {
    return Trees.getDescendants(query).stream()
        .anyMatch(part -> part.getChildCount() == 0 && CUTTING_WORDS.contains(part.getText()));
  }

  private static List<String> tablesIn(ParseTree text) {
    return Trees.getDescendants(text).stream()
        .filter(part ->
            part instanceof SqlParser.QualifiedNameContext
                && (part.getParent() instanceof SqlParser.NamedTableContext
                    || part.getParent() instanceof SqlParser.TableTermContext))
        .map(ParseTree::getText)
        .toList();
  }
}
