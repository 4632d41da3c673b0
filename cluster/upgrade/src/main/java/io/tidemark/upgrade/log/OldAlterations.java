package io.tidemark.upgrade.log;

import io.tidemark.plan.Rel;
import io.tidemark.plan.catalog.Catalog;
import io.tidemark.plan.catalog.Relation;
import io.tidemark.plan.catalog.Statement;
import java.util.stream.Stream;

/** Adds columns. Relations keep their ids, and so their rows and their state. */
final class OldAlterations {
  private OldAlterations() {}

  static Catalog addColumns(Catalog catalog, Statement.AddColumns change) {
    Relation wide = change.widened();
    Relation now = catalog.find(wide.id()).orElse(null);
    if (now == null || now.columns().size() != change.earlierWidth()) {
      throw OldCatalogChanges.changedMeanwhile(wide);
    }
    Catalog after =
        catalog.updating(
            now instanceof Relation.Source source
                ? source.widened(wide.columns(), wide.defaults())
                : wide.renamed(now.qualifiedName()));
    for (Relation.View view : catalog.views().toList()) {
      if (view.isIndex() && view.reads().contains(wide.id())) {
        after = after.updating(fitted(view, after));
      }
    }
    return after;
  }

  /** Returns a relation as it is, or an index with all the columns that its table has by now. */
  static Relation fitted(Relation relation, Catalog catalog) {
    if (!(relation instanceof Relation.View index && index.isIndex())) {
      return relation;
    }
    Relation base = catalog.find(index.reads().getFirst()).orElse(index);
    int width = index.columns().size();
    if (base.columns().size() <= width) {
      return index;
    }
    return index.widened(
        base.columns(),
        new Rel.Scan(base.id(), base.types()),
        Stream.concat(
                index.defaults().stream(),
                base.defaults().stream().filter(each -> each.column() >= width))
            .toList());
  }
}
