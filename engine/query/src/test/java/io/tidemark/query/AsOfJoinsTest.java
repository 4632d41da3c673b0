package io.tidemark.query;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.testkit.PostgresServer;
import io.tidemark.types.SqlState;
import java.io.IOException;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** As-of joins, in views and queries, equal a LATERAL subquery on PostgreSQL. */
@Tag("slow")
class AsOfJoinsTest {
  private static final String TABLES =
      """
      CREATE TABLE a (id int, k int, g text, n numeric, ts timestamptz);
      CREATE TABLE b (id int, k bigint, g varchar(5), n numeric(6, 1), ts timestamptz);
      """;

  /** A row follows from its id, so the id settles all ties between rows that differ. */
  private static final String INSERT =
      """
      INSERT INTO # SELECT i, nullif(i * 13 % 4, 3), nullif(chr(97 + i * 7 % 11 / 5), 'c'),
        round(nullif(i * 29 % 23, 5) / 4.0, i % 3), timestamptz '2027-01-25' + nullif(i * 17 % 37, 3) * interval '5 hours'
      FROM unnest(ARRAY[@]) AS i
      """;

  private static PostgresServer server;
  private static Connection postgres;

  private final Random random = new Random();
  private final Database database = Database.onHeap(3).create(TABLES);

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
    random.nextInt();
    String operator = pick(">=", ">", "<=", "<");
    String[] times =
        pick(
                "a.ts,b.ts",
                "a.ts,b.ts",
                "a.n,b.n",
                "a.id,b.id",
                "a.ts::date,b.ts",
                "a.id / 9,b.n * 9")
            .split(",", -1);
    String on =
        pick(
                "",
                "a.k = b.k AND ",
                "b.g = a.g AND a.k = b.k AND ",
                "a.g IS NOT DISTINCT FROM b.g AND ",
                "a.n = b.n AND ")
            + pick("", "", "a.id % 3 > 0 AND ", "b.id % 3 > 0 AND ")
            + pick(
                times[0] + operator + times[1],
                times[1]
                    + (operator.startsWith(">") ? "<" : ">")
                    + operator.substring(1)
                    + times[0]);
    String kind = pick("", "LEFT");
    String shape =
        pick(
            "SELECT a.*, b.id AS i, b.k AS l, b.g AS h, b.n AS m, b.ts AS t FROM @",
            "SELECT a.id, b.id AS i FROM @ WHERE "
                + pick(
                    "a.k = 1",
                    "a.g = 'a'",
                    "b.id IS NULL",
                    "b.id % 2 = 0",
                    "a.n::text LIKE '%.0'",
                    "a.id < b.id",
                    "a.ts > '2027-01-28'"),
            "SELECT a.g, count(*), sum(b.id) FROM @ GROUP BY 1",
            "SELECT a.id FROM @",
            "SELECT id, (SELECT sum(b.id) FROM @ WHERE a.id / 50 = o.id / 50) FROM b o WHERE id % 9 = 0");
    String query = shape.replace("@", "a ASOF %s JOIN b ON %s".formatted(kind, on));
    String lateral =
        shape.replace(
            "@",
            "a %s JOIN LATERAL (SELECT * FROM b WHERE %s ORDER BY %s %s, b.id %4$s LIMIT 1) b ON true"
                .formatted(kind, on, times[1], operator.startsWith(">") ? "DESC" : ""));
    Client client = new Client(database.create("CREATE MATERIALIZED VIEW v AS " + query));
    try (var statement = postgres.createStatement()) {
      statement.execute("SET jit = off; DROP TABLE IF EXISTS a, b; " + TABLES);
      for (int step = 0; step < 20; step++) {
        String write = step < 2 ? insert(random.nextInt(3) == 0 ? 6 : 150) : write();
        write = write.replace("#", step % 2 == 0 ? "a" : "b");
        assertThat(client.write(write)).isEqualTo(statement.executeUpdate(write));
        List<String> view = sorted(client.query("TABLE v"));
        assertThat(view).as(query).isEqualTo(sorted(client.query(query)));
        if (step % 6 == 1) {
          try (ResultSet rows = statement.executeQuery(lateral)) {
            assertThat(view).as(lateral).isEqualTo(sorted(AnalyticsAgreeTest.rowsOf(rows)));
          }
        }
      }
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          SELECT concat(k, id, b.id) FROM a ASOF JOIN b USING (k, id)                          | 154
          SELECT concat(b.id, c.id) FROM a ASOF JOIN b USING (id) ASOF LEFT OUTER JOIN b c ON a.id < c.id | 46
          SELECT b.id FROM (TABLE a) x ASOF INNER JOIN b ON x.id > b.id                        | 4
          SELECT b.id FROM generate_series(3, 3) ASOF JOIN b ON generate_series > b.id         | 2
          SELECT (SELECT b.id FROM a ASOF JOIN b ON a.id - o.k > b.id AND b.k = o.k) FROM a o  | 2
          SELECT count(asof.id) FROM a AS asof JOIN b ON asof.id > b.id                        | 2
          SELECT asof FROM (SELECT id asof FROM a asof) asof                                   | 5
          """)
  void otherWaysToWriteIt(String query, String expected) {
    Client client = new Client(database);
    client.write("INSERT INTO a VALUES (5, 1)");
    client.write("INSERT INTO b VALUES (2, 1), (4, 1), (6, 1)");
    assertThat(client.query(query)).containsExactly(expected);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "JOIN b ON a.k = b.k",
        "JOIN b ON a.id > b.id AND a.ts > b.ts",
        "JOIN b ON a.id > b.id AND a.k <> b.k",
        "JOIN b ON a.id - b.id > 0",
        "JOIN b ON a.id > b.id AND a.k = (SELECT max(k) FROM b)",
        "JOIN LATERAL (SELECT a.k AS id) b ON a.id > b.id",
        "RIGHT JOIN b ON a.id > b.id",
        "FULL JOIN b USING (id)"
      })
  void otherJoinsAreRefused(String join) {
    assertThat(Client.failureOf(() -> new Client(database).query("SELECT 1 FROM a ASOF " + join)))
        .isEqualTo(SqlState.FEATURE_NOT_SUPPORTED);
  }

  private String write() {
    return switch (random.nextInt(6)) {
      case 0 -> insert(30);
      case 1 -> "DELETE FROM # WHERE id % 3 = " + random.nextInt(3);
      case 2, 3 -> "DELETE FROM # WHERE id / 8 = " + random.nextInt(50);
      default -> insert(1);
    };
  }

  private String insert(int rows) {
    return INSERT.replace("[@]", Arrays.toString(random.ints(rows, 0, 400).toArray()));
  }

  private String pick(String... choices) {
    return choices[random.nextInt(choices.length)];
  }

  private static List<String> sorted(List<String> rows) {
    return rows.stream().sorted().toList();
  }
}
