package io.tidemark.systemtests.clients;

import static io.tidemark.systemtests.clients.DbtProject.outcomes;
import static io.tidemark.testkit.Waiting.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.testkit.KafkaBroker;
import io.tidemark.testkit.LocalCluster;
import io.tidemark.testkit.PostgresServer;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.Statement;
import java.util.Map;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.serialization.StringSerializer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The real dbt changes options, and drops nothing that it cannot or must not make again. */
class DbtChangesTest {
  private DbtProject project;
  private int port;

  @Test
  void changesAndRefreshesLoseOnlyWhatTheyMay(@TempDir Path dir) throws Exception {
    try (KafkaBroker kafka = KafkaBroker.start(dir.resolve("kafka"));
        PostgresServer postgres = PostgresServer.start("-c wal_level=logical");
        LocalCluster cluster =
            LocalCluster.start(dir.resolve("cluster"), LocalCluster.Options.SMALL)) {
      try (Connection upstream = postgres.connect();
          Statement sql = upstream.createStatement()) {
        sql.execute("CREATE TABLE t (id int PRIMARY KEY); CREATE PUBLICATION p FOR TABLE t");
      }
      port = cluster.sqlPort(0);
      project = DbtProject.create(dir.resolve("project"), port, "tidemark");
      sendTenSales(kafka);
      writeModels(kafka.address(), postgres.port());
      project.dbt("build").checkedOutput();
      awaitRevenue("toys|10");
      kafka.expire("sales", 8);

      changeOptionsAndColumns();
      refreshSeedUnderProtectedView();
      dropSeedUnderSink();
    }
  }

  private void changeOptionsAndColumns() throws IOException {
    // An upgrade writes out such old defaults.
    psql("ALTER SOURCE shop.sales SET (on_error = 'reject', missing_fields = '*')");
    psql("ALTER SOURCE shop.catalogue SET (ssl_mode = 'prefer')");
    project.edit("sales", "code varchar(10)", "channel text, code varchar(20), note text");
    project.edit("sales", ", json_strings = 'parse'", "");
    project.edit("revenue", "options={'skew': 'allow'}", "options={}");
    String output = project.dbt("run").checkedOutput();

    assertThat(outcomes(output, "UNCHANGED")).contains("catalogue");
    assertThat(outcomes(output, "ALTERED")).contains("sales", "revenue");
    assertThat(psql("SHOW CREATE SOURCE shop.sales"))
        .contains("varying(20)", "channel text", "on_error = 'reject'", "missing_fields = '*'")
        .doesNotContain(" json_strings");
    assertThat(psql("SHOW CREATE MATERIALIZED VIEW shop.revenue")).doesNotContain("allow");
    awaitRevenue("toys|10");
  }

  /** The live view still reads the seed that its model has left. */
  private void refreshSeedUnderProtectedView() throws IOException {
    project.write("seeds/items.csv", "item\n1\n");
    project.write("seeds/goods.csv", "item,category\n1,toys\n");
    project.edit("revenue", "options={}", "full_refresh=false");
    project.edit("revenue", "ref('items')", "ref('goods')");
    assertThat(project.dbt("seed", "--full-refresh").output())
        .contains("items gets no full refresh");
    assertThat(psql("SELECT sum(sold) FROM shop.revenue")).isEqualTo("10");

    project.edit("revenue", "full_refresh=false", "options={}");
    project.edit("revenue", "ref('goods')", "ref('items')");
  }

  private void dropSeedUnderSink() throws IOException {
    project.write("seeds/items.csv", "item,category,vat\n1,games,19\n");
    project.dbt("seed", "--full-refresh").checkedOutput();
    awaitRevenue("games|10");

    project.write("seeds/items.csv", "item,category\n1,books\n");
    assertThat(project.dbt("build", "--full-refresh", "--select", "items+").output())
        .contains("would be dropped with more than views", "shop.feed");
    psql("DROP SINK shop.feed");
    project.edit("feed", "topic = 'feed'", "topic = 'empty'");
    assertThat(project.dbt("seed", "--full-refresh").output())
        .contains("shop.revenue, which this run does not build", "--select items+");
    awaitRevenue("games|10");

    project.dbt("build", "--full-refresh", "--select", "items+").checkedOutput();
    awaitRevenue("books|2");
  }

  private void writeModels(String brokers, int postgresPort) throws IOException {
    project.write("seeds/items.csv", "item,category\n1,toys\n");
    project.write(
        "models/catalogue.sql",
        """
        {{ config(materialized='source') }}
        WITH (connector = 'postgres', host = '127.0.0.1', port = '%d', database = 'postgres',
          user = 'postgres', publication = 'p')
        """
            .formatted(postgresPort));
    project.write(
        "models/sales.sql",
        """
        {{ config(materialized='source') }}
        (item int, code varchar(10)) WITH (connector = 'kafka', brokers = '%s', topic = 'sales',
          format = 'json', json_strings = 'parse')
        """
            .formatted(brokers));
    project.write(
        "models/revenue.sql",
        """
        {{ config(options={'skew': 'allow'}) }}
        SELECT category, sum(n) AS sold
        FROM (SELECT item, count(*) AS n FROM {{ ref('sales') }} GROUP BY 1) s
          JOIN {{ ref('items') }} USING (item) GROUP BY 1
        """);
    project.write(
        "models/feed.sql",
        """
        {{ config(materialized='sink') }}
        FROM {{ ref('revenue') }} WITH (connector = 'kafka', brokers = '%s', topic = 'feed',
          format = 'json', key = 'category', envelope = 'upsert')
        """
            .formatted(brokers));
  }

  private static void sendTenSales(KafkaBroker kafka) throws Exception {
    kafka.createTopic("sales", 1);
    kafka.createTopic("feed", 1);
    kafka.createTopic("empty", 1);
    try (KafkaProducer<String, String> producer =
        new KafkaProducer<>(
            Map.of("bootstrap.servers", kafka.address()),
            new StringSerializer(),
            new StringSerializer())) {
      for (int i = 0; i < 10; i++) {
        producer.send(new ProducerRecord<>("sales", "{\"item\": 1}")).get();
      }
    }
  }

  private void awaitRevenue(String row) {
    eventually().untilAsserted(() -> assertThat(psql("TABLE shop.revenue")).isEqualTo(row));
  }

  private String psql(String sql) {
    return PostgresTools.psql(port, sql);
  }
}
