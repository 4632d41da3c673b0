package io.tidemark.systemtests.limits;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.testkit.KafkaBroker;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.stream.LongStream;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.serialization.StringSerializer;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Throws large values, skew, ties and mass expiry at views on small nodes. */
@Timeout(900)
class CostlyInputTest extends SmallClusterTest {
  private static final long FIRST_SEED = Long.getLong("firstSeed", 1);
  private static final int SEEDS = Integer.getInteger("seeds", 3);

  /** Too large, too busy, suspended, still working off a burst, and out of range. */
  private static final Set<String> CLEAR_ERRORS =
      Set.of("54000", "53000", "55000", "57P03", "22003");

  private static final List<String> VIEWS =
      List.of(
          "SELECT id, repeat('*', n) AS bar FROM t",
          "SELECT lpad(k::text, n, 'ab') AS label, count(*) FROM t GROUP BY 1",
          "SELECT k, max(note), min(replace(note, 'a', pattern)) FROM t GROUP BY k",
          "SELECT k, count(DISTINCT note), sum(price * price) FROM t GROUP BY k",
          "SELECT id FROM t WHERE note LIKE pattern",
          "SELECT k, count(*) FROM t WHERE note ~ pattern GROUP BY k",
          "SELECT id, power(price, n) FROM t",
          "SELECT id, note FROM t WHERE until > now()",
          "SELECT k, count(*) FROM t WHERE until > now() GROUP BY k",
          "SELECT id FROM (SELECT id, rank() OVER (ORDER BY k DESC) AS r FROM t) ranked WHERE r = 1",
          "SELECT id, note FROM t ORDER BY n DESC, id LIMIT 1000000",
          "SELECT DISTINCT ON (k) k, note FROM t ORDER BY k, id",
          "SELECT a.k, count(*) FROM t a JOIN t b USING (k) JOIN t c USING (k) JOIN t d USING (k) JOIN t e USING (k) GROUP BY 1",
          "SELECT a.id, b.note FROM t a JOIN t b ON a.k = b.id",
          "SELECT id FROM t WHERE n > (SELECT avg(n) FROM t)",
          "SELECT k + hop AS w, count(*) FROM t CROSS JOIN generate_series(0, 287) AS hop GROUP BY 1");

  static LongStream seeds() {
    return LongStream.range(FIRST_SEED, FIRST_SEED + SEEDS);
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void noRowsKillANodeOrStallOtherViews(long seed) throws Exception {
    Random random = new Random(seed);
    List<String> steps = new ArrayList<>();
    small.run("DROP TABLE IF EXISTS t CASCADE");
    small.run(
        "CREATE TABLE t (id int PRIMARY KEY, k int, n int, price numeric, note text, pattern text, until timestamptz)");
    List<String> views = new ArrayList<>();
    int rows = 0;
    for (int step = 0; step < 7; step++) {
      if (step < 2 || step == 5) {
        String create =
            "CREATE MATERIALIZED VIEW v%d WITH (on_error = '%s') AS %s"
                .formatted(
                    step, oneOf(random, "fail", "skip"), VIEWS.get(random.nextInt(VIEWS.size())));
        if (attempt(create, seed, steps)) {
          views.add("v" + step);
        }
      } else {
        int count = oneOf(random, 5, 200, 5000, 40_000);
        attempt(insert(random, rows, count), seed, steps);
        rows += count;
      }
    }
    attempt("UPDATE t SET k = k + 1 WHERE id % 7 = 0", seed, steps);
    deleteAll(0, rows, seed, steps);
    for (String view : views) {
      assertEmptyOrStopped(view, steps);
    }
    small.run("DROP TABLE t CASCADE");
  }

  @Test
  void costlyEventsFailAsRowsOrAreRejected(@TempDir Path brokerDir) throws Exception {
    try (KafkaBroker kafka = KafkaBroker.start(brokerDir);
        KafkaProducer<String, String> producer =
            new KafkaProducer<>(
                Map.of("bootstrap.servers", kafka.address()),
                new StringSerializer(),
                new StringSerializer())) {
      kafka.createTopic("reviews", 1);
      small.run(
          """
          CREATE SOURCE reviews (stars int, price numeric(12, 2), tip numeric, note text, pattern text)
          WITH (connector = 'kafka', topic = 'reviews', brokers = '%s', format = 'json')\
          """
              .formatted(kafka.address()));
      small.run(
          "CREATE MATERIALIZED VIEW bars WITH (on_error = 'skip') AS SELECT repeat('*', stars) AS bar FROM reviews");
      small.run(
          "CREATE MATERIALIZED VIEW sums AS SELECT sum(price) AS price, sum(tip) AS tip FROM reviews");
      small.run(
          "CREATE MATERIALIZED VIEW hits AS SELECT count(*) FROM reviews WHERE note LIKE pattern");
      List<String> events = new ArrayList<>(Collections.nCopies(5, "{\"stars\":15000000}"));
      events.addAll(Collections.nCopies(5000, "{\"price\":9e131000}"));
      events.addAll(Collections.nCopies(5000, "{\"tip\":9e131000}"));
      events.addAll(Collections.nCopies(10_000, "{\"stars\":8000}"));
      events.add(
          "{\"note\":\"%s\",\"pattern\":\"%%%sb\"}"
              .formatted("a".repeat(500_000), "a".repeat(200_000)));
      events.add("{\"stars\":3,\"price\":1.5,\"tip\":2e1}");
      events.forEach(event -> {
        var _ = producer.send(new ProducerRecord<>("reviews", event));
      });
      small.run("SELECT wait_for_offset('reviews', 0, %d)".formatted(events.size() - 1));

      assertThat(small.run("SELECT price + tip FROM sums")).isEqualTo("21.50");
      assertThat(small.run("SELECT count(*) FROM tidemark.rejected_events")).isEqualTo("10000");
      assertThat(
              small.run(
                  "SELECT count(*) FROM tidemark.skipped_rows WHERE sqlstate = '54000' AND view = 'bars'"))
          .isEqualTo("5");
      small.assertFails("SELECT * FROM hits", "54000", "take too long to match");
      small.run("DROP SOURCE reviews CASCADE");
    }
  }

  private static String insert(Random random, int first, int count) {
    int noteLength = oneOf(random, 10, 10, 1000, 500_000);
    return "INSERT INTO t SELECT %d + i, %s, %s, %s, repeat('a', %d) || i, %s, now() + INTERVAL '%s' FROM generate_series(1, %d) i"
        .formatted(
            first,
            oneOf(random, "1", "i % 3", "i", "CASE WHEN i % 10 = 0 THEN i ELSE 1 END"),
            oneOf(random, "i % 5", "8000", "15000000"),
            oneOf(random, "i * 0.01", "1e1900", "CASE WHEN i < 5 THEN 9e131000 ELSE 1 END"),
            noteLength,
            oneOf(
                random,
                "'a%'",
                "'%' || repeat('a', " + noteLength / 2 + ") || 'b'",
                "repeat('a?', 100) || 'b'"),
            oneOf(random, "1 s", "3 s", "1 day"),
            count);
  }

  /** Deletes in smaller and smaller parts, as the error for a large transaction asks. */
  private static void deleteAll(int after, int last, long seed, List<String> steps)
      throws Exception {
    if (!attempt("DELETE FROM t WHERE id > %d AND id <= %d".formatted(after, last), seed, steps)) {
      assertThat(last - after).as("%s", steps).isGreaterThan(1);
      deleteAll(after, (after + last) / 2, seed, steps);
      deleteAll((after + last) / 2, last, seed, steps);
    }
  }

  /** Each row must have been taken back just as it was counted, whether it failed or not. */
  private static void assertEmptyOrStopped(String view, List<String> steps)
      throws InterruptedException {
    while (true) {
      try {
        assertThat(small.run("SELECT count(*) FROM " + view)).as("%s", steps).isEqualTo("0");
        return;
      } catch (SQLException e) {
        if (!e.getSQLState().equals("57P03")) {
          assertThat(e.getMessage()).as("%s", steps).containsAnyOf("is suspended", "has stopped");
          return;
        }
        Thread.sleep(100);
      }
    }
  }

  /** Runs a statement, and returns false if it failed with an error that a user can act on. */
  private static boolean attempt(String statement, long seed, List<String> steps) throws Exception {
    steps.add(statement);
    String state = "ok";
    try {
      small.run(statement);
    } catch (SQLException e) {
      state = e.getSQLState();
      assertThat(state).as("%s after %s", e.getMessage(), steps).isIn(CLEAR_ERRORS);
    }
    small.assertNotStalled("seed %d, %s: %s".formatted(seed, state, statement));
    return state.equals("ok");
  }

  @SafeVarargs
  private static <T> T oneOf(Random random, T... choices) {
    return choices[random.nextInt(choices.length)];
  }
}
