package io.tidemark.systemtests.operations;

import static io.tidemark.systemtests.operations.Sql.await;
import static io.tidemark.systemtests.operations.Sql.run;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.systemtests.recovery.Rows;
import io.tidemark.testkit.LocalCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Opens the clusters and backups that releases have stored. {@code -Dstore=VERSION} adds this
 * build's, or that of the one in {@code -Dstore.build}. An archive that has been released is never
 * changed.
 */
@Timeout(180)
class StoredClustersTest {
  private static final String ORDERS = "SELECT sum(orders) FROM by_seller";

  /** Views over the table {@code t}, with every kind of state. */
  private static final Map<String, String> VIEWS =
      Map.of(
          "sums",
              "SELECT id % 7 AS k, count(DISTINCT name), sum(price), avg(weight), min(name), max(at) FROM t GROUP BY 1",
          "joined", "SELECT a.id, b.name FROM t AS a LEFT JOIN t AS b ON a.id = b.id * 2",
          "lonely",
              "SELECT id FROM t WHERE NOT EXISTS (SELECT 1 FROM t AS u WHERE u.id = t.id + 1)",
          "top", "SELECT id, price FROM t ORDER BY price DESC, id LIMIT 5",
          "recent", "SELECT id FROM t WHERE at > now() - INTERVAL '100000 days'");

  @TempDir Path dir;

  static List<Path> archives() throws IOException {
    return StoredArchives.in(StoredArchives.HOME);
  }

  @ParameterizedTest
  @MethodSource("archives")
  void clusterAndBackupOpenWholeAndGoOn(Path archive) throws Exception {
    String release = StoredArchives.releaseOf(archive);
    try (LocalCluster cluster = StoredArchives.start(archive, dir)) {
      check(cluster, release.equals("0.3.0"));
    }
    try (LocalCluster cluster = StoredArchives.restore(dir)) {
      // A backup does not say which of the first three releases took it.
      check(cluster, release.compareTo("0.4.0") < 0);
    }
  }

  @Test
  @EnabledIfSystemProperty(named = "store", matches = ".+")
  void store() throws Exception {
    try (LocalCluster cluster = StoredArchives.startToStore(dir);
        Connection sql = cluster.connect(0)) {
      run(
          sql,
          """
          CREATE TABLE t (id BIGINT PRIMARY KEY, name TEXT, price NUMERIC(8, 2), weight NUMERIC, at TIMESTAMPTZ);
          CREATE INDEX ON t (name);
          CREATE USER reader PASSWORD 'stored';
          GRANT pg_read_all_data TO reader;
          CREATE SOURCE orders (seller_id BIGINT, country TEXT, unit_price NUMERIC(12, 2))
            WITH (connector = 'marketplace', stream = 'orders', start = '2027-01-01T00:00:00Z', sellers = '20', events = '500');
          CREATE MATERIALIZED VIEW by_seller AS
            SELECT seller_id, count(*) AS orders, count(DISTINCT country) AS countries, max(unit_price) FROM orders GROUP BY 1;
          INSERT INTO t SELECT n, 'name ' || n % 13, n * 37 % 101, n / 8.0, TIMESTAMPTZ '2027-01-01' + n * INTERVAL '1 hour'
            FROM generate_series(1, 100) AS n
          """);
      for (var view : VIEWS.entrySet()) {
        run(sql, "CREATE MATERIALIZED VIEW %s AS %s".formatted(view.getKey(), view.getValue()));
      }
      await(sql, ORDERS, "500");
      Files.writeString(dir.resolve("rows.txt"), contents(sql));
      StoredArchives.backUp(cluster, dir);
      cluster.killAll();
    }
    StoredArchives.pack(
        dir, StoredArchives.HOME.resolve(System.getProperty("store") + ".tar.gz"), "rows.txt");
  }

  private void check(LocalCluster cluster, boolean areSumsMarked) throws Exception {
    try (Connection sql = cluster.connect(1)) {
      StoredScript.accept(sql, areSumsMarked ? List.of("sums") : List.of());
      assertThat(contents(sql)).isEqualTo(Files.readString(dir.resolve("rows.txt")));
      run(sql, "DELETE FROM t WHERE price > 80 OR id % 5 = 0");
      run(sql, "UPDATE t SET name = 'name 3', price = price + 1 WHERE id < 30");
      for (var view : VIEWS.entrySet()) {
        assertThat(Rows.of(sql, "TABLE " + view.getKey()))
            .isNotEmpty()
            .isEqualTo(Rows.of(sql, view.getValue()));
      }
      assertThat(run(sql, ORDERS)).isEqualTo("500");
    }
    try (Connection reader =
        DriverManager.getConnection(cluster.jdbcUrl(1).replace("user=tidemark", "user=reader"))) {
      assertThat(run(reader, ORDERS)).isEqualTo("500");
    }
  }

  private static String contents(Connection sql) throws SQLException {
    StringBuilder all = new StringBuilder();
    for (String relation :
        Stream.concat(
                VIEWS.keySet().stream(),
                Stream.of("t", "t WHERE name = 'name 3'", "by_seller", "tidemark.source_offsets"))
            .sorted()
            .toList()) {
      all.append(relation).append(Rows.of(sql, "SELECT * FROM " + relation)).append('\n');
    }
    return all.append(Rows.of(sql, "SELECT name FROM tidemark.users")).toString();
  }
}
