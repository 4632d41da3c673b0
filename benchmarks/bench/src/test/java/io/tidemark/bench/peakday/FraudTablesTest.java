package io.tidemark.bench.peakday;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.bench.check.ExpectedTable;
import io.tidemark.bench.load.Scripts;
import io.tidemark.connectors.marketplace.Event;
import io.tidemark.connectors.marketplace.EventField;
import io.tidemark.connectors.marketplace.EventStream;
import io.tidemark.connectors.marketplace.Marketplace;
import io.tidemark.connectors.marketplace.Schedule;
import io.tidemark.testkit.PostgresServer;
import java.io.IOException;
import java.io.StringReader;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Instant;
import java.util.Arrays;
import java.util.Objects;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.postgresql.PGConnection;

@Tag("slow")
class FraudTablesTest {
  private static final Marketplace MARKETPLACE =
      new Marketplace(
          5, new Schedule(1_700_000_000_000L, 5000, 3), new Marketplace.Population(100, 10, 5000));
  private static final long[] ENDS = {40_000, 39_000, 31_000};

  @Test
  void theTablesAreThoseOfPostgresOverTheOrdersThatAreNotLate() throws Exception {
    try (PostgresServer postgres = PostgresServer.start();
        Connection sql = postgres.connect()) {
      copyOrders(sql);
      Scripts.value(
          sql,
          """
          CREATE TABLE timed_orders AS
          SELECT * FROM (SELECT *, max(ts) OVER (PARTITION BY part ORDER BY place) AS newest FROM orders) AS o
          WHERE ts >= newest - INTERVAL '10 seconds'
          """);
      for (String statement : Scripts.of(FraudRules.SCRIPT, "")) {
        if (statement.startsWith("CREATE MATERIALIZED VIEW")) {
          Scripts.value(sql, statement.replace("WITH (late_events = 'skip')", ""));
        }
      }
      for (ExpectedTable table : new FraudTables(MARKETPLACE, ENDS).tables()) {
        String columns =
            table.headings().stream()
                .map(ExpectedTable.Heading::name)
                .collect(Collectors.joining(", "))
                .replace("last_seen", "(extract(epoch FROM last_seen) * 1000)::int8");
        String rows =
            Scripts.value(
                sql,
                "SELECT string_agg('[' || concat_ws(', ', %s) || ']', chr(10) ORDER BY buyer_id) FROM %s"
                    .formatted(columns, table.name()));
        assertThat(
                IntStream.range(0, table.slots())
                    .mapToObj(table::row)
                    .filter(Objects::nonNull)
                    .map(Arrays::toString))
            .hasSizeGreaterThan(20)
            .containsExactlyElementsOf(rows.lines().toList());
      }
    }
  }

  private static void copyOrders(Connection sql) throws SQLException, IOException {
    StringBuilder text = new StringBuilder();
    Event order = new Event();
    for (int partition = 0; partition < ENDS.length; partition++) {
      for (long offset = 0; offset < ENDS[partition]; offset++) {
        MARKETPLACE.generate(EventStream.ORDERS, partition, offset, order);
        text.append(
            "%d,%d,%d,%s,%d,%s,%d%n"
                .formatted(
                    partition,
                    offset,
                    order.get(EventField.ORDER_ID),
                    Instant.ofEpochMilli(order.get(EventField.TS)),
                    order.get(EventField.BUYER_ID),
                    order.get(EventField.KIND) == 0 ? "placed" : "refunded",
                    order.get(EventField.COUNTRY)));
      }
    }
    Scripts.value(
        sql,
        "CREATE TABLE orders (part int, place int8, order_id int8, ts timestamptz, buyer_id int8, kind text, country text)");
    sql.unwrap(PGConnection.class)
        .getCopyAPI()
        .copyIn("COPY orders FROM STDIN (FORMAT csv)", new StringReader(text.toString()));
  }
}
