package io.tidemark.dataflow.time;

import io.tidemark.dataflow.bytes.Scratch;
import io.tidemark.expression.Evaluator;
import io.tidemark.plan.Expr;
import io.tidemark.types.Batch;
import io.tidemark.types.LongVector;
import io.tidemark.types.SqlType;
import io.tidemark.types.Vector;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;

/**
 * The timetable of any formula of conditions. The times at which a row's conditions change cut its
 * life into stretches, and the formula is computed once for each of them.
 */
final class Stretches implements Timetable {
  private final List<Lifetimes> conditions = new ArrayList<>();
  private final int firstValueColumn;
  private final Evaluator formula;

  /** The formula's input, with a row for each stretch. */
  private final Vector[] terms;

  /** For each condition, its changes for the row at hand. */
  private final TimedChanges[] changes;

  private final boolean[] holdsAtFirst;
  private int[] firstStretches = {};
  private long[] starts = {};
  private LongVector passes = new LongVector();

  Stretches(List<TimeCondition> conditions, int termCount, Expr formula, int firstValueColumn) {
    this.firstValueColumn = firstValueColumn;
    this.formula = Evaluator.strict(List.of(formula));
    for (TimeCondition condition : conditions) {
      this.conditions.add(
          new Lifetimes(List.of(condition), firstValueColumn + this.conditions.size()));
    }
    terms = Batch.vectorsOf(Collections.nCopies(termCount, SqlType.BOOLEAN));
    changes = new TimedChanges[conditions.size()];
    Arrays.setAll(changes, _ -> new TimedChanges());
    holdsAtFirst = new boolean[conditions.size()];
  }

  @Override
  public void measure(Batch batch) {
    conditions.forEach(condition -> condition.measure(batch));
    Arrays.stream(terms).forEach(Vector::clear);
    firstStretches = Scratch.atLeast(firstStretches, batch.size() + 1);
    int count = 0;
    for (int row = 0; row < batch.size(); row++) {
      firstStretches[row] = count;
      count = addStretches(batch, row, count);
    }
    firstStretches[batch.size()] = count;
    passes = (LongVector) formula.evaluate(new Batch(terms, count)).column(0);
  }

  /** Adds a row's stretches from a position on, and returns the position after them. */
  private int addStretches(Batch batch, int row, int from) {
    starts = Scratch.atLeast(starts, from + 1);
    starts[from] = 0;
    int end = from + 1;
    for (int i = 0; i < changes.length; i++) {
      changes[i].clear();
      holdsAtFirst[i] = conditions.get(i).schedule(batch, row, 0, changes[i]);
      starts = Scratch.atLeast(starts, end + changes[i].size);
      System.arraycopy(changes[i].times, 0, starts, end, changes[i].size);
      end += changes[i].size;
    }
    Arrays.sort(starts, from, end);
    for (int term = 0; term < terms.length; term++) {
      LongVector values = (LongVector) batch.column(firstValueColumn + term);
      for (int stretch = from; stretch < end; stretch++) {
        if (values.isNull(row) || term >= changes.length) {
          terms[term].addFrom(values, row);
        } else {
          ((LongVector) terms[term]).add(holdsAt(term, starts[stretch]) ? 1 : 0);
        }
      }
    }
    return end;
  }

  private boolean holdsAt(int condition, long timeMicros) {
    boolean holds = holdsAtFirst[condition];
    for (int change = 0; change < changes[condition].size; change++) {
      holds ^= changes[condition].times[change] <= timeMicros;
    }
    return holds;
  }

  @Override
  public boolean schedule(Batch batch, int row, long nowMicros, TimedChanges later) {
    boolean isThereNow = false;
    boolean wasThere = false;
    for (int stretch = firstStretches[row]; stretch < firstStretches[row + 1]; stretch++) {
      boolean isThere = !passes.isNull(stretch) && passes.values[stretch] != 0;
      if (starts[stretch] <= nowMicros) {
        isThereNow = isThere;
      } else if (isThere != wasThere) {
        later.add(starts[stretch], row, isThere ? batch.weight(row) : -batch.weight(row));
      }
      wasThere = isThere;
    }
    return isThereNow;
  }
}
