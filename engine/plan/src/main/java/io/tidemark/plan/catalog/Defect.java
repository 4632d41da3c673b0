package io.tidemark.plan.catalog;

import io.tidemark.plan.Rel;
import io.tidemark.plan.state.Evidence;
import io.tidemark.plan.state.ViewError;
import io.tidemark.types.RelationId;
import io.tidemark.types.SqlException;
import io.tidemark.types.SqlState;
import java.util.Collection;
import java.util.List;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Says that an earlier release, or a rename that came late, may have left wrong state for a view or
 * an upsert source. The state is kept and stays up to date, but reads that depend on it fail until
 * it has been built again or an administrator has accepted it.
 *
 * @param cause for the user
 * @param operator the position in a view's graph, counted from 1, of the operator that no later
 *     version may keep. It is 0 for a source.
 * @param column the source's column whose values are in doubt, or null if whole rows are
 * @param coversNulls whether it is also in doubt where that column is NULL
 * @param wanted null, unless this is only a suspicion that waits for this
 */
public record Defect(
    String cause,
    int operator,
    @Nullable String column,
    boolean coversNulls,
    @Nullable Evidence wanted) {
  /** It names no operator, since a replacement keeps only those that the new plan has too. */
  public static final Defect OTHER_MEANING =
      new Defect("an earlier release gave its query another meaning", 0, null);

  public Defect(String cause, int operator, @Nullable String column, boolean coversNulls) {
    this(cause, operator, column, coversNulls, null);
  }

  public Defect(String cause, int operator, @Nullable String column) {
    this(cause, operator, column, false);
  }

  /** Fails if a query's result depends on state that has a defect. */
  public static void refuseRead(Rel plan, Collection<RelationId> lineage, Catalog catalog) {
    for (RelationId id : lineage) {
      Relation holder = catalog.get(id);
      for (Defect defect : holder.defects()) {
        if (defect.column == null
            || ColumnUses.of(plan, catalog, defect.coversNulls)
                .contains(new ColumnUses.Use(id, defect.column))) {
          throw new SqlException(
              SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE, defect.describe(holder));
        }
      }
    }
  }

  /** Returns the same version of a catalog, in which some relations have more defects. */
  public static Catalog addAll(Function<RelationId, Stream<Defect>> defects, Catalog catalog) {
    return catalog.rewriting(relation ->
        relation.withDefects(
            Stream.concat(relation.defects().stream(), defects.apply(relation.id()))
                .distinct()
                .toList()));
  }

  public boolean isSuspicion() {
    return wanted != null;
  }

  /** Returns the epoch that settles a catalog's suspicions, or 0 if it has none. */
  public static long evidenceEpochOf(Catalog catalog) {
    return catalog
        .views()
        .flatMap(view -> view.defects().stream())
        .mapToLong(defect -> defect.wanted == null ? 0 : defect.wanted.epoch())
        .max()
        .orElse(0);
  }

  /** Returns the same version of a catalog, in which each suspicion is confirmed or gone. */
  public static Catalog settleAll(List<ViewError> evidence, Catalog catalog) {
    return catalog.rewriting(relation ->
        relation.withDefects(
            relation.defects().stream()
                .filter(each -> each.standsBy(evidence, relation))
                .map(each -> new Defect(each.cause, each.operator, each.column, each.coversNulls))
                .distinct()
                .toList()));
  }

  private boolean standsBy(List<ViewError> doubts, Relation holder) {
    return wanted == null
        || wanted.isAmong(
            doubts.stream()
                .filter(doubt -> doubt.view().equals(holder.id()) && doubt.operator() == operator)
                .toList());
  }

  /** Returns the cause, and the ways on. */
  public String describe(Relation holder) {
    String ways =
        holder instanceof Relation.Source
            ? "create the source again, or send those keys' whole records again and then run ALTER SOURCE ... ACCEPT STATE"
            : holder instanceof Relation.View view && view.isIndex()
                ? "queries do without this index until it is dropped and created again"
                : "run its CREATE OR REPLACE to compute it again, or ALTER MATERIALIZED VIEW ... ACCEPT STATE if its rows are right";
    return "\"%s\" may be wrong, since %s; %s".formatted(holder.name(), cause, ways);
  }
}
