package io.tidemark.bench.peakday;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.bench.check.ExpectedTable;
import io.tidemark.bench.check.Verdict;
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
import java.util.Map;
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
          5, new Schedule(1_700_000_000_000L, 5000, 3), new Marketplace.Population(100, 30, 5000));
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
      Scripts.value(
          sql,
          "CREATE TABLE rates (country text, ts timestamptz, rate numeric(12, 6), PRIMARY KEY (country, ts))");
      for (int second = 0; second < 90; second++) {
        for (int country = 0; country < Rates.COUNTRIES.size(); country++) {
          Scripts.value(
              sql,
              "INSERT INTO rates VALUES ('%s', '%s', %d / 1e6)"
                  .formatted(
                      Rates.COUNTRIES.get(country),
                      Instant.ofEpochMilli(MARKETPLACE.schedule().startMillis())
                          .plusSeconds(second),
                      Rates.at(second, country)));
        }
      }
      for (String statement : Scripts.of(FraudRules.SCRIPT, "")) {
        if (statement.startsWith("CREATE MATERIALIZED VIEW")) {
          Scripts.value(sql, forPostgres(statement));
        }
      }
      FraudTables expected = new FraudTables(MARKETPLACE, ENDS);
      assertThat(expected.minutes().exact())
          .hasSizeGreaterThan(40)
          .isEqualTo(ClosedMinutes.readView(sql));
      for (ExpectedTable table : expected.tables()) {
        String columns =
            table.headings().stream()
                .map(ExpectedTable.Heading::name)
                .collect(Collectors.joining(", "))
                .replace("trunc(dollars, 2)", "trunc(dollars * 100)")
                .replace("last_seen", "(extract(epoch FROM last_seen) * 1000)::int8");
        String rows =
            Scripts.value(
                sql,
                "SELECT string_agg('[' || concat_ws(', ', %s) || ']', chr(10) ORDER BY %s) FROM %s"
                    .formatted(columns, table.headings().getFirst().name(), table.name()));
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

  @Test
  void aMinuteThatIsEarlyMissingOrFarOffIsWrong() {
    ClosedMinutes minutes = new ClosedMinutes();
    minutes.add(61_000, 0, 7, 10_000);
    var minute = new ClosedMinutes.Minute(60_000, "AR");
    var near = Map.of(minute, new ClosedMinutes.Totals(1, 1, 100.9));
    Verdict verdict = new Verdict();
    minutes.check("", near, 120_000, 120_000, verdict);
    minutes.check("", Map.of(), 119_999, 120_000, verdict);
    assertThat(verdict.examples()).isEmpty();
    minutes.check("", near, 0, 119_999, verdict);
    minutes.check("", Map.of(), 120_000, 120_000, verdict);
    minutes.check("", Map.of(minute, new ClosedMinutes.Totals(1, 1, 101.1)), 0, 120_000, verdict);
    minutes.check("", Map.of(minute, new ClosedMinutes.Totals(1, 2, 100)), 0, 120_000, verdict);
    assertThat(verdict.wrong()).isEqualTo(4);
  }

  private static String forPostgres(String view) {
    return view.replace("WITH (late_events = 'skip')", "")
        .replace("EMIT ON WINDOW CLOSE", "")
        .replaceAll(
            "ASOF JOIN rates AS r ON (.* r.ts)",
            "JOIN LATERAL (SELECT * FROM rates AS r WHERE $1 ORDER BY r.ts DESC LIMIT 1) AS r ON true")
        .replaceAll("TUMBLE\\(.*?\\)", "timed_orders, date_trunc('minute', ts) AS window_start")
        .replace("approx_count_distinct(", "count(DISTINCT ")
        .replace("approx_percentile", "percentile_disc");
  }

  private static void copyOrders(Connection sql) throws SQLException, IOException {
    StringBuilder text = new StringBuilder();
    Event order = new Event();
    for (int partition = 0; partition < ENDS.length; partition++) {
      for (long offset = 0; offset < ENDS[partition]; offset++) {
        MARKETPLACE.generate(EventStream.ORDERS, partition, offset, order);
        text.append(
            "%d,%d,%d,%s,%d,%s,%s,%d,%d,%de-2%n"
                .formatted(
                    partition,
                    offset,
                    order.get(EventField.ORDER_ID),
                    Instant.ofEpochMilli(order.get(EventField.TS)),
                    order.get(EventField.BUYER_ID),
                    order.get(EventField.KIND) == 0 ? "placed" : "refunded",
                    Rates.COUNTRIES.get((int) order.get(EventField.COUNTRY)),
                    order.get(EventField.SELLER_ID),
                    order.get(EventField.QUANTITY),
                    order.get(EventField.UNIT_PRICE)));
      }
    }
    Scripts.value(
        sql,
        "CREATE TABLE orders (part int, place int8, order_id int8, ts timestamptz, buyer_id int8, kind text, country text, seller_id int8, quantity int, unit_price numeric(12, 2))");
    sql.unwrap(PGConnection.class)
        .getCopyAPI()
        .copyIn("COPY orders FROM STDIN (FORMAT csv)", new StringReader(text.toString()));
  }
}
