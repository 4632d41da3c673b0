package io.tidemark.plan.ddl;

import io.tidemark.plan.Rel;
import io.tidemark.plan.catalog.Catalog;
import io.tidemark.plan.catalog.ColumnDefault;
import io.tidemark.plan.catalog.FormerLengths;
import io.tidemark.plan.catalog.Relation;
import io.tidemark.plan.catalog.Statement;
import io.tidemark.types.RelationId;
import java.util.List;
import java.util.stream.Stream;

/** Adds and widens columns. Relations keep their ids, and so their rows and their state. */
final class Alterations {
  private Alterations() {}

  static Catalog addColumns(Catalog catalog, Statement.AddColumns change) {
    Relation wide = change.widened();
    Relation now = catalog.find(wide.id()).orElse(null);
    if (now == null || now.columns().size() != change.earlierWidth()) {
      throw Targets.changedMeanwhile(wide);
    }
    Catalog after =
        catalog.updating(
            now instanceof Relation.Source source
                ? source.widened(wide.columns(), defaultsOf(source, wide))
                : wide.under(now.header()));
    for (Relation.View view : catalog.views().toList()) {
      if (view.isIndex() && view.reads().contains(wide.id())) {
        after = after.updating(fitted(view, after));
      }
    }
    return after;
  }

  static Catalog widenColumns(Catalog catalog, Statement.WidenColumns change) {
    Relation wide = change.source();
    List<Relation> readers = catalog.withDependents(wide.id()).stream().skip(1).toList();
    Targets.refuseIfBuilding(readers);
    Relation now = catalog.find(wide.id()).orElse(null);
    if (now != null
        && now.columns().equals(change.earlier())
        && readers.stream().map(Relation::id).toList().equals(change.readers())) {
      return catalog.updating(
          now instanceof Relation.Source source
              ? FormerLengths.keptIn(source, wide.columns())
                  .widened(wide.columns(), wide.defaults())
              : ((Relation.SourceTable) now).withColumns(wide.columns()));
    }
    throw Targets.changedMeanwhile(wide);
  }

  /** Returns the later catalog, unless one of its new views was bound before a column widened. */
  static Catalog requireCurrentTypes(Catalog before, Catalog after) {
    for (int id = before.nextId(); id < after.nextId(); id++) {
      if (after.get(new RelationId(id)) instanceof Relation.View view
          && !scansAsDeclared(view.plan(), after)) {
        throw Targets.changedMeanwhile(view);
      }
    }
    return after;
  }

  /**
   * Returns a relation as it is, or an index with just the columns that its table has in a catalog.
   * Those are fewer while the transaction that adds some is only staged.
   */
  static Relation fitted(Relation relation, Catalog catalog) {
    if (!(relation instanceof Relation.View index && index.isIndex())) {
      return relation;
    }
    Relation base = catalog.find(index.reads().getFirst()).orElse(index);
    int width = base.columns().size();
    if (index.columns().size() == width) {
      return index;
    }
    return index.widened(
        base.columns(),
        new Rel.Scan(base.id(), base.types()),
        defaultsOf(index, base).stream().filter(each -> each.column() < width).toList());
  }

  /** Returns a relation's own defaults, and those of the further columns that another has. */
  private static List<ColumnDefault> defaultsOf(Relation narrow, Relation wide) {
    return Stream.concat(
            narrow.defaults().stream(),
            wide.defaults().stream().filter(each -> each.column() >= narrow.columns().size()))
        .toList();
  }

  /**
   * Returns whether the sources' columns that a plan scans still have the types that it expects.
   */
  private static boolean scansAsDeclared(Rel plan, Catalog catalog) {
    return plan instanceof Rel.Scan(var id, var types)
        ? catalog
            .find(id)
            .filter(each -> each instanceof Relation.Source || each instanceof Relation.SourceTable)
            .map(each -> each.types().stream().limit(types.size()).toList().equals(types))
            .orElse(true)
        : plan.inputs().stream().allMatch(input -> scansAsDeclared(input, catalog));
  }
}
