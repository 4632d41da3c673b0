package io.tidemark.query.planning;

import io.tidemark.plan.Rel;
import io.tidemark.plan.catalog.Catalog;
import io.tidemark.plan.catalog.Relation;
import io.tidemark.types.RelationId;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.Map;
import java.util.Optional;

/**
 * Guesses row counts from the form of a plan, and from the counts of its relations if those are
 * known. They decide which side of a join leads, and when look-ups no longer pay.
 */
final class RowEstimates {
  private static final double SOURCE_ROWS = 1e9;
  private static final double TABLE_ROWS = 1e4;
  private static final double SYSTEM_ROWS = 100;
  private static final double LOOKUP_ROWS = 10;
  private static final double LIMIT_ROWS = 100;
  private static final double ARRAY_ELEMENTS = 10;
  private static final double KEPT_SHARE = 0.1;

  private final Catalog catalog;
  private final Layouts layouts;
  private final Map<RelationId, Double> relations = new HashMap<>();

  private final Map<RelationId, Long> counts;
  private final IdentityHashMap<Rel, Double> plans = new IdentityHashMap<>();

  private final boolean areCounted;

  /** Unless {@code areCounted}, the counts serve only {@link #countOf}. */
  RowEstimates(Catalog catalog, Layouts layouts, Map<RelationId, Long> counts, boolean areCounted) {
    this.catalog = catalog;
    this.layouts = layouts;
    this.counts = counts;
    this.areCounted = areCounted;
    if (areCounted) {
      counts.forEach((id, rows) -> relations.put(id, (double) rows));
    }
  }

  boolean areCounted() {
    return areCounted;
  }

  /** Returns how many rows a relation has, if they have been counted. */
  Optional<Long> countOf(RelationId id) {
    return Optional.ofNullable(counts.get(id));
  }

  double of(Rel rel) {
    Double rows = plans.get(rel);
    if (rows == null) {
      rows = estimate(rel);
      plans.put(rel, rows);
    }
    return rows;
  }

  private double estimate(Rel rel) {
    if (ScanChain.of(rel, layouts).flatMap(KeyAccess::find).isPresent()) {
      return LOOKUP_ROWS;
    }
    return switch (rel) {
      case Rel.Scan scan -> of(scan.relation());
      case Rel.Values values -> values.rows().size();
      case Rel.Filter filter -> of(filter.input()) * KEPT_SHARE;
      case Rel.Unnest unnest -> of(unnest.input()) * ARRAY_ELEMENTS;
      case Rel.Repeat repeat -> of(repeat.input());
      case Rel.Window window -> of(window.input());
      case Rel.Project project -> of(project.input());
      case Rel.Union union -> union.inputs().stream().mapToDouble(this::of).sum();
      case Rel.Aggregate group -> group.keys().isEmpty() ? 1 : of(group.input()) * KEPT_SHARE;
      case Rel.Sort sort -> sort.limit() == null ? of(sort.input()) : LIMIT_ROWS;
      case Rel.TopN top ->
          Math.min(of(top.input()), top.partition().isEmpty() ? (double) top.limit() : SOURCE_ROWS);
      case Rel.Join join ->
          of(join.kind(), !join.leftKeys().isEmpty(), of(join.left()), of(join.right()));
    };
  }

  private double of(Rel.JoinKind kind, boolean hasKeys, double left, double right) {
    return switch (kind) {
      case INNER -> hasKeys ? matches(Math.min(left, right), Math.max(left, right)) : left * right;
      case SEMI -> hasKeys ? Math.min(left, right) : left;
      case LEFT, ANTI -> left;
      case FULL -> left + right;
    };
  }

  /** Most rows of a large relation find a partner in another, unless that is cut down to a few. */
  private double matches(double smaller, double larger) {
    return !areCounted || smaller <= LOOKUP_ROWS ? smaller : larger;
  }

  private double of(RelationId id) {
    Double rows = relations.get(id);
    if (rows == null) {
      rows =
          switch (catalog.get(id)) {
            case Relation.Source _, Relation.SourceTable _ -> SOURCE_ROWS;
            case Relation.Table _ -> TABLE_ROWS;
            case Relation.Virtual _, Relation.PlainView _, Relation.SqlFunction _ -> SYSTEM_ROWS;
            case Relation.View view -> of(view.plan());
          };
      relations.put(id, rows);
    }
    return rows;
  }
}
