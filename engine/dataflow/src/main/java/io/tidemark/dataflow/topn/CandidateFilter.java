package io.tidemark.dataflow.topn;

import io.tidemark.dataflow.Operator;
import io.tidemark.dataflow.bytes.Scratch;
import io.tidemark.plan.Rel;
import io.tidemark.storage.ShardWriter;
import io.tidemark.storage.TableId;
import io.tidemark.types.Batch;
import io.tidemark.types.InvariantViolation;
import io.tidemark.types.Vector;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;

/**
 * Passes on only those rows of a shard that may be among the first of a top-N without partitions.
 * Its output has the input's columns and, from all shards together, feeds a {@link CandidateMerge}.
 *
 * <p>It stores a threshold and the rows at or before it, and drops any other change after one
 * comparison. With too many candidates it tightens the threshold. With too few it reads the input
 * again, which must therefore be stored in the same shard, unless it never retracts.
 *
 * <p>A {@link SharedThreshold} may impose an earlier threshold, with which no number of candidates
 * is too few. The stored number of spare rows is then negative.
 */
public final class CandidateFilter implements Operator {
  /** The candidates are one stored value, so their number must be small. */
  private static final int MAX_WANTED = 1000;

  private static final int MAX_SPARE = 4096;

  /** Reads a shard's part of the input. */
  public interface Rescan {
    /** For input that never retracts, and so never runs short. */
    Rescan NEVER =
        (_, _) -> {
          throw new InvariantViolation("a top-N over appended rows got a retraction");
        };

    /** Hands over all rows, with the changes of the open epoch applied. */
    void scan(ShardWriter state, Consumer<Batch> rows);
  }

  private final long wanted;
  private final int minSpare;
  private final Rescan rescan;
  private final Candidates candidates;
  private final WeightSums difference = new WeightSums();
  private final Vector[] passed;
  private long[] passedWeights = {};

  /** Creates a filter whose state is one key of this table, which needs no order. */
  public CandidateFilter(Rel.TopN topN, TableId table, Rescan rescan) {
    if (!suits(topN)) {
      throw new InvariantViolation("candidates cannot be filtered for " + topN);
    }
    this.wanted = TopNOperator.lastPlace(topN);
    this.minSpare = (int) wanted / 8 + 4;
    this.rescan = rescan;
    this.candidates = new Candidates(topN, table);
    this.passed = Batch.vectorsOf(topN.input().types());
  }

  public static boolean suits(Rel.TopN topN) {
    return topN.partition().isEmpty()
        && topN.ranking() == Rel.Ranking.ROW_NUMBER
        && TopNOperator.lastPlace(topN) <= MAX_WANTED;
  }

  @Override
  public void process(List<Batch> inputs, ShardWriter state, Consumer<Batch> output) {
    if (inputs.getFirst().size() > 0) {
      process(inputs.getFirst(), true, state, output);
    }
  }

  /** Takes changes. If it may refill, an empty batch makes up for a time when it could not. */
  void process(Batch input, boolean refills, ShardWriter state, Consumer<Batch> output) {
    int stored = candidates.loadThreshold(state);
    boolean isImposed = stored < 0;
    int spare = Math.max(minSpare, Math.abs(stored));
    int count = candidates.select(input);
    if (count == 0 && input.size() > 0) {
      return;
    }
    candidates.loadRows();
    candidates.addSelected(input, count);
    boolean tooFew =
        refills && candidates.total() < wanted && candidates.hasThreshold() && !isImposed;
    if (!tooFew && candidates.total() <= wanted + 2L * spare) {
      candidates.store(isImposed ? -spare : spare, state);
      forward(input, count, output);
      return;
    }
    if (tooFew) {
      // An input that keeps losing its first rows would otherwise be read again in every epoch.
      spare = Math.min(2 * spare, MAX_SPARE);
      refill(wanted + spare, state);
    } else {
      spare = Math.max(minSpare, spare - spare / 8 - 1);
    }
    candidates.trim(wanted + spare);
    replaceStored(spare, state, output);
  }

  /** Takes the output of a {@link SharedThreshold}, and passes on how the candidates change. */
  public void obey(List<Batch> inputs, ShardWriter state, Consumer<Batch> output) {
    Batch threshold = inputs.getFirst();
    int stored = candidates.loadThreshold(state);
    int spare = Math.max(minSpare, Math.abs(stored));
    if (threshold.weight(0) > 0 && !candidates.hasThresholdBy(threshold)) {
      candidates.loadRows();
      candidates.cutAt(threshold);
      replaceStored(-spare, state, output);
    } else if (threshold.weight(0) < 0 && stored < 0) {
      var _ = refresh(Long.MAX_VALUE, state, output);
    }
  }

  /**
   * Reads the input again, and passes on how the candidates change. Returns false if it has stopped
   * after about so many bytes. The filter must then get no changes until it has been refreshed.
   */
  public boolean refresh(long maxBytes, ShardWriter state, Consumer<Batch> output) {
    int spare = Math.max(minSpare, Math.abs(candidates.loadThreshold(state)));
    refill(wanted + spare, state);
    candidates.trim(wanted + spare);
    candidates.differenceFromStored(difference);
    boolean isWhole = candidates.undoBeyond(maxBytes, difference);
    candidates.store(spare, state);
    difference.emit(candidates.decoder(), output);
    return isWhole;
  }

  private void replaceStored(int number, ShardWriter state, Consumer<Batch> output) {
    candidates.differenceFromStored(difference);
    candidates.store(number, state);
    difference.emit(candidates.decoder(), output);
  }

  /** Hands over the sum of all that was passed on for this shard. */
  void emitStored(ShardWriter state, Consumer<Batch> output) {
    candidates.loadThreshold(state);
    candidates.loadRows();
    candidates.emit(output);
  }

  private void refill(long keep, ShardWriter state) {
    candidates.forget();
    rescan.scan(
        state,
        rows -> {
          candidates.addSelected(rows, candidates.select(rows));
          if (candidates.total() > 2 * keep) {
            candidates.trim(keep);
          }
        });
  }

  private void forward(Batch input, int count, Consumer<Batch> output) {
    for (int from = 0; from < count; from += WeightSums.BATCH_ROWS) {
      int[] rows =
          Arrays.copyOfRange(
              candidates.selected(), from, Math.min(count, from + WeightSums.BATCH_ROWS));
      for (int i = 0; i < passed.length; i++) {
        passed[i].clear();
        passed[i].gather(input.column(i), rows, rows.length);
      }
      passedWeights = Scratch.atLeast(passedWeights, rows.length);
      for (int i = 0; i < rows.length; i++) {
        passedWeights[i] = input.weight(rows[i]);
      }
      output.accept(new Batch(passed, rows.length, passedWeights));
    }
  }
}
