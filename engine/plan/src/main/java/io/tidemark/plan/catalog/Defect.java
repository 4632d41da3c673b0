package io.tidemark.plan.catalog;

import io.tidemark.plan.Rel;
import io.tidemark.plan.state.Evidence;
import io.tidemark.plan.state.RelationStatus;
import io.tidemark.plan.state.RelationStatus.OldDoubt;
import io.tidemark.types.RelationId;
import io.tidemark.types.SqlException;
import io.tidemark.types.SqlState;
import java.util.Collection;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Says that an earlier release, a late rename or a rewritten file may have left wrong state for a
 * view, a sink or an upsert source. The state is kept and stays up to date, but reads that depend
 * on it fail until it has been built again or an administrator has accepted it.
 *
 * @param cause for the user
 * @param operator the position in a view's graph, counted from 1, of the operator that no later
 *     version may keep. It is 0 where none is at fault.
 * @param column the source's column whose values are in doubt, or null if whole rows are
 * @param coversNulls whether it is also in doubt where that column is NULL
 * @param wanted null, unless release 0.5.0 only suspected this and has yet to settle that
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

  /** Says that a source's events would get another value in a column if they were read again. */
  public static Defect ofChangedField(String source, String column) {
    return new Defect(
        "source %s read events before a rename or an alias changed which field of theirs fills column \"%s\", or put that in doubt"
            .formatted(source, column),
        0,
        column,
        true);
  }

  /** Fails if a query's result depends on state that has a defect. */
  public static void refuseRead(Rel plan, Collection<RelationId> lineage, Catalog catalog) {
    Set<RelationId> checked = new HashSet<>();
    for (RelationId id : lineage) {
      Relation holder = catalog.get(id);
      for (Defect defect : holder.defects()) {
        if (defect.column == null
            || ColumnUses.of(plan, catalog, defect.coversNulls)
                .contains(new ColumnUses.Use(id, defect.column))) {
          throw refusalOf(holder);
        }
      }
      refuseTextsOf(holder, catalog, checked);
    }
  }

  /** A view's plan holds the texts of the plain views and functions that it names. */
  private static void refuseTextsOf(Relation reader, Catalog catalog, Set<RelationId> checked) {
    for (RelationId id : reader.dependencies()) {
      if (catalog.find(id).orElse(null) instanceof Relation.Derived text
          && !(text instanceof Relation.View)
          && checked.add(id)) {
        if (!text.defects().isEmpty()) {
          throw refusalOf(text);
        }
        refuseTextsOf(text, catalog, checked);
      }
    }
  }

  /** Returns the same version of a catalog, in which some relations have more defects. */
  public static Catalog addAll(Function<RelationId, Stream<Defect>> defects, Catalog catalog) {
    return catalog.rewriting(relation ->
        relation.marked(
            Stream.concat(relation.defects().stream(), defects.apply(relation.id()))
                .distinct()
                .toList()));
  }

  /** Returns the same version of a catalog, in which each suspicion is confirmed or gone. */
  public static Catalog settleAll(List<RelationStatus> evidence, Catalog catalog) {
    return catalog.rewriting(relation ->
        relation.marked(
            relation.defects().stream()
                .filter(each -> each.standsBy(evidence, relation))
                .map(each -> new Defect(each.cause, each.operator, each.column, each.coversNulls))
                .distinct()
                .toList()));
  }

  private boolean standsBy(List<RelationStatus> doubts, Relation holder) {
    return wanted == null
        || wanted.isAmong(
            RelationStatus.all(OldDoubt.class, doubts)
                .filter(doubt -> doubt.view().equals(holder.id()) && doubt.operator() == operator)
                .toList());
  }

  /** Returns the error for a read of a relation that has defects. It names them all. */
  public static SqlException refusalOf(Relation holder) {
    return new SqlException(
        SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
        "\"%s\" may be wrong, since %s. %s"
            .formatted(
                holder.name(), String.join("; and since ", causesIn(holder)), remedyFor(holder)));
  }

  /** Returns each cause of a relation's defects once, with the columns that it is confined to. */
  public static List<String> causesIn(Relation holder) {
    Map<String, Set<String>> columns = new LinkedHashMap<>();
    for (Defect defect : holder.defects()) {
      Set<String> named = columns.computeIfAbsent(defect.cause, _ -> new LinkedHashSet<>());
      if (defect.column != null && !defect.cause.contains('"' + defect.column + '"')) {
        named.add(defect.column);
      }
    }
    return columns.entrySet().stream()
        .map(each ->
            each.getValue().isEmpty()
                ? each.getKey()
                : "%s (in %s)".formatted(each.getKey(), String.join(", ", each.getValue())))
        .toList();
  }

  /** Returns the ways on. */
  public static String remedyFor(Relation holder) {
    ObjectKind kind = ObjectKind.of(holder);
    String repair =
        switch (kind) {
          case SOURCE, TABLE ->
              "create the source again, or first send the affected keys' whole records again";
          case INDEX -> "drop it and create it again";
          case SINK -> "drop it and create it again on an empty topic";
          case MATERIALIZED_VIEW, VIEW, FUNCTION -> "run its CREATE OR REPLACE again";
        };
    String subject =
        kind == ObjectKind.FUNCTION
            ? "CLUSTER"
            : kind.keywords() + " " + holder.qualifiedName().quoted();
    return "If that cannot have happened, run ALTER %s ACCEPT STATE. Otherwise %s"
        .formatted(subject, repair);
  }

  /** Returns the next version of a catalog, without any defects. */
  public static Catalog acceptAll(Catalog catalog) {
    return catalog.rewriting(relation -> relation.marked(List.of())).next().build();
  }
}
