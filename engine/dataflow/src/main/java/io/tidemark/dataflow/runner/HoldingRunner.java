package io.tidemark.dataflow.runner;

import io.tidemark.dataflow.budget.TurnBudget;
import io.tidemark.dataflow.exchange.Records;
import io.tidemark.dataflow.held.HeldChanges;
import io.tidemark.storage.ShardWriter;
import java.util.List;

/**
 * Lets a node be held that takes the changes of its one input in any order.
 *
 * @param behind takes the held changes. Once they are all in, the node is run without any.
 */
public record HoldingRunner(NodeRunner node, NodeRunner behind, HeldChanges held, TurnBudget budget)
    implements NodeRunner {
  @Override
  public void run(Turn turn, List<Records> inputs, ActiveRoutes activeRoutes) {
    ShardWriter state = turn.state();
    held.load(state);
    if (held.isEmpty() && !turn.isHeld()) {
      node.run(turn, inputs, activeRoutes);
      return;
    }
    held.add(0, inputs.getFirst(), state);
    budget.beginTurn();
    budget.countInput(TurnBudget.bytesOf(inputs.getFirst().keys));
    if (!turn.isHeld() && turn.isLast()) {
      budget.spendOn(_ -> step(turn, activeRoutes));
    }
    held.save(turn.timeMicros(), state);
  }

  private boolean step(Turn turn, ActiveRoutes activeRoutes) {
    HeldChanges.Page page = held.take(turn.state());
    if (page == null) {
      node.run(turn, List.of(new Records()), activeRoutes);
      return false;
    }
    behind.run(turn, List.of(page.changes()), activeRoutes);
    budget.pay(TurnBudget.bytesOf(page.changes().keys));
    return true;
  }
}
