package io.tidemark.dataflow.join;

import io.tidemark.dataflow.budget.TurnBudget;
import io.tidemark.dataflow.exchange.Records;
import io.tidemark.dataflow.pipeline.ExprTrees;
import io.tidemark.dataflow.pipeline.Unnester;
import io.tidemark.plan.Rel;
import io.tidemark.storage.ShardWriter;
import io.tidemark.storage.TableId;
import io.tidemark.types.Batch;
import io.tidemark.types.SqlException;
import io.tidemark.types.SqlState;
import java.util.List;
import java.util.function.Consumer;

/**
 * Unnests a view's rows. What is too much for one epoch waits in a {@link Backlog}, and a row that
 * is too much by itself fails.
 */
public final class PacedUnnest {
  /** It is the same on every node, so that a row fails when it is retracted as when it came. */
  private static final long MAX_ROW_BYTES = 16 << 20;

  /** The size of a value that is no string. */
  private static final int VALUE_BYTES = 8;

  private final JoinChanges changes;
  private final Unnester unnester;
  private final Backlog backlog;
  private final TurnBudget budget;
  private final JoinOperator.FailedPairs failures;
  private final int fixedBytes;

  public PacedUnnest(
      Rel.Unnest plan, TableId backlog, TurnBudget budget, JoinOperator.FailedPairs failures) {
    this.backlog = new Backlog(backlog);
    this.budget = budget;
    this.failures = failures;
    // A backlog has retractions first, so a row that comes and goes must cancel before it is
    // queued.
    changes = new JoinChanges(plan.input().types(), List.of(), true, false);
    unnester = new Unnester(plan, ExprTrees.allColumns(plan.types().size()));
    fixedBytes = TurnBudget.ROW_OVERHEAD_BYTES + VALUE_BYTES * plan.types().size();
  }

  /** Takes an epoch's changes, and returns whether some are left for later. */
  public boolean process(Records input, ShardWriter state, Consumer<Batch> output) {
    budget.beginTurn();
    backlog.load(state);
    changes.load(input);
    budget.countInput(TurnBudget.bytesOf(changes.rows()));
    Batch rows = loaded();
    long bytes = 0;
    for (int row = 0; row < rows.size(); row++) {
      long own = outputBytes(rows, row);
      if (own > MAX_ROW_BYTES) {
        failures.report(rows, row, tooLarge());
        changes.weights[row] = 0;
      } else {
        bytes += own;
      }
    }
    if (backlog.isEmpty() && budget.tryPay(bytes)) {
      send(rows, output);
      return false;
    }
    // One row can be costly, so an entry has as many as the budget for one.
    backlog.add(0, changes, row -> outputBytes(rows, row), MAX_ROW_BYTES / 4, state);
    if (!backlog.isEmpty()) {
      budget.spendOn(turn -> {
        changes.load(backlog.peek(state).changes());
        Batch entry = loaded();
        for (int row = 0; row < entry.size(); row++) {
          turn.pay(outputBytes(entry, row));
        }
        send(entry, output);
        backlog.remove(state);
        return !backlog.isEmpty();
      });
    }
    backlog.save(state);
    return !backlog.isEmpty();
  }

  private Batch loaded() {
    return new Batch(changes.columns(), changes.size(), changes.weights);
  }

  private long outputBytes(Batch rows, int row) {
    return unnester.lengthOf(rows, row) * (fixedBytes + unnester.carriedBytes(rows, row));
  }

  private void send(Batch rows, Consumer<Batch> output) {
    unnester.begin(rows);
    for (Batch some = unnester.next(); some != null; some = unnester.next()) {
      output.accept(some);
    }
  }

  private static SqlException tooLarge() {
    return new SqlException(
        SqlState.PROGRAM_LIMIT_EXCEEDED,
        "one row unnests to more than %d MB".formatted(MAX_ROW_BYTES >> 20));
  }
}
