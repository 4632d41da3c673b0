package io.tidemark.systemtests.sql;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.testkit.Commands;
import io.tidemark.testkit.LocalCluster;
import io.tidemark.testkit.PostgresServer;
import java.io.IOException;
import java.io.InputStream;
import java.io.StringReader;
import java.io.StringWriter;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Timestamp;
import java.sql.Types;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TimeZone;
import org.assertj.core.api.SoftAssertions;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.postgresql.PGConnection;
import org.postgresql.copy.CopyManager;

/** Sessions and views in other zones than UTC, beside PostgreSQL. */
class TimeZonesTest {
  /** Each half hour of the days on which the tested zones change their clocks. */
  private static final String MOMENTS =
      """
      create table moments (x timestamptz, l timestamp);
      insert into moments select x, x at time zone 'UTC' from (
        select d + g * interval '30 minutes' x from generate_series(-24, 50) g,
        (values (timestamptz '2024-03-10'), ('2024-03-31'), ('2024-04-07'), ('2024-09-08'),
          ('2024-10-06'), ('2024-10-27'), ('2024-11-03'), ('2024-01-01 00:00:01.5')) v(d)) s;
      create table rounded (x timestamptz(3) primary key, l timestamp(0), a timestamptz(1)[]);
      insert into rounded select t, t, array[t, null] from (values
        (timestamptz '2024-03-09 12:00:00.1235'), ('2024-11-03 05:59:59.9996'), ('2024-06-01 01:02:03'),
        ('1999-12-31 23:59:59.5'), ('1969-07-20 20:17:40.0005'), ('2000-01-01 00:00:00.5')) v(t)
      """;

  private static Servers servers;

  @BeforeAll
  static void start(@TempDir Path dir) throws IOException, SQLException {
    servers = Servers.start(dir);
    try (Connection ours = servers.cluster().connect(0);
        Connection theirs = servers.postgres().connect()) {
      for (Connection each : List.of(ours, theirs)) {
        run(each, "set time zone 'UTC'", MOMENTS, "set time zone 'Asia/Kolkata'");
        run(each, "create view late as select x::date from moments where x > '2024-11-03 20:00'");
      }
    }
  }

  @AfterAll
  static void stop() {
    servers.close();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "America/New_York",
        "CET",
        "UTC",
        "America/Santiago",
        "Australia/Lord_Howe",
        "UTC+3:30",
        "AAA-10BBB,M10.1.0,M4.1.0/3"
      })
  void queriesGivePostgresAnswers(String zone) throws IOException, SQLException {
    SoftAssertions softly = new SoftAssertions();
    try (Connection ours = servers.cluster().connect(0);
        Connection theirs = servers.postgres().connect();
        InputStream file = requireNonNull(getClass().getResourceAsStream("zoned-queries.txt"))) {
      run(ours, "set time zone '" + zone + "'");
      run(theirs, "set time zone '" + zone + "'");
      for (String sql : new String(file.readAllBytes(), UTF_8).lines().toList()) {
        List<String> expected = lines(theirs, sql);
        List<String> actual = lines(ours, sql);
        softly.assertThat(actual.size()).as(sql).isEqualTo(expected.size());
        for (int i = 0; i < Math.min(actual.size(), expected.size()); i++) {
          if (!actual.get(i).equals(expected.get(i))) {
            softly.assertThat(actual.get(i)).as(sql).isEqualTo(expected.get(i));
            break;
          }
        }
      }
    }
    softly.assertAll();
  }

  @Test
  void eachSpellingOfTheSettingMeansWhatItDoesInPostgres() throws SQLException {
    String statements =
        """
        set time zone 'europe/madrid'
        set timezone to "Asia/Tokyo"
        set timezone = japan
        set time zone 'EST'
        set time zone 'est5edt'
        set time zone 'abc5def'
        set time zone 'Etc/GMT-3'
        set time zone 'gmt+2'
        set time zone 'GMT-05:30'
        set time zone '+05:30'
        set time zone '<-03>+03'
        set time zone -7
        set time zone 5.75
        set time zone '+2'
        set time zone 0
        set time zone interval '+00:00' hour to minute
        set time zone interval '-08:30:15' hour to minute
        set time zone interval '2' hour
        set time zone interval '90 minutes'
        set time zone interval '1 day'
        set time zone interval '1' day
        set time zone 'Mars/Olympus'
        set time zone 'PST'
        set time zone ''
        set time zone 1000
        select set_config('TimeZone', 'Asia/Kathmandu', false)
        begin
        set local time zone 'Pacific/Chatham'
        commit
        begin
        set time zone 'Africa/Cairo'
        rollback
        set time zone local
        set time zone 3
        reset timezone
        """;
    String probe = "select current_setting('timezone'), timestamptz '2024-07-01 12:00Z'";
    try (Connection ours = connectFrom("America/Denver", servers.cluster().jdbcUrl(1));
        Connection theirs = connectFrom("America/Denver", servers.postgres().jdbcUrl())) {
      for (String sql : statements.lines().toList()) {
        assertThat(lines(ours, sql)).as(sql).isEqualTo(lines(theirs, sql));
        assertThat(lines(ours, probe)).as(sql).isEqualTo(lines(theirs, probe));
        assertThat(reportedZone(ours)).as(sql).isEqualTo(reportedZone(theirs));
      }
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"&binaryTransfer=false", "&prepareThreshold=-1", "&preferQueryMode=simple"})
  void aDriverWritesAndReadsInItsOwnZone(String mode) throws IOException, SQLException {
    assertThat(writeAndRead(servers.cluster().jdbcUrl(2) + mode))
        .isEqualTo(writeAndRead(servers.postgres().jdbcUrl() + mode));
  }

  private static List<String> writeAndRead(String url) throws IOException, SQLException {
    List<String> seen = new ArrayList<>();
    try (Connection connection = connectFrom("America/New_York", url)) {
      run(connection, "drop table if exists w", "create table w (n int, x timestamptz, d date)");
      try (PreparedStatement insert = connection.prepareStatement("insert into w values (?, ?)");
          PreparedStatement day =
              connection.prepareStatement("select n from w where x::date = ?")) {
        int n = 0;
        for (String zone : List.of("default", "'Asia/Tokyo'")) {
          run(connection, "set time zone " + zone);
          for (Object time :
              List.of(
                  LocalDateTime.of(2024, 3, 1, 21, 0),
                  LocalDate.of(2024, 3, 1),
                  new Timestamp(1_709_344_800_000L),
                  "2024-03-01 21:00")) {
            insert.setInt(1, n++);
            if (time instanceof String) {
              insert.setObject(2, time, Types.OTHER);
            } else {
              insert.setObject(2, time);
            }
            insert.execute();
          }
          day.setObject(1, LocalDate.of(2024, 3, 1));
          List<String> found = new ArrayList<>();
          try (ResultSet rows = day.executeQuery()) {
            while (rows.next()) {
              found.add(rows.getString(1));
            }
          }
          seen.addAll(found.stream().sorted().toList());
        }
      }
      CopyManager copies = connection.unwrap(PGConnection.class).getCopyAPI();
      copies.copyIn("copy w (n, x) from stdin csv", new StringReader("20,2024-03-01 08:00:00\n"));
      run(connection, "update w set d = x, x = x + interval '1 month' where x < '2024-03-02'");
      StringWriter text = new StringWriter();
      copies.copyOut("copy (select * from w order by n) to stdout", text);
      seen.add(text.toString());
    }
    return seen;
  }

  @Test
  void psqlSendsItsZoneInTheEnvironment() {
    for (var variable :
        Map.of("PGTZ", "Asia/Tokyo", "PGOPTIONS", "-c timezone=Asia/Tokyo").entrySet()) {
      ProcessBuilder psql =
          new ProcessBuilder(
              PostgresServer.program("psql"),
              "-XAtc",
              "select timestamptz '2024-02-29 23:00Z'",
              "postgresql://tidemark@127.0.0.1:" + servers.cluster().sqlPort(0) + "/tidemark");
      psql.environment().remove("PGTZ");
      psql.environment().put(variable.getKey(), variable.getValue());
      assertThat(Commands.run(psql).checkedOutput().strip()).isEqualTo("2024-03-01 08:00:00+09");
    }
  }

  @Test
  void subscribersOfOneQueryEachGetTheirOwnZone() throws SQLException {
    String sql = "subscribe (select x, x::date from moments where x = '2024-03-10 00:00Z')";
    try (Connection east = connectFrom("Asia/Tokyo", servers.cluster().jdbcUrl(0));
        Connection west = connectFrom("America/Denver", servers.cluster().jdbcUrl(0))) {
      assertThat(firstInsert(east, sql)).isEqualTo("2024-03-10 09:00:00+09 2024-03-10");
      assertThat(firstInsert(west, sql)).isEqualTo("2024-03-09 17:00:00-07 2024-03-09");
    }
  }

  private static String firstInsert(Connection connection, String sql) throws SQLException {
    connection.setAutoCommit(false);
    PreparedStatement statement = connection.prepareStatement(sql);
    statement.setFetchSize(10);
    ResultSet stream = statement.executeQuery();
    do {
      assertThat(stream.next()).isTrue();
    } while (!stream.getString("tm_change").equals("insert"));
    return stream.getString(3) + " " + stream.getString(4);
  }

  @Test
  void aViewKeepsItsZoneThroughAReplacementUnderItARestartAndABackup(@TempDir Path dir)
      throws SQLException {
    try (Connection tokyo = connectFrom("Asia/Tokyo", servers.cluster().jdbcUrl(0));
        Connection denver = connectFrom("America/Denver", servers.cluster().jdbcUrl(1))) {
      run(
          tokyo,
          "create table orders (placed timestamptz)",
          "create materialized view placed as select placed from orders",
          """
          create materialized view days as select placed::date as d, count(*) from placed
          where placed >= '2024-03-01' group by 1
          """,
          """
          create materialized view today as select count(*) from placed
          where placed >= current_date - 1 and placed > now() - interval '1 day'
          and placed >= date_trunc('day', now() at time zone 'Europe/Berlin' - interval '1 day')
            at time zone 'Europe/Berlin'
          """,
          "insert into orders values ('2024-03-01 08:00'), ('2024-02-29 23:00')");
      run(
          denver,
          "set time zone 'America/Denver'",
          "create or replace materialized view placed as select placed, 1 n from orders");
    }
    servers.cluster().down();
    servers.cluster().restart();
    Path backup = dir.resolve("backup");
    Commands.run(
            Commands.tidemark(
                "backup", "--gateway=" + servers.cluster().sqlPort(0), "--dir=" + backup))
        .checkedOutput();
    checkKeptZones(servers.cluster());
    try (LocalCluster restored =
        LocalCluster.start(
            dir.resolve("restored"), LocalCluster.Options.SMALL, Map.of(), "--restore=" + backup)) {
      checkKeptZones(restored);
    }
  }

  private static void checkKeptZones(LocalCluster cluster) throws SQLException {
    try (Connection denver = connectFrom("America/Denver", cluster.jdbcUrl(2))) {
      run(denver, "insert into orders values ('2024-02-29 09:00'), (now())");
      assertThat(lines(denver, "select * from days where d < '2025-01-01'"))
          .containsExactly("[DATE, INT8]", "[2024-03-01, 2]");
      assertThat(lines(denver, "select * from today")).containsExactly("[INT8]", "[1]");
      assertThat(lines(denver, "select name, time_zone from tidemark.relations"))
          .contains("[days, Asia/Tokyo]", "[placed, America/Denver]", "[orders, NULL]");
    }
  }

  /** The driver sends its JVM's zone when it connects. */
  private static Connection connectFrom(String zone, String url) throws SQLException {
    TimeZone own = TimeZone.getDefault();
    TimeZone.setDefault(TimeZone.getTimeZone(zone));
    try {
      return DriverManager.getConnection(url);
    } finally {
      TimeZone.setDefault(own);
    }
  }

  private static String reportedZone(Connection connection) throws SQLException {
    return requireNonNull(connection.unwrap(PGConnection.class).getParameterStatus("TimeZone"));
  }

  private static void run(Connection connection, String... statements) {
    for (String sql : statements) {
      assertThat(Answer.of(connection, sql)).as(sql).isInstanceOf(Answer.Rows.class);
    }
  }

  /** Returns an error's code, or the types and then the sorted rows. */
  private static List<String> lines(Connection connection, String sql) {
    return switch (Answer.of(connection, sql).sorted()) {
      case Answer.Failure failure -> List.of(failure.state());
      case Answer.Rows(var types, var rows) -> {
        List<String> lines = new ArrayList<>(List.of(types.toString()));
        rows.forEach(row -> lines.add(row.toString()));
        yield lines;
      }
    };
  }
}
