package io.tidemark.bench.check;

import static io.tidemark.testkit.Waiting.eagerly;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.bench.load.Answer;
import io.tidemark.bench.load.Clients;
import io.tidemark.bench.load.EventJson;
import io.tidemark.bench.load.Mix;
import io.tidemark.bench.load.Query;
import io.tidemark.bench.load.QueryLoad;
import io.tidemark.bench.load.Scripts;
import io.tidemark.bench.watch.Auditor;
import io.tidemark.bench.watch.Auditor.Audit;
import io.tidemark.bench.watch.EpochWatcher;
import io.tidemark.bench.watch.Offsets;
import io.tidemark.bench.watch.Sighting;
import io.tidemark.bench.wire.Gateway;
import io.tidemark.connectors.marketplace.EventStream;
import io.tidemark.connectors.marketplace.Marketplace;
import io.tidemark.connectors.marketplace.Schedule;
import io.tidemark.testkit.PostgresServer;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * PostgreSQL stands in for the engine: the checker must agree with it until it is tampered with.
 */
@Tag("slow")
class CheckerTest {
  private static final int PARTITIONS = 3;
  private static final long EPOCH = 7;
  private static final Schedule SCHEDULE = new Schedule(1_700_000_000_000L, 400, PARTITIONS);
  private static final Marketplace MARKETPLACE =
      new Marketplace(11, SCHEDULE, new Marketplace.Population(3000, 150, 1000));
  private static final Offsets OFFSETS = offsetsAt(EPOCH, 40);

  private static PostgresServer postgres;
  private static Gateway gateway;
  private static Connection connection;

  @BeforeAll
  static void fillPostgres() throws IOException, SQLException {
    postgres = PostgresServer.start();
    try (Connection owner = postgres.connect();
        Statement statement = owner.createStatement()) {
      statement.execute("CREATE ROLE tidemark SUPERUSER LOGIN");
      statement.execute("CREATE DATABASE tidemark");
    }
    gateway = new Gateway("127.0.0.1", postgres.port());
    connection = gateway.connect(Duration.ofMinutes(1));
    for (String source : Scripts.sources("")) {
      execute(source.replace("SOURCE", "TABLE").replaceAll("WITH .*", ""));
    }
    execute("CREATE SCHEMA tidemark");
    execute("SET search_path = public; ALTER ROLE tidemark SET search_path = public");
    execute(
        "CREATE TABLE tidemark.source_offsets (source text, partition_id int, next_offset int8)");
    execute("CREATE FUNCTION current_epoch() RETURNS bigint RETURN " + EPOCH);
    for (EventStream stream : EventStream.values()) {
      for (int partition = 0; partition < PARTITIONS; partition++) {
        insertEvents(stream, partition, OFFSETS.of(stream)[partition]);
      }
    }
    for (String view : Scripts.views(true)) {
      execute(view.replace("MATERIALIZED VIEW", "TABLE"));
    }
  }

  @AfterAll
  static void stopPostgres() throws SQLException {
    connection.close();
    postgres.close();
  }

  @Test
  void postgresTablesAuditAndAnswersAreAllRight() throws SQLException, InterruptedException {
    List<Answer> answers;
    List<Sighting> sightings;
    try (EpochWatcher watcher = new EpochWatcher(List.of(gateway), PARTITIONS);
        QueryLoad load =
            new QueryLoad(
                new Mix(MARKETPLACE, 100, 300, page -> 10 * page),
                List.of(gateway),
                new Clients(3, null, false),
                1,
                (_, _, _) -> {})) {
      assertThat(watcher.awaitIncluding(OFFSETS, Duration.ofMinutes(1))).isTrue();
      load.start(Duration.ZERO, Duration.ofSeconds(2));
      load.finish();
      assertThat(load.results().latencies().getTotalCount()).isEqualTo(800);
      assertThat(load.results().misses()).isEmpty();
      answers = load.results().samples();
      long endNanos = System.nanoTime();
      eagerly().until(() -> watcher.latest().orElseThrow().lastAskedNanos() >= endNanos);
      sightings = watcher.sightings();
    }
    Verdict verdict =
        Checker.check(
            MARKETPLACE,
            sightings,
            Succession.WITHOUT_LOGS,
            answers,
            List.of(Auditor.audit(connection)),
            List.of(hold()));

    assertThat(verdict.examples()).isEmpty();
    assertThat(verdict.rows).isGreaterThan(3000);
    assertThat(verdict.answers).isEqualTo(answers.size());
    assertThat(answers.stream().map(answer -> answer.query().kind())).contains(Query.Kind.values());
  }

  @Test
  void theAnalystsAnswersAreRightOnlyForTheirOwnEpoch() throws SQLException {
    List<Analysis.Result> results = new ArrayList<>();
    for (Analysis query : Analysis.values()) {
      results.add(query.ask(connection));
    }
    Verdict verdict = new Verdict();

    Analysis.check(MARKETPLACE, OFFSETS, results, verdict);
    assertThat(verdict.examples()).isEmpty();

    Analysis.check(MARKETPLACE, offsetsAt(EPOCH + 1, 41), results, verdict);
    assertThat(verdict.wrong()).isEqualTo(results.size());
  }

  @Test
  void aChangeToAnyColumnOfAnyTableIsCaught() throws SQLException {
    for (ExpectedTable table : new Model(MARKETPLACE, SCHEDULE.startMillis(), false).tables()) {
      for (ExpectedTable.Heading heading : table.headings()) {
        String step =
            switch (heading.unit()) {
              case COUNT -> "1";
              case CENTS -> "0.01";
              case MILLIS -> "interval '1 microsecond'";
            };
        String change = "UPDATE %s SET " + heading.name() + " = " + heading.name() + " + " + step;
        assertThat(findingsAfter(table.name(), change + " WHERE ctid = '(0,1)'"))
            .as(change)
            .isNotEmpty()
            .allMatch(finding -> finding.contains(table.name()));
      }
    }
  }

  @Test
  void missingRepeatedAndInventedRowsAreCaught() throws SQLException {
    assertThat(findingsAfter("fraud_score", "DELETE FROM %s WHERE ctid = '(0,1)'"))
        .singleElement()
        .asString()
        .endsWith("is missing");
    assertThat(findingsAfter("top_sellers", "INSERT INTO %s SELECT * FROM original LIMIT 1"))
        .singleElement()
        .asString()
        .endsWith("repeats a key");
    assertThat(findingsAfter("seller_revenue", "INSERT INTO %s VALUES (151, 1, 1, 1.00)"))
        .singleElement()
        .asString()
        .endsWith("should not be there");
  }

  @Test
  void anAuditIsWrongIfItsTotalsDifferOrAreNotThoseOfItsEpoch() throws SQLException {
    long total = Auditor.audit(connection).totals().getFirst();
    List<Audit> audits =
        List.of(
            new Audit(EPOCH, List.of(total, total, total + 1), Duration.ZERO),
            new Audit(EPOCH, List.of(1L, 1L, 1L), Duration.ZERO));
    List<Sighting> sightings = List.of(new Sighting(OFFSETS, 0, 0, 0));
    assertThat(
            Checker.check(
                    MARKETPLACE, sightings, Succession.WITHOUT_LOGS, List.of(), audits, List.of())
                .wrong())
        .isEqualTo(2);
  }

  @Test
  void anAnswerFromBeforeTheLastEpochSeenIsWrong() throws SQLException {
    Query leaderboard = new Query(Query.Kind.LEADERBOARD, new int[0], false);
    Model model = new Model(MARKETPLACE, SCHEDULE.startMillis(), false);
    model.advance(offsetsAt(1, 10));
    List<String> old = model.answer(leaderboard);
    List<Sighting> sightings =
        List.of(
            new Sighting(offsetsAt(1, 10), 0, 100, 190),
            new Sighting(offsetsAt(2, 20), 0, 200, 290),
            new Sighting(offsetsAt(4, 30), 0, 300, 390));
    List<Answer> answers =
        List.of(
            new Answer(leaderboard, 195, 210, old),
            new Answer(leaderboard, 205, 210, old),
            new Answer(leaderboard, 280, 310, old));

    Verdict verdict =
        Checker.check(
            MARKETPLACE, sightings, Succession.WITHOUT_LOGS, answers, List.of(), List.of());
    assertThat(verdict.answers).isEqualTo(1);
    assertThat(verdict.examples()).singleElement().asString().contains("at epochs 2 to 2");
    assertThat(verdict.undecidedAnswers).isEqualTo(1);
  }

  @Test
  void anAnswerFromARolledBackEpochIsWrongAlthoughTheRecoverySkipsNumbers(@TempDir Path dir)
      throws IOException, SQLException {
    Path log = dir.resolve("node.log");
    String line = "Leader: Generation 2 commits its first epoch, %d, after epoch %d%n";

    Files.writeString(log, line.formatted(90_000, 2));
    assertThat(checkRolledBackAnswer(Succession.read(List.of(log))).examples())
        .singleElement()
        .asString()
        .contains("at epochs 2 to 90000");

    for (String withAnEpochNotSeen :
        List.of(line.formatted(90_000, 3), line.formatted(89_999, 2))) {
      Files.writeString(log, withAnEpochNotSeen);
      Verdict verdict = checkRolledBackAnswer(Succession.read(List.of(log)));
      assertThat(verdict.wrong()).isZero();
      assertThat(verdict.undecidedAnswers).isOne();
    }
  }

  @Test
  void withoutLogsSuchAnAnswerLeavesTheCheckIncomplete() throws SQLException {
    assertThat(checkRolledBackAnswer(Succession.WITHOUT_LOGS).unchecked()).hasSize(1);
  }

  /** Checks an answer whose events lie between those of epochs 2 and 90,000. */
  private static Verdict checkRolledBackAnswer(Succession succession) throws SQLException {
    Query leaderboard = new Query(Query.Kind.LEADERBOARD, new int[0], false);
    Model model = new Model(MARKETPLACE, SCHEDULE.startMillis(), false);
    model.advance(offsetsAt(3, 25));
    List<Sighting> sightings =
        List.of(
            new Sighting(offsetsAt(2, 20), 0, 200, 290),
            new Sighting(offsetsAt(90_000, 30), 0, 300, 390));
    Answer answer = new Answer(leaderboard, 280, 310, model.answer(leaderboard));
    return Checker.check(MARKETPLACE, sightings, succession, List.of(answer), List.of(), List.of());
  }

  /** Checks while a changed copy stands in for the table. */
  private static List<String> findingsAfter(String table, String change) throws SQLException {
    execute("ALTER TABLE %s RENAME TO original".formatted(table));
    execute("CREATE TABLE %s AS TABLE original".formatted(table));
    try {
      execute(change.formatted(table));
      return Checker.check(
              MARKETPLACE,
              List.of(),
              Succession.WITHOUT_LOGS,
              List.of(),
              List.of(),
              List.of(hold()))
          .examples();
    } finally {
      execute("DROP TABLE %1$s; ALTER TABLE original RENAME TO %1$s".formatted(table));
    }
  }

  private static HeldEpoch hold() throws SQLException {
    return HeldEpoch.open(gateway, PARTITIONS);
  }

  private static Offsets offsetsAt(long epoch, int seconds) {
    long millis = SCHEDULE.startMillis() + seconds * 1000L;
    return new Offsets(epoch, Offsets.dueBy(SCHEDULE, millis).next());
  }

  private static void insertEvents(EventStream stream, int partition, long count)
      throws SQLException {
    EventJson json = new EventJson(MARKETPLACE, stream);
    String events =
        LongStream.range(0, count)
            .mapToObj(offset -> new String(json.at(partition, offset), StandardCharsets.UTF_8))
            .collect(Collectors.joining(",", "[", "]"));
    String sql =
        "INSERT INTO %1$s SELECT * FROM json_populate_recordset(NULL::%1$s, ?::json)"
            .formatted(stream.sqlName());
    try (PreparedStatement insert = connection.prepareStatement(sql)) {
      insert.setString(1, events);
      insert.execute();
    }
    execute(
        "INSERT INTO tidemark.source_offsets VALUES ('%s', %d, %d)"
            .formatted(stream.sqlName(), partition, count));
  }

  private static void execute(String sql) throws SQLException {
    try (Statement statement = connection.createStatement()) {
      statement.execute(sql);
    }
  }
}
