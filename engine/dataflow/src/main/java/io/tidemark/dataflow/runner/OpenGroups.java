package io.tidemark.dataflow.runner;

import io.tidemark.dataflow.budget.TurnBudget;
import io.tidemark.dataflow.exchange.Records;
import io.tidemark.dataflow.graph.Finality;
import io.tidemark.dataflow.graph.OperatorNode;
import io.tidemark.dataflow.graph.ViewGraph;
import io.tidemark.dataflow.layout.RowReader;
import io.tidemark.dataflow.scratch.Lag;
import io.tidemark.storage.ShardWriter;
import io.tidemark.storage.TableId;
import io.tidemark.storage.format.Counts;
import io.tidemark.types.Batch;
import io.tidemark.types.BytesVector;
import io.tidemark.types.RelationId;
import io.tidemark.types.Vector;
import io.tidemark.types.codec.KeyCodec;
import java.util.stream.IntStream;

/**
 * Emits each group of an aggregate once, when it is final, and deletes it. Only its key waits, so a
 * change of a group costs no more than in any other view.
 */
public final class OpenGroups {
  private final TableId table;
  private final TurnBudget budget;
  private final ClosingQueues queues;
  private final Records arrivals = new Records();
  private final BytesVector states = new BytesVector();

  public OpenGroups(
      RelationId view, OperatorNode.Grouping node, Finality keys, TurnBudget budget, Lag lag) {
    this.budget = budget;
    table = node.table();
    KeyCodec codec = KeyCodec.of(node.spec().keyTypes());
    ClosingQueues.RowDecoder format =
        (groups, _) -> {
          Vector[] columns = Batch.vectorsOf(codec.types());
          codec.decode(groups, columns);
          return columns;
        };
    queues = new ClosingQueues(view, ViewGraph.openKeysTable(table), keys, format, budget, lag);
  }

  /** Notes the stored changes of some groups, and then closes those that are due. */
  void run(
      NodeRunner.Turn turn, ValueChanges changes, RowReader reader, ActiveRoutes activeRoutes) {
    ShardWriter state = turn.state();
    arrivals.clear();
    for (int group = 0; group < changes.keys().size; group++) {
      if (changes.before().isNull(group) != changes.after().isNull(group)) {
        arrivals.keys.addFrom(changes.keys(), group);
        Counts.append(arrivals.values, changes.before().isNull(group) ? 1 : -1);
      }
    }
    queues.run(
        turn,
        arrivals,
        closed -> {
          states.clear();
          state.get(table, closed.keys, states);
          activeRoutes.publish(reader, closed.keys, states);
          budget.pay(states.used);
          IntStream.range(0, states.size).forEach(states::setNull);
          state.put(table, closed.keys, states);
        });
  }
}
