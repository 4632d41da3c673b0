package io.tidemark.dataflow.join;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.dataflow.budget.EpochScheduler;
import io.tidemark.dataflow.budget.TurnBudget;
import io.tidemark.dataflow.bytes.CountedRows;
import io.tidemark.dataflow.exchange.Records;
import io.tidemark.dataflow.heap.HeapShard;
import io.tidemark.dataflow.held.HeldChanges;
import io.tidemark.dataflow.scratch.Lag;
import io.tidemark.expression.function.Functions;
import io.tidemark.plan.Expr;
import io.tidemark.plan.Rel;
import io.tidemark.plan.Rel.JoinKind;
import io.tidemark.plan.SortKey;
import io.tidemark.plan.state.RelationStatus;
import io.tidemark.plan.state.WorkLeft;
import io.tidemark.storage.TableId;
import io.tidemark.types.Batch;
import io.tidemark.types.BytesVector;
import io.tidemark.types.RelationId;
import io.tidemark.types.SqlType;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class JoinOperatorTest {
  private static final RelationId VIEW = new RelationId(1000);

  /** The key is a numeric, so that 1 and 1.0 must match and yet keep their forms. */
  private static final List<SqlType> TYPES = List.of(SqlType.NUMERIC, SqlType.INTEGER);

  private static final Expr LEFT_OVER_RIGHT_IS_POSITIVE =
      Functions.call(
          ">",
          List.of(
              Functions.call(
                  "/",
                  List.of(
                      new Expr.ColumnRef(1, SqlType.INTEGER),
                      new Expr.ColumnRef(3, SqlType.INTEGER))),
              new Expr.Literal("0", SqlType.INTEGER)));

  /** A join with its inputs and all that it has emitted. */
  private static final class Run {
    final Rel.Join join;
    final HeapShard state = new HeapShard();
    final TextRows left = new TextRows(TYPES);
    final TextRows right = new TextRows(TYPES);
    final TextRows failed =
        new TextRows(List.of(SqlType.NUMERIC, SqlType.INTEGER, SqlType.NUMERIC, SqlType.INTEGER));
    final TextRows output;
    final PacedJoin operator;

    /** So small that large keys take many epochs. */
    final EpochScheduler scheduler = new EpochScheduler(20_000);

    long backlogs;

    Run(JoinKind kind, boolean nullsMatch, boolean conditional) {
      Rel scan = new Rel.Scan(VIEW, TYPES);
      join =
          new Rel.Join(
              kind,
              scan,
              scan,
              List.of(0),
              List.of(0),
              nullsMatch,
              conditional ? LEFT_OVER_RIGHT_IS_POSITIVE : null);
      output = new TextRows(join.types());
      JoinOperator core =
          new JoinOperator(
              join,
              new TableId(VIEW, 0, false),
              new TableId(VIEW, 2, false),
              List.of(true, true),
              Map.of(),
              (pairs, row, _) -> failed.add(pairs, row));
      Consumer<RelationStatus.Counted> errors =
          error ->
              backlogs +=
                  error instanceof WorkLeft.Overloaded overload
                      ? overload.shards()
                      : ((WorkLeft.Bursting) error).shards();
      operator =
          new PacedJoin(
              core,
              new TableId(VIEW, 4, false),
              new Lag(new TableId(VIEW, 5, false), errors),
              new HeldChanges(
                  new TableId(VIEW, 6, true), new Lag(new TableId(VIEW, 7, false), errors)),
              new TurnBudget(scheduler, VIEW),
              1,
              errors);
    }

    void beginChangeTo(List<List<String>> newLeft, List<List<String>> newRight, Random random) {
      runEpoch(List.of(left.changeTo(newLeft, random), right.changeTo(newRight, random)));
    }

    void holdChangeTo(List<List<String>> newLeft, List<List<String>> newRight, Random random) {
      operator.hold(
          List.of(encode(left.changeTo(newLeft, random)), encode(right.changeTo(newRight, random))),
          0,
          state);
    }

    void changeTo(List<List<String>> newLeft, List<List<String>> newRight, Random random) {
      beginChangeTo(newLeft, newRight, random);
      while (backlogs > 0) {
        runEpoch(Collections.nCopies(2, new Batch(Batch.vectorsOf(TYPES), 0)));
      }
      TextRows expected = new TextRows(join.types());
      TextRows expectedFailures = new TextRows(List.of());
      nestedLoops(expected, expectedFailures);
      assertThat(output.counts()).as("%s", join).isEqualTo(expected.counts());
      assertThat(failed.counts()).isEqualTo(expectedFailures.counts());
    }

    private static Records encode(Batch batch) {
      CountedRows codec = new CountedRows(TYPES, SortKey.ascending(List.of(0)));
      BytesVector rows = codec.encodeRows(batch);
      BytesVector weights = codec.encodeWeights(batch);
      Records records = new Records();
      for (int row = 0; row < batch.size(); row++) {
        records.keys.addFrom(rows, row);
        records.values.addFrom(weights, row);
      }
      return records;
    }

    private void runEpoch(List<Batch> inputs) {
      scheduler.enter();
      operator.process(
          inputs.stream().map(Run::encode).toList(),
          true,
          0,
          state,
          batch -> {
            assertThat(batch.size()).isBetween(1, JoinOutput.BATCH_ROWS);
            output.add(batch);
          });
      scheduler.leave();
    }

    private void nestedLoops(TextRows rows, TextRows failures) {
      List<String> nulls = Arrays.asList(null, null);
      List<List<String>> rights = right.copies();
      Set<List<String>> matchedRights = new HashSet<>();
      for (List<String> l : left.copies()) {
        List<List<String>> partners = rights.stream().filter(r -> matches(l, r, failures)).toList();
        matchedRights.addAll(partners);
        if (join.kind() == JoinKind.SEMI || join.kind() == JoinKind.ANTI) {
          rows.add(l, partners.isEmpty() == (join.kind() == JoinKind.ANTI) ? 1 : 0);
        } else {
          partners.forEach(r -> rows.add(pair(l, r), 1));
          rows.add(pair(l, nulls), (partners.isEmpty() && join.kind() != JoinKind.INNER) ? 1 : 0);
        }
      }
      if (join.kind() == JoinKind.FULL) {
        rights.stream()
            .filter(r -> !matchedRights.contains(r))
            .forEach(r -> rows.add(pair(nulls, r), 1));
      }
    }

    private boolean matches(List<String> l, List<String> r, TextRows failures) {
      if (!Objects.equals(keyOf(l), keyOf(r)) || (keyOf(l) == null && !join.nullsMatch())) {
        return false;
      }
      if (join.condition() == null || l.get(1) == null || r.get(1) == null) {
        return join.condition() == null;
      }
      if (r.get(1).equals("0")) {
        failures.add(pair(l, r), 1);
        return false;
      }
      return Integer.parseInt(l.get(1)) / Integer.parseInt(r.get(1)) > 0;
    }
  }

  @ParameterizedTest
  @EnumSource
  void followsRandomChangesAndLeavesNoState(JoinKind kind) {
    for (int seed = 0; seed < 64; seed++) {
      Random random = new Random(seed);
      boolean leftUnique = (seed & 4) != 0;
      boolean rightUnique = (seed & 8) != 0;
      Run run = new Run(kind, (seed & 1) != 0, (seed & 2) != 0);
      for (int epoch = 0; epoch < 25; epoch++) {
        run.changeTo(
            mutate(run.left, leftUnique, random), mutate(run.right, rightUnique, random), random);
      }
      run.changeTo(List.of(), List.of(), random);
      assertThat(run.state.rowCount()).isZero();
    }
  }

  @ParameterizedTest
  @EnumSource
  void aKeyWithThousandsOfRowsIsJoinedInBoundedBatches(JoinKind kind) {
    Random random = new Random(1);
    List<List<String>> many =
        IntStream.range(0, 2 * JoinPage.CAPACITY).mapToObj(i -> List.of("7", "" + i)).toList();
    List<List<String>> few =
        List.of(List.of("7", "0"), List.of("7.0", "900"), List.of("7", "1500"));
    Run run = new Run(kind, false, true);
    run.changeTo(many, List.of(), random);
    run.changeTo(many, few, random);
    run.changeTo(few, few, random);
    run.changeTo(few, many, random);
    run.changeTo(List.of(), many, random);
    run.changeTo(List.of(), List.of(), random);
    assertThat(run.state.rowCount()).isZero();
  }

  @ParameterizedTest
  @EnumSource
  void aJoinThatIsHeldInTheMiddleOfABurstGoesOn(JoinKind kind) {
    Random random = new Random(1);
    List<List<String>> many =
        IntStream.range(0, 2400).mapToObj(i -> List.of("" + i % 3, "" + i)).toList();
    Run run = new Run(kind, false, true);
    for (int round = 0; round < 12; round++) {
      List<List<String>> few = many.stream().filter(_ -> random.nextInt(400) == 0).toList();
      List<List<String>> fewer = few.subList(0, few.size() / 2);
      List<List<String>> most = many.stream().filter(_ -> random.nextInt(400) > 0).toList();
      boolean fewOnLeft = round >= 6;
      run.changeTo(fewOnLeft ? List.of() : many, fewOnLeft ? many : List.of(), random);
      for (int epoch = round % 6; epoch >= 0; epoch--) {
        run.beginChangeTo(fewOnLeft ? few : many, fewOnLeft ? many : few, random);
      }
      assertThat(run.backlogs).isPositive();
      run.holdChangeTo(fewOnLeft ? fewer : many, fewOnLeft ? many : fewer, random);
      run.beginChangeTo(fewOnLeft ? fewer : most, fewOnLeft ? most : fewer, random);
      run.holdChangeTo(fewOnLeft ? few : most, fewOnLeft ? most : few, random);
      run.changeTo(fewOnLeft ? fewer : most, fewOnLeft ? most : fewer, random);
    }
    run.changeTo(List.of(), List.of(), random);
    assertThat(run.state.rowCount()).isZero();
  }

  @Test
  void thousandsOfUniqueKeysAreMatchedAcrossPages() {
    Random random = new Random(1);
    List<List<String>> rows =
        IntStream.range(0, JoinPage.CAPACITY + 50).mapToObj(i -> List.of("" + i, "1")).toList();
    Run run = new Run(JoinKind.FULL, false, false);
    run.changeTo(rows, List.of(), random);
    run.changeTo(rows, rows, random);
    run.changeTo(List.of(), rows, random);
  }

  private static List<List<String>> mutate(TextRows current, boolean unique, Random random) {
    List<List<String>> rows = current.copies();
    rows.removeIf(_ -> random.nextInt(4) == 0);
    for (int added = random.nextInt(5); added > 0; added--) {
      List<String> row =
          Arrays.asList(
              TextRows.pick(random, "1", "1.0", "2", "3", "4"),
              TextRows.pick(random, "0", "1", "2", "3"));
      rows.removeIf(old -> unique && Objects.equals(keyOf(old), keyOf(row)));
      rows.add(row);
    }
    return rows;
  }

  private static Double keyOf(List<String> row) {
    return row.getFirst() == null ? null : Double.valueOf(row.getFirst());
  }

  private static List<String> pair(List<String> left, List<String> right) {
    return Stream.concat(left.stream(), right.stream()).toList();
  }
}
