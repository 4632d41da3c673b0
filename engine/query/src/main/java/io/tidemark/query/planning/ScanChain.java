package io.tidemark.query.planning;

import io.tidemark.dataflow.layout.StoredLayout;
import io.tidemark.plan.Expr;
import io.tidemark.plan.Rel;
import io.tidemark.plan.Rels;
import io.tidemark.plan.catalog.Relation;
import io.tidemark.query.operator.Expressions;
import io.tidemark.types.RelationId;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * Filters and projections of one stored relation: what can run on any part of its rows alone.
 *
 * @param indexes other layouts of the same rows
 */
record ScanChain(Rel top, Rel.Scan scan, StoredLayout layout, List<StoredLayout> indexes) {
  /** Returns the plan as a chain, if it is one. */
  static Optional<ScanChain> of(Rel top, Layouts layouts) {
    Rel bottom = top;
    while (bottom instanceof Rel.Filter || bottom instanceof Rel.Project) {
      bottom = ((Rel.Unary) bottom).input();
    }
    return bottom instanceof Rel.Scan scan
        ? layouts
            .of(scan.relation())
            .map(layout -> new ScanChain(top, scan, layout, layouts.ofIndexes(scan.relation())))
        : Optional.empty();
  }

  /** Returns this chain, and then the same chain over each index. */
  Stream<ScanChain> variants() {
    return Stream.concat(
        Stream.of(this),
        indexes.stream()
            .filter(this::canRead)
            .map(index -> {
              RelationId id = index.relation().id();
              return new ScanChain(
                  Rels.rescanned(top, _ -> id), new Rel.Scan(id, scan.types()), index, List.of());
            }));
  }

  /** Only an upsert source itself can tell which rows lack a column that is newer than an index. */
  private boolean canRead(StoredLayout index) {
    return index.relation().defaults().stream()
        .noneMatch(added -> added.mayBeUnread() && storedColumnsRead().get(added.column()));
  }

  private BitSet storedColumnsRead() {
    BitSet read = new BitSet();
    read.set(0, scan.types().size());
    for (Rel rel = top; rel instanceof Rel.Unary unary; rel = unary.input()) {
      if (unary instanceof Rel.Project project) {
        read = Expressions.columns(new BitSet(), project.expressions().stream());
      } else if (unary instanceof Rel.Filter filter) {
        read = Expressions.columns(read, Stream.of(filter.condition()));
      }
    }
    return read;
  }

  boolean readsIndex() {
    return layout.relation() instanceof Relation.View view && view.isIndex();
  }

  String columnName(int storedColumn) {
    return layout.relation().columns().get(storedColumn).name();
  }

  /** Returns the terms of the conjunction that filters the stored rows directly. */
  List<Expr> storedConditions() {
    return storedConditions(top);
  }

  static List<Expr> storedConditions(Rel top) {
    for (Rel rel = top; rel instanceof Rel.Unary unary; rel = unary.input()) {
      if (unary instanceof Rel.Filter(Rel.Scan _, Expr condition)) {
        return condition.operands("and").toList();
      }
    }
    return List.of();
  }

  /** Returns the chain with other conditions in place of {@link #storedConditions}. */
  Rel withStoredConditions(List<Expr> conditions) {
    return replaceBottom(top, Expressions.filtered(scan, conditions));
  }

  /** Returns an output column as an expression of the stored columns, unless that is too large. */
  Optional<Expr> origin(int column) {
    Expr expr = new Expr.ColumnRef(column, top.types().get(column));
    for (Rel rel = top; rel instanceof Rel.Unary unary; rel = unary.input()) {
      if (unary instanceof Rel.Project project) {
        expr = expr.substitute(project.expressions());
        if (expr.exceeds(Expr.MAX_SUBSTITUTED_NODES)) {
          return Optional.empty();
        }
      }
    }
    return Optional.of(expr);
  }

  private static Rel replaceBottom(Rel rel, Rel bottom) {
    return switch (rel) {
      case Rel.Filter(Rel.Scan _, Expr _) -> bottom;
      case Rel.Filter(Rel input, Expr condition) ->
          new Rel.Filter(replaceBottom(input, bottom), condition);
      case Rel.Project(Rel input, List<Expr> expressions) ->
          new Rel.Project(replaceBottom(input, bottom), expressions);
      default -> bottom;
    };
  }
}
