package io.tidemark.dataflow.graph;

import io.tidemark.dataflow.pipeline.Pipeline;
import io.tidemark.plan.catalog.Relation;
import io.tidemark.storage.TableId;
import java.util.List;

/**
 * One view or upsert source as nodes, each after those that it reads. The last node's table is the
 * view's.
 *
 * @param output turns the last node's rows into the view's, when they are read
 * @param tags one for each node
 */
public record ViewGraph(
    Relation relation,
    List<OperatorNode> nodes,
    Pipeline output,
    Traits traits,
    List<OperatorTag> tags) {
  /** Makes a built-in graph. It is not stored, so nothing that shapes its state may change. */
  public ViewGraph(Relation relation, OperatorNode node, Traits traits) {
    this(
        relation,
        List.of(node),
        Pipeline.identity(relation.types()),
        traits,
        List.of(new OperatorTag(1, 1)));
  }

  /** The part of the table that holds a relation's own rows. */
  public static final int STORED_PART = 0;

  /** The part that says how far a building view has loaded the tables that it reads. */
  public static final int LOAD_PROGRESS_PART = 1;

  public static final int SKIPPED_ROWS_PART = 2;
  public static final int FIRST_OPERATOR_PART = 3;

  /** More than a view has parts. Tables that a node may lack lie multiples of this further on. */
  private static final int PARTS = 1 << 20;

  /** Returns the part of the node's own table that a table goes with. */
  public static int ownPart(TableId table) {
    return table.part() % PARTS;
  }

  /** Returns the table that says since when the node with this table has been behind. */
  public static TableId lagTable(TableId own) {
    return new TableId(own.relation(), own.part() + PARTS, false);
  }

  /** Returns the table that says which rows a top-N with this table gets. */
  public static TableId shortlistTable(TableId own) {
    return new TableId(own.relation(), own.part() + 3 * PARTS, false);
  }

  /** Returns the table that says by which rules of time zones a node with this table has worked. */
  public static TableId zoneTable(TableId own) {
    return new TableId(own.relation(), own.part() + 4 * PARTS, false);
  }

  /** Returns the table in which the input of a node with this table waits. */
  public static TableId queueTable(TableId own) {
    return new TableId(own.relation(), own.part() + 5 * PARTS, true);
  }

  /** Returns the table that says since when input has waited there. */
  public static TableId queueLagTable(TableId own) {
    return new TableId(own.relation(), own.part() + 6 * PARTS, false);
  }

  /** Returns the table that has the copies which a top-N with this table has yet to number. */
  public static TableId copiesTable(TableId own) {
    return new TableId(own.relation(), own.part() + 7 * PARTS, true);
  }

  /** Returns the table in which a held node with this table adds up what leaves its queue. */
  public static TableId heldTable(TableId own) {
    return new TableId(own.relation(), own.part() + 8 * PARTS, true);
  }

  /** Returns the table that counts the rows which a node with this table is sure to take back. */
  public static TableId arrivalsTable(TableId own) {
    return new TableId(own.relation(), own.part() + 9 * PARTS, false);
  }

  /** Returns the table that says how far a node with this table has freed or checked its rows. */
  public static TableId sweepTable(TableId own) {
    return new TableId(own.relation(), own.part() + 12 * PARTS, false);
  }

  /** Returns the table that has the keys which an aggregate with this table has yet to emit. */
  public static TableId openKeysTable(TableId own) {
    return new TableId(own.relation(), own.part() + 13 * PARTS, true);
  }

  /** Returns the table in which rows wait before the edges that lead to a node with this table. */
  public static TableId inputLogTable(TableId own) {
    return new TableId(own.relation(), own.part() + 16 * PARTS, false);
  }

  /** Returns the table that has the chunks of a window with this table. */
  public static TableId windowLogTable(TableId own) {
    return new TableId(own.relation(), own.part() + 20 * PARTS, false);
  }

  /** Returns the table that sums up the long lists of a top-N with this table. */
  public static TableId segmentTable(TableId own) {
    return new TableId(own.relation(), own.part() + 2 * PARTS, true);
  }
}
