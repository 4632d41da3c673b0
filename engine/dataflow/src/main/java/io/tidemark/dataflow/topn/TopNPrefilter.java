package io.tidemark.dataflow.topn;

import io.tidemark.dataflow.bytes.KeyTable;
import io.tidemark.dataflow.bytes.Scratch;
import io.tidemark.dataflow.bytes.Words;
import io.tidemark.dataflow.pipeline.ExprTrees;
import io.tidemark.dataflow.pipeline.RowPicker;
import io.tidemark.plan.Rel;
import io.tidemark.plan.SortKey;
import io.tidemark.types.Batch;
import io.tidemark.types.BytesVector;
import io.tidemark.types.SqlType;
import io.tidemark.types.codec.KeyCodec;
import java.util.Arrays;
import java.util.List;

/**
 * Drops, before they are encoded and sent, the rows that enough others of their partition beat.
 * That needs an input in which a row that has lost its place cannot win it back.
 *
 * <p>It compares only the first word of each row's sort key, and keeps the rows that tie in it.
 */
public final class TopNPrefilter {
  private static final int MAX_PLACES_OF_A_PARTITION = 64;
  private static final int MAX_PLACES = 1024;
  private static final int MAX_PARTITIONS = 4096;
  private static final int MIN_PERCENT_DROPPED = 15;
  private static final int TRIAL_ROWS = 16 << 10;
  private static final int TRIALS_BETWEEN_TRIALS = 15;

  private final int places;
  private final KeyCodec partitionCodec;
  private final KeyCodec orderCodec;
  private final RowPicker picker;
  private final KeyTable partitions = new KeyTable();
  private final BytesVector keys = new BytesVector();

  /** For each partition its best distinct words, in order. */
  private long[] best = {};

  private int[] partitionOf = {};
  private long[] words = {};
  private int[] kept = {};
  private int triedRows;
  private int droppedRows;
  private int rowsToBypass;

  public TopNPrefilter(Rel.TopN topN) {
    List<SqlType> types = topN.input().types();
    places = (int) TopNOperator.lastPlace(topN);
    partitionCodec = KeyCodec.of(types, topN.partition());
    orderCodec = new KeyCodec(SortKey.fields(topN.order(), types));
    picker = new RowPicker(types, ExprTrees.allColumns(types.size()));
  }

  public static boolean suits(Rel.TopN topN) {
    return !topN.order().isEmpty()
        && topN.limit() > 0
        && TopNOperator.lastPlace(topN)
            <= (topN.partition().isEmpty() ? MAX_PLACES : MAX_PLACES_OF_A_PARTITION);
  }

  /** Forgets the rows so far, which must happen before another epoch's come. */
  public void clear() {
    partitions.clear();
  }

  /** Returns the rows that may still have a place. */
  public Batch among(Batch rows) {
    if (rowsToBypass > 0) {
      rowsToBypass -= rows.size();
      return rows;
    }
    load(rows);
    for (int row = 0; row < rows.size(); row++) {
      if (words[row] < lastOf(partitionOf[row]) && rows.weight(row) > 0) {
        enter(partitionOf[row], words[row]);
      }
    }
    int count = 0;
    for (int row = 0; row < rows.size(); row++) {
      kept[count] = row;
      count += words[row] <= lastOf(partitionOf[row]) ? 1 : 0;
    }
    judge(rows.size(), rows.size() - count);
    return count == rows.size() ? rows : picker.pick(rows, kept, count);
  }

  private void load(Batch rows) {
    if (partitions.size() > MAX_PARTITIONS) {
      clear();
    }
    partitionOf = Scratch.atLeast(partitionOf, rows.size());
    words = Scratch.atLeast(words, rows.size());
    kept = Scratch.atLeast(kept, rows.size());
    int known = partitions.size();
    keys.clear();
    partitionCodec.encode(rows, keys);
    partitions.intern(keys, partitionOf);
    best = Scratch.atLeast(best, partitions.size() * places);
    Arrays.fill(best, known * places, partitions.size() * places, Long.MAX_VALUE);
    keys.clear();
    orderCodec.encode(rows, keys);
    for (int row = 0; row < rows.size(); row++) {
      words[row] = Words.sortable(keys.data, keys.starts[row], keys.lengths[row]);
    }
  }

  private long lastOf(int partition) {
    return best[(partition + 1) * places - 1];
  }

  private void enter(int partition, long word) {
    int end = (partition + 1) * places;
    int at = partition * places;
    while (best[at] < word) {
      at++;
    }
    if (best[at] != word) {
      System.arraycopy(best, at, best, at + 1, end - at - 1);
      best[at] = word;
    }
  }

  private void judge(int tried, int dropped) {
    triedRows += tried;
    droppedRows += dropped;
    if (triedRows >= TRIAL_ROWS) {
      if (100L * droppedRows < (long) MIN_PERCENT_DROPPED * triedRows) {
        rowsToBypass = TRIALS_BETWEEN_TRIALS * TRIAL_ROWS;
      }
      triedRows = 0;
      droppedRows = 0;
    }
  }
}
