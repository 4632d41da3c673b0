package io.tidemark.gateway.planning;

import io.tidemark.plan.Catalog;
import io.tidemark.sql.BoundStatement;
import io.tidemark.sql.ParsedStatement;
import io.tidemark.types.SqlException;
import io.tidemark.types.SqlType;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Future;
import org.jspecify.annotations.Nullable;

/** One parsed statement and its latest plans. Sessions of one event loop share it. */
public final class Template {
  private record Version(long catalogVersion, CompletableFuture<Plan> plan) {}

  private final ParsedStatement parsed;
  private final List<SqlType> declaredTypes;
  private final Executor planners;
  private final @Nullable CompletableFuture<Plan> localPlan;

  // Two, so that readers of a pin and readers of the present do not keep replacing each other's.
  private @Nullable Version latest;
  private @Nullable Version previous;

  Template(ParsedStatement parsed, List<SqlType> declaredTypes, Executor planners) {
    this.parsed = parsed;
    this.declaredTypes = declaredTypes;
    this.planners = planners;
    localPlan = planLocally();
  }

  /** Returns the plan if the statement needs no catalog. */
  public @Nullable CompletableFuture<Plan> localPlan() {
    return localPlan;
  }

  /** Returns false if its latest plan touches no stored rows. */
  boolean mayUseShards() {
    return localPlan == null
        && (latest == null
            || latest.plan.state() != Future.State.SUCCESS
            || latest.plan.resultNow().usesShards());
  }

  public CompletableFuture<Plan> planFor(Catalog catalog) {
    if (latest != null && latest.catalogVersion == catalog.version()) {
      return latest.plan;
    }
    if (previous != null && previous.catalogVersion == catalog.version()) {
      return previous.plan;
    }
    previous = latest;
    latest =
        new Version(
            catalog.version(),
            CompletableFuture.supplyAsync(
                () -> Plan.of(parsed.bind(catalog, declaredTypes), catalog), planners));
    return latest.plan;
  }

  private @Nullable CompletableFuture<Plan> planLocally() {
    try {
      BoundStatement bound = parsed.bind(Catalog.EMPTY, declaredTypes);
      return Plan.isLocal(bound.statement())
          ? CompletableFuture.completedFuture(Plan.of(bound, Catalog.EMPTY))
          : null;
    } catch (SqlException needsCatalog) {
      return null;
    }
  }
}
