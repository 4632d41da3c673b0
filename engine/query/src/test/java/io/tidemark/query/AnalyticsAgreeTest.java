package io.tidemark.query;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.plan.catalog.Statement;
import io.tidemark.testkit.PostgresServer;
import io.tidemark.types.SqlException;
import io.tidemark.types.SqlState;
import io.tidemark.types.SqlType;
import io.tidemark.types.WireType;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.nio.charset.StandardCharsets;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Windows, statistics and series give the types, rows and errors that PostgreSQL gives. */
@Tag("slow")
class AnalyticsAgreeTest {
  private static final String SCHEMA =
      """
      CREATE TABLE m (id int PRIMARY KEY, g text, k int, big bigint, n numeric, f float8, ts timestamptz, d date, span interval);
      CREATE TABLE many (id int PRIMARY KEY, k int);
      CREATE TABLE bag (k int);
      CREATE MATERIALIZED VIEW spread AS SELECT g, stddev(n) AS s, var_pop(k) AS v FROM m GROUP BY g;
      """;

  private static final List<String> ROWS =
      List.of(
          """
          INSERT INTO m SELECT i, nullif(chr(97 + i * 7 % 4), 'd'), nullif(i * 13 % 11, 4), i * 37 % 17 * 500000000000000000,
            round(nullif(i * 29 % 23, 5) / 7.0, i % 3), nullif(i * 31 % 19, 2) / 4.0,
            timestamptz '2027-01-25' + nullif(i * 17 % 29, 3) * interval '11 hours', date '2027-01-01' + i * 5 % 13,
            i * 11 % 7 * interval '1 day 3 minutes' FROM generate_series(1, 60) i\
          """,
          "DELETE FROM m WHERE id % 9 = 0",
          "INSERT INTO many SELECT i, i * 7919 % 1009 FROM generate_series(1, 30000) i",
          "WITH v AS (VALUES (1), (1), (1), (2), (2), (NULL)) INSERT INTO bag TABLE v");

  private static final Client CLIENT = new Client(Database.onHeap(3).create(SCHEMA));
  private static PostgresServer server;
  private static Connection postgres;

  @BeforeAll
  static void start() throws IOException, SQLException {
    server = PostgresServer.start();
    postgres = server.connect();
    try (var statement = postgres.createStatement()) {
      statement.execute(SCHEMA.replace("MATERIALIZED", ""));
      for (String write : ROWS) {
        assertThat(CLIENT.write(write)).isEqualTo(statement.executeUpdate(write));
      }
    }
  }

  @AfterAll
  static void stop() throws SQLException {
    postgres.close();
    server.close();
  }

  static List<String> written() throws IOException {
    try (var lines =
        new BufferedReader(
            new InputStreamReader(
                AnalyticsAgreeTest.class.getResourceAsStream("analytics.sql"),
                StandardCharsets.UTF_8))) {
      return lines.lines().filter(line -> !line.isEmpty() && !line.startsWith("--")).toList();
    }
  }

  @ParameterizedTest
  @MethodSource("written")
  void onWrittenQueries(String sql) {
    assertThat(actual(sql)).as(sql).isEqualTo(expected(sql));
  }

  @Test
  void onRandomFrames() {
    Random random = new Random(1);
    Stream.generate(() -> randomQuery(random))
        .limit(1000)
        .forEach(sql -> assertThat(actual(sql)).as(sql).isEqualTo(expected(sql)));
  }

  @Test
  void aWindowStaysWithinTheMemoryOfItsQuery() {
    Client small = new Client(CLIENT.database);
    small.memory = new QueryMemory(512 << 10, 1 << 30);
    assertThat(Client.failureOf(() -> small.query("SELECT lag(k) OVER (ORDER BY id) FROM many")))
        .isEqualTo(SqlState.PROGRAM_LIMIT_EXCEEDED);
    assertThat(small.memory.usedBytes()).isZero();
  }

  private static String randomQuery(Random random) {
    String unit = pick(random, "rows", "range", "groups");
    String key = pick(random, "k", "k", "n", "f", "ts", "d", "big");
    String offset =
        unit.equals("range") && List.of("ts", "d").contains(key) ? "interval '%d days' " : "%d ";
    List<String> bounds = new ArrayList<>();
    for (String end : List.of("preceding", "following")) {
      bounds.add(
          pick(
              random,
              "unbounded " + end,
              "current row",
              offset.formatted(random.nextInt(4)) + end,
              offset.formatted(random.nextInt(4)) + pick(random, "preceding", "following")));
    }
    boolean total = unit.equals("rows") || (unit.equals("groups") && random.nextBoolean());
    return """
    SELECT id, count(*) OVER w, count(k) FILTER (WHERE id %% 2 = 0) OVER w, sum(k) OVER w, sum(big) OVER w,
      sum(n) OVER w, sum(f) OVER w, sum(span) OVER w, avg(n) OVER w, min(g) OVER w, max(ts) OVER w,
      stddev(n) OVER w, bool_or(k > 8) OVER w, rank() OVER w, cume_dist() OVER w,
      first_value(%1$s) OVER w, last_value(%1$s) OVER w, nth_value(%1$s, 3) OVER w
    FROM m WINDOW w AS (%2$s ORDER BY %3$s %4$s %5$s%6$s %7$s BETWEEN %8$s AND %9$s %10$s)\
    """
        .formatted(
            total ? "id" : key + " IS NULL",
            pick(random, "", "PARTITION BY g"),
            key,
            pick(random, "", "DESC"),
            pick(random, "", "NULLS FIRST", "NULLS LAST"),
            total ? ", id" : "",
            unit,
            bounds.getFirst(),
            bounds.getLast(),
            pick(random, "", "", "EXCLUDE CURRENT ROW", "EXCLUDE GROUP", "EXCLUDE TIES"));
  }

  private static String pick(Random random, String... choices) {
    return choices[random.nextInt(choices.length)];
  }

  private static List<String> actual(String sql) {
    try {
      Client.Prepared prepared = CLIENT.prepare(sql);
      List<String> rows = CLIENT.query(prepared);
      assertThat(CLIENT.query(prepared)).containsExactlyInAnyOrderElementsOf(rows);
      assertThat(
              table(
                  List.of(),
                  CLIENT
                      .spilling(
                          sql.contains("many") || sql.contains("generate_series") ? 16 << 10 : 800)
                      .query(prepared)))
          .as("spilled: " + sql)
          .isEqualTo(table(List.of(), rows));
      return table(
          ((Statement.Query) prepared.bound().statement())
              .columns().stream()
                  .map(column -> column.name() + " " + nameOf(column.type()))
                  .toList(),
          rows);
    } catch (SqlException e) {
      return List.of(e.state().code());
    }
  }

  private static String nameOf(SqlType type) {
    return type.element() == null ? WireType.of(type).internalName() : "_" + nameOf(type.element());
  }

  private static List<String> expected(String sql) {
    try (var statement = postgres.createStatement();
        ResultSet result = statement.executeQuery(sql)) {
      List<String> columns = new ArrayList<>();
      var description = result.getMetaData();
      for (int i = 1; i <= description.getColumnCount(); i++) {
        columns.add(description.getColumnLabel(i) + " " + description.getColumnTypeName(i));
      }
      return table(columns, rowsOf(result));
    } catch (SQLException e) {
      return List.of(e.getSQLState());
    }
  }

  static List<String> rowsOf(ResultSet result) throws SQLException {
    List<String> rows = new ArrayList<>();
    while (result.next()) {
      List<String> values = new ArrayList<>();
      for (int i = 1; i <= result.getMetaData().getColumnCount(); i++) {
        values.add(result.getString(i));
      }
      rows.add(values.stream().map(String::valueOf).collect(Collectors.joining("|")));
    }
    return rows;
  }

  private static List<String> table(List<String> columns, List<String> rows) {
    return Stream.concat(Stream.of(columns.toString()), rows.stream().sorted()).toList();
  }
}
