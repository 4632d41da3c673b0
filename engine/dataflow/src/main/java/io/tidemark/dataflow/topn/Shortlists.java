package io.tidemark.dataflow.topn;

import io.tidemark.dataflow.Operator;
import io.tidemark.dataflow.bytes.Scratch;
import io.tidemark.dataflow.bytes.Slices;
import io.tidemark.dataflow.pipeline.ExprTrees;
import io.tidemark.dataflow.pipeline.RowPicker;
import io.tidemark.plan.Rel;
import io.tidemark.storage.KeyRange;
import io.tidemark.storage.ShardWriter;
import io.tidemark.storage.TableId;
import io.tidemark.storage.format.Counts;
import io.tidemark.types.Batch;
import io.tidemark.types.BytesVector;
import io.tidemark.types.codec.Varints;
import java.util.Arrays;
import java.util.List;
import java.util.PriorityQueue;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Keeps from a {@code rank()} the rows that are far from the top, since each that it stores must
 * move in an ordered table at each change. Each partition has a bound, and the ranking gets the
 * rows that tie with that or come before it. If those become too few, the input is read again.
 */
public final class Shortlists implements Operator {
  private static final int MAX_PLACES = 1000;
  private static final int MAX_SPARE = 512;
  private static final int ROWS_PER_SPARE = 256;
  private static final int PAGE_ROWS = 256;

  /** Beyond this, a bound drops no more stored rows than have just come. */
  private static final int MAX_DROPPED_ROWS = 4096;

  private static final byte[] NO_BOUND = {};

  private final Operator ranking;
  private final TableId ranked;
  private final TableId table;
  private final PartitionRows input;
  private final int places;
  private final SortedFormat format;
  private final PartitionChains partitions;
  private final RowPicker picker;
  private final BytesVector stored = new BytesVector();
  private int[] passed = {};

  /** The rows of one partition that the ranking has. */
  private static final class Shortlist {
    long rows;
    long spare;

    /** The partition and order of the last of them, or nothing if it has all. */
    byte[] bound = NO_BOUND;

    long arrivals;

    boolean covers(BytesVector strings, int row) {
      return isWithin(bound, strings, row);
    }
  }

  /**
   * Creates an operator that feeds a ranking.
   *
   * @param ranked the ranking's table
   * @param table has no order, and holds the bounds
   */
  public Shortlists(
      Rel.TopN topN, Operator ranking, TableId ranked, TableId table, PartitionRows input) {
    this.ranking = ranking;
    this.ranked = ranked;
    this.table = table;
    this.input = input;
    places = (int) TopNOperator.lastPlace(topN);
    format = new SortedFormat(withoutPlace(topN));
    partitions = new PartitionChains(topN);
    picker = new RowPicker(topN.input().types(), ExprTrees.allColumns(topN.input().types().size()));
  }

  public static boolean suits(Rel.TopN topN) {
    return topN.ranking() != Rel.Ranking.DENSE_RANK
        && !topN.order().isEmpty()
        && topN.limit() > 0
        && TopNOperator.lastPlace(topN) <= MAX_PLACES;
  }

  private static Rel.TopN withoutPlace(Rel.TopN topN) {
    return new Rel.TopN(
        topN.input(),
        topN.partition(),
        topN.order(),
        topN.ranking(),
        topN.offset(),
        topN.limit(),
        false);
  }

  @Override
  public void process(List<Batch> inputs, ShardWriter state, Consumer<Batch> output) {
    Batch changes = inputs.getFirst();
    if (changes.size() == 0) {
      return;
    }
    partitions.load(changes);
    BytesVector strings = format.encode(changes);
    stored.clear();
    state.get(table, partitions.keys(), stored);
    Shortlist[] lists = new Shortlist[partitions.size()];
    passed = Scratch.atLeast(passed, changes.size());
    int count = 0;
    for (int partition = 0; partition < lists.length; partition++) {
      Shortlist list = read(partition);
      lists[partition] = list;
      for (int row = partitions.last(partition);
          row != PartitionChains.NONE;
          row = partitions.before(row)) {
        if (list.covers(strings, row)) {
          passed[count++] = row;
          list.rows += changes.weight(row);
          list.arrivals++;
        }
      }
    }
    Consumer<Batch> rank = rows -> ranking.process(List.of(rows), state, output);
    rank.accept(picker.pick(changes, passed, count));
    BytesVector keys = new BytesVector();
    BytesVector values = new BytesVector();
    for (int partition = 0; partition < lists.length; partition++) {
      Shortlist list = lists[partition];
      if (list.arrivals == 0) {
        continue;
      }
      if (list.rows < places && list.bound.length > 0) {
        byte[] old = list.bound;
        findBound(partitions.key(partition), list, state);
        admit(partitions.key(partition), list, old, state, rank);
      } else if (list.rows > places + 2 * list.spare) {
        narrow(partitions.key(partition), list, state, rank);
      }
      keys.addFrom(partitions.keys(), partition);
      write(list, values);
    }
    state.put(table, keys, values);
  }

  /**
   * Gives the ranking a partition's rows anew, whatever changes it has missed. Returns false if it
   * has stopped after about so many bytes. The partition must then get no changes until it has been
   * refreshed.
   */
  public boolean refresh(
      byte[] partition, long maxBytes, ShardWriter state, Consumer<Batch> output) {
    Shortlist list = new Shortlist();
    list.spare = minSpare();
    findBound(partition, list, state);
    RankingRepair.Wanted wanted =
        rows -> {
          list.rows = 0;
          admit(partition, list, null, state, batch -> rows.accept(format.encode(batch)));
        };
    RankingRepair step = new RankingRepair(ranked, partition, wanted, maxBytes, state);
    step.changes().emit(format::decode, batch -> ranking.process(List.of(batch), state, output));
    if (!step.isLast()) {
      return false;
    }
    BytesVector keys = new BytesVector();
    BytesVector values = new BytesVector();
    keys.add(partition);
    write(list, values);
    state.put(table, keys, values);
    return true;
  }

  private void readRanked(
      byte[] partition, ShardWriter state, BytesVector rows, BytesVector counts) {
    for (byte[] after = null;
        state.scan(ranked, KeyRange.prefixed(partition), after, PAGE_ROWS, rows, counts)
            == PAGE_ROWS; ) {
      after = rows.bytes(rows.size - 1);
    }
  }

  /** Reads the partition to find a new bound. That takes only the starts of its best rows. */
  private void findBound(byte[] partition, Shortlist list, ShardWriter state) {
    PriorityQueue<byte[]> best = new PriorityQueue<>((a, b) -> Arrays.compareUnsigned(b, a));
    long[] size = {0};
    input.scan(
        partition,
        state,
        batch -> {
          BytesVector strings = format.encode(batch);
          size[0] += strings.size;
          for (int row = 0; row < strings.size; row++) {
            if (best.size() < places + MAX_SPARE) {
              best.add(format.peerPrefix(strings, row));
            } else if (Slices.compare(strings, row, best.element()) < 0) {
              best.remove();
              best.add(format.peerPrefix(strings, row));
            }
          }
        });
    list.spare = Math.min(MAX_SPARE, Math.max(2 * list.spare, size[0] / ROWS_PER_SPARE));
    while (best.size() > places + list.spare) {
      best.remove();
    }
    list.bound = NO_BOUND;
    if (best.size() < size[0]) {
      list.bound = boundOf(best);
    }
  }

  /**
   * Reads the partition for the rows up to the bound, and counts them.
   *
   * @param old the bound of the rows that the ranking has, or null if it has none
   */
  private void admit(
      byte[] partition,
      Shortlist list,
      byte @Nullable [] old,
      ShardWriter state,
      Consumer<Batch> rank) {
    input.scan(
        partition,
        state,
        batch -> {
          BytesVector strings = format.encode(batch);
          passed = Scratch.atLeast(passed, strings.size);
          int count = 0;
          for (int row = 0; row < strings.size; row++) {
            passed[count] = row;
            count +=
                list.covers(strings, row) && (old == null || !isWithin(old, strings, row)) ? 1 : 0;
          }
          list.rows += count;
          rank.accept(picker.pick(batch, passed, count));
        });
  }

  /** Any number of rows may tie with the last of these, so it is left out unless it is needed. */
  private byte[] boundOf(PriorityQueue<byte[]> worstFirst) {
    byte[] last = worstFirst.element();
    while (worstFirst.size() >= places && Arrays.equals(worstFirst.element(), last)) {
      worstFirst.remove();
    }
    return worstFirst.size() < places ? last : worstFirst.element();
  }

  /** Takes the last rows out of the ranking, unless they are too many for one epoch. */
  private void narrow(byte[] partition, Shortlist list, ShardWriter state, Consumer<Batch> rank) {
    int kept = (int) (places + Math.min(list.spare, MAX_SPARE));
    if (list.rows - kept > MAX_DROPPED_ROWS + list.arrivals) {
      return;
    }
    BytesVector rows = new BytesVector();
    BytesVector counts = new BytesVector();
    readRanked(partition, state, rows, counts);
    int end = 0;
    for (long copies = 0; copies < kept; end++) {
      copies += Counts.read(counts, end);
    }
    list.bound = format.peerPrefix(rows, end - 1);
    WeightSums dropped = new WeightSums();
    for (int row = end; row < rows.size; row++) {
      if (!list.covers(rows, row)) {
        dropped.add(rows, row, -Counts.read(counts, row));
        list.rows -= Counts.read(counts, row);
      }
    }
    dropped.emit(format::decode, rank);
    // Ties may keep the list long, and it would then be read again in every epoch.
    list.spare = Math.max(Math.max(minSpare(), list.spare - list.spare / 8), list.rows - kept);
  }

  private static boolean isWithin(byte[] bound, BytesVector strings, int row) {
    int start = strings.starts[row];
    int length = Math.min(bound.length, strings.lengths[row]);
    return Arrays.compareUnsigned(strings.data, start, start + length, bound, 0, bound.length) <= 0;
  }

  private long minSpare() {
    return places / 2 + 4L;
  }

  private Shortlist read(int partition) {
    Shortlist list = new Shortlist();
    list.spare = minSpare();
    if (!stored.isNull(partition)) {
      int start = stored.starts[partition];
      int spareAt = Varints.skip(stored.data, start);
      list.rows = Varints.read(stored.data, start);
      list.spare = Varints.read(stored.data, spareAt);
      list.bound =
          Arrays.copyOfRange(
              stored.data, Varints.skip(stored.data, spareAt), start + stored.lengths[partition]);
    }
    return list;
  }

  private static void write(Shortlist list, BytesVector values) {
    if (list.rows == 0) {
      values.addNull();
      return;
    }
    values.reserveBytes(2 * Varints.MAX_BYTES + list.bound.length);
    int at =
        Varints.write(values.data, Varints.write(values.data, values.used, list.rows), list.spare);
    System.arraycopy(list.bound, 0, values.data, at, list.bound.length);
    values.addWritten(at + list.bound.length - values.used);
  }
}
