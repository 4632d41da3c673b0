package io.tidemark.dataflow.runner;

import io.tidemark.dataflow.budget.EpochScheduler;
import io.tidemark.dataflow.budget.TurnBudget;
import io.tidemark.dataflow.exchange.Records;
import io.tidemark.dataflow.graph.Deadlines;
import io.tidemark.dataflow.graph.OperatorNode;
import io.tidemark.dataflow.graph.ViewGraph;
import io.tidemark.dataflow.join.JoinOperator;
import io.tidemark.dataflow.logged.LoggedWindow;
import io.tidemark.dataflow.scratch.Lag;
import io.tidemark.dataflow.window.WindowOperator;
import io.tidemark.plan.catalog.Watermark;
import io.tidemark.types.RelationId;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Runs a window, on its log if it has one and otherwise on its trees. */
public final class WindowRunner implements NodeRunner {
  /** A log revises a partition's results all at once, and they wait on the heap. */
  private static final long MAX_REVISED_BYTES =
      Math.min(64 << 20, Runtime.getRuntime().maxMemory() / 32);

  private final RelationId view;
  private final @Nullable Deadlines time;
  private final WindowOperator trees;
  private final @Nullable LoggedWindow logged;
  private final Lag lag;

  public WindowRunner(
      RelationId view,
      OperatorNode.Windowing node,
      EpochScheduler scheduler,
      JoinOperator.FailedPairs failures,
      Lag lag) {
    this.view = view;
    this.lag = lag;
    time = node.time() == null ? null : new Deadlines(node.time());
    trees =
        new WindowOperator(
            node.window(),
            node.input().key(),
            node.limitsRise(),
            time != null,
            node.tables(),
            new TurnBudget(scheduler, view),
            failures);
    logged =
        node.logged() == null
            ? null
            : new LoggedWindow(
                node.window(),
                node.input().key(),
                node.logged(),
                ViewGraph.windowLogTable(node.table()),
                trees,
                scheduler,
                view,
                MAX_REVISED_BYTES);
  }

  @Override
  public void run(Turn turn, List<Records> inputs, ActiveRoutes activeRoutes) {
    long watermark = time == null ? Watermark.NONE : time.frontier(turn.epoch().watermarks(), view);
    boolean wasBehind = lag.exists(turn.state());
    boolean isBehind =
        logged == null
            ? trees.process(
                inputs.getFirst(), wasBehind, watermark, turn.state(), activeRoutes::publish)
            : logged.process(
                inputs.getFirst(),
                new LoggedWindow.Turn(
                    turn.shard(),
                    turn.state(),
                    turn.epoch().number(),
                    turn.timeMicros(),
                    watermark,
                    activeRoutes::publish));
    if (isBehind && logged != null && logged.isBuilding()) {
      lag.noteExcused(wasBehind, turn.timeMicros(), turn.state());
    } else {
      lag.note(wasBehind, isBehind, turn.timeMicros(), turn.state());
    }
  }
}
