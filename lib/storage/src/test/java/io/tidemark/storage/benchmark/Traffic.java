package io.tidemark.storage.benchmark;

import io.tidemark.storage.TableId;
import io.tidemark.types.BytesVector;
import io.tidemark.types.RelationId;
import io.tidemark.types.codec.Varints;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Stream;

/** The keys that a marketplace's events change in one table, epoch by epoch and shard by shard. */
final class Traffic {
  static final int SHARDS = 256;

  final TableId table;
  final BytesVector[] keys =
      Stream.generate(BytesVector::new).limit(SHARDS).toArray(BytesVector[]::new);

  private final int count;
  private final double skew;
  private final double share;
  private final int sums;
  private final BitSet seen = new BitSet();
  private final SplittableRandom random = new SplittableRandom(1);

  /** The share of events changes one of a row's sums and its time, for Zipf-distributed keys. */
  Traffic(TableId table, int count, double skew, double share, int sums) {
    this.table = table;
    this.count = count;
    this.skew = skew;
    this.share = share;
    this.sums = sums;
  }

  /** Returns four tables with 42 million rows, divided by the scale. */
  static List<Traffic> marketplace(int scale) {
    return List.of(
        new Traffic(new TableId(new RelationId(1), 0, false), 20_000_000 / scale, 0.99, 1, 5),
        new Traffic(new TableId(new RelationId(2), 0, false), 20_000_000 / scale, 0.6, 0.7, 6),
        new Traffic(new TableId(new RelationId(3), 0, false), 500_000 / scale, 0.8, 0.3, 3),
        new Traffic(new TableId(new RelationId(4), 0, true), 1_500_000 / scale, 0.8, 0.3, 2));
  }

  void drawEvents(int events) {
    clear();
    for (int i = 0; i < events * share; i++) {
      add(drawRank());
    }
  }

  /** Takes one of several equal parts of all keys. */
  void drawPart(int part, int parts) {
    clear();
    for (int rank = part; rank < count; rank += parts) {
      add(rank);
    }
  }

  int drawRank() {
    double power = 1 - skew;
    return (int) Math.pow((Math.pow(count, power) - 1) * random.nextDouble() + 1, 1 / power) - 1;
  }

  static int shardOf(int rank) {
    return (rank * 0x9e3779b1) >>> 24;
  }

  void addKey(int rank, BytesVector to) {
    to.reserveBytes(2 * Varints.MAX_BYTES);
    int end = Varints.write(to.data, to.used, rank * 7_654_321L % count);
    end =
        table.ordered()
            ? Varints.write(to.data, end, 1_799_000_000_000_000L + rank % 3 * 3_600_000_000L)
            : end;
    to.addWritten(end - to.used);
  }

  /** Computes new values from old ones, as an aggregation would. */
  void update(BytesVector old, long micros, BytesVector values) {
    values.clear();
    for (int row = 0; row < old.size; row++) {
      values.reserveBytes((sums + 2) * Varints.MAX_BYTES);
      int from = old.starts[row];
      int to = values.used;
      int changed = random.nextInt(1, sums + 1);
      for (int sum = 0; sum <= sums; sum++) {
        long value =
            old.isNull(row)
                ? random.nextLong(1L << (1 + sum % 3 * 8))
                : Varints.read(old.data, from);
        from = old.isNull(row) ? 0 : Varints.skip(old.data, from);
        to =
            Varints.write(
                values.data, to, value + (sum == 0 || sum == changed ? random.nextInt(1, 5) : 0));
      }
      to = Varints.write(values.data, to, micros + random.nextInt(250) * 1000L);
      values.addWritten(to - values.used);
    }
  }

  private void clear() {
    seen.clear();
    Arrays.stream(keys).forEach(BytesVector::clear);
  }

  private void add(int rank) {
    if (!seen.get(rank)) {
      seen.set(rank);
      addKey(rank, keys[shardOf(rank)]);
    }
  }
}
