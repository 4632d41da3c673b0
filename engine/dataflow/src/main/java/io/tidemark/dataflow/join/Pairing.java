package io.tidemark.dataflow.join;

import io.tidemark.dataflow.bytes.Scratch;
import io.tidemark.expression.Condition;
import io.tidemark.plan.Rel;
import io.tidemark.types.Batch;
import io.tidemark.types.Vector;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Pairs one side's changes with a page of the other's rows, and counts the matches of both. */
final class Pairing {
  private static final int CAPACITY = JoinOutput.BATCH_ROWS;
  private static final int[] ALL_PAIRS = IntStream.range(0, CAPACITY).toArray();

  private final @Nullable Condition condition;
  private final boolean emitsPairs;
  private final JoinOutput output;
  private final JoinOperator.FailedPairs failures;
  private final Vector[] columns;
  private int[] changeOf = {};

  private int[] pageRowOf = {};
  private long[] weights = {};

  Pairing(Rel.Join join, JoinOutput output, JoinOperator.FailedPairs failures) {
    this.condition = join.condition() == null ? null : Condition.tolerant(join.condition());
    this.emitsPairs = join.kind() != Rel.JoinKind.SEMI && join.kind() != Rel.JoinKind.ANTI;
    this.output = output;
    this.failures = failures;
    this.columns =
        Batch.vectorsOf(
            Stream.concat(join.left().types().stream(), join.right().types().stream()).toList());
  }

  void match(Side side, Side other, JoinPage page, Vector[] pageColumns) {
    JoinChanges changes = side.changes;
    reserve((int) Math.min(CAPACITY, (long) changes.size() * page.size()));
    int row = 0;
    int change = changes.first[page.keys[0]];
    while (row < page.size()) {
      int count = 0;
      for (; count < CAPACITY && row < page.size(); count++) {
        changeOf[count] = change;

        pageRowOf[count] = row;
        weights[count] = Math.multiplyExact(changes.weights[change], page.counts[row]);
        change = changes.next[change];
        if (change == JoinChanges.NONE && ++row < page.size()) {
          change = changes.first[page.keys[row]];
        }
      }
      if (emitsPairs || condition != null) {
        gather(side, changes.columns(), changeOf, count);
        gather(other, pageColumns, pageRowOf, count);
      }
      accept(new Batch(columns, count, weights), side, other, page);
    }
  }

  private void reserve(int pairs) {
    changeOf = Scratch.atLeast(changeOf, pairs);

    pageRowOf = Scratch.atLeast(pageRowOf, pairs);
    weights = Scratch.atLeast(weights, pairs);
  }

  private void gather(Side side, Vector[] from, int[] rows, int count) {
    for (int i = 0; i < side.width; i++) {
      columns[side.firstColumn + i].select(from[i], rows, count);
    }
  }

  private void accept(Batch pairs, Side side, Side other, JoinPage page) {
    int count = pairs.size();
    int[] matched = ALL_PAIRS;
    if (condition != null) {
      count = condition.select(pairs);
      matched = condition.rows();
      condition.failures().byRow().forEach((row, error) -> failures.report(pairs, row, error));
    }
    for (int i = 0; i < count; i++) {
      int change = changeOf[matched[i]];
      int row = pageRowOf[matched[i]];
      if (side.alone != Side.Alone.NEVER) {
        side.changes.matches[change] =
            Math.addExact(side.changes.matches[change], page.counts[row]);
      }
      if (other.alone != Side.Alone.NEVER) {
        page.matches[row] = Math.addExact(page.matches[row], side.changes.weights[change]);
      }
    }
    if (emitsPairs && count > 0) {
      output.sendPairs(pairs, matched, count);
    }
  }
}
