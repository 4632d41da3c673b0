package io.tidemark.dataflow;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.dataflow.compiler.StoredLayouts;
import io.tidemark.dataflow.compiler.ViewGraphs;
import io.tidemark.dataflow.graph.GraphCodec;
import io.tidemark.dataflow.graph.OperatorTag;
import io.tidemark.dataflow.graph.Optimization;
import io.tidemark.dataflow.graph.PhysicalGraph;
import io.tidemark.plan.catalog.Catalog;
import io.tidemark.plan.catalog.Defect;
import io.tidemark.plan.catalog.Relation;
import io.tidemark.runtime.codec.Codec;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** A view runs as it was compiled, whatever the compiler would choose by now. */
class StoredGraphTest {
  private final Engine engine = start();

  private static Engine start() {
    return start(12);
  }

  private static Engine start(int shards) {
    return new Engine(shards, 1)
        .create(Sql.source("e", "k int, q int, at timestamptz, WATERMARK FOR at AS at"))
        .create("CREATE TABLE t (k int PRIMARY KEY, g int)");
  }

  /** A slice is narrow only beside as many other slices as there are bands. */
  private static Engine startFor(Optimization optimization) {
    return optimization != Optimization.NARROW_SLICES
        ? start()
        : start(32)
            .create("CREATE MATERIALIZED VIEW a AS SELECT k FROM e WHERE k = 2")
            .create("CREATE MATERIALIZED VIEW b AS SELECT q FROM e WHERE k = 3")
            .publish();
  }

  private static String queryFor(Optimization optimization) {
    return switch (optimization) {
      case EAGER_AGGREGATION -> "SELECT g, sum(q) FROM e JOIN t USING (k) GROUP BY g";
      case WIDENED_UNIQUE_KEYS -> "SELECT g, sum(q) FROM e JOIN t ON e.k::bigint = t.k GROUP BY g";
      case MOVING_BOUNDS -> "SELECT k, q FROM e WHERE q > (SELECT avg(g) FROM t)";
      case WIDE_CROSS_JOINS ->
          "SELECT sum(q * n) FROM e, (VALUES %s) c (n)"
              .formatted(
                  IntStream.range(0, 300)
                      .mapToObj(n -> "(" + n + ")")
                      .collect(Collectors.joining(",")));
      case INTERVAL_JOINS ->
          "SELECT count(*) FROM e a JOIN e b ON a.k = b.k AND b.at BETWEEN a.at AND a.at + INTERVAL '1 hour'";
      case SHARED_JOIN_SIDES ->
          "SELECT g, n FROM t JOIN (SELECT k, count(*) n FROM e GROUP BY k) c USING (k)";
      case RANKED_GROUPS ->
          "SELECT * FROM (SELECT k, at, row_number() OVER (PARTITION BY k ORDER BY sum(q), at) r FROM e GROUP BY k, at) s WHERE r <= 2";
      case IDENTIFYING_COLUMNS ->
          "SELECT * FROM t FULL JOIN (SELECT k, count(*) FROM e GROUP BY k) c USING (k)";
      case NARROW_SLICES -> "SELECT q, count(*) FROM e WHERE k = 1 GROUP BY q";
      case LISTED_CONSTANTS ->
          "SELECT n, sum(q) FROM generate_series(0, 99) n LEFT JOIN e ON k = n GROUP BY n";
      case LOGGED_WINDOWS -> "SELECT k, lag(q) OVER (PARTITION BY k ORDER BY at) FROM e";
      case SORTED_RUNS -> throw new AssertionError("only indexes have them");
      case SERVED_ROWS -> throw new AssertionError("it shapes only replacements");
      case LASTING_EXTREMES -> "SELECT max(n) FROM (SELECT k, count(*) n FROM e GROUP BY k) s";
      case BANDS -> "SELECT k, q, count(*) FROM e GROUP BY k, q";
      case HASHED_EXTREMES -> "SELECT max(n) FROM (SELECT k, -sum(q) n FROM e GROUP BY k) s";
    };
  }

  private static Relation.View viewIn(Engine engine) {
    return (Relation.View) engine.relation("v");
  }

  private static PhysicalGraph graphIn(Engine engine) {
    return new ViewGraphs(engine.catalog()).physical(viewIn(engine));
  }

  private static List<String> change(Engine engine, int round) {
    for (int k = 0; k < 6; k++) {
      engine.insert("e", "%d,%d,2030-01-01 00:0%d:00+00".formatted(k % 4, k + round % 2, round));
      if (round > 0) {
        engine.delete("t", k + "," + (k + round - 1) % 3);
      }
      engine.insert("t", k + "," + (k + round) % 3);
    }
    return engine.catchUp().read("v");
  }

  @ParameterizedTest
  @EnumSource(
      value = Optimization.class,
      mode = EnumSource.Mode.EXCLUDE,
      names = {"SORTED_RUNS", "SERVED_ROWS"})
  void aViewGoesOnAndKeepsItsStateWhenTheCompilerLearnsAnOptimization(Optimization learnt) {
    String view =
        learnt == Optimization.LOGGED_WINDOWS
            ? "MATERIALIZED VIEW v WITH (late_events = 'skip') AS "
            : "MATERIALIZED VIEW v AS ";
    String query = queryFor(learnt);
    Engine engine = startFor(learnt);
    Engine today = startFor(learnt).create("CREATE " + view + query);
    engine
        .compileWith(Optimization.ALL.stream().filter(each -> each != learnt).toList())
        .create("CREATE " + view + query);
    PhysicalGraph stored = graphIn(engine);
    assertThat(stored.nodes()).isNotEqualTo(graphIn(today).nodes());
    assertThat(change(engine, 0)).isNotEmpty().isEqualTo(change(today, 0));

    engine
        .compileWith(Optimization.ALL)
        .adopt(Codec.decode(Codec.encode(engine.catalog()), Catalog.class))
        .restart();

    assertThat(graphIn(engine)).isEqualTo(stored);
    assertThat(change(engine, 1)).isEqualTo(change(today, 1));

    String wider = "CREATE OR REPLACE %sSELECT *, 1 AS one FROM (%s) q".formatted(view, query);
    assertThat(viewIn(engine.replace(wider).publish()).backfills())
        .doesNotContain(engine.relation("e").id());
    assertThat(change(engine, 2)).isEqualTo(change(today.replace(wider).publish(), 2));
  }

  @Test
  void anIndexThatIsNotInRunsGoesOnBesideOneThatIs() {
    engine
        .create("CREATE MATERIALIZED VIEW v AS SELECT k, sum(q) s FROM e GROUP BY k")
        .compileWith(
            Optimization.ALL.stream().filter(each -> each != Optimization.SORTED_RUNS).toList())
        .create("CREATE INDEX by_rows ON v (s DESC)");
    assertThat(change(engine, 0)).isNotEmpty();
    engine
        .compileWith(Optimization.ALL)
        .create("CREATE INDEX in_runs ON v (s DESC)")
        .adopt(Codec.decode(Codec.encode(engine.catalog()), Catalog.class))
        .restart();

    assertThat(change(engine, 1))
        .isEqualTo(engine.read("by_rows"))
        .isEqualTo(engine.read("in_runs"));
    assertThat(List.of("by_rows", "in_runs"))
        .map(
            name -> StoredLayouts.of(engine.catalog(), engine.relation(name).id()).table().inRuns())
        .containsExactly(false, true);
  }

  @Test
  void aKeptOperatorKeepsItsIdAndANewOneTakesNoOldOne() {
    String counts = "(SELECT k, count(*) n FROM e GROUP BY k) c";
    engine.create("CREATE MATERIALIZED VIEW v AS SELECT max(n) FROM " + counts).commit();
    engine
        .replace("CREATE OR REPLACE MATERIALIZED VIEW v AS SELECT min(n) FROM " + counts)
        .publish();
    assertThat(graphIn(engine).operators())
        .extracting(each -> each.tag().id())
        .containsExactly(1, 3);
  }

  @Test
  void stateOfALaterVersionIsRefused() {
    PhysicalGraph graph =
        graphIn(engine.create("CREATE MATERIALIZED VIEW v AS SELECT count(*) FROM e"));
    PhysicalGraph.Operator only = graph.operators().getFirst();
    PhysicalGraph later =
        new PhysicalGraph(
            List.of(
                new PhysicalGraph.Operator(
                    new OperatorTag(1, 99), only.node(), only.tables(), null)),
            graph.output(),
            graph.traits(),
            graph.optimizations());
    assertThatThrownBy(
            () -> engine.adopt(engine.catalog().updating(GraphCodec.store(viewIn(engine), later))))
        .hasMessageContaining("state of version 99 in operator 1");
  }

  @Test
  void aReplacementBuildsAnOperatorWithADefectAgainAndKeepsThoseBelow() {
    String create =
        "CREATE OR REPLACE MATERIALIZED VIEW v AS SELECT max(n) FROM (SELECT k, count(*) n FROM e GROUP BY k) c";
    assertThat(change(engine.create(create), 0)).containsExactly("2");
    engine.adopt(
        engine
            .catalog()
            .updating(viewIn(engine).withDefects(List.of(new Defect("of a test", 2, null)))));

    engine.replace(create).publish();

    assertThat(viewIn(engine).defects()).isEmpty();
    assertThat(graphIn(engine).operators())
        .extracting(each -> each.tag().id())
        .containsExactly(1, 3);
    assertThat(change(engine, 1)).containsExactly("4");
  }
}
