package io.tidemark.query.planning;

import io.tidemark.plan.Catalog;
import io.tidemark.plan.Expr;
import io.tidemark.plan.Rel;
import io.tidemark.plan.Relation;
import io.tidemark.query.operator.Concatenation;
import io.tidemark.query.operator.Expressions;
import io.tidemark.query.operator.Grouper;
import io.tidemark.query.operator.RowSource;
import io.tidemark.query.operator.RowWindow;
import io.tidemark.query.operator.Shape;
import io.tidemark.query.operator.Values;
import io.tidemark.query.operator.VirtualRows;
import io.tidemark.query.read.Fragment;
import io.tidemark.query.read.ShardScan;
import io.tidemark.types.SqlException;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/** Decides how one query reads each relation, and what runs next to the data. */
final class Planner {
  private final Catalog catalog;
  private final Layouts layouts;
  private final JoinPlanner joins;
  private boolean scans;

  Planner(Catalog catalog) {
    this.catalog = catalog;
    this.layouts = new Layouts(catalog);
    this.joins = new JoinPlanner(layouts, new RowEstimates(catalog, layouts), this::plan);
  }

  /** Returns whether anything planned so far scans. */
  boolean scans() {
    return scans;
  }

  RowSource.Factory plan(Rel rel, BitSet needed) {
    Optional<Chain> chain = Chain.of(rel, layouts);
    if (chain.isPresent()) {
      return KeyAccess.find(chain.get())
          .map(access -> access.plan(needed))
          .orElseGet(() -> scan(chain.get(), rel, needed));
    }
    return switch (rel) {
      case Rel.Scan scan -> unstored(catalog.get(scan.relation()));
      case Rel.Values values ->
          execution -> new Values(execution, values.rows(), new Shape(values.types(), needed));
      case Rel.Union union -> {
        List<RowSource.Factory> inputs =
            union.inputs().stream().map(input -> plan(input, needed)).toList();
        yield execution ->
            new Concatenation(inputs.stream().map(input -> input.create(execution)).toList());
      }
      case Rel.Join join -> joins.plan(join, needed);
      case Rel.Unary unary -> unary(unary, needed);
    };
  }

  private RowSource.Factory unary(Rel.Unary rel, BitSet needed) {
    BitSet read = Steps.inputColumns(rel, needed);
    Chain scanned =
        Chain.of(rel.input(), layouts)
            .filter(chain -> KeyAccess.find(chain).isEmpty())
            .orElse(null);
    if (scanned == null) {
      return Steps.over(rel, needed, plan(rel.input(), read));
    }
    if (rel instanceof Rel.Aggregate aggregate) {
      return Steps.group(aggregate, Grouper.Role.FINAL, scan(scanned, aggregate, new BitSet()));
    }
    return Steps.over(rel, needed, scan(scanned, thinned(rel), read));
  }

  /** Returns a plan that drops the rows of a page that the operator is sure to drop. */
  private static Rel thinned(Rel.Unary rel) {
    return switch (rel) {
      case Rel.Sort sort when sort.limit() != null && !sort.order().isEmpty() -> sort;
      case Rel.TopN top when top.limit() != Long.MAX_VALUE -> {
        long end = new RowWindow(top.offset(), top.limit()).end();
        yield new Rel.TopN(top.input(), top.partition(), top.order(), top.ranking(), 0, end, false);
      }
      default -> rel.input();
    };
  }

  private RowSource.Factory scan(Chain chain, Rel pushed, BitSet needed) {
    scans = true;
    Fragment fragment =
        new Fragment(
            Lineage.catalogFor(pushed, catalog),
            pushed,
            needed.stream().boxed().toList(),
            Expressions.parameters(expressionsOf(pushed)));
    return ShardScan.of(fragment, chain.layout().isSingleton());
  }

  private static Stream<Expr> expressionsOf(Rel rel) {
    Stream<Expr> own =
        switch (rel) {
          case Rel.Filter filter -> Stream.of(filter.condition());
          case Rel.Project project -> project.expressions().stream();
          case Rel.Sort sort ->
              Stream.concat(Stream.ofNullable(sort.offset()), Stream.ofNullable(sort.limit()));
          default -> Stream.empty();
        };
    return Stream.concat(own, rel.inputs().stream().flatMap(Planner::expressionsOf));
  }

  private static RowSource.Factory unstored(Relation relation) {
    if (relation instanceof Relation.Virtual table) {
      return execution -> new VirtualRows(execution, table);
    }
    throw SqlException.unsupported(
        "reading source \"%s\" outside a materialized view".formatted(relation.name()));
  }
}
