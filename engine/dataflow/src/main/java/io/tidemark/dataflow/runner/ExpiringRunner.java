package io.tidemark.dataflow.runner;

import io.tidemark.dataflow.budget.TurnBudget;
import io.tidemark.dataflow.bytes.CountedRows;
import io.tidemark.dataflow.exchange.Records;
import io.tidemark.dataflow.graph.OperatorNode;
import io.tidemark.dataflow.time.ChunkTimerTable;
import io.tidemark.dataflow.time.RowTimerTable;
import io.tidemark.dataflow.time.TimedChanges;
import io.tidemark.dataflow.time.TimerTable;
import io.tidemark.dataflow.time.Timetable;
import io.tidemark.plan.state.WorkLeft;
import io.tidemark.storage.format.Counts;
import io.tidemark.types.Batch;
import io.tidemark.types.BytesVector;
import io.tidemark.types.RelationId;
import java.util.List;

/** Passes on rows while their conditions on {@code now()} hold, and remembers when that changes. */
public final class ExpiringRunner implements NodeRunner {
  private final RelationId view;
  private final TurnBudget budget;
  private final ErrorLog errors;
  private final int costPerByte;
  private final CountedRows arriving;
  private final CountedRows leaving;
  private final Timetable timetable;
  private final TimerTable timers;
  private final TimedChanges timedChanges = new TimedChanges();
  private final BytesVector presentCounts = new BytesVector();

  public ExpiringRunner(OperatorNode.Expiring node, TurnBudget budget, ErrorLog errors) {
    view = node.table().relation();
    this.budget = budget;
    this.errors = errors;
    costPerByte = node.retractable() ? TurnBudget.ORDERED_ROW_COST : 1;
    arriving = new CountedRows(node.input().types(), node.input().key());
    leaving = new CountedRows(node.outputTypes(), List.of());
    timetable = Timetable.of(node.rule(), node.outputTypes().size());
    timers =
        node.retractable() ? new RowTimerTable(node.table()) : new ChunkTimerTable(node.table());
  }

  @Override
  public void run(Turn turn, List<Records> inputs, ActiveRoutes activeRoutes) {
    Records records = inputs.getFirst();
    budget.beginTurn();
    budget.countInput(TurnBudget.bytesOf(records.keys));
    int fallenBehind =
        timers.takeDue(
            turn.timeMicros(),
            turn.state(),
            (rows, counts) -> {
              activeRoutes.publish(leaving.decode(rows, counts));
              return budget.pay(costPerByte * TurnBudget.bytesOf(rows));
            });
    errors.addCondition(new WorkLeft.Bursting(view, 0, fallenBehind));
    if (records.size() > 0) {
      admit(arriving.decode(records.keys, records.values), turn, activeRoutes);
    }
  }

  private void admit(Batch batch, Turn turn, ActiveRoutes activeRoutes) {
    long now = turn.timeMicros();
    BytesVector rows = leaving.encodeRows(batch);
    timetable.measure(batch);
    timedChanges.clear();
    presentCounts.clear();
    for (int row = 0; row < batch.size(); row++) {
      boolean isThere =
          timetable.schedule(batch, row, timers.clockOf(rows, row, now), timedChanges);
      Counts.append(presentCounts, isThere ? batch.weight(row) : 0);
    }
    timers.add(timedChanges, rows, now, turn.state());
    activeRoutes.publish(presentCounts.hasNulls ? leaving.decode(rows, presentCounts) : batch);
  }
}
