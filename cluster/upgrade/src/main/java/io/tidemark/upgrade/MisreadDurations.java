package io.tidemark.upgrade;

import io.tidemark.dataflow.graph.Edge;
import io.tidemark.dataflow.graph.OperatorNode;
import io.tidemark.plan.catalog.Catalog;
import io.tidemark.plan.catalog.Defect;
import io.tidemark.plan.catalog.Relation;
import io.tidemark.plan.catalog.Upserts;
import io.tidemark.protocol.CommittedEpoch;
import io.tidemark.types.RelationId;
import io.tidemark.types.SqlType;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Finds the state in which 0.1.0 may have stored Debezium's durations, which it took for seconds.
 * Only the events said which of an Avro source's intervals were such, and they may be gone.
 */
final class MisreadDurations {
  /** How 0.3.0 began the error of a relation for which it had found such an event. */
  private static final String OLD_ERROR = "release 0.1.0 read as seconds the durations in column ";

  private MisreadDurations() {}

  /** Judges the rows of a source, if it keeps any. */
  static Stream<Defect> in(Relation.Source source, Provenance provenance) {
    return Upserts.feed(source)
        ? intervals(source, provenance).mapToObj(column -> defect(source, column, 0))
        : Stream.empty();
  }

  /** Judges an operator that 0.1.0 may have filled. */
  static Stream<Defect> at(
      OperatorNode node, int operator, Catalog catalog, Provenance provenance) {
    return node.edges().stream()
        .flatMap(edge ->
            edge.origin() instanceof Edge.Events(RelationId id)
                    && catalog.get(id) instanceof Relation.Source source
                ? intervals(source, provenance)
                    .filter(edge.pipeline().columnsRead()::get)
                    .mapToObj(column -> defect(source, column, operator))
                : Stream.empty())
        .distinct();
  }

  /** Returns an epoch without the errors that these defects replace. */
  static CommittedEpoch withoutOldErrors(CommittedEpoch epoch) {
    return epoch.withErrors(
        epoch.errors().stream().filter(error -> !error.message().startsWith(OLD_ERROR)).toList());
  }

  private static IntStream intervals(Relation.Source source, Provenance provenance) {
    if (!"avro".equalsIgnoreCase(source.options().get("format"))
        || !provenance.mayHaveBeenReadByFirstRelease(source)) {
      return IntStream.empty();
    }
    // That release could not add columns.
    return IntStream.range(0, source.columns().size() - source.addedValues().size())
        .filter(column -> source.columns().get(column).type().kind() == SqlType.Kind.INTERVAL);
  }

  private static Defect defect(Relation.Source source, int column, int operator) {
    String name = source.columns().get(column).name();
    return new Defect(
        "release 0.1.0 read as seconds any of Debezium's durations in column \"%s\""
            .formatted(name),
        operator,
        name);
  }
}
