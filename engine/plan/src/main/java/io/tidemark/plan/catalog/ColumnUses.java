package io.tidemark.plan.catalog;

import io.tidemark.plan.AggregateCall;
import io.tidemark.plan.Expr;
import io.tidemark.plan.Rel;
import io.tidemark.types.RelationId;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Finds the sources' columns on whose values a query's result depends, also through views. */
public final class ColumnUses {
  private final Catalog catalog;
  private final boolean withNullTests;
  private final Set<Use> uses = new HashSet<>();

  private final Set<List<Object>> visited = new HashSet<>();

  /**
   * One such column.
   *
   * @param holder the view that reads it, or the source or its table if that stores its rows
   */
  public record Use(RelationId holder, String column) {}

  /** The columns of which anything is needed, and those whose values are. */
  private record Needs(BitSet any, BitSet values) {
    Needs() {
      this(new BitSet(), new BitSet());
    }

    static Needs all(Rel rel) {
      Needs needs = new Needs();
      needs.any.set(0, rel.types().size());
      needs.values.or(needs.any);
      return needs;
    }

    Needs part(int from, int to) {
      return new Needs(any.get(from, to), values.get(from, to));
    }

    void add(int column) {
      add(column, true);
    }

    void add(int column, boolean value) {
      if (column != AggregateCall.NONE) {
        any.set(column);
        values.set(column, value || values.get(column));
      }
    }

    void add(Expr expr, boolean value) {
      if (expr instanceof Expr.ColumnRef column) {
        add(column.index(), value);
        return;
      }
      boolean testsNull =
          expr instanceof Expr.Call call
              && Set.of("is null", "is not null").contains(call.function());
      expr.children().forEach(child -> add(child, !testsNull));
    }
  }

  private ColumnUses(Catalog catalog, boolean withNullTests) {
    this.withNullTests = withNullTests;
    this.catalog = catalog;
  }

  /** With {@code withNullTests}, it is also a use to ask only whether a column is NULL. */
  public static Set<Use> of(Rel plan, Catalog catalog, boolean withNullTests) {
    ColumnUses finder = new ColumnUses(catalog, withNullTests);
    finder.visit(plan, Needs.all(plan), null);
    return finder.uses;
  }

  private void visit(Rel rel, Needs needs, @Nullable RelationId view) {
    switch (rel) {
      case Rel.Scan scan -> scan(scan.relation(), needs, view);
      case Rel.Values _, Rel.Union _ -> rel.inputs().forEach(input -> visit(input, needs, view));
      case Rel.Unary unary -> visit(unary.input(), below(unary, needs), view);
      case Rel.Join join -> {
        int width = join.left().types().size();
        int end = width + join.right().types().size();
        Needs both = needs.part(0, end);
        join.leftKeys().forEach(both::add);
        join.rightKeys().forEach(key -> both.add(width + key));
        if (join.condition() != null) {
          both.add(join.condition(), true);
        }
        visit(join.left(), both.part(0, width), view);
        visit(join.right(), both.part(width, end), view);
      }
    }
  }

  private void scan(RelationId id, Needs needs, @Nullable RelationId reader) {
    Relation relation = catalog.find(id).orElse(null);
    if (relation instanceof Relation.View view && visited.add(List.of(id, needs))) {
      visit(view.plan(), needs, id);
    } else if (relation instanceof Relation.SourceTable table) {
      needs.any.stream()
          .forEach(column -> uses.add(new Use(id, table.columns().get(column).name())));
    } else if (relation instanceof Relation.Source source) {
      RelationId holder = reader == null || Upserts.feed(source) ? id : reader;
      (withNullTests ? needs.any : needs.values)
          .stream()
              .forEach(column -> uses.add(new Use(holder, source.columns().get(column).name())));
    }
  }

  private static Needs below(Rel.Unary rel, Needs needs) {
    boolean computes = rel instanceof Rel.Project || rel instanceof Rel.Aggregate;
    Needs below = computes ? new Needs() : needs.part(0, rel.input().types().size());
    switch (rel) {
      case Rel.Filter filter -> below.add(filter.condition(), true);
      case Rel.Project project ->
          needs.any.stream()
              .forEach(i -> below.add(project.expressions().get(i), needs.values.get(i)));
      case Rel.Aggregate aggregate -> {
        int keys = aggregate.keys().size();
        aggregate.keys().forEach(below::add);
        needs.any.stream()
            .filter(i -> i >= keys)
            .mapToObj(i -> aggregate.calls().get(i - keys))
            .forEach(call -> {
              boolean counts = call.function() == AggregateCall.Function.COUNT;
              below.add(call.argument(), !counts || call.distinct());
              below.add(call.filter());
            });
      }
      case Rel.TopN top -> {
        top.partition().forEach(below::add);
        top.order().forEach(key -> below.add(key.column()));
      }
      case Rel.Sort sort -> sort.order().forEach(key -> below.add(key.column()));
      case Rel.Repeat _, Rel.Unnest _, Rel.Window _ -> {
        return Needs.all(rel.input());
      }
    }
    return below;
  }
}
