package io.tidemark.systemtests.limits;

import static io.tidemark.systemtests.limits.CostlyRows.oneOf;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.testkit.KafkaBroker;
import java.io.OutputStreamWriter;
import java.io.Writer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.Future;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.clients.producer.RecordMetadata;
import org.apache.kafka.common.serialization.StringSerializer;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.postgresql.PGConnection;
import org.postgresql.copy.PGCopyOutputStream;

/**
 * Throws large values, skew, ties and mass expiry at views on small nodes. The seeds take turns to
 * send them to a table, as events and as upserts.
 */
@Timeout(900)
@Tag("timed")
class CostlyInputTest extends SmallClusterTest {
  private static final long FIRST_SEED = Long.getLong("firstSeed", 1);
  private static final int SEEDS = Integer.getInteger("seeds", 3);
  private static final int ROWS = Integer.getInteger("rows", 40_000);
  private static final int PARTITIONS = 3;

  /** A row that costs too much, and one that is out of range. */
  private static final Set<String> ROW_ERRORS = Set.of("54000", "22003");

  /** Says that a join has more than 2⁶³ rows, which no slowing down can help. */
  private static final String OVERFLOW = "a count of its rows is out of range";

  /** Each of these has to do a great deal at once, and fails for no row. */
  private static final List<String> BURSTING =
      List.of(
          "SELECT id FROM (SELECT id, rank() OVER (ORDER BY k DESC) AS r FROM t) ranked WHERE r = 1",
          "SELECT id, note FROM t WHERE until > now()",
          "SELECT id FROM (SELECT id, rank() OVER (ORDER BY until) AS r FROM t) ranked WHERE r = 1",
          "SELECT k, count(*) FROM t WHERE until > now() GROUP BY k",
          "SELECT id, note FROM t ORDER BY n DESC, id LIMIT 1000000",
          "SELECT DISTINCT ON (k) k, note FROM t ORDER BY k, id",
          "SELECT id FROM t WHERE n > (SELECT avg(n) FROM t)");

  private static final List<String> COSTLY =
      List.of(
          "SELECT id, repeat('*', n) AS bar FROM t",
          "SELECT lpad(k::text, n, 'ab') AS label, count(*) FROM t GROUP BY 1",
          "SELECT k, max(note), min(replace(note, 'a', pattern)) FROM t GROUP BY k",
          "SELECT k, count(DISTINCT note), sum(price * price) FROM t GROUP BY k",
          "SELECT id FROM t WHERE note LIKE pattern",
          "SELECT k, count(*) FROM t WHERE note ~ pattern GROUP BY k",
          "SELECT id, power(price, n) FROM t",
          "SELECT id, repeat('*', max(n)) AS bar FROM t GROUP BY id",
          "SELECT id % 500 AS g, max(note), min(pattern) FROM t GROUP BY 1",
          "SELECT a.id, repeat('*', a.n) || b.note AS bar FROM t a JOIN t b ON a.k = b.id",
          "SELECT a.k, count(*) FROM t a JOIN t b USING (k) JOIN t c USING (k) JOIN t d USING (k) JOIN t e USING (k) GROUP BY 1",
          "SELECT a.id, b.note FROM t a JOIN t b ON a.k = b.id",
          "SELECT k % 1000 + hop AS w, count(*) FROM t CROSS JOIN generate_series(0, 287) AS hop GROUP BY 1");

  private enum Input {
    TABLE,
    EVENTS,
    UPSERTS
  }

  private static KafkaBroker kafka;
  private static KafkaProducer<String, String> producer;

  private final List<String> steps = new ArrayList<>();
  private final Map<Integer, Future<RecordMetadata>> lastSent = new HashMap<>();

  @BeforeAll
  static void startKafka(@TempDir Path dir) {
    kafka = KafkaBroker.start(dir);
    producer =
        new KafkaProducer<>(
            Map.of("bootstrap.servers", kafka.address()),
            new StringSerializer(),
            new StringSerializer());
  }

  @AfterAll
  static void stopKafka() {
    producer.close();
    kafka.close();
  }

  static LongStream seeds() {
    return LongStream.range(FIRST_SEED, FIRST_SEED + SEEDS);
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void noRowsKillANodeOrStallOtherViews(long seed) throws Exception {
    // The first numbers of neighbouring seeds are alike.
    Random random = new Random(new SplittableRandom(seed).nextLong());
    Input input = Input.values()[(int) (seed % 3)];
    String topic = "rows-" + seed;
    steps.add("seed %d, as %s".formatted(seed, input));
    create(input, topic);
    try {
      String bursting = BURSTING.get((int) (seed % BURSTING.size()));
      small.run("CREATE MATERIALIZED VIEW burst AS " + bursting);
      steps.add(bursting);
      if (input == Input.EVENTS) {
        // A query cannot read events.
        small.run("CREATE MATERIALIZED VIEW kept AS SELECT id, k, n, until FROM t");
      }
      List<String> views = new ArrayList<>(List.of("burst"));
      Instant expiry = Instant.EPOCH;
      int rows = 0;
      for (int step = 0; step < 5; step++) {
        if (step == 0 || step == 3) {
          String create =
              "CREATE MATERIALIZED VIEW v%d WITH (on_error = '%s') AS %s"
                  .formatted(
                      step,
                      oneOf(random, "fail", "skip"),
                      COSTLY.get(random.nextInt(COSTLY.size())));
          if (attempt(create)) {
            views.add("v" + step);
          }
        } else {
          int count = step == 2 ? ROWS : oneOf(random, 5, 200, 5000);
          expiry = step == 2 ? Instant.now().plusSeconds(3 + ROWS / 20_000) : expiry;
          Instant until = step == 2 ? expiry : Instant.now().plusSeconds(oneOf(random, 1, 86_400));
          add(input, topic, CostlyRows.random(random, rows, count, until));
          rows += count;
        }
      }
      awaitTrue("SELECT now() > '%s'".formatted(expiry));
      String stored = input == Input.EVENTS ? "kept" : "t";
      awaitTrue(
          "SELECT (SELECT count(*) FROM burst) = (SELECT count(*) FROM (%s) q)"
              .formatted(
                  bursting.replace(", note FROM", " FROM").replace("FROM t", "FROM " + stored)));
      for (String view : views) {
        awaitCaughtUp(view);
      }
      if (input != Input.EVENTS) {
        deleteAll(input, topic, rows);
        for (String view : views) {
          assertEmpty(view);
        }
      }
      assertNotStalled("ok");
    } finally {
      small.run(input == Input.TABLE ? "DROP TABLE t CASCADE" : "DROP SOURCE t CASCADE");
    }
  }

  @Test
  void costlyEventsFailAsRowsOrAreRejected() throws Exception {
    kafka.createTopic("reviews", 1);
    small.run(
        """
        CREATE SOURCE reviews (stars int, price numeric(12, 2), tip numeric, note text, pattern text)
        WITH (connector = 'kafka', topic = 'reviews', brokers = '%s', format = 'json', on_error = 'reject')\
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
    assertThat(small.run("SELECT count(*) FROM tidemark.rejected_events WHERE source = 'reviews'"))
        .isEqualTo("10000");
    assertThat(
            small.run(
                "SELECT count(*) FROM tidemark.skipped_rows WHERE sqlstate = '54000' AND view = 'bars'"))
        .isEqualTo("5");
    assertThat(small.run("SELECT count(suspended) FROM tidemark.relations")).isEqualTo("0");
    small.assertFails("SELECT * FROM hits", "54000", "take too long to match");
    small.run("DROP SOURCE reviews CASCADE");
  }

  private static void create(Input input, String topic) throws SQLException {
    String columns =
        (input == Input.EVENTS ? "id int, " : "id int PRIMARY KEY, ") + CostlyRows.COLUMNS;
    if (input == Input.TABLE) {
      small.run("CREATE TABLE t (%s)".formatted(columns));
      return;
    }
    kafka.createTopic(topic, PARTITIONS);
    small.run(
        "CREATE SOURCE t (%s) WITH (connector = 'kafka', topic = '%s', brokers = '%s', format = 'json', on_error = 'reject'%s)"
            .formatted(
                columns,
                topic,
                kafka.address(),
                input == Input.UPSERTS ? ", envelope = 'upsert'" : ""));
  }

  @Test
  void anEventOfWhichOneFormulaFillsTheHeapFailsAsARow() throws Exception {
    kafka.createTopic("letters", 1);
    small.run(
        "CREATE SOURCE letters (body text) WITH (connector = 'kafka', topic = 'letters', brokers = '%s', format = 'json')"
            .formatted(kafka.address()));
    String query =
        IntStream.range(0, 16)
            .mapToObj("repeat(repeat(body || %d, 8), 2)"::formatted)
            .collect(Collectors.joining(", ", "SELECT count(*) n, min(concat(", ")) FROM letters"));
    small.run("CREATE MATERIALIZED VIEW first_letter AS " + query);
    for (String body : List.of("!", "x".repeat(900_000))) {
      long offset =
          producer
              .send(new ProducerRecord<>("letters", "{\"body\":\"" + body + "\"}"))
              .get()
              .offset();
      small.run("SELECT wait_for_offset('letters', 0, %d)".formatted(offset));
    }
    kafka.expire("letters", 2);

    small.run("ALTER MATERIALIZED VIEW first_letter RESUME");
    small.assertFails("SELECT n FROM first_letter", "54000", "computed from one event");
    small.run(
        "CREATE OR REPLACE MATERIALIZED VIEW first_letter WITH (on_error = 'skip') AS " + query);

    assertThat(small.run("SELECT n FROM first_letter")).isEqualTo("1");
    small.run("DROP SOURCE letters CASCADE");
  }

  /** Adds rows, none of which may be refused for their number or size. */
  private void add(Input input, String topic, CostlyRows rows) throws Exception {
    steps.add(rows.description());
    if (input == Input.TABLE) {
      try (Writer copy =
          new OutputStreamWriter(
              new PGCopyOutputStream(small.sql.unwrap(PGConnection.class), "COPY t FROM STDIN"),
              StandardCharsets.UTF_8)) {
        for (int i = 1; i <= rows.count(); i++) {
          copy.write(String.join("\t", rows.row(i)) + "\n");
        }
      }
    } else {
      for (int i = 1; i <= rows.count(); i++) {
        List<String> row = rows.row(i);
        send(
            topic,
            rows.first() + i,
            IntStream.range(0, row.size())
                .mapToObj(at -> '"' + CostlyRows.NAMES.get(at) + "\":\"" + row.get(at) + '"')
                .collect(Collectors.joining(",", "{", "}")));
      }
      awaitSent();
    }
    assertNotStalled("ok");
  }

  private void deleteAll(Input input, String topic, int rows) throws Exception {
    steps.add("all rows go");
    if (input == Input.TABLE) {
      small.run("UPDATE t SET k = k + 1 WHERE id % 7 = 0");
      assertThat(small.run("DELETE FROM t")).isEqualTo(Integer.toString(rows));
    } else {
      for (int id = 1; id <= rows; id++) {
        send(topic, id, null);
      }
      awaitSent();
    }
    assertNotStalled("ok");
  }

  private void send(String topic, int id, @Nullable String value) {
    int partition = id % PARTITIONS;
    lastSent.put(partition, producer.send(new ProducerRecord<>(topic, partition, "" + id, value)));
  }

  private void awaitSent() throws Exception {
    for (Future<RecordMetadata> sent : lastSent.values()) {
      small.run(
          "SELECT wait_for_offset('t', %d, %d)"
              .formatted(sent.get().partition(), sent.get().offset()));
    }
  }

  /** Waits for a query to hold, while its views work off their bursts. */
  private void awaitTrue(String query) throws InterruptedException {
    while (true) {
      try {
        String answer = small.run(query);
        if (answer.equals("t")) {
          return;
        }
        assertThat(query).as("%s after %s", answer, steps).startsWith("SELECT now()");
      } catch (SQLException e) {
        assertThat(e.getSQLState()).as("%s after %s", e.getMessage(), steps).isEqualTo("57P03");
      }
      Thread.sleep(100);
    }
  }

  private void awaitCaughtUp(String view) throws InterruptedException {
    try {
      small.runAfterBursts("SELECT count(*) FROM " + view);
    } catch (SQLException e) {
      assertNotCausedByLoad(e);
    }
  }

  /** Each row must have been taken back just as it was counted, whether it failed or not. */
  private void assertEmpty(String view) throws Exception {
    String suspension =
        small.run("SELECT suspended FROM tidemark.relations WHERE name = '%s'".formatted(view));
    if (suspension != null) {
      assertThat(suspension).as("%s", steps).contains(OVERFLOW);
      small.run("ALTER MATERIALIZED VIEW %s RESUME".formatted(view));
    }
    assertThat(small.runAfterBursts("SELECT count(*) FROM " + view)).as("%s", steps).isEqualTo("0");
  }

  private void assertNotCausedByLoad(SQLException e) {
    if (!e.getMessage().contains(OVERFLOW)) {
      assertThat(e.getSQLState()).as("%s after %s", e.getMessage(), steps).isIn(ROW_ERRORS);
    }
  }

  /** Runs a statement, and returns false if its rows have made it fail. */
  private boolean attempt(String statement) throws InterruptedException {
    steps.add(statement);
    String state = "ok";
    try {
      small.run(statement);
    } catch (SQLException e) {
      state = e.getSQLState();
      assertNotCausedByLoad(e);
    }
    assertNotStalled(state);
    return state.equals("ok");
  }

  private void assertNotStalled(String state) throws InterruptedException {
    small.assertNotStalled("%s, %s: %s".formatted(steps.getFirst(), state, steps.getLast()));
  }
}
