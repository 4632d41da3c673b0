package io.tidemark.systemtests.sources;

import static io.tidemark.testkit.Waiting.eventually;
import static org.hamcrest.Matchers.equalTo;

import io.tidemark.systemtests.recovery.Rows;
import io.tidemark.testkit.KafkaBroker;
import io.tidemark.testkit.LocalCluster;
import io.tidemark.testkit.TcpProxy;
import io.tidemark.testkit.Waiting;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.Callable;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.common.serialization.StringSerializer;

/** A broker and a cluster, with a client of each. */
final class KafkaCluster implements AutoCloseable {
  private static final Duration PATIENCE = Duration.ofSeconds(60);

  final KafkaBroker kafka;
  final Admin admin;
  final KafkaProducer<String, String> producer;
  final LocalCluster cluster;
  private Connection sql;

  KafkaCluster(KafkaBroker kafka, LocalCluster cluster) throws SQLException {
    this.kafka = kafka;
    admin = kafka.admin();
    producer = producer(Map.of());
    this.cluster = cluster;
    sql = cluster.connect(0);
  }

  /**
   * Returns the settings of a broker on three ports, the last of which is reached through a link.
   */
  static Map<String, String> listeningBehind(TcpProxy link, int port) {
    String listeners =
        "PLAINTEXT://127.0.0.1:%d,CONTROLLER://127.0.0.1:%d,LINKED://".formatted(port, port + 1);
    return Map.of(
        "listeners", listeners + "127.0.0.1:" + (port + 2),
        "advertised.listeners", listeners + link.address(),
        "listener.security.protocol.map",
            "PLAINTEXT:PLAINTEXT,CONTROLLER:PLAINTEXT,LINKED:PLAINTEXT");
  }

  KafkaProducer<String, String> producer(Map<String, Object> settings) {
    Map<String, Object> all = new HashMap<>(settings);
    all.putIfAbsent("bootstrap.servers", kafka.address());
    // A new partition may refuse a first batch and then take the second before it.
    all.put("max.in.flight.requests.per.connection", 1);
    return new KafkaProducer<>(all, new StringSerializer(), new StringSerializer());
  }

  /** Creates a source over the topic of its name. */
  void createSource(String name, String columns, String brokers, String more) throws SQLException {
    run(
        "CREATE SOURCE %s (%s) WITH (connector = 'kafka', brokers = '%s', topic = '%s', format = 'json'%s)"
            .formatted(name, columns, brokers, name, more));
  }

  void run(String statement) throws SQLException {
    try (Statement single = sql.createStatement()) {
      single.execute(statement);
    }
  }

  /** Returns the sorted rows with commas between them, or the error's code. Overload is retried. */
  String query(String query) {
    return query(sql, query);
  }

  static String query(Connection sql, String query) {
    try {
      return String.join(",", Waiting.firstAnswer(() -> Rows.of(sql, query), "53000"));
    } catch (SQLException e) {
      return "error " + e.getSQLState();
    }
  }

  String source(String columns, String name) {
    return query("SELECT %s FROM tidemark.sources WHERE name = '%s'".formatted(columns, name));
  }

  void await(String query, String expected) throws Exception {
    await(() -> query(query), expected);
  }

  static <T> void await(Callable<T> value, T expected) throws Exception {
    eventually().atMost(PATIENCE).until(value, equalTo(expected));
  }

  void restart() throws SQLException {
    sql.close();
    cluster.restart();
    sql = cluster.connect(0);
  }

  /** Pauses a source that has stopped, so that a query of its rows is answered. */
  String lastRows(String source, String sql) throws SQLException {
    run("ALTER SOURCE " + source + " PAUSE");
    return query(sql);
  }

  @Override
  public void close() throws SQLException {
    sql.close();
    cluster.close();
    producer.close(Duration.ZERO);
    admin.close(Duration.ZERO);
    kafka.close();
  }
}
