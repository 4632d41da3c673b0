package io.tidemark.gateway.planning;

import io.tidemark.gateway.admission.Capacity;
import io.tidemark.gateway.admission.SharedWork;
import io.tidemark.plan.catalog.Catalog;
import io.tidemark.plan.catalog.Relation;
import io.tidemark.query.planning.PreparedQuery;
import io.tidemark.sql.ParsedStatement;
import io.tidemark.sql.bind.BoundStatement;
import io.tidemark.sql.bind.Outlook;
import io.tidemark.types.SqlException;
import io.tidemark.types.SqlType;
import io.tidemark.types.text.Zone;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Future;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One parsed statement and its latest plans. Sessions of one event loop share it. */
public final class Template {
  private static final int MAX_OUTLOOKS = 256;

  private record Version(
      long catalogVersion, SequencedMap<Outlook, CompletableFuture<Plan>> plans) {}

  private final ParsedStatement parsed;
  private final List<SqlType> declaredTypes;
  private final Executor planners;
  private final UnpaidPlans unpaid;
  private final @Nullable CompletableFuture<Plan> localPlan;

  // Two, so that readers of a pin and readers of the present do not keep replacing each other's.
  private @Nullable Version latest;
  private @Nullable Version previous;
  private @Nullable CompletableFuture<Plan> lastPlan;

  private int keepers;

  /** The plan that the keepers pay for, once it no longer counts among the unpaid ones. */
  private @Nullable CompletableFuture<Plan> paidPlan;

  private Runnable refund = () -> {};

  Template(
      ParsedStatement parsed, List<SqlType> declaredTypes, Executor planners, UnpaidPlans unpaid) {
    this.parsed = parsed;
    this.declaredTypes = declaredTypes;
    this.planners = planners;
    this.unpaid = unpaid;
    localPlan = planLocally();
  }

  public ParsedStatement parsed() {
    return parsed;
  }

  public List<SqlType> declaredTypes() {
    return declaredTypes;
  }

  /** Returns the plan if the statement needs no catalog. */
  public @Nullable CompletableFuture<Plan> localPlan() {
    return localPlan;
  }

  /**
   * Counts a statement that keeps this and a plan, which is charged once for all keepers. Returns
   * what undoes that.
   */
  public Runnable keep(Plan plan, Capacity capacity) {
    if (keepers == 0) {
      Capacity.Account shared = capacity.newAccount();
      shared.set(plan.bytes());
      refund = shared::clear;
    }
    keepers++;
    return () -> {
      if (--keepers == 0) {
        refund.run();
        replacePaidPlan(null);
      }
    };
  }

  /** Forgets a plan, unless it is the one that its keepers use. */
  @SuppressWarnings("ReferenceEquality")
  void drop(CompletableFuture<Plan> plan) {
    if (keepers > 0 && plan == lastPlan) {
      replacePaidPlan(plan);
    } else {
      forget(plan);
    }
  }

  @SuppressWarnings("ReferenceEquality")
  private void replacePaidPlan(@Nullable CompletableFuture<Plan> plan) {
    if (paidPlan != null && paidPlan != plan) {
      forget(paidPlan);
    }
    paidPlan = plan;
  }

  @SuppressWarnings("ReferenceEquality")
  private void forget(CompletableFuture<Plan> plan) {
    Stream.of(latest, previous)
        .filter(Objects::nonNull)
        .forEach(version -> version.plans.values().removeIf(each -> each == plan));
    lastPlan = lastPlan == plan ? null : lastPlan;
  }

  /** Returns false if its latest plan touches no stored rows. */
  public boolean mayUseShards() {
    return localPlan == null
        && (lastPlan == null
            || lastPlan.state() != Future.State.SUCCESS
            || lastPlan.resultNow().usesShards());
  }

  /** Returns whether its latest plan's last run was a large scan. */
  public boolean scansMuch() {
    PreparedQuery query =
        lastPlan != null && lastPlan.state() == Future.State.SUCCESS
            ? lastPlan.resultNow().query()
            : null;
    return query != null && query.scansMuch();
  }

  /** Returns the time zone of the view that the statement replaces, if it does. */
  public Optional<Zone> zoneOfReplaced(Catalog catalog, List<String> path) {
    return parsed
        .replacedName(path)
        .flatMap(catalog::find)
        .filter(Relation.Derived.class::isInstance)
        .map(view -> Zone.named(((Relation.Derived) view).definition().timeZone()));
  }

  /** A plan has its session's time zone and path written into it, so each gets its own. */
  public CompletableFuture<Plan> planFor(Catalog catalog, Outlook outlook) {
    if (latest == null || latest.catalogVersion != catalog.version()) {
      Version wanted =
          previous != null && previous.catalogVersion == catalog.version()
              ? previous
              : new Version(catalog.version(), new LinkedHashMap<>(2));
      previous = latest;
      latest = wanted;
    }
    SequencedMap<Outlook, CompletableFuture<Plan>> plans = latest.plans;
    CompletableFuture<Plan> plan = plans.get(outlook);
    if (plan == null || SharedWork.wasRefused(plan)) {
      plan = planOnce(catalog, outlook);
      unpaid.add(this, plan, catalog.version());
      plans.put(outlook, plan);
      if (plans.size() > MAX_OUTLOOKS) {
        plans.pollFirstEntry();
      }
    }
    lastPlan = plan;
    return plan;
  }

  /** Returns a plan that is neither kept nor shared. */
  public CompletableFuture<Plan> planOnce(Catalog catalog, Outlook outlook) {
    return SharedWork.start(
        () -> Plan.of(parsed.bind(catalog, declaredTypes, outlook), catalog), planners);
  }

  private @Nullable CompletableFuture<Plan> planLocally() {
    if (parsed.isPersonal()) {
      // With IF EXISTS it would find nothing to do in the empty catalog.
      return null;
    }
    try {
      BoundStatement bound = parsed.bind(Catalog.EMPTY, declaredTypes);
      return Plan.isLocal(bound.statement()) && bound.creation() == null
          ? CompletableFuture.completedFuture(Plan.of(bound, Catalog.EMPTY))
          : null;
    } catch (SqlException needsCatalog) {
      return null;
    }
  }
}
