package io.tidemark.dataflow.topn;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.dataflow.heap.HeapShard;
import io.tidemark.plan.Rel;
import io.tidemark.plan.SortKey;
import io.tidemark.storage.TableId;
import io.tidemark.types.Batch;
import io.tidemark.types.BytesVector;
import io.tidemark.types.HeapGuard;
import io.tidemark.types.LongVector;
import io.tidemark.types.NodeMemory;
import io.tidemark.types.RelationId;
import io.tidemark.types.SqlType;
import io.tidemark.types.Vector;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** A top N that wide rows have suspended must have the memory to lose them again. */
class WideListsTest {
  private static final RelationId VIEW = new RelationId(1000);
  private static final TableId ORDERED = new TableId(VIEW, 0, true);
  private static final TableId HASHED = new TableId(VIEW, 1, false);
  private static final int ROW_BYTES = 50_000;
  private static final Rel.TopN TOP =
      new Rel.TopN(
          new Rel.Scan(VIEW, List.of(SqlType.INTEGER, SqlType.TEXT)),
          List.of(),
          List.of(new SortKey(0, false, false)),
          Rel.Ranking.ROW_NUMBER,
          0,
          1000,
          false);

  private final HeapShard state = new HeapShard();
  private long shownRows;

  private void show(Batch rows) {
    for (int row = 0; row < rows.size(); row++) {
      shownRows += rows.weight(row);
    }
  }

  private static Batch row(int id, long weight) {
    LongVector ids = new LongVector();
    BytesVector notes = new BytesVector();
    ids.add(id);
    notes.add("x".repeat(ROW_BYTES));
    return new Batch(new Vector[] {ids, notes}, 1, new long[] {weight});
  }

  /** Returns the size of the large arrays that some work makes, on a thread of its own. */
  private static long grownBytes(Runnable work) {
    return CompletableFuture.supplyAsync(
            () -> {
              HeapGuard.guardThisThread(NodeMemory.ofProcess(true));
              work.run();
              return HeapGuard.takeGrownBytes();
            },
            task -> Thread.ofPlatform().start(task))
        .join();
  }

  @Test
  void aMergeMakesFewCopiesOfItsCandidates() {
    CandidateMerge merge = new CandidateMerge(TOP, HASHED);
    for (int id = 0; id < 60; id++) {
      merge.process(List.of(row(id, 1)), state, this::show);
    }
    long bytes =
        grownBytes(
            () -> new CandidateMerge(TOP, HASHED).process(List.of(row(0, -1)), state, this::show));
    assertThat(shownRows).isEqualTo(59);
    assertThat(bytes / (60 * ROW_BYTES)).isLessThan(12);
  }

  @Test
  void aRefreshNeverHoldsAllOfAPartitionsRows() {
    int[] range = {0, 400};
    PartitionRows input =
        (_, _, rows) -> {
          for (int id = range[0]; id < range[1]; id++) {
            rows.accept(row(id, 1));
          }
        };
    // Only what reaches the ranking's table matters here.
    Shortlists lists =
        new Shortlists(
            TOP,
            (inputs, _, shown) -> {
              Batch rows = inputs.getFirst();
              BytesVector strings = new SortedFormat(TOP).encode(rows);
              WeightSums changes = new WeightSums();
              for (int row = 0; row < rows.size(); row++) {
                changes.add(strings, row, rows.weight(row));
              }
              changes.applyTo(ORDERED, state);
              shown.accept(rows);
            },
            ORDERED,
            HASHED,
            input);
    boolean[] isDone = {false};
    for (int first : new int[] {0, 390}) {
      range[0] = first;
      do {
        assertThat(
                grownBytes(
                    () -> isDone[0] = lists.refresh(new byte[0], 1 << 20, state, this::show)))
            .isLessThan(400L * ROW_BYTES);
      } while (!isDone[0]);
      assertThat(shownRows).isEqualTo(400 - first);
    }
  }
}
