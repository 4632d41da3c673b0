package io.tidemark.gateway.execution;

import static java.util.Objects.requireNonNull;

import io.tidemark.gateway.admission.CostlyCursor;
import io.tidemark.gateway.session.OpenTransaction;
import io.tidemark.gateway.session.PendingDdl;
import io.tidemark.gateway.session.Planning;
import io.tidemark.gateway.session.Session;
import io.tidemark.gateway.session.Settings;
import io.tidemark.plan.Rels;
import io.tidemark.plan.catalog.Catalog;
import io.tidemark.plan.catalog.CatalogSchema;
import io.tidemark.plan.catalog.Relation;
import io.tidemark.plan.catalog.Statement;
import io.tidemark.plan.postgres.CatalogRows;
import io.tidemark.query.Cursor;
import io.tidemark.query.QueryContext;
import io.tidemark.query.planning.PreparedQuery;
import io.tidemark.router.Snapshot;
import io.tidemark.types.Batch;
import io.tidemark.types.RelationId;
import io.tidemark.types.SqlException;
import io.tidemark.types.SqlState;
import io.tidemark.types.Vector;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Opens queries under the session's rules. */
final class Reads {
  private Reads() {}

  static Cursor open(Session session, Planning planning, Vector[] parameters) {
    PreparedQuery query = requireNonNull(planning.plan().query());
    Snapshot snapshot = planning.snapshot();
    if (session.transaction().hasWritten()
        && !query.reads().stream().allMatch(id -> CatalogSchema.find(id).isPresent())) {
      throw OpenTransaction.needsCommit("a read after a write");
    }
    checkSources(session, query.reads(), snapshot);
    if (query.scans()) {
      planning.startScan();
    }
    session.transaction().reads().note(query.reads(), snapshot.catalog(), snapshot.epoch());
    Restriction restriction = Privileges.check(session, planning);
    PendingDdl ddl = session.transaction().ddl();
    if (ddl != null && planning.plan().onlyDescribes()) {
      Catalog own = ddl.catalog();
      return CostlyCursor.open(
          snapshot,
          () ->
              query.open(
                  context(
                      snapshot,
                      parameters,
                      table ->
                          CompletableFuture.completedFuture(
                              restriction == null
                                  ? CatalogRows.of(table, own)
                                  : restriction.rows(table, own)))));
    }
    return open(query, snapshot, parameters, restriction);
  }

  static Cursor open(
      PreparedQuery query,
      Snapshot snapshot,
      Vector[] parameters,
      @Nullable Restriction restriction) {
    return CostlyCursor.open(
        snapshot,
        () ->
            restriction == null
                ? query.open(context(snapshot, parameters))
                : restriction.open(query, snapshot, parameters));
  }

  /** Returns a context in which the catalog's tables have only what the user may see. */
  static QueryContext contextUnder(
      @Nullable Restriction restriction, Snapshot snapshot, Vector[] parameters) {
    return restriction == null
        ? context(snapshot, parameters)
        : restriction.context(snapshot, parameters);
  }

  static QueryContext context(Snapshot snapshot, Vector[] parameters) {
    return context(snapshot, parameters, snapshot::rows);
  }

  static QueryContext context(
      Snapshot snapshot,
      Vector[] parameters,
      Function<Relation.Virtual, CompletableFuture<Batch>> systemTables) {
    return new QueryContext(
        parameters,
        snapshot,
        snapshot.epoch(),
        snapshot.timeMicros(),
        snapshot.errors(),
        snapshot.isPinned(),
        systemTables,
        false);
  }

  /** Only an INSERT can read anything but its own table, and a table is never stale. */
  static void checkSources(Session session, Statement.Write write, Snapshot snapshot) {
    if (write instanceof Statement.Insert insert) {
      // The epoch does not have the tables that the transaction has made.
      List<RelationId> reads =
          Rels.scanned(insert.rows()).stream()
              .filter(id -> snapshot.catalog().find(id).isPresent())
              .toList();
      checkSources(session, reads, snapshot);
    }
  }

  private static void checkSources(Session session, List<RelationId> reads, Snapshot snapshot) {
    Settings settings = session.variables().current();
    checkStaleness(reads, snapshot, settings.maxStaleness());
    if (!settings.allowsSkew()) {
      snapshot.checkInStep(reads);
    }
  }

  static void checkStaleness(List<RelationId> reads, Snapshot snapshot, Duration limit) {
    if (limit.isZero()) {
      return;
    }
    for (RelationId relation : reads) {
      Duration staleness = snapshot.staleness(relation);
      if (staleness.compareTo(limit) > 0) {
        throw new SqlException(
            SqlState.CANNOT_CONNECT_NOW,
            "\"%s\" trails its sources by more than max_staleness (%d ms)"
                .formatted(snapshot.catalog().get(relation).name(), limit.toMillis()));
      }
    }
  }
}
