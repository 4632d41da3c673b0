package io.tidemark.dataflow;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.plan.Rel;
import io.tidemark.plan.catalog.Relation;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SharedRankingsTest {
  private final Engine engine =
      new Engine(3, 1)
          .create(Sql.source("events", "g bigint, a bigint, b bigint"))
          .create("CREATE TABLE copy (g bigint, a bigint, b bigint)")
          .create("CREATE TABLE bag (g bigint, a bigint, b bigint)");

  /** Each case is the rankings p and q, and what is asked of them. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "rank() OVER (ORDER BY a DESC)|dense_rank() OVER (ORDER BY a DESC)|WHERE p <= 5 AND q <= 2",
        "rank() OVER (ORDER BY a DESC)|dense_rank() OVER (ORDER BY a DESC)|WHERE p <= 5",
        "rank() OVER (ORDER BY a DESC)|dense_rank() OVER (ORDER BY a DESC)|WHERE q = 2",
        "rank() OVER (PARTITION BY g ORDER BY a)|row_number() OVER (PARTITION BY g ORDER BY a, b)|WHERE p < 3 AND g > 0",
        "rank() OVER (PARTITION BY g ORDER BY a)|row_number() OVER (PARTITION BY g ORDER BY a, b)|WHERE q < 4",
        "rank() OVER (ORDER BY a + b)|rank() OVER (PARTITION BY g ORDER BY a + b)|WHERE p <= 6 AND g <> 1",
        "rank() OVER (ORDER BY a)|rank() OVER (ORDER BY b)|WHERE q <= 3",
        "rank() OVER (ORDER BY a)|dense_rank() OVER (ORDER BY -b)|WHERE p <= 9 AND q <= 3",
        "row_number() OVER (ORDER BY a, b, g)|rank() OVER (PARTITION BY g ORDER BY b)|WHERE p <= 9 AND q <= 5",
        "rank() OVER (ORDER BY a)|dense_rank() OVER (ORDER BY a)|ORDER BY a, b, g LIMIT 7 OFFSET 2",
        "dense_rank() OVER (ORDER BY a)|rank() OVER (ORDER BY a)|ORDER BY q, b, g LIMIT 7"
      })
  void aViewEqualsTheQueryThatRanksAllRows(String parts) {
    String query = queryOf(parts);
    List<String> inputs = List.of("events", "bag");
    for (String input : inputs) {
      engine.create(
          "CREATE MATERIALIZED VIEW of_%s AS %s".formatted(input, query.formatted(input)));
    }
    Random random = new Random(parts.hashCode());
    for (int epoch = 0; epoch < 25; epoch++) {
      for (int row = 0; row < 3; row++) {
        String values = value(3, random) + "," + value(9, random) + "," + value(5, random);
        engine.insert("events", values).insert("copy", values).insert("bag", values);
      }
      engine.commit();
      Relation bag = engine.relation("bag");
      engine.change(bag, List.of(engine.contents(bag.id()).get(random.nextInt(3))), -1).commit();
      for (String input : inputs) {
        Rel plain = Sql.plan(engine.catalog(), query.formatted(input.replace("events", "copy")));
        assertThat(Rows.print(engine.rows((Relation.View) engine.relation("of_" + input))))
            .isEqualTo(Rows.print(new NaiveRel(engine).rows(plain)));
      }
    }
  }

  private static String queryOf(String parts) {
    return "SELECT * FROM (SELECT *, %s AS p, %s AS q FROM %%s) ranked %s"
        .formatted((Object[]) parts.split("\\|"));
  }

  private static String value(int bound, Random random) {
    return random.nextInt(10) == 0 ? "NULL" : Integer.toString(random.nextInt(bound));
  }
}
