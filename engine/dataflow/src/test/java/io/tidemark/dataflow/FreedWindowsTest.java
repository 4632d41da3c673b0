package io.tidemark.dataflow;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import io.tidemark.dataflow.budget.EpochScheduler;
import io.tidemark.dataflow.budget.TurnBudget;
import io.tidemark.dataflow.bytes.CountedRows;
import io.tidemark.dataflow.compiler.ViewGraphs;
import io.tidemark.dataflow.exchange.Records;
import io.tidemark.dataflow.graph.OperatorNode;
import io.tidemark.dataflow.heap.HeapShard;
import io.tidemark.dataflow.pipeline.PipelineRunner;
import io.tidemark.dataflow.window.WindowOperator;
import io.tidemark.plan.catalog.Relation;
import io.tidemark.storage.KeyRange;
import io.tidemark.storage.TableId;
import io.tidemark.types.Batch;
import io.tidemark.types.BytesVector;
import io.tidemark.types.LongVector;
import io.tidemark.types.Timestamps;
import io.tidemark.types.Vector;
import io.tidemark.types.codec.RowCodec;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A window that frees rows by a watermark gives what one that keeps them gives. */
class FreedWindowsTest {
  private static final long SECOND = Timestamps.MICROS_PER_SECOND;
  private static final long HOUR = 3600 * SECOND;

  private final Random random = new Random(1);

  /** One view's operator on a shard of its own. */
  private static final class Window {
    private final HeapShard shard = new HeapShard();
    private final Map<ByteBuffer, Long> output = new HashMap<>();
    private final OperatorNode.Windowing node;
    private final WindowOperator operator;
    private final PipelineRunner input;
    private final EpochScheduler scheduler = new EpochScheduler(1 << 30);

    Window(String query, boolean frees) {
      Engine engine =
          new Engine(1, 1)
              .create(
                  "CREATE TABLE t (ts timestamptz, k int, x int); CREATE MATERIALIZED VIEW v AS "
                      + query);
      Relation.View view = (Relation.View) engine.relation("v");
      node =
          (OperatorNode.Windowing) new ViewGraphs(engine.catalog(), 1).of(view).nodes().getFirst();
      input = new PipelineRunner(node.edges().getFirst().pipeline());
      operator =
          new WindowOperator(
              node.window(),
              node.input().key(),
              node.limitsRise(),
              frees,
              node.tables(),
              new TurnBudget(scheduler, view.id()),
              (_, _, error) -> {
                throw error;
              });
    }

    /** Takes changes as a time, a key, a value and a weight. */
    void process(List<long[]> changes, long watermark) {
      Vector[] columns = new Vector[3];
      for (int column = 0; column < columns.length; column++) {
        LongVector values = new LongVector();
        for (long[] change : changes) {
          values.add(change[column]);
        }
        columns[column] = values;
      }
      long[] weights = changes.stream().mapToLong(change -> change[3]).toArray();
      Records records = new Records();
      if (!changes.isEmpty()) {
        Batch rows = input.run(new Batch(columns, changes.size(), weights));
        CountedRows codec = new CountedRows(node.input().types(), node.input().key());
        int[] all = IntStream.range(0, rows.size()).toArray();
        records.keys.gather(codec.encodeRows(rows), all, all.length);
        records.values.gather(codec.encodeWeights(rows), all, all.length);
      }
      assertThat(operator.process(records, false, watermark, shard, this::take)).isFalse();
    }

    private void take(Batch rows) {
      BytesVector encoded = new BytesVector();
      RowCodec.of(node.window().types()).encode(rows, encoded);
      for (int row = 0; row < rows.size(); row++) {
        output.merge(
            ByteBuffer.wrap(encoded.bytes(row)),
            rows.weight(row),
            (a, b) -> a + b == 0 ? null : a + b);
      }
    }

    int storedBytes() {
      return stored(node.table()).values.used;
    }

    Records stored(TableId table) {
      Records all = new Records();
      shard.scan(table, KeyRange.ALL, null, Integer.MAX_VALUE, all.keys, all.values);
      return all;
    }
  }

  @Test
  void withRandomCallsAndChanges() {
    for (int round = 0; round < 400; round++) {
      String query =
          "SELECT x, %s AS a, %s AS b FROM t WINDOW w AS (PARTITION BY k ORDER BY ts)"
              .formatted(call(), pick("0", call()));
      Window freeing = new Window(query, true);
      Window keeping = new Window(query, false);
      List<long[]> live = new ArrayList<>();
      long now = 0;
      for (int epoch = 0, busy = 1 << random.nextInt(1, 7); epoch < 40; epoch++) {
        now += HOUR * random.nextInt(random.nextInt(6) == 0 ? 400 : 4);
        List<long[]> changes = new ArrayList<>();
        for (int i = random.nextInt(busy); i > 0; i--) {
          live.add(
              new long[] {
                now + HOUR * random.nextInt(30), random.nextInt(2), random.nextInt(9), 1
              });
          changes.add(live.getLast());
        }
        long[] gone = live.size() < 3 ? null : live.remove(live.size() - 3);
        if (gone != null && gone[0] >= now) {
          changes.add(new long[] {gone[0], gone[1], gone[2], -1});
        }
        long watermark = random.nextInt(8) == 0 ? now - 50 * HOUR : now;
        assertThatCode(() -> freeing.process(changes, watermark))
            .as(query)
            .doesNotThrowAnyException();
        keeping.process(changes, watermark);
        assertThat(freeing.output.equals(keeping.output)).as(query).isTrue();
      }
    }
  }

  /** The first partitions are trees of three levels, and the last have a row now and then. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "count(*) OVER (w RANGE INTERVAL '20 seconds' PRECEDING)",
        "lag(x) OVER w",
        "sum(x) OVER w",
        "nth_value(x, 20) OVER w"
      })
  void withManyPartitionsOfAllSizes(String call) {
    String query = "SELECT x, %s FROM t WINDOW w AS (PARTITION BY k ORDER BY ts)".formatted(call);
    Window freeing = new Window(query, true);
    Window atOnce = new Window(query, false);
    List<long[]> all = new ArrayList<>();
    for (long now = 0; now < 100 * SECOND; now += SECOND) {
      List<long[]> changes = new ArrayList<>();
      for (int i = 0; i < 200; i++) {
        long key = (long) (2000 * Math.pow(random.nextDouble(), 4));
        changes.add(new long[] {now + random.nextInt(50) * SECOND / 10, key, random.nextInt(9), 1});
      }
      freeing.process(changes, now);
      all.addAll(changes);
    }
    atOnce.process(all, 0);
    assertThat(freeing.output.equals(atOnce.output)).isTrue();

    freeing.process(List.of(), HOUR);
    assertThat(freeing.stored(freeing.node.tables().visits()).size()).as("the header").isOne();
    if (call.contains("RANGE")) {
      assertThat(freeing.storedBytes()).as("no visit was lost").isZero();
    }
  }

  @Test
  void partitionsOfOneTurnShareTheirVisits() {
    Window window =
        new Window(
            "SELECT count(*) OVER (PARTITION BY k ORDER BY ts RANGE INTERVAL '1 minute' PRECEDING) FROM t",
            true);
    window.process(LongStream.range(0, 1000).mapToObj(i -> new long[] {i, i, 0, 1}).toList(), 0);
    assertThat(window.stored(window.node.tables().visits()).size()).isLessThan(10);
    window.process(List.of(), HOUR);
    assertThat(window.storedBytes()).isZero();
  }

  private String call() {
    boolean isRange = random.nextBoolean();
    int first = random.nextInt(4);
    String frame =
        "%s BETWEEN %s AND %s"
            .formatted(
                isRange ? "RANGE" : "ROWS",
                bound(first, isRange),
                bound(
                    random.nextInt(10) == 0 ? 4 : random.nextInt(Math.max(1, first), 4), isRange));
    return switch (random.nextInt(4)) {
      case 0 ->
          pick(
                  "row_number()",
                  "rank()",
                  "dense_rank()",
                  "ntile(2)",
                  "lag(x)",
                  "lag(x, 20)",
                  "lead(x, 2)")
              + " OVER w";
      case 1 ->
          "%s OVER (w %s)"
              .formatted(pick("first_value(x)", "last_value(x)", "nth_value(x, 20)"), frame);
      default ->
          "%s OVER (w %s EXCLUDE %s)"
              .formatted(
                  pick("count(*)", "sum(x)", "max(x)"),
                  frame,
                  pick("NO OTHERS", "NO OTHERS", "CURRENT ROW", "GROUP", "TIES"));
    };
  }

  private String bound(int side, boolean isRange) {
    String offset =
        isRange
            ? "INTERVAL '%s'".formatted(pick("0", "3 hours", "2 days", "1 month"))
            : pick("0", "1", "3", "40");
    return (side == 0 || side == 4 ? "UNBOUNDED" : side == 2 ? "CURRENT" : offset)
        + (side < 2 ? " PRECEDING" : side == 2 ? " ROW" : " FOLLOWING");
  }

  private String pick(String... choices) {
    return choices[random.nextInt(choices.length)];
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          max(x) OVER (w RANGE INTERVAL '5 hours' PRECEDING) | 0
          sum(x) OVER (w RANGE BETWEEN CURRENT ROW AND INTERVAL '5 hours' FOLLOWING) | 0
          lag(x) OVER w | 50
          lead(x) OVER w | 50
          sum(x) OVER w | 50
          first_value(x) OVER w | 100
          max(x) OVER (w ROWS 3 PRECEDING) | 150
          """)
  void stateStopsGrowingAndAQuietKeyKeepsLittle(String call, int bytesPerKey) {
    Window window =
        new Window(
            "SELECT %s FROM t WINDOW w AS (PARTITION BY k ORDER BY ts)".formatted(call), true);
    int early = 0;
    for (long hour = 0; hour < 200; hour++) {
      long now = hour * HOUR;
      window.process(
          LongStream.range(0, 200).mapToObj(i -> new long[] {now + i, i % 10, i, 1}).toList(), now);
      early = hour == 20 ? window.storedBytes() : early;
    }
    assertThat(window.storedBytes()).isLessThan(early * 5 / 4);
    window.process(List.of(), 300 * HOUR);
    assertThat(window.storedBytes()).isLessThanOrEqualTo(10 * bytesPerKey);
    assertThat(window.output.values().stream().mapToLong(Long::longValue).sum()).isEqualTo(40_000);
  }
}
