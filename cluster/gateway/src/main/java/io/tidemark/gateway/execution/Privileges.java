package io.tidemark.gateway.execution;

import io.tidemark.gateway.planning.Plan;
import io.tidemark.gateway.planning.SessionCall;
import io.tidemark.gateway.session.Masking;
import io.tidemark.gateway.session.Planning;
import io.tidemark.gateway.session.Session;
import io.tidemark.gateway.session.Setting;
import io.tidemark.plan.Rels;
import io.tidemark.plan.access.Authorizer;
import io.tidemark.plan.access.Needs;
import io.tidemark.plan.access.Rights;
import io.tidemark.plan.catalog.Actor;
import io.tidemark.plan.catalog.BackupDefinition;
import io.tidemark.plan.catalog.Catalog;
import io.tidemark.plan.catalog.CatalogSchema;
import io.tidemark.plan.catalog.Relation;
import io.tidemark.plan.catalog.SessionStatement;
import io.tidemark.plan.catalog.Statement;
import io.tidemark.plan.catalog.SystemRelations;
import io.tidemark.plan.rights.BuiltInRole;
import io.tidemark.router.Cluster;
import io.tidemark.types.RelationId;
import io.tidemark.types.SqlException;
import io.tidemark.types.SqlState;
import java.util.Collection;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Asks the {@link Authorizer} whether a session may run a plan. */
final class Privileges {
  private Privileges() {}

  /**
   * Throws unless the session may run the plan. Returns null if it may see all that comes of it.
   */
  static @Nullable Restriction check(Session session, Planning planning) {
    Plan plan = planning.plan();
    // Neither a lost role nor DDL that has become impossible must keep the session from going on.
    if (staysInSession(plan.statement())) {
      return check(session.services().cluster(), Actor.of(session.principal()), plan);
    }
    Actor actor = planning.actor();
    if (needsNoJudge(actor, plan)) {
      return null;
    }
    Authorizer judge = session.judge(actor);
    // A statement that has just taken its epoch comes before a DROP that this does not have.
    boolean precedesDrop =
        planning.hasFreshEpoch()
            && judge.now().version() != planning.snapshot().catalog().version()
            && judge.lacksAnyOf(plan.needs());
    return check(precedesDrop ? Authorizer.of(planning.snapshot().catalog(), actor) : judge, plan);
  }

  /** Does the same for a query that has begun, and may finish reading what has been dropped. */
  static @Nullable Restriction checkAgain(Session session, Actor actor, Plan plan) {
    if (needsNoJudge(actor, plan)) {
      return null;
    }
    Authorizer judge = session.judge(actor);
    checkKind(judge, plan);
    judge.requireStill(plan.needs());
    return restrictionOf(judge, plan);
  }

  /** Does the same for a role that the session has had. */
  static @Nullable Restriction check(Session session, Actor actor, Plan plan) {
    return needsNoJudge(actor, plan) ? null : check(session.judge(actor), plan);
  }

  /** The built-in user's DDL is judged when it is applied. */
  private static boolean needsNoJudge(Actor actor, Plan plan) {
    return actor.isBuiltIn() && plan.needs().links().isEmpty();
  }

  /** Does the same outside a transaction with DDL. */
  static @Nullable Restriction check(Cluster cluster, Actor actor, Plan plan) {
    return needsNoJudge(actor, plan)
        ? null
        : check(Authorizer.of(cluster.newest().catalog(), actor), plan);
  }

  private static @Nullable Restriction check(Authorizer judge, Plan plan) {
    checkKind(judge, plan);
    judge.require(plan.needs());
    return restrictionOf(judge, plan);
  }

  private static @Nullable Restriction restrictionOf(Authorizer judge, Plan plan) {
    if (judge.rights().has(BuiltInRole.PG_READ_ALL_DATA)) {
      return null;
    }
    boolean hidesRows = !judge.seesBehind(plan.needs());
    if (hidesRows
        && plan.statement() instanceof Statement.ExplainAnalyze
        && Masking.of(plan) == Masking.BEHIND_PLAIN_VIEW) {
      throw new SqlException(
          SqlState.INSUFFICIENT_PRIVILEGE,
          "permission denied: EXPLAIN ANALYZE would count the rows that a view hides");
    }
    return hidesRows || readsCatalog(plan)
        ? new Restriction(judge, hidesRows ? Masking.of(plan) : null)
        : null;
  }

  /** Checks what a plan does besides using relations. */
  static void checkKind(Authorizer judge, Plan plan) {
    if (plan.statement() instanceof Statement.Ddl ddl) {
      // A later part may rest on an earlier one, and is judged when it is applied.
      judge.require(ddl.parts().getFirst());
    }
    if (judge.rights().isAdministrator()) {
      return;
    }
    if (readsOf(plan).contains(SystemRelations.SESSIONS.id())) {
      judge.requireAdministrator("see other sessions");
    }
    String url =
        switch (plan.statement()) {
          case Statement.CopyIn copy -> copy.options().get(BackupDefinition.URL);
          case Statement.CopyOut copy -> copy.options().get(BackupDefinition.URL);
          default -> null;
        };
    if (url != null) {
      judge.requireMayCopy(url, plan.statement() instanceof Statement.CopyIn);
    }
    for (SessionCall call : plan.calls()) {
      if (!isForEverybody(call)) {
        judge.requireAdministrator("call " + call.written().function());
      }
    }
  }

  /** Checks SET ROLE and SET SESSION AUTHORIZATION, however they are written. */
  static void checkSet(Session session, SessionStatement.SetVariable set) {
    String role = set.value();
    boolean setsUser = Setting.SESSION_AUTHORIZATION.sqlName().equalsIgnoreCase(set.name());
    if (role == null
        || !(setsUser
            || (Setting.ROLE.sqlName().equalsIgnoreCase(set.name()) && !role.equals("none")))) {
      return;
    }
    Catalog catalog = session.rightsCatalog();
    if (!catalog.roles().exists(role)) {
      throw new SqlException(
          SqlState.INVALID_PARAMETER_VALUE, "role \"%s\" does not exist".formatted(role));
    }
    if (!setsUser
        && !Rights.of(catalog, session.variables().current().sessionUser()).isMemberOf(role)) {
      throw new SqlException(
          SqlState.INSUFFICIENT_PRIVILEGE, "permission denied to set role \"%s\"".formatted(role));
    }
    if (setsUser && !role.equals(session.user())) {
      Authorizer.of(catalog, Actor.of(session.principal()))
          .requireAdministrator("set session authorization");
    }
  }

  private static Collection<RelationId> readsOf(Plan plan) {
    if (plan.query() != null) {
      return plan.query().reads();
    }
    return plan.statement() instanceof Statement.Insert insert
        ? Rels.scanned(insert.rows())
        : List.of();
  }

  static boolean readsCatalog(Plan plan) {
    for (RelationId id : readsOf(plan)) {
      if (id.value() < Catalog.FIRST_USER_ID && CatalogSchema.find(id).isPresent()) {
        return true;
      }
    }
    return false;
  }

  /**
   * A source's offsets are for those who may read it, or a view that shows its events. Returns null
   * for the former, since the reason why it has stopped may quote an event.
   */
  static @Nullable Restriction requireMayFollow(Session session, String source) {
    Catalog newest = session.services().cluster().newest().catalog();
    Authorizer judge = Authorizer.of(newest, session.actor());
    Relation named = newest.find(source).orElse(null);
    if (named == null || judge.allows(Needs.toRead(List.of(named), newest))) {
      return null;
    }
    if (newest.withDependents(named.id()).stream()
        .noneMatch(each -> judge.allows(Needs.toRead(List.of(each), newest)))) {
      judge.require(Needs.toRead(List.of(named), newest));
    }
    return new Restriction(judge, Masking.OF_WAIT);
  }

  private static boolean staysInSession(Statement statement) {
    return statement instanceof SessionStatement.SetVariable || Plan.isLocal(statement);
  }

  private static boolean isForEverybody(SessionCall call) {
    return switch (call.kind()) {
      // The pin may be somebody else's.
      case RELEASE_EPOCH -> false;
      case ADD_NODES, DRAIN_NODES, REMOVE_NODES, REPLACE_NODE, SET_COORDINATORS -> false;
      // A backup has the hashes of passwords, and the secrets of sources.
      case BACKUP_ORIGIN, BACKUP_PAGE -> false;
      case PG_CANCEL_BACKEND, PG_TERMINATE_BACKEND -> false;
      case PIN_EPOCH, WAIT_FOR_OFFSET, WAIT_FOR_LSN, PG_BACKEND_PID -> true;
      case PG_ADVISORY_LOCK,
          PG_ADVISORY_XACT_LOCK,
          PG_TRY_ADVISORY_LOCK,
          PG_TRY_ADVISORY_XACT_LOCK ->
          true;
      case PG_ADVISORY_UNLOCK, PG_ADVISORY_UNLOCK_ALL -> true;
      case CURRENT_SETTING, SET_CONFIG, CURRENT_USER, SESSION_USER, VERSION -> true;
    };
  }
}
