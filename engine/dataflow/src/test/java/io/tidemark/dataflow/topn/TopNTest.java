package io.tidemark.dataflow.topn;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.dataflow.heap.HeapShard;
import io.tidemark.dataflow.join.TextRows;
import io.tidemark.plan.Rel;
import io.tidemark.plan.Rel.Ranking;
import io.tidemark.plan.SortKey;
import io.tidemark.storage.TableId;
import io.tidemark.types.RelationId;
import io.tidemark.types.SqlType;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class TopNTest {
  private static final RelationId VIEW = new RelationId(1000);
  private static final TableId ORDERED = new TableId(VIEW, 0, true);
  private static final TableId HASHED = new TableId(VIEW, 1, false);

  /** A group, a score and a name. */
  private static final List<SqlType> TYPES =
      List.of(SqlType.INTEGER, SqlType.NUMERIC, SqlType.TEXT);

  private static final Rel SCAN = new Rel.Scan(VIEW, TYPES);

  /** One shard's input behind its filter. */
  private static final class FilteredShard {
    final TextRows input = new TextRows(TYPES);
    final HeapShard state = new HeapShard();
    final CandidateFilter filter;
    int rescans;

    FilteredShard(Rel.TopN topN) {
      filter =
          new CandidateFilter(
              topN,
              HASHED,
              (_, rows) -> {
                rescans++;
                rows.accept(input.toBatch());
              });
    }

    void changeTo(List<List<String>> rows, Random random, TextRows candidates) {
      filter.process(List.of(input.changeTo(rows, random)), state, candidates::add);
    }
  }

  @ParameterizedTest
  @EnumSource
  void followsRandomChangesAndLeavesNoState(Ranking ranking) {
    for (int seed = 0; seed < 150; seed++) {
      Random random = new Random(seed);
      Rel.TopN topN = randomTopN(random, ranking, random.nextBoolean() ? List.of(0) : List.of());
      TopNOperator operator = new TopNOperator(topN, ORDERED);
      HeapShard state = new HeapShard();
      TextRows input = new TextRows(TYPES);
      TextRows output = new TextRows(topN.types());
      for (int epoch = 20; epoch >= 0; epoch--) {
        List<List<String>> rows = epoch == 0 ? List.of() : mutate(input, random, 8, 5);
        operator.process(List.of(input.changeTo(rows, random)), state, output::add);
        assertThat(output.counts()).as("seed %d", seed).isEqualTo(bySorting(topN, rows));
      }
      assertThat(state.rowCount()).isZero();
    }
  }

  @ParameterizedTest
  @EnumSource
  void overAppendedRowsOnlyTheLeadersAreStored(Ranking ranking) {
    for (int seed = 0; seed < 150; seed++) {
      Random random = new Random(seed);
      Rel.TopN topN = randomTopN(random, ranking, random.nextBoolean() ? List.of(0) : List.of());
      Rel.TopN withoutOffset =
          new Rel.TopN(
              SCAN,
              topN.partition(),
              topN.order(),
              ranking,
              0,
              topN.offset() + topN.limit(),
              false);
      AppendedTopN operator = new AppendedTopN(topN, ORDERED);
      HeapShard state = new HeapShard();
      List<List<String>> rows = new ArrayList<>();
      TextRows output = new TextRows(topN.types());
      for (int epoch = 0; epoch < 10; epoch++) {
        TextRows added = new TextRows(TYPES);
        mutate(added, random, 1 + seed, seed % 2 == 0 ? 4 : 200).forEach(row -> added.add(row, 1));
        rows.addAll(added.copies());
        operator.process(List.of(added.toBatch()), state, output::add);
        assertThat(output.counts()).as("seed %d", seed).isEqualTo(bySorting(topN, rows));
        assertThat(state.rowCount()).isEqualTo(bySorting(withoutOffset, rows).size());
      }
    }
  }

  @Test
  void candidatesOfAllShardsContainTheLeaders() {
    int rescans = 0;
    for (int seed = 0; seed < 100; seed++) {
      Random random = new Random(seed);
      Rel.TopN topN = randomTopN(random, Ranking.ROW_NUMBER, List.of());
      List<FilteredShard> shards = List.of(new FilteredShard(topN), new FilteredShard(topN));
      TextRows candidates = new TextRows(TYPES);
      for (int epoch = 0; epoch < 30; epoch++) {
        List<List<String>> all = new ArrayList<>();
        for (FilteredShard shard : shards) {
          List<List<String>> rows =
              mutate(shard.input, random, epoch % 10 < 6 ? 60 : 1, seed % 2 == 0 ? 4 : 100);
          shard.changeTo(rows, random, candidates);
          all.addAll(rows);
        }
        assertThat(candidates.counts().values()).allMatch(count -> count > 0);
        assertThat(bySorting(topN, candidates.copies()))
            .as("seed %d", seed)
            .isEqualTo(bySorting(topN, all));
      }
      shards.forEach(shard -> shard.changeTo(List.of(), random, candidates));
      assertThat(candidates.counts()).isEmpty();
      rescans += shards.getFirst().rescans;
    }
    assertThat(rescans).isPositive();
  }

  @Test
  void theMergeFollowsInputThatSwellsAndShrinks() {
    for (int seed = 0; seed < 60; seed++) {
      Random random = new Random(seed);
      Rel.TopN topN = randomTopN(random, Ranking.ROW_NUMBER, List.of());
      HeapShard state = new HeapShard();
      TextRows input = new TextRows(TYPES);
      TextRows output = new TextRows(topN.types());
      for (int epoch = 0; epoch < 40; epoch++) {
        List<List<String>> rows =
            mutate(input, random, epoch % 20 < 4 ? 1000 : 1, seed % 2 == 0 ? 4 : 1000);
        new CandidateMerge(topN, HASHED)
            .process(List.of(input.changeTo(rows, random)), state, output::add);
        assertThat(output.counts()).as("seed %d", seed).isEqualTo(bySorting(topN, rows));
      }
    }
  }

  @Test
  void risingScoresNeverCauseARescanAndKeepFewCandidates() {
    Random random = new Random(1);
    FilteredShard shard = new FilteredShard(highest(10));
    TextRows candidates = new TextRows(TYPES);
    int[] scores = new int[500];
    for (int epoch = 0; epoch < 40; epoch++) {
      Arrays.setAll(scores, i -> scores[i] + random.nextInt(100));
      shard.changeTo(
          IntStream.range(0, scores.length)
              .mapToObj(i -> List.of("" + i, "" + scores[i], ""))
              .toList(),
          random,
          candidates);
      assertThat(candidates.counts()).hasSizeBetween(10, 20);
    }
    assertThat(shard.rescans).isZero();
  }

  @Test
  void aQueueThatLosesItsHeadIsRescannedEverMoreRarely() {
    Random random = new Random(1);
    FilteredShard shard = new FilteredShard(highest(10));
    TextRows candidates = new TextRows(TYPES);
    for (int size = 1000; size >= 0; size -= 10) {
      shard.changeTo(
          IntStream.range(0, size).mapToObj(i -> List.of("0", "" + i, "")).toList(),
          random,
          candidates);
    }
    assertThat(shard.rescans).isBetween(1, 8);
  }

  private static Rel.TopN highest(int limit) {
    return new Rel.TopN(
        SCAN, List.of(), List.of(new SortKey(1, true, true)), Ranking.ROW_NUMBER, 0, limit, false);
  }

  private static Rel.TopN randomTopN(Random random, Ranking ranking, List<Integer> partition) {
    SortKey key = new SortKey(1, random.nextBoolean(), random.nextBoolean());
    return new Rel.TopN(
        SCAN,
        partition,
        List.of(key),
        ranking,
        random.nextInt(3),
        random.nextInt(6),
        random.nextBoolean());
  }

  private static List<List<String>> mutate(
      TextRows current, Random random, int maxAdded, int scores) {
    List<List<String>> rows = current.copies();
    rows.removeIf(_ -> random.nextInt(3) == 0);
    for (int added = random.nextInt(maxAdded); added > 0; added--) {
      String score =
          TextRows.pick(random, random.nextInt(scores) + ".50", "-" + (1 + random.nextInt(scores)));
      rows.add(
          Arrays.asList(
              TextRows.pick(random, "1", "2"), score, TextRows.pick(random, "", "a".repeat(40))));
    }
    return rows;
  }

  private static Map<List<String>, Long> bySorting(Rel.TopN topN, List<List<String>> rows) {
    SortKey key = topN.order().getFirst();
    Comparator<String> byValue = Comparator.comparingDouble(Double::parseDouble);
    Comparator<String> directed = key.descending() ? byValue.reversed() : byValue;
    Comparator<List<String>> byScore =
        Comparator.comparing(
            row -> row.get(1),
            key.nullsFirst() ? Comparator.nullsFirst(directed) : Comparator.nullsLast(directed));
    Comparator<String> natural = Comparator.nullsLast(Comparator.naturalOrder());
    TextRows result = new TextRows(topN.types());
    for (List<List<String>> partition :
        rows.stream()
            .sorted(
                byScore
                    .thenComparing(row -> row.get(0), natural)
                    .thenComparing(row -> row.get(2), natural))
            .collect(
                Collectors.groupingBy(row -> topN.partition().isEmpty() ? "" : "" + row.getFirst()))
            .values()) {
      long place = 0;
      for (int i = 0; i < partition.size(); i++) {
        if (i == 0
            || topN.ranking() == Ranking.ROW_NUMBER
            || byScore.compare(partition.get(i - 1), partition.get(i)) != 0) {
          place = topN.ranking() == Ranking.DENSE_RANK ? place + 1 : i + 1;
        }
        List<String> row = new ArrayList<>(partition.get(i));
        if (topN.emitsPlace()) {
          row.add("" + place);
        }
        result.add(row, (place > topN.offset() && place <= topN.offset() + topN.limit()) ? 1 : 0);
      }
    }
    return result.counts();
  }
}
