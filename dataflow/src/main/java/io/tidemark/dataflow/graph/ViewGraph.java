package io.tidemark.dataflow.graph;

import io.tidemark.dataflow.pipeline.Pipeline;
import io.tidemark.plan.Relation;
import java.util.List;

/**
 * One view or upsert source as nodes, each after those that it reads. The last node's table is the
 * view's.
 *
 * @param output turns the last node's rows into the view's, when they are read
 */
public record ViewGraph(Relation relation, List<Node> nodes, Pipeline output, Traits traits) {
  /** The part of the table that holds a relation's own rows. */
  public static final int STORED_PART = 0;

  /** The part that says how far a building view has loaded the tables that it reads. */
  public static final int LOAD_PROGRESS_PART = 1;

  static final int SKIPPED_ROWS_PART = 2;
  static final int FIRST_OPERATOR_PART = 3;
}
