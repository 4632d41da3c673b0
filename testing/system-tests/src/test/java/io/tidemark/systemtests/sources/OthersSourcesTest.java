package io.tidemark.systemtests.sources;

import static io.tidemark.testkit.Waiting.eventually;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.testkit.KafkaBroker;
import io.tidemark.testkit.LocalCluster;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** What teams can learn of each other's events, and do to each other's totals and sinks. */
@Timeout(180)
class OthersSourcesTest {
  private static final String CARD = "4111-1111";

  private static KafkaCluster rig;

  @BeforeAll
  static void start(@TempDir Path dir) throws SQLException {
    rig =
        new KafkaCluster(
            KafkaBroker.start(dir.resolve("kafka")),
            LocalCluster.start(dir.resolve("cluster"), LocalCluster.Options.SMALL));
    rig.run(
        """
        CREATE USER ann; CREATE USER bob; CREATE SCHEMA AUTHORIZATION ann; CREATE SCHEMA AUTHORIZATION bob;
        GRANT ALL ON SCHEMA ann TO bob; GRANT USAGE ON SCHEMA public TO ann, bob\
        """);
  }

  @AfterAll
  static void stop() throws SQLException {
    rig.close();
  }

  @Test
  void whyASourceHasStoppedIsOnlyForThoseWhoMayReadIt() throws Exception {
    for (String name : List.of("payments", "refunds")) {
      rig.kafka.createTopic(name, 1);
      rig.createSource(name, "n integer", rig.kafka.address(), ", on_error = 'stop'");
    }
    rig.run("CREATE MATERIALIZED VIEW paid AS SELECT count(*) FROM payments");
    rig.run("CREATE VIEW refunded AS SELECT true AS happened FROM refunds");
    rig.run("GRANT SELECT ON paid, refunded TO ann; GRANT SELECT ON payments TO bob");
    for (String name : List.of("payments", "refunds")) {
      rig.producer.send(new ProducerRecord<>(name, "{\"n\":\"%s\"}".formatted(CARD))).get();
    }
    eventually().until(() -> rig.source("state", "payments"), "stopped"::equals);

    String wait = "SELECT wait_for_offset('payments', 0, 0)";
    assertThatThrownBy(() -> run("bob", wait)).hasMessageContaining(CARD);
    String build = "CREATE MATERIALIZED VIEW mine AS SELECT count(*) FROM refunded";
    // Each also finds the name free that the one before has failed to take.
    for (String sql : List.of(wait, build, "BEGIN; " + build + "; COMMIT", build + "; SELECT 1")) {
      assertThatThrownBy(() -> run("ann", sql), sql)
          .hasMessageContaining("only those who may read")
          .hasMessageNotContaining(CARD);
    }
  }

  @Test
  void noDropTakesAlongWhatAnotherTeamHasCountedOfASource() throws Exception {
    rig.kafka.createTopic("orders", 1);
    rig.createSource("orders", "n integer", rig.kafka.address(), "");
    rig.run("GRANT SELECT ON orders TO ann");
    run(
        "ann",
        "CREATE VIEW sold AS TABLE orders; CREATE TABLE rates (n int); GRANT SELECT ON sold, rates TO bob");
    run("bob", "CREATE MATERIALIZED VIEW ann.revenue AS SELECT sum(n) FROM ann.sold");
    run("bob", "CREATE MATERIALIZED VIEW copy AS TABLE ann.rates");
    for (String sql :
        List.of(
            "DROP VIEW sold CASCADE",
            "DROP MATERIALIZED VIEW revenue",
            "DROP SCHEMA ann CASCADE",
            "DROP OWNED BY ann CASCADE")) {
      assertThatThrownBy(() -> run("ann", sql), sql)
          .hasMessageContaining("must be owner of materialized view revenue");
    }
    run("ann", "DROP TABLE rates CASCADE");
    run("bob", "DROP MATERIALIZED VIEW ann.revenue");
    run("ann", "DROP VIEW sold CASCADE");
  }

  @Test
  void noReplacementCutsAnotherTeamsTotalsOffFromTheirSource() throws Exception {
    for (String name : List.of("web", "shops", "fairs")) {
      rig.kafka.createTopic(name, 1);
      rig.createSource(name, "n integer", rig.kafka.address(), "");
    }
    rig.run("GRANT SELECT ON web, shops, fairs TO ann");
    String replace = "CREATE OR REPLACE VIEW sales AS ";
    run("ann", replace + "TABLE web UNION ALL TABLE shops; CREATE TABLE stub (n int)");
    run("ann", "GRANT SELECT ON sales TO bob");
    run("bob", "CREATE MATERIALIZED VIEW total AS SELECT sum(n) FROM ann.sales");
    for (String query :
        List.of(
            "TABLE stub",
            "TABLE web",
            "SELECT 1 AS n",
            "TABLE stub; DROP VIEW sales CASCADE",
            "TABLE fairs; " + replace + "TABLE web",
            "TABLE fairs; "
                + replace
                + "TABLE fairs UNION ALL TABLE stub; "
                + replace
                + "TABLE shops")) {
      assertThatThrownBy(() -> run("ann", replace + query), query)
          .hasMessageContaining("must be owner of materialized view total");
    }
    run("ann", replace + "TABLE fairs; " + replace + "TABLE shops UNION ALL TABLE web");
    run("ann", replace + "TABLE web UNION ALL TABLE shops UNION ALL TABLE stub");
    run("bob", "DROP MATERIALIZED VIEW total");
    run("ann", "CREATE MATERIALIZED VIEW own AS SELECT sum(n) FROM sales");
    run("ann", replace + "TABLE stub");
    run("ann", "DROP TABLE stub CASCADE");
  }

  @Test
  void aSinkIsPausedIfAReplacementGivesItRowsThatItsOwnerMayNotRead() throws Exception {
    rig.kafka.createTopic("leaks", 1);
    rig.run(
        """
        CREATE ROLE cy; CREATE TABLE vault (n int PRIMARY KEY); GRANT SELECT ON vault TO ann, cy;
        CREATE MATERIALIZED VIEW copied AS TABLE vault; ALTER MATERIALIZED VIEW copied OWNER TO cy;
        GRANT SELECT ON copied TO ann; GRANT pg_create_sink TO bob\
        """);
    rig.run("REVOKE SELECT ON vault FROM cy");
    run(
        "ann",
        "CREATE TABLE open (n int PRIMARY KEY); CREATE MATERIALIZED VIEW shown AS TABLE open; GRANT SELECT ON shown TO bob");
    run(
        "bob",
        "CREATE SINK out FROM ann.shown WITH (connector = 'kafka', brokers = '%s', topic = 'leaks', format = 'json', envelope = 'upsert', key = 'n')"
            .formatted(rig.kafka.address()));
    run("ann", "CREATE OR REPLACE MATERIALIZED VIEW shown AS SELECT n FROM open WHERE n > 0");
    rig.await("SELECT state FROM tidemark.sinks", "running");
    run("ann", "CREATE OR REPLACE MATERIALIZED VIEW shown AS TABLE copied");

    rig.await("SELECT state FROM tidemark.sinks", "paused");
    assertThatThrownBy(() -> run("bob", "ALTER SINK out RESUME"))
        .hasMessageContaining("permission denied");
    run("bob", "DROP SINK out");
  }

  private static void run(String user, String sql) throws SQLException {
    try (Connection connection =
            DriverManager.getConnection(
                rig.cluster.jdbcUrl(0).replace("user=tidemark", "user=" + user));
        Statement statement = connection.createStatement()) {
      statement.execute(sql);
    }
  }
}
