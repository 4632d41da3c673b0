package io.tidemark.upgrade;

import io.tidemark.dataflow.compiler.ViewGraphs;
import io.tidemark.dataflow.graph.Edge;
import io.tidemark.dataflow.graph.OperatorNode;
import io.tidemark.dataflow.graph.PhysicalGraph;
import io.tidemark.plan.catalog.Catalog;
import io.tidemark.plan.catalog.Defect;
import io.tidemark.plan.catalog.Relation;
import io.tidemark.plan.catalog.Upserts;
import io.tidemark.types.RelationId;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Finds the state that holds a source's misread events: its own rows, or operators of its views.
 */
record MisreadFields(
    Relation.Source source, List<Defect> misread, Predicate<RelationId> hasCounted) {
  Catalog markIn(Catalog catalog) {
    ViewGraphs graphs = new ViewGraphs(catalog);
    return misread.isEmpty() ? catalog : Defect.addAll(id -> in(catalog.get(id), graphs), catalog);
  }

  Stream<Defect> in(Relation relation, ViewGraphs graphs) {
    if (Upserts.feed(source)) {
      return misread.stream()
          .filter(_ -> relation.id().equals(source.id()))
          .map(each -> defect(each, 0));
    }
    if (!(relation instanceof Relation.View view) || view.graph() == null) {
      return Stream.empty();
    }
    PhysicalGraph graph = graphs.physical(view);
    List<OperatorNode> nodes = graph.nodes();
    return IntStream.rangeClosed(1, nodes.size())
        .filter(operator -> hasCounted.test(graph.operators().get(operator - 1).tables().owner()))
        .boxed()
        .flatMap(operator ->
            misread.stream()
                .filter(each -> reads(nodes.get(operator - 1), each))
                .map(each -> defect(each, operator)));
  }

  private boolean reads(OperatorNode node, Defect misreading) {
    return node.edges().stream()
        .filter(edge -> edge.origin().equals(new Edge.Events(source.id())))
        .anyMatch(edge ->
            misreading.column() == null
                || IntStream.range(0, source.columns().size())
                    .filter(edge.pipeline().columnsRead()::get)
                    .anyMatch(
                        column -> source.columns().get(column).name().equals(misreading.column())));
  }

  private static Defect defect(Defect misreading, int operator) {
    return new Defect(misreading.cause(), operator, misreading.column(), true);
  }
}
