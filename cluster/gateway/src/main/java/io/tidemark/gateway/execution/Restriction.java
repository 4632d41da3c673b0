package io.tidemark.gateway.execution;

import io.tidemark.gateway.planning.Plan;
import io.tidemark.plan.access.Authorizer;
import io.tidemark.plan.access.Permissions;
import io.tidemark.plan.catalog.Catalog;
import io.tidemark.plan.catalog.CatalogSchema;
import io.tidemark.plan.catalog.Relation;
import io.tidemark.plan.catalog.Statement;
import io.tidemark.plan.postgres.CatalogRows;
import io.tidemark.query.Cursor;
import io.tidemark.query.QueryContext;
import io.tidemark.query.SharedResult;
import io.tidemark.query.Step;
import io.tidemark.query.planning.PreparedQuery;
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
 * What a statement may show to a user who does not read everything.
 *
 * @param hidesRows whether it touches rows that the user may not read
 */
public record Restriction(Authorizer judge, Plan plan, boolean hidesRows) {
  /** The SQLSTATE classes that tell of the session or the cluster, and never of a row. */
  private static final Set<String> CLASSES_WITHOUT_VALUES =
      Set.of("08", "28", "40", "53", "55", "57", "58", "72");

  static boolean namesPlainView(Plan plan) {
    return plan.needs().own().stream()
        .anyMatch(need -> need.relation() instanceof Relation.PlainView);
  }

  /** Returns a write or DDL whose errors show only what they may. */
  static Execution over(Execution change, @Nullable Restriction restriction) {
    return restriction == null
        ? change
        : new Execution() {
          @Override
          public Step next() {
            return restriction.discreetly(change::next);
          }

          @Override
          public boolean isReady() {
            return change.isReady();
          }

          @Override
          public String tag(long rowsSent) {
            return change.tag(rowsSent);
          }

          @Override
          public void close() {
            change.close();
          }
        };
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
      public void rest() {
        cursor.rest();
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

  private CompletableFuture<Batch> rows(Relation.Virtual table, Snapshot snapshot) {
    return CatalogSchema.find(table.id()).isEmpty()
        ? snapshot.rows(table)
        : CompletableFuture.completedFuture(rows(table, snapshot.catalog()));
  }

  /** Tools list what the catalog has, so it has only what the user can use. */
  Batch rows(Relation.Virtual table, Catalog catalog) {
    Permissions then = Permissions.of(catalog);
    return CatalogRows.of(table, catalog, relation -> judge.sees(relation, then), judge.rights());
  }

  private <T> T discreetly(Supplier<T> step) {
    try {
      return step.get();
    } catch (SqlException e) {
      throw hidesRows ? withoutValues(e, plan) : e;
    }
  }

  /** An error inside a view quotes the values that caused it, which may be anybody's. */
  static SqlException withoutValues(SqlException error, Plan plan) {
    if (plan.statement() instanceof Statement.Update) {
      return error.state() == SqlState.UNIQUE_VIOLATION
          ? new SqlException(error.state(), "duplicate key value violates unique constraint")
          : error;
    }
    String kind = error.state().code().substring(0, 2);
    boolean mayQuote =
        error.state() != SqlState.CANNOT_CONNECT_NOW
            && (error.origin() == SqlException.Origin.VIEW
                || (!CLASSES_WITHOUT_VALUES.contains(kind)
                    && error.state() != SqlState.INSUFFICIENT_PRIVILEGE
                    && (plan.statement() instanceof Statement.Ddl
                        ? kind.startsWith("2") && !kind.equals("2B")
                        : namesPlainView(plan))));
    return mayQuote
        ? new SqlException(
            error.state(),
            error.state().name().toLowerCase(Locale.ROOT).replace('_', ' ')
                + " while reading a view; only those who may read its inputs see the details")
        : error;
  }
}
