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
import org.jspecify.annotations.Nullable;

/**
 * The path and the check of the last short query on one event loop. They hold for as long as the
 * plan, the user and the newest catalog are the same, as they are for most queries in a row.
 */
public final class LastVerdict {
  private record Verdict(
      Plan plan, Actor actor, long catalogVersion, @Nullable Restriction restriction) {}

  private record Resolved(Actor actor, SearchPath path, long catalogVersion, Outlook outlook) {}

  private @Nullable Verdict last;
  private @Nullable Resolved resolved;

  /** Returns what a query's plan goes by. */
  public Outlook outlook(Actor actor, SearchPath path, Zone zone, Catalog newest) {
    Resolved known = resolved;
    if (known == null
        || known.catalogVersion != newest.version()
        || !known.actor.equals(actor)
        || !known.path.equals(path)
        || !known.outlook.zone().equals(zone)) {
      known =
          new Resolved(
              actor,
              path,
              newest.version(),
              new Outlook(zone, path.in(newest, newest, actor.role()), Actor.BUILT_IN));
      resolved = known;
    }
    return known.outlook;
  }

  /**
   * Throws if a {@linkplain Plan#isShortQuery short query} may not run, and returns any limits to
   * what it shows.
   */
  @SuppressWarnings("ReferenceEquality")
  public @Nullable Restriction check(
      Cluster cluster, Actor actor, Duration maxStaleness, Plan plan, Snapshot snapshot) {
    long version = cluster.newest().catalog().version();
    Verdict known = last;
    if (known == null
        || known.plan != plan
        || known.catalogVersion != version
        || !known.actor.equals(actor)) {
      known = new Verdict(plan, actor, version, Privileges.check(cluster, actor, plan));
      last = known;
    }
    Reads.checkStaleness(requireNonNull(plan.query()).reads(), snapshot, maxStaleness);
    return known.restriction;
  }
}
