package io.tidemark.systemtests.sources;

import static io.tidemark.systemtests.sources.KafkaCluster.await;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.testkit.FreePorts;
import io.tidemark.testkit.KafkaBroker;
import io.tidemark.testkit.LocalCluster;
import io.tidemark.testkit.TcpProxy;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import org.apache.kafka.clients.admin.AlterConfigOp;
import org.apache.kafka.clients.admin.AlterConfigOp.OpType;
import org.apache.kafka.clients.admin.ConfigEntry;
import org.apache.kafka.clients.admin.NewPartitionReassignment;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.io.TempDir;

/** Gives a class of tests a cluster, two brokers, and topics of one partition. */
abstract class TwoBrokers {
  @TempDir static Path dir;
  static KafkaCluster site;
  static TcpProxy controllerLink;
  static KafkaBroker second;

  @BeforeAll
  static void start() throws Exception {
    int port = FreePorts.range(3);
    // The second broker knows the controller only by a listener that lies behind the link.
    controllerLink = new TcpProxy(port + 2);
    String protocols = "PLAINTEXT:PLAINTEXT,CONTROLLER:PLAINTEXT,FAR:PLAINTEXT";
    String listeners =
        "PLAINTEXT://127.0.0.1:%d,CONTROLLER://127.0.0.1:%d,FAR://".formatted(port, port + 1);
    Map<String, String> settings =
        Map.of(
            "listeners",
            listeners + "127.0.0.1:" + (port + 2),
            "advertised.listeners",
            listeners + controllerLink.address(),
            "listener.security.protocol.map",
            protocols,
            "controller.listener.names",
            "CONTROLLER,FAR");
    var first =
        KafkaBroker.start(
            new KafkaBroker.Options(dir.resolve("1"), port, port + 1, 512, null, settings));
    second =
        first.startSecond(
            dir.resolve("2"),
            Map.of(
                "controller.quorum.voters",
                "1@" + controllerLink.address(),
                "controller.listener.names",
                "FAR",
                "listener.security.protocol.map",
                protocols));
    site =
        new KafkaCluster(
            first, LocalCluster.start(dir.resolve("cluster"), LocalCluster.Options.SMALL));
    await(() -> site.admin.describeCluster().nodes().get().size(), 2);
  }

  @AfterAll
  static void stop() throws Exception {
    second.close();
    site.close();
    controllerLink.close();
  }

  /**
   * Returns once no worker fetches any more, however slow it is. A table's row commits only after
   * all workers have run an epoch that knows the table, and so the pause.
   */
  static void pause(String source) throws Exception {
    site.run("ALTER SOURCE %s PAUSE".formatted(source));
    site.run("CREATE TABLE IF NOT EXISTS after_%s (n int)".formatted(source));
    site.run("INSERT INTO after_%s VALUES (1)".formatted(source));
  }

  static void readTwoKeys(String name, int deleteRetentionMillis) throws Exception {
    createCompacted(name, deleteRetentionMillis, List.of(1));
    put(name, "a", 1);
    put(name, "b", 2);
    site.createSource(
        name, "k TEXT PRIMARY KEY, n INT", site.kafka.address(), ", envelope = 'upsert'");
    site.run("CREATE MATERIALIZED VIEW %s_rows AS SELECT k, n FROM %s".formatted(name, name));
    assertThat(site.query("SELECT k FROM %s_rows".formatted(name))).isEqualTo("a,b");
  }

  static void createCompacted(String name, int deleteRetentionMillis, List<Integer> brokers)
      throws Exception {
    create(
        new NewTopic(name, Map.of(0, brokers))
            .configs(
                Map.of(
                    "cleanup.policy", "compact",
                    "segment.ms", "1",
                    "min.cleanable.dirty.ratio", "0",
                    "delete.retention.ms", String.valueOf(deleteRetentionMillis))));
  }

  static void set(String topic, String setting, String value) throws Exception {
    var change = new AlterConfigOp(new ConfigEntry(setting, value), OpType.SET);
    site.admin
        .incrementalAlterConfigs(
            Map.of(new ConfigResource(ConfigResource.Type.TOPIC, topic), List.of(change)))
        .all()
        .get();
  }

  static void create(NewTopic topic) throws Exception {
    site.admin.createTopics(List.of(topic)).all().get();
  }

  static void move(String topic, int broker) throws Exception {
    assign(topic, List.of(broker));
    await(() -> leaderOf(topic), broker);
  }

  static void assign(String topic, List<Integer> brokers) throws Exception {
    var replicas = Optional.of(new NewPartitionReassignment(brokers));
    site.admin
        .alterPartitionReassignments(Map.of(new TopicPartition(topic, 0), replicas))
        .all()
        .get();
  }

  static int leaderOf(String topic) throws Exception {
    try (var consumer = consumer()) {
      return consumer.partitionsFor(topic).getFirst().leader().id();
    }
  }

  static void put(String topic, String key, Integer n) throws Exception {
    site.producer
        .send(new ProducerRecord<>(topic, key, n == null ? null : "{\"n\": " + n + "}"))
        .get();
  }

  static void compactUntilGone(String topic, String key) throws Exception {
    await(
        () -> {
          put(topic, "filler", 0);
          return keys(topic).contains(key);
        },
        false);
  }

  /** Leaves no gap but that of the key's earlier records. */
  static void compactUntilOnlyOneIsLeft(String topic, String key) throws Exception {
    await(
        () -> {
          put(topic, "filler" + UUID.randomUUID(), 0);
          return keys(topic).stream().filter(key::equals).count();
        },
        1L);
  }

  static List<String> keys(String topic) {
    return keys(new TopicPartition(topic, 0));
  }

  static List<String> keys(TopicPartition partition) {
    List<String> keys = new ArrayList<>();
    try (var consumer = consumer()) {
      consumer.assign(List.of(partition));
      long end = consumer.endOffsets(List.of(partition)).get(partition);
      while (consumer.position(partition) < end) {
        consumer.poll(Duration.ofMillis(100)).forEach(record -> keys.add(record.key()));
      }
    }
    return keys;
  }

  static KafkaConsumer<String, String> consumer() {
    return new KafkaConsumer<>(
        Map.of(
            "bootstrap.servers",
            site.kafka.address(),
            "auto.offset.reset",
            "earliest",
            "fetch.max.wait.ms",
            10),
        new StringDeserializer(),
        new StringDeserializer());
  }
}
