package io.tidemark.dataflow.topn;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.dataflow.Operator;
import io.tidemark.dataflow.budget.EpochScheduler;
import io.tidemark.dataflow.budget.TurnBudget;
import io.tidemark.dataflow.heap.HeapShard;
import io.tidemark.dataflow.join.TextRows;
import io.tidemark.plan.Rel;
import io.tidemark.plan.SortKey;
import io.tidemark.storage.TableId;
import io.tidemark.types.Batch;
import io.tidemark.types.RelationId;
import io.tidemark.types.SqlType;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Compares a top-N that has tiny segments and a tiny budget with one that reads all leaders. */
class LongListsTest {
  private static final RelationId VIEW = new RelationId(1000);
  private static final TableId ROWS = new TableId(VIEW, 0, true);
  private static final List<SqlType> TYPES =
      List.of(SqlType.INTEGER, SqlType.NUMERIC, SqlType.INTEGER);

  @ParameterizedTest
  @EnumSource
  void followsRandomChangesOverSeveralEpochs(Rel.Ranking ranking) {
    int extraEpochs = 0;
    for (int seed = 0; seed < 300; seed++) {
      Random random = new Random(seed);
      boolean appends = seed % 3 == 0;
      Rel.TopN topN =
          new Rel.TopN(
              new Rel.Scan(VIEW, TYPES),
              random.nextBoolean() ? List.of(0) : List.of(),
              List.of(new SortKey(1, random.nextBoolean(), false)),
              ranking,
              random.nextBoolean() ? 0 : random.nextInt(30),
              1 + random.nextInt(random.nextBoolean() ? 3 : 60),
              random.nextBoolean());
      EpochScheduler scheduler = new EpochScheduler(1000);
      LongLists lists =
          new LongLists(
              topN,
              ROWS,
              new TableId(VIEW, 1, true),
              new TableId(VIEW, 2, true),
              appends,
              2,
              new TurnBudget(scheduler, VIEW));
      Operator paced =
          appends ? new AppendedTopN(topN, ROWS, lists) : new TopNOperator(topN, ROWS, lists);
      Operator plain = new TopNOperator(topN, ROWS);
      HeapShard state = new HeapShard();
      HeapShard plainState = new HeapShard();
      TextRows input = new TextRows(TYPES);
      TextRows output = new TextRows(topN.types());
      TextRows expected = new TextRows(topN.types());
      for (int epoch = 24; epoch >= 0; epoch--) {
        List<List<String>> rows = input.copies();
        int scores = 2 + seed % 4 * 10;
        String doomed = Integer.toString(random.nextInt(scores));
        int share = epoch == 0 ? 1 : 3 + random.nextInt(50);
        rows.removeIf(row -> !appends && (row.get(1).equals(doomed) || random.nextInt(share) == 0));
        for (int added = epoch == 0 ? 0 : random.nextInt(random.nextBoolean() ? 3 : 60);
            added > 0;
            added--) {
          rows.add(
              List.of(
                  "" + random.nextInt(2),
                  "" + (epoch / 8 + random.nextInt(scores)),
                  "" + random.nextInt(40)));
        }
        Batch changes = appends ? added(input, rows) : input.changeTo(rows, random);
        plain.process(List.of(changes), plainState, expected::add);
        boolean behind = runEpoch(paced, changes, lists, scheduler, state, output);
        if (epoch % 2 == 0) {
          for (; behind; extraEpochs++) {
            behind =
                runEpoch(
                    paced, new Batch(Batch.vectorsOf(TYPES), 0), lists, scheduler, state, output);
          }
          assertThat(output.counts()).as("seed %d", seed).isEqualTo(expected.counts());
        }
      }
      assertThat(appends || state.rowCount() == 0).isTrue();
    }
    assertThat(extraEpochs).isPositive();
  }

  private static Batch added(TextRows input, List<List<String>> rows) {
    TextRows added = new TextRows(TYPES);
    rows.subList(input.copies().size(), rows.size()).forEach(row -> added.add(row, 1));
    added.copies().forEach(row -> input.add(row, 1));
    return added.toBatch();
  }

  private static boolean runEpoch(
      Operator operator,
      Batch changes,
      LongLists lists,
      EpochScheduler scheduler,
      HeapShard state,
      TextRows output) {
    scheduler.enter();
    lists.begin(state, output::add);
    operator.process(List.of(changes), state, output::add);
    boolean behind = lists.finish(state);
    scheduler.leave();
    assertThat(output.counts().values()).allMatch(count -> count > 0);
    return behind;
  }
}
