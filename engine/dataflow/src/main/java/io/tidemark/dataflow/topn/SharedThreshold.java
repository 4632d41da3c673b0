package io.tidemark.dataflow.topn;

import io.tidemark.dataflow.ThresholdReview;
import io.tidemark.plan.Rel;
import io.tidemark.plan.state.ReviewNeed;
import io.tidemark.storage.ShardWriter;
import io.tidemark.storage.TableId;
import io.tidemark.types.Batch;
import io.tidemark.types.BytesVector;
import io.tidemark.types.Vector;
import io.tidemark.types.codec.RowCodec;
import io.tidemark.types.codec.RowOrder;
import io.tidemark.types.codec.Varints;
import java.util.Arrays;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/**
 * Gives the {@link CandidateFilter}s of all shards one threshold, when they pass on many more
 * changes than their top-N needs. On its own, each must pass on as many rows as the whole result
 * has, and under skew those change in every epoch.
 *
 * <p>It sees what the filters pass on, and counts rows that are known to lie at or before the
 * threshold. While there are enough, no later row can matter. Its output is the threshold, with
 * weight 1 to impose it, and with -1 to lift it once half of the spare rows are gone.
 *
 * <p>Shards wait for that output only in an epoch with a {@link ThresholdReview}. In any other it
 * asks for one. If the count falls short before that comes, it keeps the epoch from committing.
 *
 * <p>The stored value is the number of spare rows, the count, for how many epochs too many rows
 * have come, and the threshold if there is one.
 */
public final class SharedThreshold {
  /** Lifting has every shard read its input again, so each time the next comes much later. */
  private static final int SPARE_GROWTH = 8;

  private static final long MIN_SPARE = 16;
  private static final long MAX_SPARE = 1L << 40;

  private final TableId table;
  private final long wanted;
  private final boolean imposes;
  private final RowCodec codec;
  private final RowOrder order;
  private final WeightSums.Decoder decoder;
  private final Vector[] threshold;
  private final BytesVector thresholdBytes = new BytesVector();
  private final BytesVector key = new BytesVector();
  private final BytesVector value = new BytesVector();
  private final WeightSums changes = new WeightSums();
  private long spare;
  private long count;
  private long crowdedEpochs;

  /**
   * Creates an operator whose state is one more key in the filters' table.
   *
   * @param imposes false while a view loads its input, which shards then cannot read again
   */
  public SharedThreshold(Rel.TopN topN, TableId table, boolean imposes) {
    this.table = table;
    this.imposes = imposes;
    wanted = TopNOperator.lastPlace(topN);
    codec = RowCodec.of(topN.input().types());
    order = new RowOrder(SortedFormat.totalOrder(topN));
    decoder = WeightSums.Decoder.of(codec, Batch.vectorsOf(topN.input().types()));
    threshold = Batch.vectorsOf(topN.input().types());
    key.add(new byte[] {1});
  }

  /** Takes all that the filters have passed on in an epoch. */
  public void process(
      Batch input, ThresholdReview review, ShardWriter state, Consumer<Batch> output) {
    load(state);
    int[] rows = new int[input.size()];
    int size = 0;
    long arrivals = 0;
    for (int row = 0; row < input.size(); row++) {
      if (!hasThreshold() || order.compare(input.columns(), row, threshold, 0) <= 0) {
        rows[size++] = row;
        count = Math.addExact(count, input.weight(row));
        arrivals += Math.max(0, input.weight(row));
      }
    }
    crowdedEpochs = imposes && arrivals > 2 * (wanted + spare) ? crowdedEpochs + 1 : 0;
    // New leaders in every epoch, as by time, pass any threshold. So it is tried ever more rarely.
    boolean isTryDue = Long.bitCount(crowdedEpochs) == 1;
    boolean runsShort = hasThreshold() && count < wanted + spare / 2;
    if (!review.isHeld()) {
      crowdedEpochs -= isTryDue ? 1 : 0;
      if (isTryDue || runsShort) {
        review.ask(hasThreshold() && count < wanted ? ReviewNeed.MISSED : ReviewNeed.SOON);
      }
    } else if (isTryDue && tighten(input, rows, size)) {
      output.accept(new Batch(threshold, 1));
    } else if (runsShort) {
      output.accept(new Batch(threshold, 1, new long[] {-1}));
      thresholdBytes.clear();
      spare = Math.min(SPARE_GROWTH * spare, MAX_SPARE);
    }
    store(state);
  }

  /** Picks the threshold among the rows that this epoch has added, if they are enough. */
  private boolean tighten(Batch input, int[] rows, int size) {
    value.clear();
    codec.encode(input.columns(), rows, size, value);
    changes.clear();
    for (int i = 0; i < size; i++) {
      changes.add(value, i, input.weight(rows[i]));
    }
    int[] added = IntStream.range(0, changes.size()).filter(i -> changes.weight(i) > 0).toArray();
    if (added.length <= wanted + spare) {
      return false;
    }
    Vector[] values = decoder.decode(changes.strings(), added, added.length);
    int[] first =
        IntStream.range(0, added.length)
            .boxed()
            .sorted((a, b) -> order.compare(values, a, values, b))
            .limit(wanted + spare)
            .mapToInt(i -> added[i])
            .toArray();
    count = Arrays.stream(first).mapToLong(changes::weight).reduce(0, Math::addExact);
    BytesVector strings = changes.strings();
    int last = first[first.length - 1];
    setThreshold(strings.data, strings.starts[last], strings.lengths[last]);
    return true;
  }

  private boolean hasThreshold() {
    return thresholdBytes.size > 0;
  }

  private void setThreshold(byte[] data, int start, int length) {
    thresholdBytes.clear();
    thresholdBytes.add(data, start, length);
    Arrays.stream(threshold).forEach(Vector::clear);
    codec.decode(thresholdBytes, threshold);
  }

  private void load(ShardWriter state) {
    value.clear();
    state.get(table, key, value);
    thresholdBytes.clear();
    spare = wanted + MIN_SPARE;
    count = 0;
    crowdedEpochs = 0;
    if (!value.isNull(0)) {
      int countAt = Varints.skip(value.data, value.starts[0]);
      int epochsAt = Varints.skip(value.data, countAt);
      int rowAt = Varints.skip(value.data, epochsAt);
      int end = value.starts[0] + value.lengths[0];
      spare = Varints.read(value.data, value.starts[0]);
      count = Varints.read(value.data, countAt);
      crowdedEpochs = Varints.read(value.data, epochsAt);
      if (rowAt < end) {
        setThreshold(value.data, rowAt, end - rowAt);
      }
    }
  }

  private void store(ShardWriter state) {
    int rowBytes = hasThreshold() ? thresholdBytes.lengths[0] : 0;
    value.clear();
    value.reserveBytes(3 * Varints.MAX_BYTES + rowBytes);
    int countAt = Varints.write(value.data, 0, spare);
    int epochsAt = Varints.write(value.data, countAt, hasThreshold() ? count : 0);
    int rowAt = Varints.write(value.data, epochsAt, crowdedEpochs);
    System.arraycopy(thresholdBytes.data, 0, value.data, rowAt, rowBytes);
    value.addWritten(rowAt + rowBytes);
    state.put(table, key, value);
  }
}
