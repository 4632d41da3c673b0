package io.tidemark.dataflow;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.plan.catalog.Relation;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Rankings that find their losers in the aggregate below them. */
class RankedGroupsTest {
  private final Engine engine =
      new Engine(3, 1)
          .create(Sql.source("events", "shop text, item bigint, amount bigint"))
          .create("CREATE TABLE bag (shop text, item bigint, amount bigint)");

  private void view(String name, String input, String ranking) {
    String[] parts = ranking.split("\\|", -1);
    engine.create(
        """
        CREATE MATERIALIZED VIEW %s AS SELECT * FROM (
          SELECT *, %s() OVER (PARTITION BY shop ORDER BY total DESC%s) AS place
          FROM (SELECT item, shop, sum(amount) AS total FROM %s GROUP BY item, shop %s) sums) ranked
        WHERE place <= %s\
        """
            .formatted(
                name,
                parts[0],
                parts[0].equals("rank") ? "" : ", item",
                input,
                parts[2],
                parts[1]));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "rank|1|",
        "rank|3|HAVING count(*) <> 3",
        "row_number|3|HAVING count(*) <> 3",
        "row_number|55|"
      })
  void leadersRiseAndFall(String ranking) {
    Random random = new Random(ranking.hashCode());
    List<String> inBag = new ArrayList<>();
    List<String> views = new ArrayList<>();
    for (int epoch = 0; epoch < 40; epoch++) {
      if (epoch % 20 == 0) {
        for (String input : List.of("events", "bag")) {
          views.add(input + epoch);
          view(views.getLast(), input, ranking);
        }
      }
      // The first items gain for a while, and then lose it all at once.
      for (int item = 0; item < 90; item++) {
        long amount = epoch % 6 == 5 ? -60 : random.nextInt(20);
        add(inBag, "a," + item + "," + amount);
        add(
            inBag,
            (item % 2 == 0 ? "a," : "NULL,") + random.nextInt(300) + "," + random.nextInt(-2, 4));
      }
      engine.commit();
      for (int left = epoch % 13 == 12 ? inBag.size() : 60; left > 0; left--) {
        engine.delete("bag", inBag.remove(random.nextInt(inBag.size())));
      }
      engine.commit();
      for (String name : views) {
        Relation.View view = (Relation.View) engine.relation(name);
        assertThat(Rows.print(engine.rows(view)))
            .isEqualTo(Rows.print(new NaiveRel(engine).rows(view.plan())));
      }
    }
  }

  private void add(List<String> inBag, String row) {
    engine.insert("events", row).insert("bag", row);
    inBag.add(row);
  }

  @ParameterizedTest
  @ValueSource(strings = {"rank|3|", "row_number|3|"})
  void losersAreStoredOnlyAsGroups(String ranking) {
    view("v", "events", ranking);
    engine.commit();
    engine.insert(
        "events",
        IntStream.range(0, 2000).mapToObj(i -> "a,%d,%<d".formatted(i)).toArray(String[]::new));
    assertThat(engine.commit().storedRows()).isLessThan(2030);
    assertThat(engine.read("v")).containsExactly("1997,a,1997,3", "1998,a,1998,2", "1999,a,1999,1");
  }
}
