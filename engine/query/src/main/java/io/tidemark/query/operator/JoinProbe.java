package io.tidemark.query.operator;

import io.tidemark.dataflow.bytes.Scratch;
import io.tidemark.plan.Rel;
import io.tidemark.types.Batch;
import io.tidemark.types.SqlType;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Matches one batch of left rows after another against a {@link JoinTable}, in bounded steps. */
final class JoinProbe {
  private final OperatorContext execution;
  private final JoinTable table;
  private final Rel.JoinKind kind;
  private final boolean emitsPairs;

  private final @Nullable RowTest condition;
  private final PairBuffer candidates;
  private final PairBuffer output;
  private final JoinKeys keys;
  private int[] firstMatches = new int[0];
  private BitSet matchedLeft = new BitSet();
  private final BitSet matchedRight = new BitSet();
  private final OperatorContext.Reservation hugePairs;
  private int[] leftRows = new int[0];
  private int[] rightRows = new int[0];
  private int row;
  private int candidate;
  private int nextUnmatchedRight;
  private boolean isFinished;

  /** Whether a left row that has no match after this table has none at all. */
  private boolean isLastTable;

  /** How many pairs have been collected for a test that was interrupted. */
  private int untestedPairs;

  JoinProbe(OperatorContext execution, HashJoin.Plan plan, JoinTable table) {
    Rel.Join join = plan.join();
    this.execution = execution;
    this.table = table;
    this.hugePairs = execution.newReservation();
    this.kind = join.kind();
    this.emitsPairs = kind != Rel.JoinKind.SEMI && kind != Rel.JoinKind.ANTI;
    List<SqlType> leftTypes = join.left().types();
    List<SqlType> rightTypes = join.right().types();
    this.keys = new JoinKeys(leftTypes, join.leftKeys(), join.nullsMatch());
    this.condition = join.condition() == null ? null : new RowTest(execution, join.condition());
    this.candidates = new PairBuffer(leftTypes, rightTypes, plan.conditionColumns());
    this.output = new PairBuffer(leftTypes, emitsPairs ? rightTypes : List.of(), plan.needed());
  }

  /** Forgets which right rows have had a match. */
  void reset() {
    matchedRight.clear();
    nextUnmatchedRight = 0;
  }

  void begin(Batch left) {
    matchedLeft.clear();
    begin(left, matchedLeft, true);
  }

  /** Begins a batch that meets several tables, and keeps the set of its rows that have a match. */
  void begin(Batch left, BitSet matched, boolean isLast) {

    matchedLeft = matched;
    isLastTable = isLast;
    isFinished = false;
    row = -1;
    untestedPairs = 0;
    candidate = JoinTable.NONE;
  }

  /** Returns the next output for the batch, which may be empty. */
  Batch advance(Batch left) {
    if (!hasCandidates(left)) {
      isFinished = true;
      return finishLeft(left);
    }
    Batch pairs = matchSome(left);
    isFinished = kind == Rel.JoinKind.INNER && !hasCandidates(left);
    return pairs;
  }

  /** Returns whether the batch has no more output. */
  boolean isFinished() {
    return isFinished;
  }

  private boolean hasCandidates(Batch left) {
    return row < left.size() || untestedPairs > 0;
  }

  /** Tries the next pairs, and returns the output for them, which may be empty. */
  private Batch matchSome(Batch left) {
    Batch right = table.rows();
    int count = untestedPairs > 0 ? untestedPairs : collect(left, right);
    execution.spend(count);
    if (condition != null && count > 0) {
      untestedPairs = count;
      count = condition.select(candidates.pair(left, leftRows, right, rightRows, count));
      untestedPairs = 0;
      int[] selected = condition.rows();
      for (int i = 0; i < count; i++) {
        leftRows[i] = leftRows[selected[i]];
        rightRows[i] = rightRows[selected[i]];
      }
    }
    for (int i = 0; kind != Rel.JoinKind.INNER && i < count; i++) {
      matchedLeft.set(leftRows[i]);
      if (kind == Rel.JoinKind.FULL) {
        matchedRight.set(rightRows[i]);
      }
    }
    if (isLastTable && (kind == Rel.JoinKind.LEFT || kind == Rel.JoinKind.FULL)) {
      count =
          withUnmatched(count, candidate == JoinTable.NONE ? Math.min(row + 1, left.size()) : row);
    }
    return output.pair(left, leftRows, right, rightRows, emitsPairs ? count : 0);
  }

  /**
   * Puts the rows before {@code end} that have no match among the pairs, so that the left's order
   * holds for a LIMIT or a window above. Returns the new count.
   */
  private int withUnmatched(int pairs, int end) {
    int count = pairs + end - matchedLeft.get(0, end).cardinality();
    leftRows = Scratch.atLeast(leftRows, count);
    rightRows = Scratch.atLeast(rightRows, count);
    int pair = pairs - 1;
    int alone = matchedLeft.previousClearBit(end - 1);
    for (int at = count - 1; alone >= 0; at--) {
      if (pair >= 0 && leftRows[pair] > alone) {
        leftRows[at] = leftRows[pair];
        rightRows[at] = rightRows[pair--];
      } else {
        leftRows[at] = alone;
        rightRows[at] = JoinTable.NONE;
        alone = matchedLeft.previousClearBit(alone - 1);
      }
    }
    matchedLeft.set(0, end);
    return count;
  }

  /** Returns the left rows that go out alone, once all their pairs have been tried. */
  private Batch finishLeft(Batch left) {
    leftRows = Scratch.atLeast(leftRows, left.size());
    int count = 0;
    for (int i = 0; isLastTable && i < left.size(); i++) {
      if (matchedLeft.get(i) == (kind == Rel.JoinKind.SEMI)) {
        leftRows[count++] = i;
      }
    }
    return output.pair(left, leftRows, null, rightRows, count);
  }

  /** Returns the next right rows that nothing has matched, or at the end no rows. */
  Batch nextUnmatchedRight() {
    Batch right = table.rows();
    rightRows = Scratch.atLeast(rightRows, RowSource.BATCH_ROWS);
    int count = 0;
    for (long bytes = 0;
        nextUnmatchedRight < right.size()
            && count < RowSource.BATCH_ROWS
            && bytes < RowSource.BATCH_BYTES;
        nextUnmatchedRight++) {
      if (!matchedRight.get(nextUnmatchedRight)) {
        bytes += output.rightStringBytes(right, nextUnmatchedRight);
        rightRows[count++] = nextUnmatchedRight;
      }
    }
    execution.spend(count);
    return output.pair(null, leftRows, right, rightRows, count);
  }

  private int collect(Batch left, Batch right) {
    if (row < 0) {
      // The table may still have been filling when the batch began.
      keys.clear();
      keys.add(left);
      firstMatches = Scratch.atLeast(firstMatches, left.size());
      table.findFirst(keys, firstMatches);
    }
    int count = 0;
    long bytes = 0;
    int alone = 0;
    while (count + alone < RowSource.BATCH_ROWS && bytes < RowSource.BATCH_BYTES) {
      if (candidate == JoinTable.NONE || (!emitsPairs && matchedLeft.get(row))) {
        if (++row == left.size()) {
          break;
        }
        candidate = firstMatches[row];
        // An outer join gives such a row together with the pairs.
        alone += candidate == JoinTable.NONE && emitsPairs && kind != Rel.JoinKind.INNER ? 1 : 0;
        continue;
      }
      if (count == leftRows.length || count == rightRows.length) {
        leftRows = Scratch.atLeast(leftRows, count + 1);
        rightRows = Scratch.atLeast(rightRows, count + 1);
      }
      bytes += condition == null ? 0 : candidates.stringBytes(left, row, right, candidate);
      bytes += emitsPairs ? output.stringBytes(left, row, right, candidate) : 0;
      leftRows[count] = row;
      rightRows[count++] = candidate;
      candidate = emitsPairs || condition != null ? table.after(candidate) : JoinTable.NONE;
    }
    // Each join of a chain copies the values that those before it have put together.
    hugePairs.set(Math.max(0, bytes - 2L * RowSource.BATCH_BYTES));
    return count;
  }
}
