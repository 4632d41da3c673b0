package io.tidemark.query;

import io.tidemark.plan.Catalog;
import io.tidemark.plan.Statement;
import io.tidemark.query.planning.PlannedQuery;
import io.tidemark.types.RelationId;
import io.tidemark.types.SqlException;
import java.util.List;

/**
 * A query that is ready to run at any epoch whose catalog has the version that it was prepared
 * against. Safe from any thread, and fastest when each thread has its own.
 */
public interface PreparedQuery {
  /**
   * Chooses how to run a query.
   *
   * @throws SqlException if it cannot be run
   */
  static PreparedQuery prepare(Statement.Query query, Catalog catalog) {
    return new PlannedQuery(query.plan(), catalog, QueryMemory.OF_PROCESS);
  }

  /** Returns whether it may read more than a few keys, so that its epoch must be held. */
  boolean scans();

  /** Returns the relations that it names, in order of their ids. */
  List<RelationId> reads();

  /**
   * Starts an execution, which must be closed.
   *
   * @throws SqlException if a view that it reads has failed
   */
  Cursor open(QueryContext context);
}
