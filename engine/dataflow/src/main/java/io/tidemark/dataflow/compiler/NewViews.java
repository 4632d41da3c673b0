package io.tidemark.dataflow.compiler;

import io.tidemark.dataflow.graph.GraphCodec;
import io.tidemark.dataflow.graph.OperatorNode;
import io.tidemark.dataflow.graph.Optimization;
import io.tidemark.plan.Rels;
import io.tidemark.plan.catalog.Catalog;
import io.tidemark.plan.catalog.Relation;
import io.tidemark.plan.catalog.Statement;
import io.tidemark.types.RelationId;
import java.util.ArrayList;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.IntStream;

/** Gives the views of a statement their graphs, before it goes to the coordinators. */
public final class NewViews {
  /** The catalog's relations and the statement's own, under the ids by which it names them. */
  private final SortedMap<RelationId, Relation> relations = new TreeMap<>();

  private final Catalog catalog;
  private final int shardCount;

  private NewViews(Catalog catalog, int shardCount) {
    this.catalog = catalog;
    this.shardCount = shardCount;
    catalog.userRelations().forEach(relation -> relations.put(relation.id(), relation));
  }

  /**
   * Returns the statement with a graph for each view that lacks one. That includes those for which
   * it has nothing to do now, since the coordinators may have a later catalog.
   *
   * @throws SqlException if a view cannot be kept up to date
   */
  public static Statement.Ddl compile(Statement.Ddl ddl, Catalog catalog, int shardCount) {
    NewViews views = new NewViews(catalog, shardCount);
    return ddl instanceof Statement.Steps transaction
        ? views.compileSteps(transaction)
        : views.compilePart(ddl, catalog.nextId(), views.relations);
  }

  /** Returns a view with the graph that it gets over a catalog's relations if it keeps no state. */
  public static Relation.View withGraph(Relation.View view, Catalog inputs, int shardCount) {
    return GraphCodec.storeNew(
        view, new ViewGraphs(inputs, shardCount).compile(view, Optimization.ALL));
  }

  private Statement.Ddl compileSteps(Statement.Steps transaction) {
    List<Statement.Step> steps = new ArrayList<>();
    for (Statement.Step step : transaction.steps()) {
      // A step that has added nothing has not used up its ids.
      SortedMap<RelationId, Relation> known =
          step.idCount() == 0 ? new TreeMap<>(relations) : relations;
      boolean isSkipped = step.idCount() == 0 && step.ddl() instanceof Statement.Create;
      steps.add(isSkipped ? step : step.with(compilePart(step.ddl(), step.firstId(), known)));
    }
    return transaction.with(steps);
  }

  private Statement.Ddl compilePart(
      Statement.Ddl ddl, int firstId, SortedMap<RelationId, Relation> known) {
    return switch (ddl) {
      case Statement.Create(Relation relation, boolean ifNotExists, boolean orReplace) -> {
        Relation numbered =
            relation.renumbered(id -> id.equals(relation.id()) ? new RelationId(firstId) : id);
        yield add(numbered, known) instanceof Relation.View compiled
            ? new Statement.Create(
                ((Relation.View) relation).withGraph(compiled.graph()), ifNotExists, orReplace)
            : ddl;
      }
      case Statement.Replace replace ->
          replace.with(replace.versions().stream().map(version -> add(version, known)).toList());
      case Statement.AddColumns(Relation widened, _) -> {
        known.put(widened.id(), widened);
        yield ddl;
      }
      case Statement.WidenColumns(Relation source, _, _, _) -> {
        known.put(source.id(), source);
        yield ddl;
      }
      case Statement.ResetTime _ -> new Statement.ResetTime(timedOperators());
      default -> ddl;
    };
  }

  private SortedMap<RelationId, List<Integer>> timedOperators() {
    ViewGraphs graphs = new ViewGraphs(catalog, shardCount);
    SortedMap<RelationId, List<Integer>> positions = new TreeMap<>();
    for (Relation.View view : catalog.views().filter(each -> Rels.usesNow(each.plan())).toList()) {
      List<OperatorNode> nodes = graphs.physical(view).nodes();
      positions.put(
          view.id(),
          IntStream.rangeClosed(1, nodes.size())
              .filter(position -> nodes.get(position - 1) instanceof OperatorNode.Expiring)
              .boxed()
              .toList());
    }
    return positions;
  }

  private Relation add(Relation relation, SortedMap<RelationId, Relation> known) {
    Relation added = relation;
    if (relation instanceof Relation.View view && view.graph() == null) {
      if (!known
          .keySet()
          .containsAll(
              view.reads().stream().filter(id -> id.value() >= Catalog.FIRST_USER_ID).toList())) {
        throw Catalog.lostInput(view);
      }
      Catalog inputs =
          new Catalog(catalog.version(), catalog.nextId(), List.copyOf(known.values()));
      added = withGraph(view, inputs, shardCount);
    }
    known.put(added.id(), added);
    return added;
  }
}
