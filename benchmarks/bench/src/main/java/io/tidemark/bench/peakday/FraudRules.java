package io.tidemark.bench.peakday;

import io.tidemark.bench.check.ExpectedTable;
import io.tidemark.bench.check.HeldEpoch;
import io.tidemark.bench.check.Verdict;
import io.tidemark.bench.load.EventLoad;
import io.tidemark.bench.load.Scripts;
import io.tidemark.bench.wire.Gateway;
import io.tidemark.connectors.marketplace.Marketplace;
import java.sql.SQLException;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ExecutionException;
import java.util.stream.LongStream;

/** Creates the fraud rules, and checks their tables and their topics. */
final class FraudRules {
  static final String SCRIPT = "examples/marrowgate/fraud.sql";

  static final List<String> VIEWS =
      List.of("buyer_bursts", "country_hops", "seller_dollars", "closed_minutes");

  /** The rules may take any time to catch up, unless they make no progress for so long. */
  private static final Duration STANDSTILL = Duration.ofMinutes(1);

  private static final String PROGRESS =
      """
      SELECT concat_ws('; ',
        (SELECT string_agg(concat_ws(' ', name, state, lag_events, error), ', ' ORDER BY name) FROM tidemark.sources),
        (SELECT min(sent_epoch) FROM tidemark.sinks WHERE sent_epoch < current_epoch() - 100),
        (SELECT string_agg(concat_ws(' ', name, state, rows_in, rows_out), ', ' ORDER BY name)
         FROM tidemark.relations JOIN tidemark.view_costs USING (name) WHERE name IN ('%s')))
      """
          .formatted(String.join("', '", VIEWS));

  private final int partitions;
  private final FraudTables expected;
  private final String caughtUp;

  /** The offsets are the ends of the topic of orders, to which nothing more is written. */
  FraudRules(Marketplace marketplace, long[] ends, Rates rates) {
    long rateCount = rates.finish();
    partitions = ends.length;
    expected = new FraudTables(marketplace, ends);
    caughtUp =
        """
        SELECT (SELECT sum(next_offset) FROM tidemark.source_offsets WHERE source = 'timed_orders') = %d
          AND (SELECT sum(next_offset) FROM tidemark.source_offsets WHERE source = 'rates') = %d
          AND (SELECT watermark FROM tidemark.sources WHERE name = 'timed_orders') >= '%s'
          AND (SELECT count(*) FROM tidemark.relations WHERE name IN ('%s') AND state = 'live') = %d
        """
            .formatted(
                LongStream.of(ends).sum(),
                rateCount,
                Instant.ofEpochMilli(expected.watermarks().getMin()),
                String.join("', '", VIEWS),
                VIEWS.size());
  }

  static void create(RetryingClient client, String brokers)
      throws SQLException, InterruptedException {
    try {
      EventLoad.createTopics(
          brokers,
          List.of(HopAlerts.TOPIC, ClosedMinutes.TOPIC),
          SinkTopics.PARTITIONS,
          Duration.ofDays(1));
      EventLoad.createTopics(brokers, List.of(Rates.TOPIC), 1, Duration.ofDays(1));
    } catch (ExecutionException e) {
      throw new IllegalStateException("cannot create the topics of the fraud rules", e);
    }
    for (String sql : Scripts.of(SCRIPT, brokers)) {
      client.value(sql);
    }
  }

  /** Waits for the views, checks them, and returns the rows of {@code closed_minutes}. */
  Map<ClosedMinutes.Minute, ClosedMinutes.Totals> checkViews(
      List<Gateway> gateways, Verdict verdict) throws SQLException, InterruptedException {
    RetryingClient client = new RetryingClient(gateways);
    if (!await(client, caughtUp)) {
      throw new IllegalStateException("the fraud rules stood still: " + client.value(PROGRESS));
    }
    try (HeldEpoch last = HeldEpoch.open(gateways.getFirst(), partitions)) {
      for (ExpectedTable table : expected.tables()) {
        last.compare(table, verdict);
        System.out.printf(
            "Checked %s rows of %s%n",
            last.value("SELECT count(*) FROM " + table.name()), table.name());
      }
    }
    var closed = client.call("closed_minutes", ClosedMinutes::readView);
    checkMinutes("closed_minutes", closed, verdict);
    return closed;
  }

  void checkViewsAndTopics(List<Gateway> gateways, String brokers, Verdict verdict)
      throws SQLException, InterruptedException {
    var closed = checkViews(gateways, verdict);
    RetryingClient client = new RetryingClient(gateways);
    String epoch = client.value("SELECT current_epoch()");
    if (!await(client, "SELECT min(sent_epoch) >= " + epoch + " FROM tidemark.sinks")) {
      throw new IllegalStateException("a sink did not reach epoch " + epoch);
    }
    HopAlerts alerts = new HopAlerts(verdict);
    long records = SinkTopics.readAll(brokers, HopAlerts.TOPIC, verdict, alerts::take);
    alerts.compare(expected.hops());
    System.out.printf("Checked %d records of %s%n", records, HopAlerts.TOPIC);
    // One more minute may have closed by now.
    var ledger = ClosedMinutes.readLedger(brokers, verdict);
    checkMinutes(ClosedMinutes.TOPIC, ledger, verdict);
    if (!ledger.entrySet().containsAll(closed.entrySet())) {
      verdict.addWrong("the ledger lacks rows of closed_minutes");
    }
  }

  private void checkMinutes(
      String where, Map<ClosedMinutes.Minute, ClosedMinutes.Totals> found, Verdict verdict) {
    LongSummaryStatistics marks = expected.watermarks();
    expected.minutes().check(where, found, marks.getMin(), marks.getMax(), verdict);
    System.out.printf("Checked %d rows of %s%n", found.size(), where);
  }

  private static boolean await(RetryingClient client, String condition)
      throws SQLException, InterruptedException {
    String progress = "";
    long movedMillis = System.currentTimeMillis();
    while (!Objects.equals(client.value(condition), "t")) {
      String now = client.value(PROGRESS);
      if (!now.equals(progress)) {
        progress = now;
        movedMillis = System.currentTimeMillis();
      } else if (System.currentTimeMillis() - movedMillis > STANDSTILL.toMillis()) {
        return false;
      }
      Thread.sleep(200);
    }
    return true;
  }
}
