package io.tidemark.plan.ddl;

import io.tidemark.plan.Rel;
import io.tidemark.plan.catalog.Build;
import io.tidemark.plan.catalog.Catalog;
import io.tidemark.plan.catalog.ColumnDefault;
import io.tidemark.plan.catalog.ColumnUses;
import io.tidemark.plan.catalog.FormerLengths;
import io.tidemark.plan.catalog.Relation;
import io.tidemark.plan.catalog.Statement;
import io.tidemark.plan.catalog.Upserts;
import io.tidemark.plan.catalog.ViewOptions;
import io.tidemark.types.Column;
import io.tidemark.types.RelationId;
import io.tidemark.types.SqlException;
import io.tidemark.types.SqlState;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * The added columns that widen when a build ends, and whose events have to be read again. A
 * backfill gave them their default for a value that was too large.
 */
public record RecountedColumns(Build build) {
  /**
   * Returns a statement that names them.
   *
   * @param hasDropped whether a source has done that. Releases before 0.5.0 did not note it.
   */
  public static Statement.Ddl namedIn(Statement.Ddl ddl, Predicate<RelationId> hasDropped) {
    return switch (ddl) {
      case Statement.Steps all ->
          all.with(
              all.steps().stream()
                  .map(step -> step.with(namedIn(step.ddl(), hasDropped)))
                  .toList());
      case Statement.WidenColumns(var wide, var earlier, var readers, _) when !Upserts.feed(wide) ->
          new Statement.WidenColumns(
              wide,
              earlier,
              readers,
              wide.defaults().stream()
                  .filter(each ->
                      each.earlier() != null
                          && (!each.leavesKeysAlone() || hasDropped.test(wide.id())))
                  .map(ColumnDefault::column)
                  .filter(column -> !wide.columns().get(column).equals(earlier.get(column)))
                  .toList());
      default -> ddl;
    };
  }

  /** Throws if a statement that names them might change rows that a view has closed. */
  public static void requireNoClosedRows(
      Statement.Ddl ddl, Catalog catalog, Predicate<RelationId> hasDropped) {
    for (Statement.Ddl part : ddl.parts()) {
      if (part instanceof Statement.WidenColumns change && hasDropped.test(change.source().id())) {
        catalog
            .views()
            .filter(view ->
                change.readers().contains(view.id()) && ViewOptions.emitOnClose(view.options()))
            .forEach(view -> requireUnusedBy(view, change, catalog));
      }
    }
  }

  private static void requireUnusedBy(
      Relation.View view, Statement.WidenColumns change, Catalog catalog) {
    Set<ColumnUses.Use> uses = ColumnUses.of(new Rel.Scan(view.id(), view.types()), catalog, true);
    for (int column : change.recounted()) {
      String name = change.earlier().get(column).name();
      if (change.readers().stream()
          .anyMatch(reader -> uses.contains(new ColumnUses.Use(reader, name)))) {
        throw new SqlException(
            SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
            "cannot widen column \"%s\", since \"%s\" may have closed rows without its large values; drop that view first"
                .formatted(name, view.name()));
      }
    }
  }

  /** Returns those of one source. */
  public BitSet of(RelationId source) {
    BitSet columns = new BitSet();
    changesOf(source).forEach(change -> change.recounted().forEach(columns::set));
    return columns;
  }

  /** Returns a source as the build's replays read it. */
  public Relation.Source widenedIn(Relation.Source source) {
    List<Column> columns = new ArrayList<>(source.columns());
    BitSet recounted = of(source.id()).get(0, columns.size());
    changesOf(source.id())
        .forEach(change ->
            recounted.stream()
                .filter(column -> column < change.earlier().size())
                .forEach(column -> columns.set(column, change.source().columns().get(column))));
    return recounted.isEmpty()
        ? source
        : FormerLengths.keptIn(source, columns).widened(columns, source.defaults());
  }

  private Stream<Statement.WidenColumns> changesOf(RelationId source) {
    return Optional.ofNullable(build.transaction()).stream()
        .flatMap(transaction -> transaction.steps().stream())
        .flatMap(step ->
            step.ddl() instanceof Statement.WidenColumns change
                    && change.source().id().equals(source)
                ? Stream.of(change)
                : Stream.empty());
  }
}
