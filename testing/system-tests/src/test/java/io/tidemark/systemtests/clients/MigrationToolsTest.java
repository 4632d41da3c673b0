package io.tidemark.systemtests.clients;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.testkit.Commands;
import io.tidemark.testkit.LocalCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.IntStream;
import liquibase.Liquibase;
import liquibase.Scope;
import liquibase.database.jvm.JdbcConnection;
import liquibase.resource.DirectoryResourceAccessor;
import org.flywaydb.core.Flyway;
import org.flywaydb.core.api.FlywayException;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The real Flyway, Liquibase and TypeORM migrate a team's schema. */
class MigrationToolsTest {
  private static LocalCluster cluster;

  @BeforeAll
  static void start(@TempDir Path dir) {
    cluster = LocalCluster.start(dir, LocalCluster.Options.SMALL);
    for (String team : List.of("flyway", "liquibase", "typeorm")) {
      psql("CREATE USER %s; CREATE SCHEMA AUTHORIZATION %1$s".formatted(team));
    }
  }

  @AfterAll
  static void stop() {
    cluster.close();
  }

  @Test
  void flywayAppliesEachMigrationOnceThoughAllGatewaysAreAsked(@TempDir Path dir) throws Exception {
    write(
        dir,
        "V1__sales.sql",
        "CREATE TABLE sales (shop int, amount int); INSERT INTO sales VALUES (1, 5), (1, 7);");
    write(dir, "V2__more.sql", "INSERT INTO sales VALUES (2, 1);");
    write(
        dir,
        "R__totals.sql",
        "CREATE OR REPLACE MATERIALIZED VIEW totals AS SELECT sum(amount) AS n FROM sales;");
    List<Callable<Integer>> deployments =
        IntStream.range(0, 3)
            .<Callable<Integer>>mapToObj(
                node -> () -> flyway(node, dir).migrate().migrationsExecuted)
            .toList();
    int executed = 0;
    try (ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
      for (Future<Integer> each : threads.invokeAll(deployments)) {
        executed += each.get();
      }
    }
    assertThat(executed).isEqualTo(3);
    assertThat(psql("TABLE flyway.totals")).isEqualTo("13");

    write(
        dir,
        "V3__bad.sql",
        "INSERT INTO sales VALUES (3, 100); INSERT INTO sales VALUES (3, 1 / 0);");
    assertThatThrownBy(() -> flyway(1, dir).migrate())
        .isInstanceOf(FlywayException.class)
        .hasMessageContaining("22012");
    write(dir, "V3__bad.sql", "ALTER TABLE sales ADD COLUMN fee int DEFAULT 1;");
    write(
        dir,
        "R__totals.sql",
        "CREATE OR REPLACE MATERIALIZED VIEW totals AS SELECT sum(amount - fee) AS n FROM sales;");
    assertThat(flyway(2, dir).migrate().migrationsExecuted).isEqualTo(2);
    flyway(0, dir).validate();
    assertThat(psql("TABLE flyway.totals")).isEqualTo("10");
  }

  @Test
  void liquibaseUpdatesAndRollsBack(@TempDir Path dir) throws Exception {
    write(
        dir,
        "changes.yaml",
        """
        databaseChangeLog:
          - changeSet:
              id: 1
              author: shop
              changes:
                - createTable:
                    tableName: items
                    columns:
                      - column: {name: id, type: bigint, constraints: {primaryKey: true}}
                      - column: {name: name, type: varchar(20), defaultValue: none}
                - insert: {tableName: items, columns: [{column: {name: id, valueNumeric: 1}}]}
          - changeSet:
              id: 2
              author: shop
              changes:
                - createView: {viewName: names, selectQuery: SELECT name FROM items}
        """);
    liquibase(dir, tool -> tool.update(""));
    liquibase(dir, tool -> tool.update(""));
    assertThat(psql("TABLE liquibase.names")).isEqualTo("none");
    liquibase(dir, tool -> tool.rollback(1, ""));
    assertThat(psql("SELECT id, to_regclass('liquibase.names') FROM liquibase.databasechangelog"))
        .isEqualTo("1|");
  }

  @Test
  void typeormRunsAMigrationOnceAndRevertsIt() throws Exception {
    Path script = Path.of(requireNonNull(getClass().getResource("typeorm.js")).toURI());
    ProcessBuilder node = new ProcessBuilder("node", script.toString(), "" + cluster.sqlPort(1));
    node.environment()
        .put("NODE_PATH", PostgresTools.INSTALLED.resolve("typeorm/node_modules").toString());
    assertThat(Commands.run(node).checkedOutput()).isEqualTo("done\n");
  }

  private interface Command {
    void run(Liquibase tool) throws Exception;
  }

  private static void liquibase(Path dir, Command command) throws Exception {
    try (Connection connection = DriverManager.getConnection(url(0), "liquibase", "");
        DirectoryResourceAccessor files = new DirectoryResourceAccessor(dir)) {
      Scope.child(
          Map.<String, Object>of("liquibase.analytics.enabled", false),
          () -> command.run(new Liquibase("changes.yaml", files, new JdbcConnection(connection))));
    }
  }

  private static Flyway flyway(int node, Path dir) {
    return Flyway.configure()
        .dataSource(url(node), "flyway", "")
        .locations("filesystem:" + dir)
        .load();
  }

  private static String url(int node) {
    return "jdbc:postgresql://127.0.0.1:%d/tidemark".formatted(cluster.sqlPort(node));
  }

  private static void write(Path dir, String name, String text) throws IOException {
    Files.writeString(dir.resolve(name), text);
  }

  private static String psql(String sql) {
    return PostgresTools.psql(cluster.sqlPort(0), sql);
  }
}
