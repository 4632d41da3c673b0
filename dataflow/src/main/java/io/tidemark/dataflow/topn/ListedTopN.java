package io.tidemark.dataflow.topn;

import io.tidemark.dataflow.Operator;
import io.tidemark.dataflow.bytes.Words;
import io.tidemark.plan.Rel;
import io.tidemark.storage.ShardWriter;
import io.tidemark.storage.TableId;
import io.tidemark.types.Batch;
import io.tidemark.types.BytesVector;
import io.tidemark.types.InvariantViolation;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A short top-N for each partition, whose leaders are one value in a table without order. Any other
 * change costs one comparison.
 *
 * <p>If rows can be retracted, a list has spare rows too, and one that runs short is filled again
 * from the {@link Reserve}. That reads its whole partition, so a large one gets more spare rows.
 */
public final class ListedTopN implements Operator {
  private static final int MAX_PLACES = 50;
  private static final int MAX_SPARE = 512;
  private static final int ROWS_PER_SPARE = 256;

  private final TableId table;
  private final @Nullable Reserve reserve;
  private final long lastPlace;
  private final int minSpare;
  private final Standings standings;
  private final PartitionedChanges changes;
  private final LeaderList list = new LeaderList();
  private final BytesVector lists = new BytesVector();
  private final BytesVector changedKeys = new BytesVector();
  private final BytesVector changedLists = new BytesVector();
  private final BytesVector wholeRow = new BytesVector();

  /** Creates an operator whose lists are in this table. Appended rows need no reserve. */
  public ListedTopN(Rel.TopN topN, TableId table, @Nullable Reserve reserve) {
    this.table = table;
    this.reserve = reserve;
    lastPlace = TopNOperator.lastPlace(topN);
    minSpare = reserve == null ? 0 : (int) lastPlace / 2 + 2;
    SortedFormat format = new SortedFormat(topN);
    standings = new Standings(topN, table, format);
    changes = new PartitionedChanges(topN, format);
  }

  public static boolean suits(Rel.TopN topN) {
    return !topN.partition().isEmpty()
        && topN.ranking() == Rel.Ranking.ROW_NUMBER
        && topN.limit() > 0
        && TopNOperator.lastPlace(topN) <= MAX_PLACES;
  }

  @Override
  public void process(List<Batch> inputs, ShardWriter state, Consumer<Batch> output) {
    changes.load(inputs.getFirst());
    if (reserve != null) {
      reserve.apply(inputs.getFirst(), changes, state);
    }
    standings.clear();
    lists.clear();
    changedKeys.clear();
    changedLists.clear();
    state.get(table, changes.partitions(), lists);
    for (int partition = 0; partition < lists.size; partition++) {
      list.open(lists, partition);
      for (int change = changes.first[partition];
          change != PartitionedChanges.NONE;
          change = changes.next[change]) {
        list.offer(
            changes.data(), changes.start(change), changes.end(change), changes.weight(change));
      }
      if (!list.entries.isEmpty()) {
        update(partition, state);
      }
    }
    state.put(table, changedKeys, changedLists);
    standings.emit(output);
  }

  private void update(int partition, ShardWriter state) {
    List<LeaderList.Entry> old = LeaderList.read(lists, partition);
    list.entries.addAll(old);
    long total = list.settle(table);
    list.spare = Math.max(list.spare, minSpare);
    if (total < lastPlace && list.cut) {
      refill(partition, state);
    } else if (total >= lastPlace + 2L * list.spare) {
      list.spare -= list.spare > minSpare ? list.spare / 8 : 0;
      list.cutAfter(lastPlace + list.spare);
    }
    tally(partition, old, -1);
    tally(partition, list.entries, 1);
    changedKeys.addFrom(changes.partitions(), partition);
    list.appendTo(changedLists);
  }

  private void refill(int partition, ShardWriter state) {
    if (reserve == null) {
      throw new InvariantViolation(table + " ranks appended rows but got a retraction");
    }
    long size =
        reserve.refill(changes.partitions().bytes(partition), lastPlace + MAX_SPARE, list, state);
    list.spare = (int) Math.min(MAX_SPARE, Math.max(2L * list.spare, size / ROWS_PER_SPARE));
    list.cutAfter(lastPlace + list.spare);
  }

  private void tally(int partition, List<LeaderList.Entry> entries, int sign) {
    Ranker ranker = standings.newRanker();
    for (int i = 0; i < entries.size() && !ranker.isDone(); i++) {
      byte[] row = entries.get(i).row();
      wholeRow.clear();
      Words.appendJoined(wholeRow, changes.partitions(), partition, row, 0, row.length);
      standings.tally(ranker, wholeRow, 0, entries.get(i).count(), sign);
    }
  }
}
