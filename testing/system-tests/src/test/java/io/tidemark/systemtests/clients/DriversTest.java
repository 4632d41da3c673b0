package io.tidemark.systemtests.clients;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.zaxxer.hikari.HikariConfig;
import com.zaxxer.hikari.HikariDataSource;
import io.tidemark.testkit.Commands;
import io.tidemark.testkit.LocalCluster;
import io.tidemark.testkit.PostgresServer;
import java.io.IOException;
import java.net.URISyntaxException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DatabaseMetaData;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Each supported client against a real cluster. Where it can be, PostgreSQL is the judge. */
class DriversTest {
  private static final Path DRIVERS = PostgresTools.INSTALLED.resolve("drivers");

  private static LocalCluster cluster;
  private static PostgresServer postgres;

  @BeforeAll
  static void start(@TempDir Path dir) throws Exception {
    cluster = LocalCluster.start(dir, LocalCluster.Options.SMALL);
    postgres = PostgresServer.start();
    String shop = Files.readString(resource("shop.sql"));
    execute(cluster.jdbcUrl(0), shop);
    execute(postgres.jdbcUrl(), shop);
  }

  @AfterAll
  static void stop() throws Exception {
    cluster.close();
    postgres.close();
  }

  @ParameterizedTest
  @ValueSource(strings = {"psycopg2", "psycopg", "asyncpg", "sqlalchemy"})
  void pythonDriverWorks(String driver) throws Exception {
    String python = DRIVERS.resolve("bin/python").toString();
    assertThat(
            Commands.run(python, resource("drivers.py").toString(), driver, "" + cluster.sqlPort(1))
                .checkedOutput())
        .isEqualTo("done\n");
  }

  @Test
  void nodePostgresWorks() throws Exception {
    ProcessBuilder node =
        new ProcessBuilder("node", resource("driver.js").toString(), "" + cluster.sqlPort(2));
    node.environment().put("NODE_PATH", DRIVERS.resolve("node_modules").toString());
    assertThat(Commands.run(node).checkedOutput()).isEqualTo("done\n");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "\\d",
        "\\dt",
        "\\dm",
        "\\dv",
        "\\di",
        "\\df",
        "\\dt it*",
        "\\d items",
        "\\d public.totals",
        "\\d cheap",
        "\\d totals_by_size",
        "\\d items_pkey",
        "SELECT column_name, ordinal_position, is_nullable, data_type, character_maximum_length, numeric_precision, numeric_scale, datetime_precision, udt_name FROM information_schema.columns WHERE table_name = 'items' ORDER BY 2",
        "SELECT constraint_name, column_name, ordinal_position FROM information_schema.key_column_usage WHERE table_schema = 'public' ORDER BY 3",
        "SELECT indexdef FROM pg_indexes WHERE schemaname = 'public' ORDER BY 1",
        "SELECT attrelid::regclass, atttypid::regtype FROM pg_attribute WHERE attrelid = 'Public.Cheap'::regclass AND attnum > 0 ORDER BY attnum",
        "SELECT array_agg(name ORDER BY price DESC), string_agg(name, ', ' ORDER BY name), array_agg(DISTINCT shop), array_agg(born ORDER BY born NULLS FIRST), array_agg(id) FILTER (WHERE id > 9) FROM items",
        "SELECT ARRAY(SELECT name FROM items WHERE id <= i.id ORDER BY price DESC), name ~ '^l.*p$', name !~* 'DESK' FROM items i ORDER BY id"
      })
  void psqlShowsWhatItDoesForPostgres(String command) {
    String url = postgres.jdbcUrl().replace("jdbc:", "");
    assertThat(psql(command))
        .isEqualTo(
            Commands.run(PostgresServer.program("psql"), "-XA", "-c", command, url)
                .checkedOutput()
                .replace("|postgres", "|tidemark"));
  }

  @Test
  void psqlDescribesWhatPostgresDoesNotHave() {
    psql(
        "CREATE SOURCE events (n int) WITH (connector = 'kafka', brokers = '127.0.0.1:1', topic = 'hidden', format = 'json')");
    String source = psql("\\d+ events");
    psql("DROP SOURCE events");
    assertThat(source).contains("n|integer", "Server: kafka").doesNotContain("hidden");
    assertThat(psql("\\l")).contains("tidemark|tidemark|UTF8|C|C");
    assertThat(psql("SHOW ALL")).contains("TimeZone|UTC");
    assertThat(psql("\\dn")).contains("public|", "tidemark|");
    assertThat(psql("\\dt+ tidemark.*")).contains("tidemark|nodes|table");
    assertThat(psql("\\du")).contains("tidemark|Superuser");
    assertThat(psql("\\d+ totals")).contains("SELECT shop, sum(price) AS total");
  }

  @Test
  void psqlCopiesFiles(@TempDir Path dir) throws IOException {
    Path file = dir.resolve("items.csv");
    psql("CREATE TABLE copied (id int, note text)");
    psql("\\copy (SELECT id, \"Note\" FROM items ORDER BY id) TO '%s' CSV HEADER".formatted(file));
    psql("\\copy copied FROM '%s' CSV HEADER".formatted(file));
    String rows = psql("SELECT * FROM copied ORDER BY id");
    psql("DROP TABLE copied");
    assertThat(Files.readString(file)).isEqualTo("id,Note\n1,größe\n2,\n");
    assertThat(rows).isEqualTo("id|note\n1|größe\n2|\n(2 rows)\n");
  }

  @Test
  void theCatalogIsReadAtTheStatementsEpoch() {
    String pin =
        PostgresTools.psql(
            cluster.sqlPort(0),
            "CREATE TABLE gone (n int); SELECT pin_epoch(); COMMIT; DROP TABLE gone");
    String query = "SELECT count(*) FROM pg_tables WHERE tablename = 'gone'";
    assertThat(PostgresTools.psql(cluster.sqlPort(1), query)).isEqualTo("0");
    assertThat(PostgresTools.psql(cluster.sqlPort(1), "SET read_epoch = " + pin + ";" + query))
        .isEqualTo("1");
  }

  @Test
  void noTwoRelationsShareAnId() {
    assertThat(psql("SELECT array_agg(relname) FROM pg_class GROUP BY oid HAVING count(*) > 1"))
        .endsWith("(0 rows)\n");
  }

  @Test
  void jdbcMetadataIsAsForPostgres() throws SQLException {
    assertThat(metadata(cluster.jdbcUrl(0))).isEqualTo(metadata(postgres.jdbcUrl()));
  }

  @Test
  void hikariMovesToAnotherGatewayWhenOneDies() throws SQLException {
    HikariConfig config = new HikariConfig();
    config.setJdbcUrl(
        "jdbc:postgresql://127.0.0.1:%d,127.0.0.1:%d/tidemark?user=tidemark&targetServerType=primary"
            .formatted(cluster.sqlPort(2), cluster.sqlPort(1)));
    config.setMaximumPoolSize(1);
    config.setAutoCommit(false);
    config.setTransactionIsolation("TRANSACTION_READ_COMMITTED");
    config.setSchema("public");
    try (HikariDataSource pool = new HikariDataSource(config)) {
      assertThat(namesOneByOne(pool)).containsExactly("desk", "lamp");
      // The pool would test and replace an idle connection by itself, so this one is in use.
      try (Connection doomed = pool.getConnection()) {
        cluster.kill(2);
        assertThatThrownBy(doomed::getSchema).isInstanceOf(SQLException.class);
      }
      assertThat(namesOneByOne(pool)).containsExactly("desk", "lamp");
    } finally {
      cluster.restart();
    }
  }

  private static List<String> namesOneByOne(HikariDataSource pool) throws SQLException {
    try (Connection connection = pool.getConnection();
        Statement statement = connection.createStatement()) {
      statement.setFetchSize(1);
      return lines(statement.executeQuery("SELECT name FROM items ORDER BY name"), "name");
    }
  }

  private static List<String> metadata(String url) throws SQLException {
    try (Connection connection = DriverManager.getConnection(url);
        Statement statement = connection.createStatement()) {
      DatabaseMetaData about = connection.getMetaData();
      List<String> lines = new ArrayList<>();
      lines.addAll(lines(about.getSchemas(null, "p%"), "TABLE_SCHEM"));
      lines.addAll(lines(about.getTables(null, "public", "%", null), "TABLE_NAME TABLE_TYPE"));
      lines.addAll(
          lines(
              about.getColumns(null, "public", "%", "%"),
              "TABLE_NAME COLUMN_NAME DATA_TYPE TYPE_NAME COLUMN_SIZE DECIMAL_DIGITS NULLABLE ORDINAL_POSITION IS_AUTOINCREMENT"));
      lines.addAll(
          lines(about.getPrimaryKeys(null, "public", "items"), "COLUMN_NAME KEY_SEQ PK_NAME"));
      lines.addAll(
          lines(about.getBestRowIdentifier(null, "public", "items", 0, true), "COLUMN_NAME"));
      lines.addAll(
          lines(
              about.getIndexInfo(null, "public", "totals", false, true),
              "INDEX_NAME NON_UNIQUE ORDINAL_POSITION COLUMN_NAME ASC_OR_DESC"));
      lines.addAll(lines(about.getImportedKeys(null, "public", "items"), "FK_NAME"));
      lines.addAll(lines(about.getFunctions(null, "public", "%"), "FUNCTION_NAME"));
      lines.addAll(lines(about.getProcedures(null, "public", "%"), "PROCEDURE_NAME"));
      lines.addAll(lines(about.getUDTs(null, "public", "x%", null), "TYPE_NAME"));
      lines.addAll(lines(about.getTablePrivileges(null, "public", "nothing"), "PRIVILEGE"));
      lines.add(about.getMaxColumnNameLength() + " " + connection.getSchema());
      lines.add(
          ""
              + lines(about.getTypeInfo(), "TYPE_NAME DATA_TYPE")
                  .containsAll(List.of("int8 -5", "_text 2003")));
      try (ResultSet row = statement.executeQuery("SELECT shelf_life FROM items WHERE id = 1")) {
        row.next();
        lines.add(row.getMetaData().getColumnType(1) + " " + row.getObject(1));
      }
      return lines;
    }
  }

  private static List<String> lines(ResultSet rows, String columns) throws SQLException {
    try (rows) {
      List<String> lines = new ArrayList<>();
      while (rows.next()) {
        List<String> values = new ArrayList<>();
        for (String column : columns.split(" ", -1)) {
          values.add(rows.getString(column));
        }
        lines.add(String.join(" ", values));
      }
      return lines;
    }
  }

  private static String psql(String command) {
    return PostgresTools.run("psql", cluster.sqlPort(0), "-XA", "-c", command).checkedOutput();
  }

  private static void execute(String url, String sql) throws SQLException {
    try (Connection connection = DriverManager.getConnection(url);
        Statement statement = connection.createStatement()) {
      statement.execute(sql);
    }
  }

  private static Path resource(String name) throws URISyntaxException {
    return Path.of(requireNonNull(DriversTest.class.getResource(name)).toURI());
  }
}
