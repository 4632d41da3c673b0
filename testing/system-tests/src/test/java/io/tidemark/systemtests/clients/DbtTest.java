package io.tidemark.systemtests.clients;

import static io.tidemark.systemtests.clients.DbtProject.outcomes;
import static io.tidemark.testkit.Waiting.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.testkit.Commands;
import io.tidemark.testkit.KafkaBroker;
import io.tidemark.testkit.LocalCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.Statement;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.serialization.StringSerializer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The real dbt builds Marrowgate's views as a team's user, and changes them while orders come. */
class DbtTest {
  private static final String TOTALS = "SELECT sum(orders), sum(revenue) FROM shop.seller_revenue";
  private static final String IDS = "SELECT relname, oid FROM pg_class ORDER BY 1";

  private DbtProject project;
  private int port;

  @Test
  void dbtBuildsTestsAndChangesThePipeline(@TempDir Path dir) throws Exception {
    try (KafkaBroker kafka = KafkaBroker.start(dir.resolve("kafka"));
        LocalCluster cluster =
            LocalCluster.start(dir.resolve("cluster"), LocalCluster.Options.SMALL)) {
      port = cluster.sqlPort(0);
      project = DbtProject.create(dir.resolve("project"), port, "ann");
      List.of("orders", "carts", "stock_moves", "leaders")
          .forEach(topic -> kafka.createTopic(topic, 1));
      psql(
          "CREATE USER ann IN ROLE pg_create_source, pg_create_sink; CREATE USER bob; GRANT CREATE ON DATABASE tidemark TO ann");
      writeProject(kafka.address());
      AtomicLong sent = new AtomicLong();
      AtomicBoolean done = new AtomicBoolean();
      long expired;
      try (ExecutorService threads = Executors.newCachedThreadPool()) {
        Future<?> orders = threads.submit(() -> sendOrders(kafka, sent, done));
        try {
          assertThat(project.dbt("build").checkedOutput()).contains("PASS=15 WARN=0 ERROR=0");
          assertThat(
                  psql(
                      "SELECT has_table_privilege('bob', 'shop.top_sellers', 'select'), obj_description('shop.top_sellers'::regclass)"))
              .isEqualTo("t|The best");
          Future<List<Long>> prices = threads.submit(() -> pricesSeen(cluster, done));
          expired = sent.get();
          eventually()
              .until(() ->
                  Long.parseLong(psql("SELECT sum(orders) FROM shop.seller_revenue")) > expired);
          kafka.expire("orders", expired);
          changeWithoutHistory();
          eventually()
              .until(() ->
                  psql("SELECT sum(revenue) / sum(orders) = 6 FROM shop.seller_revenue")
                      .equals("t"));
          done.set(true);
          assertThat(prices.get()).containsExactly(2L, 6L);
        } finally {
          done.set(true);
        }
        orders.get();
      }
      awaitTotals(sent.get());
      assertThat(psql("SELECT state FROM tidemark.sinks")).isEqualTo("running");

      project.write(
          "models/kept.sql",
          "{{ config(full_refresh=false) }} SELECT count(*) FROM {{ ref('seller_revenue') }}, {{ ref('fees') }}");
      assertThat(
              project.dbt("build", "--full-refresh", "--select", "seller_revenue", "fees").output())
          .contains(
              "seller_revenue gets no full refresh",
              "fees gets no full refresh",
              "would lose events");
      awaitTotals(sent.get());
      Files.delete(project.folder().resolve("models/kept.sql"));

      project.dbt("build", "--full-refresh", "--select", "seller_revenue+").checkedOutput();
      awaitTotals(sent.get() - expired);
      project.dbt("docs", "generate", "--no-compile").checkedOutput();
      assertThat(project.folder().resolve("target/catalog.json"))
          .content()
          .contains("\"unit_price\"");
    }
  }

  private void changeWithoutHistory() throws IOException {
    String ids = psql(IDS);
    assertThat(outcomes(project.dbt("run").checkedOutput(), "UNCHANGED")).hasSize(10);
    assertThat(psql(IDS)).isEqualTo(ids);

    project.edit(
        "seller_revenue", "END * unit_price) AS revenue", "END * unit_price) * 3 AS revenue");
    project.edit("carts", "quantity   INTEGER", "quantity BIGINT, coupon TEXT DEFAULT 'a, b'");
    project.edit("leaders", "'upsert'", "'upsert', compression = 'lz4'");
    project.edit("best", "seller_id", "1 AS place, seller_id");
    String changes = project.dbt("build").checkedOutput();
    assertThat(outcomes(changes, "REPLACED")).contains("seller_revenue");
    assertThat(outcomes(changes, "ALTERED")).containsExactlyInAnyOrder("carts", "leaders");
    assertThat(outcomes(changes, "RECREATED")).containsExactly("best");

    // Each of these would lose what has been counted.
    ids = psql(IDS);
    project.edit("seller_revenue", "FROM ", ", max(ts) AS last_sale FROM ");
    project.edit("stock_moves", "topic = 'stock_moves'", "topic = 'carts'");
    project.edit("fraud_score", "SELECT o.", "{{ config(materialized='view') }} SELECT o.");
    project.edit("seller_hourly", "SELECT", "{{ config(options={'history': 'discard'}) }} SELECT");
    assertThat(project.dbt("run").output()).contains("ERROR=4", "--full-refresh");
    assertThat(project.dbt("run", "--empty", "--select", "top_sellers").output())
        .contains("ERROR=1");
    assertThat(psql(IDS)).isEqualTo(ids);
  }

  private void awaitTotals(long orders) {
    eventually()
        .untilAsserted(() -> assertThat(psql(TOTALS)).isEqualTo(orders + "|" + 6 * orders + ".00"));
  }

  private static boolean sendOrders(KafkaBroker kafka, AtomicLong sent, AtomicBoolean done)
      throws Exception {
    try (KafkaProducer<String, String> producer =
        new KafkaProducer<>(
            Map.of("bootstrap.servers", kafka.address(), "linger.ms", 20),
            new StringSerializer(),
            new StringSerializer())) {
      while (!done.get()) {
        List<Future<?>> batch = new ArrayList<>();
        for (int i = 0; i < 20; i++) {
          batch.add(producer.send(new ProducerRecord<>("orders", order(sent.get() + i, i))));
        }
        for (Future<?> each : batch) {
          each.get();
        }
        sent.addAndGet(batch.size());
      }
    }
    return true;
  }

  private static String order(long id, int seller) {
    return """
    {"order_id": %d, "seller_id": %d, "item_id": 1, "buyer_id": 1, "kind": "placed", "quantity": 1,
     "unit_price": 2, "country": "de", "ts": "2026-01-01T00:00:00Z"}
    """
        .formatted(id, seller);
  }

  /** Returns each revenue per order in turn. No read may fail, count less, or mix two versions. */
  private static List<Long> pricesSeen(LocalCluster cluster, AtomicBoolean done) throws Exception {
    List<Long> prices = new ArrayList<>();
    AtomicLong most = new AtomicLong();
    try (Connection sql = cluster.connect(1);
        Statement statement = sql.createStatement()) {
      eventually()
          .dontCatchUncaughtExceptions()
          .pollInSameThread()
          .atMost(Duration.ofMinutes(5))
          .until(() -> {
            boolean isLast = done.get();
            try (ResultSet row =
                statement.executeQuery(
                    "SELECT *, (SELECT sum(revenue) FROM shop.top_sellers) FROM (%s) t"
                        .formatted(TOTALS))) {
              row.next();
              long orders = row.getLong(1);
              assertThat(orders).isGreaterThanOrEqualTo(most.getAndSet(orders));
              long price = orders == 0 ? 2 : row.getLong(2) / orders;
              assertThat(row.getLong(2)).isEqualTo(row.getLong(3)).isEqualTo(price * orders);
              if (prices.isEmpty() || prices.getLast() != price) {
                prices.add(price);
              }
            }
            return isLast;
          });
    }
    return prices;
  }

  /** Makes a model of each of the example's statements. */
  private void writeProject(String brokers) throws IOException {
    Path example = Commands.home().resolve("examples/marrowgate");
    String script =
        Files.readString(example.resolve("sources.sql"))
            + Files.readString(example.resolve("views.sql"));
    for (MatchResult statement :
        Pattern.compile("(?s)CREATE (SOURCE|MATERIALIZED VIEW) (\\w+) (?:AS)?(.*?);")
            .matcher(script)
            .results()
            .toList()) {
      project.write(
          "models/" + statement.group(2) + ".sql",
          (statement.group(1).equals("SOURCE") ? "{{ config(materialized='source') }}" : "")
              + statement
                  .group(3)
                  .replace(":'brokers'", "'" + brokers + "'")
                  .replaceAll("FROM (\\w+)", "FROM {{ ref('$1') }}"));
    }
    project.write(
        "models/leaders.sql",
        """
        {{ config(materialized='sink') }}
        FROM {{ ref('seller_revenue') }} WITH (connector = 'kafka', brokers = '%s',
          topic = 'leaders', format = 'json', key = 'seller_id', envelope = 'upsert')
        """
            .formatted(brokers));
    project.write(
        "models/best.sql",
        "{{ config(materialized='view') }} SELECT seller_id FROM {{ ref('top_sellers') }} -- end");
    project.write(
        "models/known.sql",
        "{{ config(materialized='table') }} SELECT * FROM {{ ref('fees') }} -- end");
    project.write("seeds/fees.csv", "country,fee\nde,0.1\n");
    project.write(
        "models/schema.yml",
        """
        models:
          - name: seller_revenue
            config: {indexes: [{columns: [revenue DESC]}]}
            columns: [{name: seller_id, data_tests: [unique, not_null]}]
          - name: top_sellers
            description: The best
            config: {grants: {select: [bob]}, persist_docs: {relation: true, columns: true}}
            columns:
              - name: seller_id
                description: Who's best
                data_tests:
                  - relationships: {arguments: {to: ref('seller_revenue'), field: seller_id}}
        """);
  }

  private String psql(String sql) {
    return PostgresTools.psql(port, sql);
  }
}
