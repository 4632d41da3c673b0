package io.tidemark.dataflow.topn;

import static java.util.Objects.requireNonNull;

import io.tidemark.dataflow.exchange.PartitionedChanges;
import io.tidemark.dataflow.exchange.Records;
import io.tidemark.plan.Rel;
import io.tidemark.storage.ShardWriter;
import io.tidemark.storage.TableId;
import io.tidemark.types.Batch;
import io.tidemark.types.BytesVector;
import io.tidemark.types.HeapGuard;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A short top-N for each partition, whose leaders are one value in a table without order. Any other
 * change costs one comparison.
 *
 * <p>If rows can be retracted, a list has spare rows too, and one that runs short is filled again
 * from the {@link Losers}. That reads its whole partition, so a large one gets more spare rows.
 */
public final class ListedTopN {
  private static final int MAX_PLACES = 50;
  private static final int MAX_SPARE = 512;
  private static final int ROWS_PER_SPARE = 256;

  /** A list is one value, so it has fewer spare rows if they are wide. */
  private static final int MAX_SPARE_BYTES = 1 << 20;

  private final TableId table;
  private final @Nullable Losers reserve;
  private final long lastPlace;
  private final int minSpare;
  private final TopNReader leadingRows;
  private final PartitionedChanges changes;
  private final LeaderList list = new LeaderList();
  private final BytesVector lists = new BytesVector();
  private final BytesVector changedKeys = new BytesVector();
  private final BytesVector changedLists = new BytesVector();

  /**
   * Creates an operator whose lists are in this table. One that forgets its losers has no reserve.
   */
  public ListedTopN(Rel.TopN topN, TableId table, @Nullable Losers reserve) {
    this.table = table;
    this.reserve = reserve;
    lastPlace = TopNOperator.lastPlace(topN);
    minSpare = reserve == null ? 0 : (int) lastPlace / 2 + 2;
    leadingRows = new TopNReader(topN, table, new SortedFormat(topN));
    changes = new PartitionedChanges(topN.input().types(), topN.partition());
  }

  public static boolean suits(Rel.TopN topN) {
    return !topN.partition().isEmpty()
        && topN.ranking() == Rel.Ranking.ROW_NUMBER
        && topN.limit() > 0
        && TopNOperator.lastPlace(topN) <= MAX_PLACES;
  }

  /**
   * Takes all of an epoch's changes of some partitions, and returns how many lists it has written.
   *
   * @param input rows whose key is all their columns in the order of the ranking
   * @param output gets the changes of the output, which are not worked out if it is null
   */
  public int process(Records input, ShardWriter state, @Nullable Consumer<Batch> output) {
    changes.load(input);
    if (reserve != null) {
      reserve.apply(changes, state);
    }
    leadingRows.clear();
    lists.clear();
    changedKeys.clear();
    changedLists.clear();
    state.get(table, changes.partitions(), lists);
    for (int partition = 0; partition < lists.size; partition++) {
      list.open(lists, partition);
      offerChanges(partition);
      if (reserve == null
          && list.cut
          && list.entries.stream().anyMatch(entry -> entry.count() < 0)) {
        // The last row's new form may sort just after its old one.
        list.cut = false;
        list.entries.clear();
        offerChanges(partition);
      }
      if (!list.entries.isEmpty()) {
        update(partition, output != null, state);
      }
    }
    state.put(table, changedKeys, changedLists);
    if (output != null) {
      leadingRows.emit(output);
    }
    return changedKeys.size;
  }

  /** Fills a partition's list again from the losers, whatever changes it has missed. */
  public void refresh(byte[] partition, ShardWriter state, Consumer<Batch> output) {
    leadingRows.clear();
    lists.clear();
    changedKeys.clear();
    changedLists.clear();
    changedKeys.add(partition);
    state.get(table, changedKeys, lists);
    list.spare = minSpare;
    refill(partition, requireNonNull(reserve), state);
    leadingRows.tally(changedKeys, 0, LeaderList.read(lists, 0), -1);
    leadingRows.tally(changedKeys, 0, list.entries, 1);
    store(0);
    state.put(table, changedKeys, changedLists);
    leadingRows.emit(output);
  }

  private void offerChanges(int partition) {
    for (int change = changes.first[partition];
        change != PartitionedChanges.NONE;
        change = changes.next[change]) {
      list.offer(
          changes.data(), changes.start(change), changes.length(change), changes.weight(change));
    }
  }

  private void update(int partition, boolean tallies, ShardWriter state) {
    List<LeaderList.Entry> old = LeaderList.read(lists, partition);
    list.entries.addAll(old);
    long total = list.settle(table, reserve == null);
    int widest = list.entries.stream().mapToInt(LeaderList.Entry::length).max().orElse(0);
    list.spare = Math.clamp(list.spare, minSpare, maxSpareOf(widest));
    if (total < lastPlace && list.cut && reserve != null) {
      refill(changes.partitions().bytes(partition), reserve, state);
    } else if (total >= lastPlace + 2L * list.spare) {
      list.spare -= list.spare > minSpare ? list.spare / 8 : 0;
      list.cutAfter(lastPlace + list.spare);
    }
    if (tallies) {
      leadingRows.tally(changes.partitions(), partition, old, -1);
      leadingRows.tally(changes.partitions(), partition, list.entries, 1);
    }
    changedKeys.addFrom(changes.partitions(), partition);
    store(partition);
  }

  private void store(int partition) {
    int before = changedLists.used;
    list.appendTo(changedLists);
    HeapGuard.admitStored(
        lists.isNull(partition) ? 0 : lists.lengths[partition], changedLists.used - before);
  }

  private int maxSpareOf(int rowBytes) {
    return Math.clamp(MAX_SPARE_BYTES / Math.max(1, rowBytes), minSpare, MAX_SPARE);
  }

  private void refill(byte[] partition, Losers from, ShardWriter state) {
    int[] maxSpare = {MAX_SPARE};
    long[] size = {0};
    list.entries.clear();
    list.cut = false;
    from.forEach(
        partition,
        state,
        (data, start, length) -> {
          size[0]++;
          if (list.admits(data, start, length)) {
            list.offer(Arrays.copyOfRange(data, start, start + length), 0, length, 1);
            maxSpare[0] = Math.min(maxSpare[0], maxSpareOf(length));
          }
          long wanted = lastPlace + maxSpare[0];
          if (list.entries.size() > 2 * wanted) {
            list.settle(table, false);
            list.cutAfter(wanted);
          }
        });
    list.settle(table, false);
    list.spare = (int) Math.min(maxSpare[0], Math.max(2L * list.spare, size[0] / ROWS_PER_SPARE));
    list.cutAfter(lastPlace + list.spare);
  }
}
