package io.tidemark.connectors.standard;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import io.tidemark.connectors.Connectors;
import io.tidemark.connectors.RealSurroundings;
import io.tidemark.connectors.Received;
import io.tidemark.connectors.SourceMonitor;
import io.tidemark.connectors.SourceMonitor.Found;
import io.tidemark.connectors.SourceReader;
import io.tidemark.connectors.Sources;
import io.tidemark.connectors.TestTopic;
import io.tidemark.connectors.kafka.client.LoopbackBroker;
import io.tidemark.plan.catalog.Catalog;
import io.tidemark.plan.catalog.Relation;
import io.tidemark.plan.catalog.SecretOptions;
import io.tidemark.types.Column;
import io.tidemark.types.SqlException;
import io.tidemark.types.SqlType;
import java.io.IOException;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

class StandardConnectorsTest {
  private static final List<Column> COLUMNS =
      List.of(
          new Column("ts", SqlType.TIMESTAMPTZ),
          new Column("kind", SqlType.TEXT),
          new Column("unit_price", SqlType.numeric(12, 2)),
          new Column("order_id", SqlType.BIGINT));
  private static final String KAFKA = "connector=kafka brokers=localhost:1 topic=t format=json";
  private static final String GENERATOR =
      "connector=marketplace stream=orders start=2020-01-01T00:00:00Z rate=1000 partitions=2";

  @Test
  void wrongOptionsAreNamed() {
    assertThat(errorOf("topic=t")).isEqualTo("22023 option \"connector\" is required");
    assertThat(errorOf(KAFKA + " topics=u")).startsWith("22023 unknown option \"topics\"");
    assertThat(errorOf(KAFKA + " brokers=localhost")).contains("22023", "host:port");
    assertThat(errorOf(KAFKA + " brokers=localhost:99999")).contains("22023", "host:port");
    assertThat(errorOf(KAFKA + " topic=a/b")).contains("22023", "\"topic\"");
    assertThat(errorOf(GENERATOR + " rate=0")).contains("22023", "\"rate\"");
    assertThat(errorOf(GENERATOR + " start=soon")).contains("22023", "\"start\"");
    assertThat(errorOf(GENERATOR + " stream=carts")).contains("42703", "no field \"kind\"");
  }

  @Test
  void otherFormatsAndEnvelopesAreNotSupported() {
    assertThat(errorOf(KAFKA + " format=thrift")).contains("0A000", "thrift");
    assertThat(errorOf(KAFKA + " envelope=maxwell")).contains("0A000", "maxwell");
    assertThat(errorOf(KAFKA + " envelope=debezium")).contains("22023", "PRIMARY KEY");
    assertThat(errorOf(KAFKA + " envelope=upsert")).contains("22023", "PRIMARY KEY");
  }

  @Test
  void theGeneratorKeepsToLimitsAndReplaysTheSameEvents() {
    Relation.Source source = Sources.source(COLUMNS, GENERATOR + " events=1001");
    try (RealSurroundings surroundings = new RealSurroundings()) {
      Connectors connectors = new StandardConnectors(surroundings);
      Found found = (Found) connectors.monitor(source).latest();
      assertThat(found.ends()).containsExactly(501, 500);

      SourceReader reader = connectors.reader(source, Sources.allColumns(source));
      Received first = new Received(source.types());
      reader.seek(found.identity(), 1, 0);
      reader.limit(1, 150);
      assertThat(reader.poll(1000, first)).isEqualTo(150);
      assertThat(reader.eventsLeft()).isEqualTo(350);
      assertThat(first.rows.getFirst())
          .matches("\\(2020-01-01 00:00:00.003\\+00, placed, \\d+\\.\\d\\d, 2\\)");

      Received again = new Received(source.types());
      reader.seek(found.identity(), 1, 100);
      reader.limit(1, 120);
      reader.poll(1000, again);
      assertThat(again.rows).isEqualTo(first.rows.subList(100, 120));
    }
  }

  @Test
  void aSourceReadsTheLoopbackBrokerUntilTheConnectorsAreClosed() throws IOException {
    byte[] event = "{\"kind\": \"made up\", \"order_id\": 7}".getBytes(UTF_8);
    try (RealSurroundings surroundings = new RealSurroundings();
        LoopbackBroker broker = new LoopbackBroker(surroundings.clock(), _ -> event)) {
      Relation.Source source = Sources.source(COLUMNS, KAFKA + " brokers=" + broker.address());
      Set<Thread> before = Thread.getAllStackTraces().keySet();
      StandardConnectors connectors = new StandardConnectors(surroundings);
      SourceMonitor monitor = connectors.monitor(source);
      TestTopic.await(() -> monitor.latest() instanceof Found);
      Found empty = (Found) monitor.latest();
      assertThat(empty.ends()).containsOnly(0);

      SourceReader reader = connectors.reader(source, Sources.allColumns(source));
      Received received = new Received(source.types());
      reader.seek(empty.identity(), 1, 0);
      broker.flow(60_000);
      TestTopic.await(() -> {
        reader.poll(1000, received);
        return received.rows.size() > 2000;
      });
      assertThat(Set.copyOf(received.rows)).singleElement().asString().contains("made up", "7");
      assertThat(reader.position(1)).isEqualTo(received.rows.size());

      List<Thread> links =
          Thread.getAllStackTraces().keySet().stream()
              .filter(thread -> thread.getName().startsWith("kafka-") && !before.contains(thread))
              .toList();
      assertThat(links).isNotEmpty();
      connectors.close();
      TestTopic.await(() -> links.stream().noneMatch(Thread::isAlive));
      reader.close();
      monitor.close();
    }
  }

  @Test
  void aKeyThatABackupHasLeftOutIsNamedAsTheCause() {
    Relation source =
        Sources.source(COLUMNS, KAFKA + " security_protocol=ssl ssl_certificate=c ssl_key=k");
    Catalog restored = SecretOptions.leaveOut(Catalog.EMPTY.adding(source));

    assertThat(
            catchThrowableOfType(
                SqlException.class,
                () -> StandardConnectors.validate(restored.sources().getFirst())))
        .hasMessageContaining("PEM format")
        .hasMessageContaining("the backup has left out its ssl_key");
  }

  private static String errorOf(String options) {
    SqlException error =
        catchThrowableOfType(
            SqlException.class,
            () -> StandardConnectors.validate(Sources.source(COLUMNS, options)));
    return error.state().code() + " " + error.getMessage();
  }
}
