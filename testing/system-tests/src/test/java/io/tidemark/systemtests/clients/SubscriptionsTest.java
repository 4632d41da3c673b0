package io.tidemark.systemtests.clients;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.testkit.Commands;
import io.tidemark.testkit.LocalCluster;
import java.io.BufferedReader;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** SUBSCRIBE on a real cluster whose views change all the time. */
@Timeout(120)
class SubscriptionsTest {
  private static LocalCluster cluster;

  @BeforeAll
  static void start(@TempDir Path dir) {
    cluster = LocalCluster.start(dir, LocalCluster.Options.SMALL);
    psql(
        """
        CREATE SOURCE orders (item_id bigint, seller_id bigint, quantity int) WITH (
          connector = 'marketplace', stream = 'orders', start = '%d', rate = '10000',
          items = '20000', sellers = '500');
        CREATE MATERIALIZED VIEW sold AS SELECT item_id, sum(quantity) AS n FROM orders GROUP BY 1;
        CREATE MATERIALIZED VIEW sellers AS SELECT seller_id, count(*) AS n FROM orders GROUP BY 1;
        CREATE MATERIALIZED VIEW best AS SELECT * FROM sellers ORDER BY n DESC, seller_id LIMIT 10
        """
            .formatted(System.currentTimeMillis() - 60_000));
  }

  @AfterAll
  static void stop() {
    cluster.close();
  }

  @Test
  void streamsStayExactWhileNodesDie() throws Exception {
    List<String> queries =
        List.of(
            "TABLE sold",
            "TABLE best",
            "SELECT n % 3 FROM sellers WHERE seller_id > 100",
            "SELECT * FROM sold WHERE item_id = 1",
            "SELECT sum(n), (SELECT max(n) FROM best) FROM sold");
    List<SteadySubscriber> subscribers = new ArrayList<>();
    try (Connection judge = cluster.connect(0)) {
      for (String query : queries) {
        subscribers.add(
            new SteadySubscriber(
                cluster.connect(0),
                cluster.connect(0),
                "SUBSCRIBE (" + query + ") PIN EVERY '1s'"));
      }
      for (int victim = 1; victim <= 2; victim++) {
        subscribers.forEach(subscriber -> subscriber.pause(Duration.ofSeconds(10)));
        cluster.kill(victim);
        cluster.restart();
        long now = epochAfter("SELECT");
        for (int i = 0; i < queries.size(); i++) {
          String query = queries.get(i);
          subscribers
              .get(i)
              .checkAtPin(
                  now,
                  (epoch, rows) ->
                      assertThat(rows).isEqualTo(Subscriber.rowsAt(judge, epoch, query)));
        }
      }
    } finally {
      for (SteadySubscriber subscriber : subscribers) {
        subscriber.close();
      }
    }
  }

  @Test
  void aStreamResumesFromItsPinOnAnotherGateway() throws SQLException {
    List<String> saved;
    long pin;
    try (Subscriber first = new Subscriber(cluster.connect(2), "SUBSCRIBE sold PIN EVERY '5min'")) {
      saved = first.until("pin", 0);
      pin = first.epoch;
      // By then the shards' undo logs no longer reach back to the pin.
      first.until("commit", pin + 20);
    }
    Connection atPin = cluster.connect(1);
    try (Statement statement = atPin.createStatement()) {
      statement.execute("SET read_epoch = " + pin);
    }
    try (Subscriber again = new Subscriber(atPin, "SUBSCRIBE sold");
        Subscriber resumed =
            new Subscriber(
                cluster.connect(1), "SUBSCRIBE sold AFTER %d PIN EVERY '1s'".formatted(pin));
        Connection judge = cluster.connect(0)) {
      assertThat(again.until("commit", 0)).isEqualTo(saved);
      resumed.rows.addAll(saved);
      assertThat(resumed.until("pin", 0))
          .isNotEqualTo(saved)
          .isEqualTo(Subscriber.rowsAt(judge, resumed.epoch, "TABLE sold"));
    }
  }

  @Test
  void aReplaceIsOneMoreChangeAndADropIsTheEnd() throws SQLException {
    psql(
        "CREATE TABLE t (n int); INSERT INTO t VALUES (1), (1), (2); CREATE MATERIALIZED VIEW v AS SELECT n FROM t");
    try (Subscriber view = new Subscriber(cluster.connect(1), "SUBSCRIBE v");
        Subscriber column = new Subscriber(cluster.connect(1), "SUBSCRIBE (SELECT n FROM v)")) {
      assertThat(view.until("commit", 0)).containsExactly("1", "1", "2");
      assertThat(
              view.until(
                  "commit",
                  epochAfter("CREATE OR REPLACE MATERIALIZED VIEW v AS SELECT 2 * n AS n FROM t")))
          .containsExactly("2", "2", "4");
      long widened = epochAfter("CREATE OR REPLACE MATERIALIZED VIEW v AS SELECT n, 0 AS m FROM t");
      assertEnds(view, "0A000");
      assertThat(column.until("commit", widened)).containsExactly("1", "1", "2");
      psql("DROP TABLE t CASCADE");
      assertEnds(column, "42P01");
    }
  }

  @Test
  void psqlPrintsTheStreamAsItComesUntilItsTimeIsUp() throws IOException {
    psql("CREATE TABLE fixed (n int, word text); INSERT INTO fixed VALUES (7, 'seven')");
    ProcessBuilder call = subscriptionInPsql("100s");
    // Into a pipe, psql would hold its lines back.
    call.command().addAll(0, List.of("stdbuf", "-oL"));
    Process psql = call.redirectErrorStream(true).start();
    try (BufferedReader output = psql.inputReader()) {
      assertThat(output.lines().limit(3).map(line -> line.replaceAll("^\\d+", "E")))
          .containsExactly(
              "tm_epoch\ttm_change\tn\tword", "E\tinsert\t7\tseven", "E\tcommit\t\\N\t\\N");
      assertThat(psql.isAlive()).isTrue();
    } finally {
      psql.destroy();
    }

    assertThat(Commands.run(subscriptionInPsql("1s")).errors()).contains("statement timeout");
  }

  private static ProcessBuilder subscriptionInPsql(String timeout) {
    return PostgresTools.call(
        "psql",
        cluster.sqlPort(0),
        "-Xq",
        "-c",
        "SET statement_timeout = '%s'".formatted(timeout),
        "-c",
        "SUBSCRIBE fixed");
  }

  private static void assertEnds(Subscriber subscriber, String state) {
    assertThatThrownBy(() -> subscriber.until("commit", Long.MAX_VALUE))
        .isInstanceOfSatisfying(
            SQLException.class, e -> assertThat(e.getSQLState()).isEqualTo(state));
  }

  private static long epochAfter(String sql) {
    psql(sql);
    return Long.parseLong(psql("SELECT current_epoch()"));
  }

  private static String psql(String sql) {
    return PostgresTools.psql(cluster.sqlPort(0), sql);
  }
}
