package io.tidemark.systemtests.sources;

import static io.tidemark.systemtests.sources.KafkaCluster.await;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.systemtests.recovery.Rows;
import io.tidemark.testkit.FreePorts;
import io.tidemark.testkit.KafkaBroker;
import io.tidemark.testkit.LocalCluster;
import io.tidemark.testkit.TcpProxy;
import java.nio.file.Path;
import java.sql.Connection;
import java.util.Base64;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.FutureTask;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.acl.AccessControlEntry;
import org.apache.kafka.common.acl.AclBinding;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.acl.AclPermissionType;
import org.apache.kafka.common.resource.PatternType;
import org.apache.kafka.common.resource.ResourcePattern;
import org.apache.kafka.common.resource.ResourceType;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInfo;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/**
 * Topics and links that once killed nodes or stopped them in silence. The property {@code memory}
 * sets the nodes' size.
 */
@Timeout(180)
@Tag("timed")
class KafkaLimitsTest {
  private static final String COLUMNS = "n BIGINT, pad TEXT";

  @TempDir static Path dir;
  private static KafkaCluster site;
  private static TcpProxy slowLink;
  private static volatile boolean ended;

  /** Whether the test keeps the broker busy with a topic that no view reads yet. */
  private static volatile boolean filling;

  private static FutureTask<Double> bystander;

  @BeforeAll
  static void start() throws Exception {
    int port = FreePorts.range(3);
    slowLink = new TcpProxy(port + 2);
    slowLink.limit(24_000_000);
    Map<String, String> settings = new HashMap<>(KafkaCluster.listeningBehind(slowLink, port));
    settings.putAll(
        Map.of(
            "authorizer.class.name", "org.apache.kafka.metadata.authorizer.StandardAuthorizer",
            "allow.everyone.if.no.acl.found", "true",
            "log.index.size.max.bytes", "65536"));
    site =
        new KafkaCluster(
            KafkaBroker.start(
                new KafkaBroker.Options(dir.resolve("kafka"), port, port + 1, 512, null, settings)),
            LocalCluster.start(
                dir.resolve("cluster"),
                new LocalCluster.Options(3, 0, System.getProperty("memory", "1g"), 16, "", "")));
    site.kafka.createTopic("bystander", 1);
    total("bystander", site.kafka.address());
    site.await(
        "SELECT staleness < interval '1 second' FROM tidemark.relations WHERE name = 'bystander_total'",
        "t");
  }

  /** Follows a view that has nothing to do with the test's topic. */
  @BeforeEach
  void watchBystander() {
    bystander = new FutureTask<>(KafkaLimitsTest::worstStaleness);
    ended = false;
    Thread.ofPlatform().daemon().start(bystander);
  }

  private static double worstStaleness() throws Exception {
    double worst = 0;
    try (Connection sql = site.cluster.connect(1)) {
      while (!ended) {
        send(site.producer, "bystander", 0, event(""), 1);
        String seconds =
            Rows.of(
                    sql,
                    "SELECT extract(epoch FROM staleness) FROM tidemark.relations WHERE name = 'bystander_total'")
                .getFirst();
        worst = filling ? worst : Math.max(worst, Double.parseDouble(seconds));
        Thread.sleep(100);
      }
    }
    return worst;
  }

  /** The bound is for a stall, and leaves room for a busy machine. */
  @AfterEach
  void noNodeHasDiedAndNoOtherViewHasStalled(TestInfo test) throws Exception {
    ended = true;
    System.out.printf(
        "%s: the bystander trailed by %.2f s%n", test.getDisplayName(), bystander.get());
    assertThat(bystander.get()).isLessThan(20);
    assertThat(site.cluster.status()).isEqualTo(site.cluster.members());
  }

  @AfterAll
  static void stop() throws Exception {
    site.close();
    slowLink.close();
  }

  @Test
  void batchesThatUnpackTo23MegabytesAreReadFrom64Partitions() throws Exception {
    site.kafka.createTopic("packed", 64);
    String event = event("x".repeat(10_000));
    try (var producer = zstdProducer()) {
      for (int partition = 0; partition < 64; partition++) {
        send(producer, "packed", partition, event, 2300);
        producer.flush();
      }
    }
    assertThat(total("packed", site.kafka.address())).isEqualTo("147200|1472000000");
  }

  @Test
  void aThousandPartitionsAreRead() throws Exception {
    filling = true;
    site.kafka.createTopic("wide", 1000);
    String event = event("x".repeat(1000));
    try (var producer =
        site.producer(
            Map.of("compression.type", "zstd", "batch.size", 1_000_000, "linger.ms", 5000))) {
      for (int partition = 0; partition < 1000; partition++) {
        send(producer, "wide", partition, event, 800);
        if (partition % 20 == 0) {
          producer.flush();
        }
      }
    }
    assertThat(total("wide", site.kafka.address())).isEqualTo("800000|800000000");
    site.run("DROP SOURCE wide CASCADE");
  }

  @Test
  void eventsOf900KilobytesAreReadAndOneOf20MegabytesIsRejected() throws Exception {
    site.kafka.createTopic("large", 1);
    try (var producer = zstdProducer()) {
      send(producer, "large", 0, event("x".repeat(900_000)), 1000);
      send(producer, "large", 0, event("x".repeat(20_000_000)), 1);
      send(producer, "large", 0, event("x".repeat(15_000_000)), 3);
    }
    assertThat(total("large", site.kafka.address(), ", on_error = 'reject'"))
        .isEqualTo("1003|945000000");
    assertThat(site.query("SELECT event_offset, reason FROM tidemark.rejected_events"))
        .startsWith("1000|")
        .endsWith("the limit is 16 MiB");
  }

  @Test
  void aBacklogCrossesALinkOf24Megabits() throws Exception {
    site.kafka.createTopic("far", 24);
    Random random = new Random(1);
    byte[] noise = new byte[7500];
    for (int i = 0; i < 2400; i++) {
      random.nextBytes(noise);
      send(site.producer, "far", i % 24, event(Base64.getEncoder().encodeToString(noise)), 1);
    }
    site.producer.flush();
    assertThat(total("far", slowLink.address())).isEqualTo("2400|24000000");
  }

  @Test
  void aSourceThatMayNotBeReadSaysSoAndHoldsNoOtherBack() throws Exception {
    for (String name : List.of("denied", "healthy")) {
      site.kafka.createTopic(name, 1);
      site.createSource(name, COLUMNS, site.kafka.address(), "");
    }
    site.run(
        "CREATE MATERIALIZED VIEW both_sources AS SELECT count(*) AS n FROM"
            + " (SELECT n FROM denied UNION ALL SELECT n FROM healthy) AS events");
    site.run("CREATE MATERIALIZED VIEW only_healthy AS SELECT count(*) AS n FROM healthy");
    site.run("ALTER SOURCE denied PAUSE");
    AclBinding denial = right("denied", AclOperation.READ, AclPermissionType.DENY);
    site.admin
        .createAcls(List.of(right("denied", AclOperation.ALL, AclPermissionType.ALLOW), denial))
        .all()
        .get();
    Thread.sleep(1000);
    site.producer.send(new ProducerRecord<>("denied", event(""))).get();
    site.run("ALTER SOURCE denied RESUME");

    await(() -> site.source("state, lag_events", "denied"), "unreachable|1");
    assertThat(site.source("error", "denied")).contains("authorization failed");
    Thread.sleep(2000);
    site.producer.send(new ProducerRecord<>("healthy", event(""))).get();
    site.await("SELECT n FROM only_healthy", "1");

    site.admin.deleteAcls(List.of(denial.toFilter())).all().get();
    site.await("SELECT n FROM both_sources", "2");
    await(() -> site.source("state, lag_events", "denied"), "running|0");
  }

  @Test
  void aTopicWhoseSettingsAreHiddenIsNotTrustedToHaveItsHistory() throws Exception {
    site.kafka.createTopic("hidden", 1);
    site.producer.send(new ProducerRecord<>("hidden", event("x"))).get();
    site.admin
        .createAcls(List.of(right("hidden", AclOperation.READ, AclPermissionType.ALLOW)))
        .all()
        .get();
    Thread.sleep(1000);
    assertThat(total("hidden", site.kafka.address())).isEqualTo("1|1");
    assertThatThrownBy(() ->
            site.run(
                "CREATE OR REPLACE MATERIALIZED VIEW hidden_total AS SELECT max(n) AS n FROM hidden WHERE n > 0"))
        .hasMessageContaining("DESCRIBE_CONFIGS");
  }

  private static AclBinding right(
      String topic, AclOperation operation, AclPermissionType permission) {
    return new AclBinding(
        new ResourcePattern(ResourceType.TOPIC, topic, PatternType.LITERAL),
        new AccessControlEntry("User:ANONYMOUS", "*", operation, permission));
  }

  /** Creates a view over the whole topic, and returns its count of events and of characters. */
  private static String total(String name, String brokers) throws Exception {
    return total(name, brokers, "");
  }

  private static String total(String name, String brokers, String options) throws Exception {
    site.createSource(name, COLUMNS, brokers, options);
    filling = false;
    site.run(
        "CREATE MATERIALIZED VIEW %s_total AS SELECT sum(n) AS n, sum(length(pad)) AS size FROM %s"
            .formatted(name, name));
    return site.query("SELECT n, size FROM " + name + "_total");
  }

  private static KafkaProducer<String, String> zstdProducer() {
    return site.producer(
        Map.of(
            "compression.type", "zstd",
            "batch.size", 25_000_000,
            "max.request.size", 30_000_000,
            "buffer.memory", 80_000_000,
            "linger.ms", 5000));
  }

  private static void send(
      KafkaProducer<String, String> producer,
      String topic,
      int partition,
      String event,
      int times) {
    for (int i = 0; i < times; i++) {
      var _ = producer.send(new ProducerRecord<>(topic, partition, null, event));
    }
  }

  private static String event(String padding) {
    return "{\"n\": 1, \"pad\": \"" + padding + "\"}";
  }
}
