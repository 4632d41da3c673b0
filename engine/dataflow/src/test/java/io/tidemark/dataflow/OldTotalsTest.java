package io.tidemark.dataflow;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.dataflow.compiler.StoredLayouts;
import io.tidemark.dataflow.compiler.ViewGraphs;
import io.tidemark.dataflow.exchange.Records;
import io.tidemark.dataflow.graph.OperatorNode;
import io.tidemark.plan.catalog.Catalog;
import io.tidemark.plan.catalog.Defect;
import io.tidemark.plan.catalog.Relation;
import io.tidemark.plan.state.Evidence;
import io.tidemark.storage.KeyRange;
import io.tidemark.storage.TableId;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The first epoch after an upgrade compares suspected aggregates with their input. */
class OldTotalsTest {
  private final Engine engine =
      new Engine(5, 1)
          .create("CREATE TABLE t (id int PRIMARY KEY, k int, s text, n numeric)")
          .create("CREATE TABLE u (k int PRIMARY KEY, name text)");

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT s, sum(n) AS a, count(n), sum(id) FILTER (WHERE n > 2), max(n) FROM t GROUP BY s",
        "SELECT s, sum(n::float8 / 3) FROM t GROUP BY s",
        "SELECT name, sum(id::real / 7::real) FROM t JOIN u USING (k) GROUP BY name",
        "SELECT s, sum(CASE k WHEN 1 THEN 'NaN' WHEN 2 THEN '-0' ELSE id * 1e-310::float8 END) FROM t GROUP BY s",
        "SELECT name, sum(n), count(DISTINCT s) FROM t JOIN u USING (k) GROUP BY name",
        "SELECT name, n, sum(id) FROM t LEFT JOIN u ON t.k = u.k AND id > u.k GROUP BY name, n",
        "SELECT s, sum(id) AS a, sum(u.k), count(name) FROM u FULL JOIN t ON t.k = u.k AND id > 9 GROUP BY s",
        "SELECT name, sum(id), count(u.k) FROM t FULL JOIN u ON t.k = u.k + 2 GROUP BY name",
        "SELECT a.s, sum(b.id) FROM t a FULL JOIN t b ON a.id = b.id + 10 AND a.k = b.k GROUP BY a.s",
        "SELECT s, sum(id) FROM t WHERE EXISTS (SELECT FROM u WHERE u.k = t.k) GROUP BY s",
        "SELECT s, sum(id) FROM t WHERE NOT EXISTS (SELECT FROM u WHERE u.k = t.k) GROUP BY s",
        "SELECT s, sum(k) FROM (SELECT s, k FROM t UNION ALL SELECT name, k FROM u) a GROUP BY s"
      })
  void onlyTotalsThatDifferFromTheInputAreMarked(String query) {
    fill(query);
    assertThat(marks(engine)).isEmpty();

    // The groups of one shard miss a change.
    TableId groups = StoredLayouts.of(engine.catalog(), engine.relation("v").id()).table();
    Records old = new Records();
    int shard = 0;
    while (engine.shard(shard).scan(groups, KeyRange.ALL, null, 1000, old.keys, old.values) == 0) {
      shard++;
    }
    insertFrom(1000).commit();
    engine.shard(shard).put(groups, old.keys, old.values);

    assertThat(marks(engine)).isNotEmpty();
  }

  @Test
  void aSumOfWhichOneShardCannotTellIsNotMarked() {
    fill("SELECT s, sum(n) AS a, sum(100 / k) FROM t WHERE k > 0 OR id < 0 GROUP BY s");
    assertThat(marks(engine.insert("t", "-1,1,a,NaN").commit())).isEmpty();
    assertThat(marks(engine.delete("t", "-1,1,a,NaN").insert("t", "-2,0,a,1").commit())).isEmpty();
  }

  private void fill(String query) {
    engine.create("CREATE MATERIALIZED VIEW v AS " + query).insert("u", "1,x", "2,y", "3,NULL");
    insertFrom(0).commit();
  }

  private Engine insertFrom(int first) {
    return engine.insert(
        "t",
        IntStream.range(first, first + 700)
            .mapToObj(id ->
                "%d,%s,s%d,%s"
                    .formatted(
                        id,
                        id % 11 == 0 ? "NULL" : id % 5,
                        id % 7,
                        List.of("1.50", "1.5", "NULL", "-3", "1e30", "2.125").get(id % 6)))
            .toArray(String[]::new));
  }

  /** Suspects every aggregate, and returns the defects that the next epoch confirms. */
  static List<Defect> marks(Engine engine) {
    Catalog before = engine.catalog();
    Evidence wanted = new Evidence(Evidence.Kind.OTHER_TOTALS, engine.lastEpoch() + 1, 0);
    Catalog suspected =
        before.rewriting(relation -> {
          if (!(relation instanceof Relation.View view) || view.graph() == null) {
            return relation;
          }
          List<OperatorNode> nodes = new ViewGraphs(before).of(view).nodes();
          return view.withDefects(
              IntStream.rangeClosed(1, nodes.size())
                  .filter(at ->
                      nodes.get(at - 1) instanceof OperatorNode.Grouping node
                          && node.panes() == null)
                  .mapToObj(at -> new Defect("its totals differ", at, null, false, wanted))
                  .toList());
        });
    engine.adopt(suspected).step();
    Catalog settled = Defect.settleAll(engine.countedErrors(), suspected);
    engine.adopt(before).step();
    return settled.views().flatMap(view -> view.defects().stream()).toList();
  }
}
