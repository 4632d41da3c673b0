package io.tidemark.systemtests.sources;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.testkit.KafkaBroker;
import io.tidemark.testkit.LocalCluster;
import java.nio.file.Path;
import java.sql.SQLException;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** An upsert source stops at a key in a second partition, until it is told what orders the two. */
@Timeout(180)
class KeyOrderTest {
  private static final long NOW = System.currentTimeMillis();

  private static KafkaCluster rig;

  @BeforeAll
  static void start(@TempDir Path dir) throws SQLException {
    rig =
        new KafkaCluster(
            KafkaBroker.start(dir.resolve("kafka")),
            LocalCluster.start(dir.resolve("cluster"), LocalCluster.Options.SMALL));
  }

  @AfterAll
  static void stop() throws SQLException {
    rig.close();
  }

  @Test
  void theStopCommitsNothingOfTheRecordAndOutlastsACrash() throws Exception {
    create("prices");
    create("others");
    show("prices");
    show("others");
    send("prices", 0, 0, 1, 10);
    rig.await("TABLE prices_shown", "1|10");

    // It is killed whether or not it has noticed by then.
    send("prices", 1, 1, 1, null);
    send("prices", 1, 2, 2, 20);
    rig.cluster.killAll();
    rig.restart();
    awaitStop("prices");
    rig.cluster.killAll();
    rig.restart();
    String error = awaitStop("prices");
    assertThat(error).contains("in partition 1, the event at offset 0", "partition 0 has too");
    assertThat(rig.lastRows("prices", "TABLE prices")).isEqualTo("1|10");
    for (String options : new String[] {"", " WITH (history = 'available')"}) {
      assertThatThrownBy(() -> rig.run("ALTER SOURCE prices RESUME" + options))
          .hasMessageContaining("key_order");
    }
    send("others", 0, 0, 1, 1);
    rig.await("TABLE others_shown", "1|1");

    follow(error);
    rig.await("TABLE prices_shown", "2|20");
    rig.await("SELECT count(*) FROM tidemark.rejected_events", "0");
  }

  @Test
  void timesOrderABacklogOnlyOnceTheyAreSaidToBeRight() throws Exception {
    create("backlog");
    send("backlog", 0, -1000, 1, 10);
    send("backlog", 1, -5000, 1, null);
    assertThatThrownBy(() -> show("backlog")).hasMessageContaining("key_order");
    follow(awaitStop("backlog"));
    show("backlog");
    rig.await("TABLE backlog_shown", "1|10");
  }

  @Test
  void theOptionCanComeFirstAndDecidesNoTie() throws Exception {
    create("tied");
    show("tied");
    send("tied", 1, 0, 1, 10);
    rig.await("TABLE tied_shown", "1|10");
    rig.run("ALTER SOURCE tied SET (key_order = 'record_time')");
    send("tied", 0, 0, 1, null);
    rig.await("TABLE tied_shown", "error 55000");
    send("tied", 0, 1, 1, 11);
    rig.await("TABLE tied_shown", "1|11");

    rig.run("ALTER SOURCE tied SET (key_order = '')");
    send("tied", 1, 2, 1, 12);
    awaitStop("tied");
  }

  private static void create(String name) throws SQLException {
    rig.kafka.createTopic(name, 2);
    rig.createSource(
        name, "id int PRIMARY KEY, price int", rig.kafka.address(), ", envelope = 'upsert'");
  }

  private static void show(String name) throws SQLException {
    rig.run("CREATE MATERIALIZED VIEW %s_shown AS SELECT * FROM %1$s".formatted(name));
  }

  private static void send(String topic, int partition, long millis, int id, Integer price)
      throws Exception {
    String value = price == null ? null : "{\"price\":" + price + "}";
    rig.producer
        .send(new ProducerRecord<>(topic, partition, NOW + millis, Integer.toString(id), value))
        .get();
  }

  private static String awaitStop(String name) throws Exception {
    KafkaCluster.await(() -> rig.source("state", name), "stopped");
    return rig.source("error", name);
  }

  /** Runs the statements with which an error ends. */
  private static void follow(String error) throws SQLException {
    rig.run(error.substring(error.indexOf("ALTER SOURCE")));
  }
}
