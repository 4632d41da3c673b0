package io.tidemark.bench.peakday;

import io.tidemark.bench.check.ExpectedTable;
import io.tidemark.bench.check.HeldEpoch;
import io.tidemark.bench.check.Verdict;
import io.tidemark.bench.load.EventLoad;
import io.tidemark.bench.load.Scripts;
import io.tidemark.bench.marrowgate.Scenario;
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
        (SELECT string_agg(concat_ws(' ', name, state, rows_in, rows_out), ', ' ORDER BY name)
         FROM tidemark.relations JOIN tidemark.view_costs USING (name) WHERE name IN ('%s')))
      """
          .formatted(String.join("', '", VIEWS));

  private FraudRules() {}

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

  /** The offsets are the ends of the topic of orders, to which nothing more is written. */
  static void check(Scenario.Job job, String brokers, long[] ends, Rates rates, Verdict verdict)
      throws SQLException, InterruptedException {
    RetryingClient client = new RetryingClient(job.gateways());
    long rateCount = rates.finish();
    FraudTables expected = new FraudTables(job.marketplace(), ends);
    String caughtUp =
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
    if (!await(client, caughtUp)) {
      verdict.addWrong(
          "the fraud rules stood still, so they could not be checked: " + client.value(PROGRESS));
      return;
    }
    var closed = client.call("closed_minutes", ClosedMinutes::readView);
    long epoch;
    try (HeldEpoch last = HeldEpoch.open(job.gateways().getFirst(), ends.length)) {
      epoch = last.offsets().epoch();
      for (ExpectedTable table : expected.tables()) {
        last.compare(table, verdict);
        System.out.printf(
            "Checked %s rows of %s%n",
            client.value("SELECT count(*) FROM " + table.name()), table.name());
      }
    }
    if (!await(client, "SELECT min(sent_epoch) >= " + epoch + " FROM tidemark.sinks")) {
      verdict.addWrong("a sink did not reach epoch " + epoch);
    }
    HopAlerts alerts = new HopAlerts(verdict);
    long records = SinkTopics.readAll(brokers, HopAlerts.TOPIC, verdict, alerts::take);
    alerts.compare(expected.hops());
    System.out.printf("Checked %d records of %s%n", records, HopAlerts.TOPIC);
    checkMinutes(expected, closed, ClosedMinutes.readLedger(brokers, verdict), verdict);
  }

  /** The ledger was read later, when one more minute may have closed. */
  private static void checkMinutes(
      FraudTables expected,
      Map<ClosedMinutes.Minute, ClosedMinutes.Totals> view,
      Map<ClosedMinutes.Minute, ClosedMinutes.Totals> ledger,
      Verdict verdict) {
    LongSummaryStatistics marks = expected.watermarks();
    expected.minutes().check("closed_minutes", view, marks.getMin(), marks.getMax(), verdict);
    expected.minutes().check(ClosedMinutes.TOPIC, ledger, marks.getMin(), marks.getMax(), verdict);
    if (!ledger.entrySet().containsAll(view.entrySet())) {
      verdict.addWrong("the ledger lacks rows of closed_minutes");
    }
    System.out.printf(
        "Checked %d rows of closed_minutes, and %d of the ledger%n", view.size(), ledger.size());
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
