package io.tidemark.systemtests.sources;

import io.tidemark.testkit.FreePorts;
import io.tidemark.testkit.KafkaBroker;
import io.tidemark.testkit.LocalCluster;
import io.tidemark.testkit.TcpProxy;
import java.io.IOException;
import java.net.InetAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** One node finds the broker's name at an address of its own, behind a link that is cut. */
@Tag("timed")
class CutOffWorkerTest {
  private static final int PARTITIONS = 12;
  private static final String LEADER = "SELECT name FROM tidemark.nodes WHERE is_leader";

  @Test
  @Timeout(180)
  void othersTakeOverFromALeaderThatCannotReachKafka(@TempDir Path dir) throws Exception {
    int port = FreePorts.range(3);
    String brokers = "broker.test:" + (port + 2);
    Map<String, String> environment = new HashMap<>();
    environment.put("TIDEMARK_JAVA_OPTS", hosts(dir, "127.0.0.2"));
    try (var link = new TcpProxy(port + 2, InetAddress.ofLiteral("127.0.0.2"), port + 2);
        var site =
            new KafkaCluster(
                startBroker(dir, port, brokers),
                LocalCluster.start(
                    dir.resolve("cluster"), LocalCluster.Options.SMALL, environment))) {
      String leader = site.query(LEADER);
      environment.put("TIDEMARK_JAVA_OPTS", hosts(dir, "127.0.0.1"));
      for (int node = 0; node < 3; node++) {
        if (!site.cluster.members().get(node).name().equals(leader)) {
          site.cluster.stop(node);
          site.restart();
        }
      }
      site.await("SELECT count(*) FROM tidemark.progress WHERE weight > 0", "3");
      site.kafka.createTopic("s", PARTITIONS);
      site.createSource("s", "n INT", brokers, "");
      site.run("CREATE MATERIALIZED VIEW total AS SELECT count(*) AS n FROM s");
      writeToEachPartition(site);
      site.await("SELECT n FROM total", "12");

      link.cut(true);
      for (int round = 0; round < 20; round++) {
        writeToEachPartition(site);
        Thread.sleep(200);
      }
      site.await("SELECT n FROM total", "252");
      site.run("SET max_staleness = '2s'");
      // Either may show first, so they share one wait.
      String otherLeaders =
          "SELECT count(*) FROM tidemark.nodes WHERE is_leader AND name <> '%s'".formatted(leader);
      KafkaCluster.await(
          () -> List.of(site.query("SELECT n FROM total"), site.query(otherLeaders)),
          List.of("252", "1"));
    }
  }

  private static KafkaBroker startBroker(Path dir, int port, String advertised) {
    String listeners =
        "PLAINTEXT://127.0.0.1:%d,CONTROLLER://127.0.0.1:%d,NAMED://".formatted(port, port + 1);
    Map<String, String> settings =
        Map.of(
            "listeners", listeners + "127.0.0.1:" + (port + 2),
            "advertised.listeners", listeners + advertised,
            "listener.security.protocol.map",
                "PLAINTEXT:PLAINTEXT,CONTROLLER:PLAINTEXT,NAMED:PLAINTEXT");
    return KafkaBroker.start(
        new KafkaBroker.Options(dir.resolve("kafka"), port, port + 1, 512, null, settings));
  }

  /** Returns the option that makes a JVM find the broker at the address. */
  private static String hosts(Path dir, String address) throws IOException {
    return "-Djdk.net.hosts.file="
        + Files.writeString(
            dir.resolve(address), "127.0.0.1 localhost\n" + address + " broker.test\n");
  }

  private static void writeToEachPartition(KafkaCluster site) {
    for (int partition = 0; partition < PARTITIONS; partition++) {
      var _ = site.producer.send(new ProducerRecord<>("s", partition, null, "{}"));
    }
    site.producer.flush();
  }
}
