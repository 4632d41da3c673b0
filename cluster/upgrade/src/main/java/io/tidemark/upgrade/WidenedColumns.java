package io.tidemark.upgrade;

import io.tidemark.dataflow.compiler.ViewGraphs;
import io.tidemark.plan.catalog.Catalog;
import io.tidemark.plan.catalog.ColumnDefault;
import io.tidemark.plan.catalog.Defect;
import io.tidemark.plan.catalog.KeptState;
import io.tidemark.plan.catalog.Relation;
import io.tidemark.plan.catalog.Upserts;
import io.tidemark.types.Column;
import io.tidemark.types.RelationId;
import io.tidemark.types.SqlType;
import io.tidemark.types.Widenings;
import java.util.List;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Finds the state that release 0.4.0 may have kept when it widened a column. A widening replaced
 * all views of the source, so only state that is older than each of them can have been through one.
 */
final class WidenedColumns {
  private WidenedColumns() {}

  /** A backfill had given an added column its default for a value that was too large. */
  static Stream<Defect> added(Relation.View view, Catalog catalog, ViewGraphs graphs) {
    return in(view, catalog, graphs, WidenedColumns::doubtsAbout, _ -> true);
  }

  /** A varchar had cut off spaces that later values kept. */
  static Stream<Defect> padded(
      Relation.View view, Catalog catalog, ViewGraphs graphs, Provenance provenance) {
    String cause =
        "release 0.4.0 told equal texts apart if they ended in spaces and their varchar was widened";
    return in(
        view,
        catalog,
        graphs,
        source ->
            source.columns().stream()
                .filter(_ -> SourceBugs.readsKafka(source))
                .filter(column -> Widenings.holds(SqlType.TEXT, column.type()))
                .map(column -> new Defect(cause, 0, column.name(), true))
                .toList(),
        owner -> provenance.mayPredate(Release.V0_5, owner));
  }

  private static Stream<Defect> in(
      Relation.View view,
      Catalog catalog,
      ViewGraphs graphs,
      Function<Relation.Source, List<Defect>> doubts,
      Predicate<RelationId> isOld) {
    KeptState state = view.inheritance();
    if (state == null || state.predatesProvisos()) {
      return Stream.empty();
    }
    return catalog.sources().stream()
        .filter(source -> !Upserts.feed(source) && view.reads().contains(source.id()))
        .flatMap(source ->
            new MisreadFields(
                    source,
                    doubts.apply(source),
                    owner -> isOld.test(owner) && predatesViewsOf(source, owner, catalog))
                .in(view, graphs));
  }

  private static List<Defect> doubtsAbout(Relation.Source source) {
    return source.defaults().stream()
        .filter(each -> each.earlier() != null)
        .map(ColumnDefault::column)
        .map(source.columns()::get)
        .filter(column -> mayHaveBeenNarrower(column.type()))
        .map(Column::name)
        .map(WidenedColumns::doubtAbout)
        .toList();
  }

  private static Defect doubtAbout(String column) {
    String cause =
        "release 0.4.0 kept the default for any value that was too large, if it widened the added column \"%s\""
            .formatted(column);
    return new Defect(cause, 0, column, true);
  }

  private static boolean mayHaveBeenNarrower(SqlType type) {
    return switch (type.kind()) {
      case INTEGER, BIGINT -> true;
      case NUMERIC -> type.precision() != SqlType.ANY;
      default -> Widenings.holds(SqlType.TEXT, type);
    };
  }

  private static boolean predatesViewsOf(
      Relation.Source source, RelationId owner, Catalog catalog) {
    return catalog.inputs().readersOf(source.id()).stream()
        .allMatch(view -> view.compareTo(owner) > 0);
  }
}
