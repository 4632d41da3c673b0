package io.tidemark.dataflow.graph;

import io.tidemark.dataflow.Dataflow;
import io.tidemark.dataflow.aggregate.AggregateSpec;
import io.tidemark.plan.Rel;
import io.tidemark.storage.TableId;
import java.util.List;

/** An operator with state. Its tables belong to its view and are told apart by their parts. */
public sealed interface Node {
  List<Input> inputs();

  /** Returns whether the node may have work in a shard for which no rows came. */
  default boolean runsWithoutInput(int shard) {
    return false;
  }

  /** A node with one input. */
  sealed interface Unary extends Node {
    Input input();

    TableId table();

    @Override
    default List<Input> inputs() {
      return List.of(input());
    }
  }

  /** GROUP BY. Its table has each group's key and state. */
  record Grouping(Input input, AggregateSpec spec, TableId table, int firstSidePart)
      implements Unary {
    @Override
    public boolean runsWithoutInput(int shard) {
      return spec.keys().isEmpty() && shard == Dataflow.SINGLETON_SHARD;
    }
  }

  /** A join, with a table for each input. */
  record Joining(List<Input> inputs, Rel.Join join, List<TableId> tables) implements Node {}

  /** Lets through the rows of each shard that have a chance in a top-N over all shards. */
  record Sifting(Input input, Rel.TopN topN, TableId table) implements Unary {}

  /** The top rows of each partition. */
  record Ranking(Input input, Rel.TopN topN, TableId table) implements Unary {
    public boolean seesRetractions() {
      return input.traits().retractable();
    }
  }

  /** Keeps a view's rows, each with its count, where no aggregate's table can serve. */
  record Storing(Input input, TableId table) implements Unary {}
}
