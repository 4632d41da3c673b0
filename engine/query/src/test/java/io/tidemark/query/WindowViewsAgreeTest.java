package io.tidemark.query;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.testkit.PostgresServer;
import java.io.IOException;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.List;
import java.util.Random;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Random views with window functions, under random writes, equal their query here and on
 * PostgreSQL. {@code -Dseeds} gives more of them.
 */
@Tag("slow")
class WindowViewsAgreeTest {
  private static final String TABLE =
      "CREATE TABLE m (id int, g text, k int, n numeric, f float8, ts timestamptz, d date, span interval);";

  /** A row follows from its id, so the id settles all ties between rows that differ. */
  private static final String INSERT =
      """
      INSERT INTO m SELECT i, nullif(chr(97 + i * 7 % 11 / 5), 'c'), nullif(i * 13 % 101, 4),
        CASE WHEN i % 97 = 0 THEN 'NaN' ELSE round(nullif(i * 29 % 23, 5) / 7, i % 3) END,
        CASE WHEN i % 89 = 0 THEN 'Infinity' ELSE nullif(i * 31 % 59, 2) / 4.0::float8 END,
        timestamptz '2027-01-25' + nullif(i * 17 % 331, 3) * interval '5 hours',
        date '2027-01-01' + i * 5 % 73, i * 11 % 7 * interval '1 day -3 minutes'
      FROM unnest(ARRAY[@]) AS i\
      """;

  private static final String TIES = "/* ties */";
  private static final Pattern SEES_PEERS = Pattern.compile("rank|cume_dist|EXCLUDE (GROUP|TIES)");

  private static PostgresServer server;
  private static Connection postgres;

  private final Random random = new Random();

  @BeforeAll
  static void start() throws IOException, SQLException {
    server = PostgresServer.start();
    postgres = server.connect();
  }

  @AfterAll
  static void stop() throws SQLException {
    postgres.close();
    server.close();
  }

  static IntStream seeds() {
    return IntStream.range(0, Integer.getInteger("seeds", 120));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void underRandomWrites(int seed) throws SQLException {
    random.setSeed(seed * 7919L);
    assertAgree(Stream.generate(this::query).limit(4).toList(), true);
  }

  /** PostgreSQL leaves these ties open. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT n, lag(id) OVER (ORDER BY k), lead(id) OVER (PARTITION BY g ORDER BY d), row_number() OVER (ORDER BY g) FROM m",
        "SELECT id, rank() OVER (ORDER BY g, k DESC), row_number() OVER (ORDER BY g) FROM m",
        "SELECT id, row_number() OVER (PARTITION BY g) FROM (SELECT id, g FROM m UNION ALL SELECT k, g FROM m) u",
        "SELECT id, lag(id) OVER (ORDER BY g) FROM (SELECT * FROM m ORDER BY k DESC) s",
        "SELECT n, lag(n) OVER (ORDER BY n), max(n) OVER (ORDER BY n) FROM m",
        "SELECT n, row_number() OVER (PARTITION BY n) FROM m",
        "SELECT * FROM (SELECT n, row_number() OVER (PARTITION BY n) AS place FROM m) s WHERE place < 4",
        "SELECT z, lag(z) OVER (ORDER BY z), count(*) OVER (ORDER BY z ROWS 99 PRECEDING) FROM (SELECT (k - 50) * 0::float8 AS z FROM m) s",
        "SELECT a, row_number() OVER () FROM (SELECT ARRAY[n] AS a FROM m) s",
        "SELECT id, e, lag(e) OVER (PARTITION BY g) FROM m, unnest(ARRAY[k, id]) e",
        "WITH w AS (SELECT id, lag(id) OVER (ORDER BY k) FROM m) SELECT a.id, b.lag FROM w a JOIN w b ON a.lag = b.id",
        "SELECT id, sum(k * 0.1::float8) OVER (ORDER BY d ROWS 30 PRECEDING), max(n) OVER (ORDER BY d) FROM m"
      })
  void tiesAndFloatsAreAsInTheQuery(String query) throws SQLException {
    random.setSeed(1);
    assertAgree(List.of(query), false);
  }

  private void assertAgree(List<String> queries, boolean withPostgres) throws SQLException {
    Database database = Database.onHeap(3).create(TABLE);
    for (int i = 0; i < queries.size(); i++) {
      database.create("CREATE MATERIALIZED VIEW v%d AS %s".formatted(i, queries.get(i)));
    }
    Client client = new Client(database);
    try (var statement = postgres.createStatement()) {
      statement.execute("DROP TABLE IF EXISTS m; " + TABLE);
      for (int step = 0; step < 16; step++) {
        String write = step == 0 ? insert(random.nextBoolean() ? 8 : 300) : write();
        assertThat(client.write(write)).isEqualTo(statement.executeUpdate(write));
        for (int i = 0; i < queries.size(); i++) {
          String query = queries.get(i);
          List<String> view = sorted(client.query("SELECT * FROM v" + i));
          assertThat(view).as(query).isEqualTo(sorted(client.query(query)));
          // The key that settles ties for PostgreSQL would also give it other peers.
          if (withPostgres
              && step % 5 == 0
              && !(query.contains(TIES) && SEES_PEERS.matcher(query).find())) {
            assertThat(view)
                .as("PostgreSQL's " + query)
                .isEqualTo(expected(query.replace(TIES, ", id")));
          }
        }
      }
    }
  }

  private String write() {
    return switch (random.nextInt(12)) {
      case 0 -> insert(40);
      case 1 -> "DELETE FROM m WHERE k - %d BETWEEN 0 AND 40".formatted(random.nextInt(80));
      case 2, 3, 4, 5 -> "DELETE FROM m WHERE id / 4 = " + random.nextInt(200);
      default -> insert(1);
    };
  }

  private String insert(int rows) {
    return INSERT.replace(
        "@",
        random.ints(rows, 0, 800).mapToObj(Integer::toString).collect(Collectors.joining(",")));
  }

  /** Most have one call, since the rows that one marks as stale could hide another's miss. */
  private String query() {
    if (random.nextInt(12) == 0) {
      return "SELECT id, %s() OVER (%s ORDER BY k DESC) AS place FROM m"
          .formatted(pick("rank", "dense_rank"), pick("", "PARTITION BY g"));
    }
    boolean isRange = random.nextBoolean();
    boolean aggregates = random.nextInt(3) > 0;
    String key = pick("id", "k", "n", "f", "ts", "ts", "d", "span");
    // A range with an offset has one key, so PostgreSQL cannot be told how to break its ties.
    String value = isRange ? (key.equals("n") ? "round(n)" : key) : pick("id", "n", "g");
    String calls =
        IntStream.range(0, random.nextInt(4) == 0 ? 3 : 1)
            .mapToObj(i ->
                "%s OVER w AS c%d"
                    .formatted(
                        aggregates
                            ? aggregate(value)
                            : isRange ? peerBlind(value) : function(value),
                        i))
            .collect(Collectors.joining(", "));
    return "SELECT id, %s FROM m WINDOW w AS (%s ORDER BY %s %s %s %s %s %s)"
        .formatted(
            calls,
            pick("", "PARTITION BY g"),
            key,
            pick("", "DESC"),
            pick("", "NULLS FIRST", "NULLS LAST"),
            isRange ? "RANGE" : pick(TIES, ", id") + " ROWS",
            frame(isRange && List.of("ts", "d", "span").contains(key)),
            aggregates
                ? pick("", "", "", "EXCLUDE CURRENT ROW", "EXCLUDE GROUP", "EXCLUDE TIES")
                : "");
  }

  private String aggregate(String value) {
    return pick(
        "count(*)",
        "count(k) FILTER (WHERE id % 9 = 0)",
        pick("sum(k)", "sum(n)", "sum(f)", "sum(span)", "avg(k)", "stddev(k)"),
        "sum((id % 31 = 0)::int)",
        "bool_or(k > 98)",
        "min(%s)".formatted(pick(value, "k", "ts")),
        "max(%s)".formatted(pick(value, "id", "f")));
  }

  private String peerBlind(String value) {
    return pick(
        "first_value(%s)".formatted(value),
        "last_value(%s)".formatted(value),
        "nth_value(%s, %s)".formatted(value, pick("2", "3", "20", "NULL")),
        pick("percent_rank()", "cume_dist()", "rank()", "dense_rank()"));
  }

  private String function(String value) {
    return pick(
        peerBlind(value),
        peerBlind(value),
        pick("row_number()", "ntile(3)", "ntile(7)", "ntile(500)"),
        "%s(%s%s)"
            .formatted(
                pick("lag", "lead"), value, pick("", ", 0", ", -2", ", 30", ", 3, " + value)));
  }

  private String frame(boolean isTime) {
    int first = random.nextInt(4);
    return "BETWEEN %s AND %s"
        .formatted(bound(first, isTime), bound(random.nextInt(Math.max(1, first), 5), isTime));
  }

  private String bound(int side, boolean isTime) {
    String offset =
        isTime
            ? "interval '%s'".formatted(pick("0", "10 hours", "3 days", "20 days", "1 month"))
            : pick("0", "1", "2", "5", "40", "120");
    return List.of(
            "UNBOUNDED PRECEDING",
            offset + " PRECEDING",
            "CURRENT ROW",
            offset + " FOLLOWING",
            "UNBOUNDED FOLLOWING")
        .get(side);
  }

  private String pick(String... choices) {
    return choices[random.nextInt(choices.length)];
  }

  private static List<String> expected(String query) throws SQLException {
    try (var statement = postgres.createStatement();
        ResultSet result = statement.executeQuery(query)) {
      return sorted(AnalyticsAgreeTest.rowsOf(result));
    }
  }

  private static List<String> sorted(List<String> rows) {
    return rows.stream().sorted().toList();
  }
}
