package io.tidemark.dataflow.reuse;

import io.tidemark.plan.catalog.Build;
import io.tidemark.plan.catalog.Catalog;
import io.tidemark.plan.catalog.Relation;
import io.tidemark.plan.catalog.Statement;
import java.util.List;

/**
 * The sources whose columns widen when a build ends. Its views have the wide types already, which
 * read the narrow values as they are.
 */
final class StagedWidenings {
  private StagedWidenings() {}

  /** Returns the catalog in which to compile a build's views. */
  static Catalog apply(Build build, Catalog staged) {
    Catalog catalog = staged;
    for (Statement.WidenColumns change : statementsOf(build, Statement.WidenColumns.class)) {
      Relation wide = change.source();
      Relation now = catalog.find(wide.id()).orElse(null);
      if (now instanceof Relation.Source source && !now.building()) {
        catalog = catalog.updating(source.widened(wide.columns(), wide.defaults()));
      } else if (now instanceof Relation.SourceTable table && !now.building()) {
        catalog = catalog.updating(table.withColumns(wide.columns()));
      }
    }
    return catalog;
  }

  /** Returns whether no query's text changes, so that no type can have become narrower. */
  static boolean causeAllReplacementsOf(Build build) {
    return build.transaction() != null
        && statementsOf(build, Statement.Replace.class).stream()
            .allMatch(Statement.Replace::widens);
  }

  private static <T> List<T> statementsOf(Build build, Class<T> kind) {
    return build.transaction() == null
        ? List.of()
        : build.transaction().steps().stream()
            .map(Statement.Step::ddl)
            .filter(kind::isInstance)
            .map(kind::cast)
            .toList();
  }
}
