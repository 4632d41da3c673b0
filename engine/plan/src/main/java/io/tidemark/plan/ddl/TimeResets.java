package io.tidemark.plan.ddl;

import io.tidemark.plan.Rels;
import io.tidemark.plan.catalog.Catalog;
import io.tidemark.plan.catalog.Relation;
import io.tidemark.plan.catalog.Statement;
import io.tidemark.types.SqlException;
import io.tidemark.types.SqlState;
import java.util.List;

/**
 * Lets the time of epochs go back to the clocks. Operators that go by {@code now()} have forgotten
 * the rows that had expired by the later time, so the same catalog stops them for good.
 */
final class TimeResets {
  private static final String REASON =
      "the cluster's time was reset, so its rows must be computed again";

  private TimeResets() {}

  static Catalog apply(Catalog catalog, Statement.ResetTime reset) {
    Catalog after = catalog.next().timeResets(catalog.timeResets() + 1).build();
    for (Relation.View view : catalog.views().filter(each -> Rels.usesNow(each.plan())).toList()) {
      refuseIfInBuild(catalog, view);
      // A view that the gateway did not know yet stops as a whole.
      for (int operator : reset.timedOperators().getOrDefault(view.id(), List.of(0))) {
        after = after.suspending(view.id(), REASON, operator);
      }
    }
    return after.asVersion(catalog.version() + 1);
  }

  private static void refuseIfInBuild(Catalog catalog, Relation.View view) {
    for (Relation each : catalog.withDependents(view.id())) {
      if (each.building()
          || catalog.builds().stream().anyMatch(build -> build.replaces().contains(each.id()))) {
        throw new SqlException(
            SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
            "the time cannot be reset while \"%s\", which depends on now(), is being built; wait for that, or cancel it"
                .formatted(each.name()));
      }
    }
  }
}
