package io.tidemark.dataflow.lane;

import io.tidemark.dataflow.exchange.Records;
import io.tidemark.dataflow.held.HeldChanges;
import io.tidemark.dataflow.scratch.Allowance;
import io.tidemark.storage.ShardWriter;
import java.util.List;

/**
 * Lets a node be held that takes the changes of its one input in any order.
 *
 * @param behind takes the held changes. Once they are all in, the node is run without any.
 */
record HoldingRunner(NodeRunner node, NodeRunner behind, HeldChanges held, Allowance allowance)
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
    allowance.beginTurn();
    allowance.countInput(Allowance.bytesOf(inputs.getFirst().keys));
    while (!turn.isHeld() && turn.isLast() && allowance.isLeft()) {
      HeldChanges.Page page = held.take(state);
      if (page == null) {
        node.run(turn, List.of(new Records()), activeRoutes);
        break;
      }
      behind.run(turn, List.of(page.changes()), activeRoutes);
      allowance.pay(Allowance.bytesOf(page.changes().keys));
    }
    held.save(turn.timeMicros(), state);
  }
}
