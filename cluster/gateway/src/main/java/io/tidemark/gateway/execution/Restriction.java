package io.tidemark.gateway.execution;

import io.tidemark.gateway.session.Masking;
import io.tidemark.plan.access.Authorizer;
import io.tidemark.plan.access.Permissions;
import io.tidemark.plan.catalog.Catalog;
import io.tidemark.plan.catalog.CatalogSchema;
import io.tidemark.plan.catalog.Relation;
import io.tidemark.plan.postgres.CatalogRows;
import io.tidemark.query.Cursor;
import io.tidemark.query.QueryContext;
import io.tidemark.query.SharedResult;
import io.tidemark.query.Step;
import io.tidemark.query.planning.PreparedQuery;
import io.tidemark.router.Snapshot;
import io.tidemark.types.Batch;
import io.tidemark.types.SqlException;
import io.tidemark.types.Vector;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * What a statement may show to a user who does not read everything.
 *
 * @param masking is null unless it touches rows that the user may not read
 */
public record Restriction(Authorizer judge, @Nullable Masking masking) {
  /** Starts a statement whose errors show only what they may. */
  static Execution over(Supplier<Execution> start, @Nullable Restriction restriction) {
    if (restriction == null) {
      return start.get();
    }
    Execution change = restriction.discreetly(start);
    return new Execution() {
      @Override
      public Step next() {
        return restriction.discreetly(change::next);
      }

      @Override
      public void rest() {
        change.rest();
      }

      @Override
      public void suspend() {
        change.suspend();
      }

      @Override
      public void resume() {
        change.resume();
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
    QueryContext context = context(snapshot, parameters);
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

  QueryContext context(Snapshot snapshot, Vector[] parameters) {
    return Reads.context(snapshot, parameters, table -> rows(table, snapshot));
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

  <T> T discreetly(Supplier<T> step) {
    try {
      return step.get();
    } catch (SqlException e) {
      throw masking == null ? e : masking.apply(e);
    }
  }
}
