package io.tidemark.systemtests.clients;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.testkit.Commands;
import io.tidemark.testkit.LocalCluster;
import io.tidemark.testkit.PostgresServer;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.Statement;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** PostgreSQL takes a team's relations over, through the real pg_dump or through postgres_fdw. */
class DumpAndForeignTablesTest {
  private static final String ROLES =
      "CREATE ROLE shop; CREATE USER ann IN ROLE shop; CREATE USER bob";

  private static LocalCluster cluster;
  private static PostgresServer postgres;
  private static int databases;

  @BeforeAll
  static void start(@TempDir Path dir) throws Exception {
    cluster = LocalCluster.start(dir, LocalCluster.Options.SMALL);
    postgres = PostgresServer.start();
    psql(theirs("postgres"), "-c", "CREATE USER tidemark SUPERUSER");
    Path team =
        Path.of(requireNonNull(DumpAndForeignTablesTest.class.getResource("team.sql")).toURI());
    for (String server : List.of(ours("tidemark"), theirs("postgres"))) {
      psql(server, "-c", ROLES, "-f", team.toString());
    }
    for (String view : List.of("totals", "best", "at_best")) {
      psql(theirs("postgres"), "-c", "REFRESH MATERIALIZED VIEW shop." + view);
    }
  }

  @AfterAll
  static void stop() {
    cluster.close();
    postgres.close();
  }

  @ParameterizedTest
  @ValueSource(strings = {"--format=plain", "--inserts", "--format=custom"})
  void aMembersDumpLoadsAsWhatTheSameScriptMakesInPostgres(String option, @TempDir Path dir) {
    String copy = loaded(dir, ours("ann"), "--schema=shop", option);
    assertThat(described(copy)).isEqualTo(described(theirs("postgres")));
  }

  @Test
  void aWholeDumpHasSourcesWithoutTheirOptionsAndNoSystemTables(@TempDir Path dir) {
    psql(
        ours("tidemark"),
        "-c",
        "CREATE SOURCE events (quantity int) WITH (connector = 'marketplace', stream = 'orders', start = '2026-01-01T00:00:00Z', events = '1')");
    String copy = loaded(dir, ours("tidemark"), "--exclude-schema=bank", "--format=plain");
    assertThat(psql(copy, "-c", "\\dn", "-c", "\\det+", "-c", "\\dt rival.*"))
        .isEqualTo(
            """
            public|tidemark
            rival|bob
            shop|shop
            public|events|marketplace||
            rival|secret|table|tidemark
            """);
  }

  @ParameterizedTest
  @ValueSource(strings = {"Asia/Tokyo", "UTC", "<-0330>+03:30"})
  void definitionsMeanTheSameInACopyThatIsMadeUnderOtherSettings(String zone, @TempDir Path dir)
      throws Exception {
    String original = ours("tidemark");
    Path script = Path.of(requireNonNull(getClass().getResource("times.sql")).toURI());
    psql(original, "-c", "SET TIME ZONE '%s'".formatted(zone), "-f", script.toString());
    try {
      String expected = times(original);
      String dump = dir.resolve("dump").toString();
      String elsewhere = "SET TIME ZONE 'Pacific/Honolulu'";
      run("pg_dump", "--schema=times", "--file=" + dump, original);
      String copy = newDatabase();
      String styles = "SET DateStyle = DMY; SET IntervalStyle = sql_standard";
      assertThat(psql(copy, "-c", elsewhere, "-c", styles, "-f", dump, "-c", "SHOW TimeZone"))
          .endsWith("Pacific/Honolulu\n");
      assertThat(times(copy)).isEqualTo(expected);

      String shown =
          Stream.of(
                  "TABLE times.sales",
                  "FUNCTION times.fixed",
                  "FUNCTION times.quoted",
                  "FUNCTION times.around",
                  "VIEW times.constants",
                  "VIEW times.days",
                  "MATERIALIZED VIEW times.daily",
                  "MATERIALIZED VIEW times.called",
                  "MATERIALIZED VIEW times.implied",
                  "MATERIALIZED VIEW times.recent")
              .map(object -> psql(original, "-c", "SHOW CREATE " + object))
              .collect(joining(";"));
      String rows =
          psql(
              original,
              "-c",
              "SELECT string_agg(format('(''%s'', ''%s'')', at, day), ',') FROM times.sales");
      psql(
          original,
          "-c",
          "DROP SCHEMA times CASCADE; CREATE SCHEMA times",
          "-c",
          elsewhere,
          "-c",
          shown,
          "-c",
          "INSERT INTO times.sales (at, day) VALUES " + rows);
      assertThat(times(original)).isEqualTo(expected);
    } finally {
      psql(original, "-c", "DROP SCHEMA times CASCADE");
    }
  }

  /** Returns the rows of times.sql, as a reader in yet another zone gets them. */
  private static String times(String database) {
    return psql(
        database,
        Stream.concat(
                Stream.of("SET TIME ZONE 'Europe/Berlin'"),
                Stream.of("sales", "constants", "days", "daily", "called", "implied", "recent")
                    .map("SELECT * FROM times.%s ORDER BY 1"::formatted))
            .flatMap(command -> Stream.of("-c", command))
            .toArray(String[]::new));
  }

  @Test
  void aDumpIsOfOneEpochWhileTablesAreWritten(@TempDir Path dir) throws Exception {
    psql(
        ours("tidemark"),
        "-c",
        "CREATE SCHEMA bank; CREATE TABLE bank.a (n int); CREATE TABLE bank.z (n int);"
            + " CREATE TABLE bank.m AS SELECT repeat('x', 100) FROM generate_series(1, 100000)");
    AtomicBoolean done = new AtomicBoolean();
    try (ExecutorService thread = Executors.newSingleThreadExecutor();
        Connection sql = cluster.connect(2);
        Statement statement = sql.createStatement()) {
      String both = "INSERT INTO bank.a VALUES (1); INSERT INTO bank.z VALUES (1)";
      statement.execute(both);
      Future<?> writer =
          thread.submit(() -> {
            while (!done.get()) {
              statement.execute(both);
            }
            return true;
          });
      try {
        for (int i = 0; i < 3; i++) {
          String copy = loaded(dir, ours("tidemark"), "--schema=bank", "--format=plain");
          assertThat(psql(copy, "-c", "SELECT sum(n) = (SELECT sum(n) FROM bank.z) FROM bank.a"))
              .isEqualTo("t\n");
        }
      } finally {
        done.set(true);
      }
      writer.get();
    }
  }

  @Test
  void postgresFdwImportsASchemaAndQueriesItWithItsUsersRights() {
    String database = newDatabase();
    psql(
        database,
        "-c",
        """
        CREATE EXTENSION postgres_fdw;
        CREATE SERVER t FOREIGN DATA WRAPPER postgres_fdw
          OPTIONS (host '127.0.0.1', port '%d', dbname 'tidemark', fetch_size '1');
        CREATE USER MAPPING FOR CURRENT_USER SERVER t OPTIONS (user 'ann');
        CREATE SCHEMA shop;
        IMPORT FOREIGN SCHEMA shop FROM SERVER t INTO shop;
        CREATE FOREIGN TABLE secret (n int) SERVER t OPTIONS (schema_name 'rival')
        """
            .formatted(cluster.sqlPort(1)));
    for (String query :
        List.of(
            "SELECT * FROM shop.items ORDER BY id",
            "SELECT name, sum, due FROM shop.totals JOIN shop.items USING (name) JOIN shop.fees ON item = id WHERE price < 5",
            "SELECT sold, count(*), max(price) FROM shop.items GROUP BY 1")) {
      assertThat(psql(database, "-c", query)).isEqualTo(psql(theirs("postgres"), "-c", query));
    }
    assertThat(
            Commands.run(PostgresServer.program("psql"), "-Xc", "TABLE secret", database).errors())
        .contains("permission denied");
  }

  /** Dumps a database into a new one of PostgreSQL's, which may give no error. */
  private static String loaded(Path dir, String from, String selection, String form) {
    String file = dir.resolve("dump").toString();
    run("pg_dump", selection, form, "--file=" + file, from);
    String copy = newDatabase();
    if (form.endsWith("custom")) {
      run("pg_restore", "--exit-on-error", "--dbname=" + copy, file);
    } else {
      psql(copy, "-f", file);
    }
    return copy;
  }

  /** Returns all about the team's relations but the texts of views, whose rows stand for them. */
  private static String described(String database) {
    Stream<String> contents =
        psql(
                database,
                "-c",
                "SELECT oid::regclass FROM pg_class WHERE relnamespace = 'shop'::regnamespace AND relkind <> 'i' ORDER BY relname")
            .lines()
            .map(name -> "SELECT to_json(r)::text FROM %s r ORDER BY 1".formatted(name));
    return psql(
        database,
        Stream.concat(
                Stream.of(
                    "\\d shop.*",
                    "\\dp shop.*",
                    "\\dn+ shop",
                    "\\ddp",
                    "\\df shop.*",
                    "\\dtvmi shop.*",
                    "SELECT description FROM pg_description WHERE objoid >= 16384 ORDER BY 1"),
                contents)
            .flatMap(command -> Stream.of("-c", command))
            .toArray(String[]::new));
  }

  private static String newDatabase() {
    String name = "copy" + ++databases;
    psql(theirs("postgres"), "-c", "CREATE DATABASE " + name);
    return theirs(name);
  }

  private static String ours(String user) {
    return "postgresql://%s@127.0.0.1:%d/tidemark".formatted(user, cluster.sqlPort(0));
  }

  private static String theirs(String database) {
    return "postgresql://postgres@127.0.0.1:%d/%s".formatted(postgres.port(), database);
  }

  private static String psql(String database, String... arguments) {
    return run(
        "psql",
        Stream.concat(
                Stream.of("-XqAt", "--set=ON_ERROR_STOP=1", "-d", database), Stream.of(arguments))
            .toArray(String[]::new));
  }

  private static String run(String program, String... arguments) {
    ProcessBuilder call = new ProcessBuilder(PostgresServer.program(program));
    call.command().addAll(List.of(arguments));
    return Commands.run(call).checkedOutput();
  }
}
