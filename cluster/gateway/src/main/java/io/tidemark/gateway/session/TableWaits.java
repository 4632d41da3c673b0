package io.tidemark.gateway.session;

import io.tidemark.gateway.planning.Plan;
import io.tidemark.gateway.planning.SessionCall;
import io.tidemark.plan.Catalog;
import io.tidemark.plan.RelationState;
import io.tidemark.plan.RelationStates;
import io.tidemark.plan.Rels;
import io.tidemark.plan.SkippedRows;
import io.tidemark.plan.Statement;
import io.tidemark.plan.ViewError;
import io.tidemark.router.Snapshot;
import io.tidemark.types.RelationId;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;

/** Tells which statements had better wait for a later epoch than run at this one. */
public final class TableWaits {
  /** How often such a statement looks at the newest epoch. */
  static final Duration POLL = Duration.ofMillis(100);

  /** A write is slowed and never refused, since the backlog may need it in order to end. */
  static final Duration LONGEST_BACKPRESSURE = Duration.ofSeconds(5);

  /** A burst that lasts longer counts as a backlog, for which no pin waits. */
  static final Duration LONGEST_BURST = Duration.ofSeconds(1);

  private TableWaits() {}

  /**
   * Returns whether a large write is changing what a statement uses, or whether it would pin an
   * epoch at which a table or a critical view cannot be read.
   */
  public static boolean isLocked(Plan plan, Snapshot snapshot) {
    if (snapshot.errors().isEmpty()) {
      return false;
    }
    if (pins(plan)) {
      return snapshot.whyUnfinished().isPresent();
    }
    return snapshot.errors().stream()
        .anyMatch(error ->
            error.isLargeWrite() && feeds(error.view(), relationsOf(plan), snapshot.catalog()));
  }

  /** Returns whether a statement would pin an epoch if no large write were under way. */
  static boolean pinWaitsForWrites(Plan plan, Snapshot snapshot) {
    return pins(plan) && snapshot.errors().stream().anyMatch(ViewError::isLargeWrite);
  }

  /** Returns whether a statement would pin an epoch in a burst, which usually ends in a moment. */
  static boolean pinsABurst(Plan plan, Snapshot snapshot) {
    if (!pins(plan)) {
      return false;
    }
    RelationStates states = new RelationStates(snapshot.catalog(), snapshot.errors());
    return snapshot.errors().stream()
        .filter(error -> states.of(error.view()) == RelationState.BURSTING)
        .anyMatch(error ->
            snapshot.catalog().find(error.view()).filter(view -> !view.building()).isPresent());
  }

  private static boolean pins(Plan plan) {
    return plan.calls().stream().anyMatch(call -> call.kind() == SessionCall.Kind.PIN_EPOCH);
  }

  /** Returns whether a statement adds rows to a table that a view with a lasting backlog reads. */
  static boolean addsToBacklog(Plan plan, Snapshot snapshot) {
    RelationId table =
        switch (plan.statement()) {
          case Statement.Insert insert -> insert.table();
          case Statement.Update update -> update.table();
          case Statement.CopyIn copy -> copy.table();
          default -> null;
        };
    return table != null
        && snapshot.errors().stream()
            .anyMatch(error ->
                error.holdsSources(snapshot.catalog())
                    && feeds(table, List.of(error.view()), snapshot.catalog()));
  }

  private static boolean feeds(RelationId table, Collection<RelationId> some, Catalog catalog) {
    return catalog.withDependents(table).stream().anyMatch(each -> some.contains(each.id()));
  }

  private static List<RelationId> relationsOf(Plan plan) {
    List<RelationId> used = new ArrayList<>();
    if (plan.query() != null) {
      plan.query().reads().forEach(id -> used.add(SkippedRows.viewOf(id).orElse(id)));
    }
    switch (plan.statement()) {
      case Statement.Insert insert -> {
        used.add(insert.table());
        used.addAll(Rels.scanned(insert.rows()));
      }
      case Statement.Truncate truncate -> used.addAll(truncate.tables());
      case Statement.Write write -> used.add(write.table());
      case Statement.CopyIn copy -> used.add(copy.table());
      default -> {}
    }
    return used;
  }
}
