package io.tidemark.gateway.execution;

import io.tidemark.gateway.planning.Plan;
import io.tidemark.gateway.planning.SessionCall;
import io.tidemark.plan.catalog.Catalog;
import io.tidemark.plan.catalog.Principal;
import io.tidemark.plan.catalog.Statement;
import io.tidemark.plan.catalog.SystemRelations;
import io.tidemark.plan.rights.User;
import io.tidemark.router.Cluster;
import io.tidemark.types.SqlException;
import io.tidemark.types.SqlState;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Says which statements a session's user may run. */
final class Privileges {
  private Privileges() {}

  /** Throws unless the user may run the plan. Returns null if the user reads everything. */
  static @Nullable Restriction check(Cluster cluster, Principal principal, Plan plan) {
    Restriction restriction = checkRole(cluster, principal, plan);
    if (restriction != null) {
      restriction.requireGrants();
    }
    return restriction;
  }

  private static @Nullable Restriction checkRole(Cluster cluster, Principal principal, Plan plan) {
    if (principal.isBuiltIn()) {
      return null;
    }
    // The newest catalog and not the statement's, or a pin would bring a dropped user back.
    Catalog newest = cluster.newest().catalog();
    User user = principal.in(newest);
    if (!user.administrator()
        && plan.query() != null
        && plan.query().reads().contains(SystemRelations.SESSIONS.id())) {
      throw new SqlException(
          SqlState.INSUFFICIENT_PRIVILEGE,
          "permission denied: only administrators may see other sessions");
    }
    if (!user.administrator() && !isForEverybody(plan, principal)) {
      throw principal.mayOnlyRead();
    }
    return user.restricted() ? new Restriction(user.name(), newest, plan) : null;
  }

  /** Checks a subscription, which follows its names from epoch to epoch. */
  static void checkRunning(Cluster cluster, Principal principal, Plan plan) {
    Restriction restriction = checkRole(cluster, principal, plan);
    if (restriction != null) {
      restriction.requireNoCatalogTables();
      restriction.requireGrantsByName();
    }
  }

  /**
   * Returns the check of each epoch that a subscription which starts now is about to send. A client
   * that has paused gets epochs late, and may have had no right to them in their time.
   */
  static Consumer<Catalog> epochCheck(Cluster cluster, Principal principal, Plan plan) {
    long firstVersion = cluster.newest().catalog().version();
    return catalog -> {
      if (!principal.isBuiltIn() && catalog.version() > firstVersion) {
        User user = principal.in(catalog);
        if (user.restricted()) {
          new Restriction(user.name(), catalog, plan).requireGrantsIn(catalog);
        }
      } else {
        Restriction restriction = check(cluster, principal, plan);
        if (restriction != null) {
          restriction.requireGrantsIn(catalog);
        }
      }
    };
  }

  private static boolean isForEverybody(Plan plan, Principal principal) {
    return switch (plan.statement()) {
      case Statement.Ddl ddl -> principal.changesOwnPassword(ddl);
      case Statement.Write _, Statement.CopyIn _ -> false;
      case Statement.Query _ -> plan.calls().stream().allMatch(Privileges::isForEverybody);
      case Statement.CopyOut _, Statement.Explain _, Statement.Subscribe _ -> true;
      case Statement.Begin _, Statement.Commit _, Statement.Rollback _, Statement.Savepoint _ ->
          true;
      case Statement.SetVariable _, Statement.SetModes _, Statement.Show _ -> true;
      case Statement.Deallocate _, Statement.DiscardAll _, Statement.Nothing _ -> true;
    };
  }

  private static boolean isForEverybody(SessionCall call) {
    return switch (call.kind()) {
      // The pin may be somebody else's.
      case RELEASE_EPOCH -> false;
      case ADD_NODES, DRAIN_NODES, REMOVE_NODES, REPLACE_NODE, SET_COORDINATORS -> false;
      // A backup has the hashes of passwords, and the secrets of sources.
      case BACKUP_ORIGIN, BACKUP_PAGE -> false;
      case PG_CANCEL_BACKEND, PG_TERMINATE_BACKEND -> false;
      case PIN_EPOCH, WAIT_FOR_OFFSET, PG_BACKEND_PID -> true;
      case CURRENT_SETTING, SET_CONFIG, CURRENT_USER, VERSION -> true;
    };
  }
}
