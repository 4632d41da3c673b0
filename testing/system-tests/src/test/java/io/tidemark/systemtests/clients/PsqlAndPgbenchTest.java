package io.tidemark.systemtests.clients;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.systemtests.SharedCluster;
import io.tidemark.testkit.LocalCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** PostgreSQL's own programs against a real cluster. */
@SharedCluster
class PsqlAndPgbenchTest {
  private static LocalCluster cluster;
  @TempDir Path scripts;

  @BeforeAll
  static void start(LocalCluster shared) {
    cluster = shared;
  }

  @Test
  void psqlRunsAScript() throws IOException {
    String script =
        script(
            """
            CREATE TABLE sales (item text, price numeric(8, 2));
            CREATE MATERIALIZED VIEW totals AS SELECT item, sum(price) FROM sales GROUP BY item;
            COPY sales FROM STDIN;
            lamp\t10.5
            lamp\t2
            desk\t\\N
            \\.
            SELECT * FROM nothing;
            \\echo :SQLSTATE
            BEGIN;
            DELETE FROM sales;
            ROLLBACK;
            SELECT * FROM totals ORDER BY item;
            """);
    assertThat(PostgresTools.run("psql", cluster.sqlPort(0), "-XA", "-f", script).checkedOutput())
        .isEqualTo(
            """
            CREATE TABLE
            CREATE MATERIALIZED VIEW
            COPY 3
            42P01
            BEGIN
            DELETE 3
            ROLLBACK
            item|sum
            desk|
            lamp|12.50
            (2 rows)
            """);
  }

  @Test
  void pgbenchLosesNoUpdateInAnyQueryMode() throws IOException {
    int port = cluster.sqlPort(1);
    PostgresTools.psql(
        port,
        "CREATE TABLE hits (id int PRIMARY KEY, n bigint); INSERT INTO hits VALUES (1, 0), (2, 0)");
    String script =
        script(
            """
            \\set id random(1, 2)
            UPDATE hits SET n = n + 1 WHERE id = :id;
            SELECT n FROM hits WHERE id = :id;
            """);
    for (String mode : List.of("simple", "extended", "prepared")) {
      assertThat(pgbench(port, mode, script)).contains("processed: 40/40");
    }
    assertThat(PostgresTools.psql(port, "SELECT sum(n) FROM hits")).isEqualTo("120");
  }

  @Test
  void pgbenchPipelines() throws IOException {
    String script = script("\\startpipeline\nSELECT 1;\nSELECT current_epoch();\n\\endpipeline\n");
    assertThat(pgbench(cluster.sqlPort(2), "prepared", script)).contains("processed: 40/40");
  }

  private static String pgbench(int port, String mode, String script) {
    return PostgresTools.run("pgbench", port, "-n", "-c", "8", "-t", "5", "-M", mode, "-f", script)
        .checkedOutput();
  }

  private String script(String text) throws IOException {
    return Files.writeString(scripts.resolve("script.sql"), text).toString();
  }
}
