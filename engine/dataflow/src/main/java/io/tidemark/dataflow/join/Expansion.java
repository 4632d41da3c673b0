package io.tidemark.dataflow.join;

import io.tidemark.dataflow.budget.TurnBudget;
import io.tidemark.dataflow.exchange.Records;
import io.tidemark.expression.Evaluator;
import io.tidemark.plan.Expr;
import io.tidemark.plan.Rel;
import io.tidemark.storage.ShardWriter;
import io.tidemark.storage.TableId;
import io.tidemark.types.Batch;
import io.tidemark.types.SqlType;
import io.tidemark.types.Vector;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;

/**
 * A cross join with many constant rows, as a hopping window with many steps has. Equal rows are
 * added up before they are copied, and what is too much for one epoch waits in a {@link Backlog}.
 */
public final class Expansion {
  /** More goes through the backlog, so that it can stop when its time is up. */
  private static final long MAX_BYTES_AT_ONCE = 1 << 20;

  private final JoinChanges changes;
  private final Backlog backlog;
  private final TurnBudget budget;
  private final int width;
  private final int copies;
  private final Vector[] constants;
  private final Vector[] columns;
  private final int[] rowOf = new int[JoinOutput.BATCH_ROWS];
  private final int[] constantOf = new int[JoinOutput.BATCH_ROWS];
  private final long[] weights = new long[JoinOutput.BATCH_ROWS];

  /** Creates a join whose output has the input's columns and then the constants. */
  public Expansion(
      List<SqlType> inputTypes, Rel.Values values, TableId backlog, TurnBudget budget) {
    this.backlog = new Backlog(backlog);
    this.budget = budget;
    changes = new JoinChanges(inputTypes, List.of(), true, false);
    width = inputTypes.size();
    copies = values.rows().size();
    constants = Batch.vectorsOf(values.types());
    for (List<Expr> row : values.rows()) {
      for (int column = 0; column < constants.length; column++) {
        constants[column].addFrom(Evaluator.valueOf(row.get(column)), 0);
      }
    }
    columns = Batch.vectorsOf(Stream.concat(inputTypes.stream(), values.types().stream()).toList());
  }

  /** Takes an epoch's changes, and returns whether some are left for later. */
  public boolean process(Records input, ShardWriter state, Consumer<Batch> output) {
    budget.beginTurn();
    backlog.load(state);
    changes.load(input);
    budget.countInput(TurnBudget.bytesOf(changes.rows()));
    if (backlog.isEmpty() && outputBytes() <= MAX_BYTES_AT_ONCE && budget.covers(outputBytes())) {
      expand(0, copies, output);
      return false;
    }
    backlog.add(
        0,
        changes,
        row -> (long) copies * (changes.rows().lengths[row] + TurnBudget.ROW_OVERHEAD_BYTES),
        MAX_BYTES_AT_ONCE,
        state);
    if (!backlog.isEmpty()) {
      budget.spendOn(_ -> step(state, output));
    }
    backlog.save(state);
    return !backlog.isEmpty();
  }

  /**
   * Expands a part of the backlog's first entry, and returns whether any of the backlog is left.
   */
  private boolean step(ShardWriter state, Consumer<Batch> output) {
    changes.load(backlog.peek(state).changes());
    // One wide row may be too much with all its copies.
    Backlog.Progress reached = backlog.progress();
    int from = reached == null ? 0 : reached.position().key();
    int to =
        from
            + Math.clamp(
                2 * MAX_BYTES_AT_ONCE / TurnBudget.bytesOf(changes.rows()), 1, copies - from);
    expand(from, to, output);
    if (to == copies) {
      backlog.remove(state);
    } else {
      backlog.pause(new Backlog.Progress(new SideTable.Position(to, new byte[0]), new long[0]));
    }
    return !backlog.isEmpty();
  }

  private long outputBytes() {
    return copies * TurnBudget.bytesOf(changes.rows());
  }

  /** Pairs the changes with a range of the constant rows. */
  private void expand(int from, int to, Consumer<Batch> output) {
    int count = 0;
    for (int row = 0; row < changes.size(); row++) {
      for (int constant = from; constant < to; constant++) {
        rowOf[count] = row;
        constantOf[count] = constant;
        weights[count] = changes.weights[row];
        if (++count == JoinOutput.BATCH_ROWS) {
          send(count, output);
          count = 0;
        }
      }
    }
    if (count > 0) {
      send(count, output);
    }
    budget.pay((to - from) * TurnBudget.bytesOf(changes.rows()));
  }

  private void send(int count, Consumer<Batch> output) {
    for (int column = 0; column < columns.length; column++) {
      if (column < width) {
        columns[column].select(changes.columns()[column], rowOf, count);
      } else {
        columns[column].select(constants[column - width], constantOf, count);
      }
    }
    output.accept(new Batch(columns, count, weights));
  }
}
