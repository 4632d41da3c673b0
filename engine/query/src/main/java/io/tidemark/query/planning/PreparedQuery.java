package io.tidemark.query.planning;

import io.tidemark.plan.catalog.Catalog;
import io.tidemark.plan.catalog.Statement;
import io.tidemark.plan.state.RelationStatus;
import io.tidemark.query.Cursor;
import io.tidemark.query.QueryContext;
import io.tidemark.query.read.JointRun;
import io.tidemark.types.RelationId;
import io.tidemark.types.SqlException;
import java.util.List;
import java.util.function.Consumer;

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
    return new PlannedQuery(query.plan(), catalog);
  }

  /** Returns whether it reads a relation other than by key, however small that is. */
  boolean mayScan();

  /**
   * Returns whether its next run is likely to scan more than a few rows: it may scan, and its last
   * run, if there was one, did. A run that scans unexpectedly holds its own epoch.
   */
  boolean scans();

  /** Returns whether its last run was a large scan, so that the next should wait for a turn. */
  boolean scansMuch();

  /** Returns where those who run it note how long that takes. */
  RunTime runTime();

  /** Returns the relations that it names, in order of their ids. */
  List<RelationId> reads();

  /** Returns the same query as it would be planned if there were no indexes. */
  PreparedQuery withoutIndexes();

  /**
   * Returns whether it only looks up a few keys, and none of an epoch's errors concerns it, so that
   * its runs can be made {@link #jointly}.
   */
  boolean isJoinable(List<RelationStatus> errors);

  /** Returns whether it cannot run at an epoch with this error. */
  boolean isStoppedBy(RelationStatus error);

  /** Lends the action a way to make many runs together. */
  void jointly(Consumer<JointRun> action);

  /**
   * Starts an execution, which must be closed.
   *
   * @throws SqlException if a view that it reads has failed
   */
  Cursor open(QueryContext context);
}
