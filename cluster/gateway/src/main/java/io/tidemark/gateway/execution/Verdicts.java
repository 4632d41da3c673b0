package io.tidemark.gateway.execution;

import static java.util.Objects.requireNonNull;

import io.tidemark.gateway.planning.Plan;
import io.tidemark.plan.access.SearchPath;
import io.tidemark.plan.catalog.Actor;
import io.tidemark.plan.catalog.Catalog;
import io.tidemark.router.Cluster;
import io.tidemark.router.Snapshot;
import io.tidemark.sql.bind.Outlook;
import io.tidemark.types.text.Zone;
import java.time.Duration;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The paths and the checks of one event loop's short queries. They hold for as long as the newest
 * catalog is the same, however users and plans take turns.
 */
public final class Verdicts {
  /** Nobody is charged for what is kept here, so all is forgotten at this size. */
  private static final long MAX_BYTES = 2 << 20;

  private static final long ENTRY_BYTES = 512;

  private record Verdict(@Nullable Restriction restriction) {}

  private record Viewpoint(Actor actor, SearchPath path, Zone zone) {}

  private final Map<Viewpoint, Outlook> outlooks = new HashMap<>();
  private final IdentityHashMap<Plan, Map<Actor, Verdict>> allowed = new IdentityHashMap<>();
  private long catalogVersion;
  private long bytes;

  /** Returns what a query's plan goes by. */
  public Outlook outlook(Actor actor, SearchPath path, Zone zone, Catalog newest) {
    follow(newest);
    Viewpoint viewpoint = new Viewpoint(actor, path, zone);
    Outlook outlook = outlooks.get(viewpoint);
    if (outlook == null) {
      outlook = new Outlook(zone, path.in(newest, newest, actor.role()), Actor.BUILT_IN);
      outlooks.put(viewpoint, outlook);
      bytes += ENTRY_BYTES;
    }
    return outlook;
  }

  /**
   * Throws if a {@linkplain Plan#isShortQuery short query} may not run, and returns any limits to
   * what it shows.
   */
  public @Nullable Restriction check(
      Cluster cluster, Actor actor, Duration maxStaleness, Plan plan, Snapshot snapshot) {
    follow(cluster.newest().catalog());
    Map<Actor, Verdict> byActor = allowed.get(plan);
    if (byActor == null) {
      byActor = new HashMap<>();
      allowed.put(plan, byActor);
      bytes += plan.bytes();
    }
    Verdict verdict = byActor.get(actor);
    if (verdict == null) {
      verdict = new Verdict(Privileges.check(cluster, actor, plan));
      byActor.put(actor, verdict);
      bytes += ENTRY_BYTES;
    }
    Reads.checkStaleness(requireNonNull(plan.query()).reads(), snapshot, maxStaleness);
    return verdict.restriction;
  }

  private void follow(Catalog newest) {
    if (newest.version() != catalogVersion || bytes > MAX_BYTES) {
      outlooks.clear();
      allowed.clear();
      catalogVersion = newest.version();
      bytes = 0;
    }
  }
}
