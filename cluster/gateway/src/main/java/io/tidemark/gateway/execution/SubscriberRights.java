package io.tidemark.gateway.execution;

import io.tidemark.gateway.planning.Plan;
import io.tidemark.gateway.session.Masking;
import io.tidemark.plan.access.Authorizer;
import io.tidemark.plan.access.Rights;
import io.tidemark.plan.catalog.Actor;
import io.tidemark.plan.catalog.Catalog;
import io.tidemark.plan.rights.BuiltInRole;
import io.tidemark.router.Cluster;
import io.tidemark.types.SqlException;
import io.tidemark.types.SqlState;
import org.jspecify.annotations.Nullable;

/**
 * Checks a subscription, which follows its names from epoch to epoch. Each check is made once for
 * each version of the catalog. Safe from any thread.
 */
final class SubscriberRights {
  private record Checked(long epoch, long newest) {}

  private final Cluster cluster;
  private final Actor actor;
  private final String sessionUser;
  private final Plan plan;
  private final long plannedVersion;
  private final long firstVersion;
  private volatile long checkedVersion = -1;
  private volatile @Nullable Checked checkedEpoch;

  SubscriberRights(
      Cluster cluster, Actor actor, String sessionUser, Plan plan, long plannedVersion) {
    this.plannedVersion = plannedVersion;
    this.cluster = cluster;
    this.actor = actor;
    this.sessionUser = sessionUser;
    this.plan = plan;
    firstVersion = cluster.newest().catalog().version();
  }

  /** Checks what the names stand for now. For one that is gone, that is what it first stood for. */
  void checkRunning() {
    Catalog newest = cluster.newest().catalog();
    if (newest.version() == checkedVersion) {
      return;
    }
    Authorizer judge = Authorizer.of(newest, actor);
    Privileges.checkKind(judge, plan);
    // Subscribers share their feeds, so these cannot leave out what one user may not see.
    if (!judge.rights().has(BuiltInRole.PG_READ_ALL_DATA) && Privileges.readsCatalog(plan)) {
      throw new SqlException(
          SqlState.INSUFFICIENT_PRIVILEGE,
          "permission denied: only users who read all relations may subscribe to the catalog");
    }
    judge.require(plan.needs().byNameIn(newest));
    judge.require(plan.needs().unnamedIn(newest));
    checkedVersion = newest.version();
  }

  /**
   * Checks an epoch that is about to be sent. A client that has paused gets epochs late, and may
   * have had no right to them in their time.
   */
  void checkEpoch(Catalog catalog) {
    Catalog judging = catalog.version() > firstVersion ? catalog : cluster.newest().catalog();
    Checked pair = new Checked(catalog.version(), judging.version());
    if (!pair.equals(checkedEpoch)) {
      Authorizer.of(judging, actor).require(plan.needs().byNameIn(catalog));
      // Its rows go by the answers of their own catalog.
      if (plan.asksForRights()
          && Authorizer.of(judging, actor).hasLostSince(catalog, sessionUser)) {
        throw new SqlException(
            SqlState.INSUFFICIENT_PRIVILEGE,
            "permission denied: the query asks for its user's rights, and one has been lost since that epoch; subscribe from the present");
      }
      checkedEpoch = pair;
    }
  }

  /** After any DDL, each of its names may have stood for a view that hides rows. */
  SqlException asShown(SqlException error) {
    Catalog newest = cluster.newest().catalog();
    if (Rights.of(newest, actor.role()).has(BuiltInRole.PG_READ_ALL_DATA)) {
      return error;
    }
    return (newest.version() == plannedVersion ? Masking.of(plan) : Masking.BEHIND_PLAIN_VIEW)
        .apply(error);
  }
}
