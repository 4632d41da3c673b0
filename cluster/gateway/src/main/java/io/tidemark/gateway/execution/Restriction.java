package io.tidemark.gateway.execution;

import io.tidemark.gateway.planning.Plan;
import io.tidemark.plan.catalog.Catalog;
import io.tidemark.plan.catalog.CatalogSchema;
import io.tidemark.plan.catalog.ObjectKind;
import io.tidemark.plan.catalog.Relation;
import io.tidemark.plan.catalog.Statement;
import io.tidemark.plan.postgres.CatalogRows;
import io.tidemark.plan.rights.Grants;
import io.tidemark.plan.rights.User;
import io.tidemark.query.Cursor;
import io.tidemark.query.QueryContext;
import io.tidemark.query.SharedResult;
import io.tidemark.query.Step;
import io.tidemark.query.planning.PreparedQuery;
import io.tidemark.router.Cluster;
import io.tidemark.router.Snapshot;
import io.tidemark.types.Batch;
import io.tidemark.types.SqlException;
import io.tidemark.types.SqlState;
import io.tidemark.types.Vector;
import java.util.Locale;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * What a statement may show to a user who reads only what has been granted.
 *
 * @param newest the newest catalog and not the statement's, or a pin would undo a REVOKE
 */
public record Restriction(String user, Catalog newest, Plan plan) {
  /** The SQLSTATE classes that tell of the session or the cluster, and never of a row. */
  private static final Set<String> CLASSES_WITHOUT_VALUES =
      Set.of("08", "28", "40", "53", "55", "57", "58", "72");

  /** Returns null for a user who reads everything. */
  static @Nullable Restriction of(Cluster cluster, String user, Plan plan) {
    if (user.equals(User.BUILT_IN)) {
      return null;
    }
    Catalog newest = cluster.newest().catalog();
    return newest.user(user).map(User::restricted).orElse(true)
        ? new Restriction(user, newest, plan)
        : null;
  }

  void requireGrants() {
    for (Relation relation : plan.named()) {
      require(relation, plan.grants());
    }
    if (plan.statement() instanceof Statement.ExplainAnalyze && mayHideRows()) {
      throw new SqlException(
          SqlState.INSUFFICIENT_PRIVILEGE,
          "permission denied: EXPLAIN ANALYZE would count the rows that a view hides");
    }
  }

  /** A source's offsets are for those who may read it, or a view that shows its events. */
  void requireMayFollow(String source) {
    Relation named = newest.find(source).orElse(null);
    if (named != null
        && newest.withDependents(named.id()).stream()
            .noneMatch(each -> mayRead(each, newest.grants()))) {
      require(named, newest.grants());
    }
  }

  private boolean mayHideRows() {
    return plan.named().stream().anyMatch(Relation.PlainView.class::isInstance);
  }

  /** Checks what the names stand for now. For one that is gone, that is what it first stood for. */
  void requireGrantsByName() {
    for (Relation relation : plan.named()) {
      newest
          .find(relation.qualifiedName())
          .ifPresentOrElse(
              found -> require(found, newest.grants()), () -> require(relation, plan.grants()));
    }
  }

  /** Subscribers share their feeds, so these cannot leave out what one user may not see. */
  void requireNoCatalogTables() {
    PreparedQuery query = plan.query();
    if (query != null
        && query.reads().stream().anyMatch(id -> CatalogSchema.find(id).isPresent())) {
      throw new SqlException(
          SqlState.INSUFFICIENT_PRIVILEGE,
          "permission denied: only users who read all relations may subscribe to the catalog");
    }
  }

  /** Checks the relations that the statement's names stand for in another epoch. */
  void requireGrantsIn(Catalog other) {
    for (Relation relation : plan.named()) {
      other.find(relation.qualifiedName()).ifPresent(found -> require(found, other.grants()));
    }
  }

  private void require(Relation relation, Grants then) {
    if (!mayRead(relation, then)) {
      throw new SqlException(
          SqlState.INSUFFICIENT_PRIVILEGE,
          "permission denied for %s %s".formatted(ObjectKind.of(relation).noun(), relation.name()));
    }
  }

  /**
   * An earlier version of a view may have shown more, so it must have been granted in its own time
   * too. So must a plain view, whose plan only then keeps its hidden rows from the query.
   */
  private boolean mayRead(Relation relation, Grants then) {
    Grants now = newest.grants();
    if (now.allow(user, relation.id())) {
      return !(relation instanceof Relation.PlainView) || then.allow(user, relation.id());
    }
    return then.allow(user, relation.id())
        && newest.successorOf(relation.id()).filter(next -> now.allow(user, next)).isPresent();
  }

  Cursor open(PreparedQuery query, Snapshot snapshot, Vector[] parameters) {
    QueryContext context = Reads.context(snapshot, parameters, table -> rows(table, snapshot));
    Cursor cursor = discreetly(() -> query.open(context));
    return new Cursor() {
      @Override
      public Step next() {
        return discreetly(cursor::next);
      }

      @Override
      public @Nullable SharedResult shared() {
        return cursor.shared();
      }

      @Override
      public boolean mayBlock() {
        return cursor.mayBlock();
      }

      @Override
      public long unreservedBytes() {
        return cursor.unreservedBytes();
      }

      @Override
      public void close() {
        cursor.close();
      }
    };
  }

  /** Tools list what the catalog has, so it has only what the user can read. */
  private CompletableFuture<Batch> rows(Relation.Virtual table, Snapshot snapshot) {
    Catalog catalog = snapshot.catalog();
    return CatalogSchema.find(table.id()).isEmpty()
        ? snapshot.rows(table)
        : CompletableFuture.completedFuture(
            CatalogRows.of(
                table,
                catalog,
                relation ->
                    CatalogSchema.find(relation.id()).isPresent()
                        || mayRead(relation, catalog.grants()),
                other -> other.name().equals(user)));
  }

  private <T> T discreetly(Supplier<T> step) {
    try {
      return step.get();
    } catch (SqlException e) {
      throw withoutValues(e);
    }
  }

  /** An error inside a view quotes the values that caused it, which may be anybody's. */
  SqlException withoutValues(SqlException error) {
    boolean mayQuote =
        error.state() != SqlState.CANNOT_CONNECT_NOW
            && (error.origin() == SqlException.Origin.VIEW
                || (!CLASSES_WITHOUT_VALUES.contains(error.state().code().substring(0, 2))
                    && error.state() != SqlState.INSUFFICIENT_PRIVILEGE
                    && mayHideRows()));
    return mayQuote
        ? new SqlException(
            error.state(),
            error.state().name().toLowerCase(Locale.ROOT).replace('_', ' ')
                + " while reading a view; only users who read all relations see the details")
        : error;
  }
}
