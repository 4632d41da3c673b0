package io.tidemark.bench.peakday;

import io.tidemark.bench.check.ExpectedTable;
import io.tidemark.bench.check.HeldEpoch;
import io.tidemark.bench.check.Verdict;
import io.tidemark.bench.load.EventLoad;
import io.tidemark.bench.load.Scripts;
import io.tidemark.bench.marrowgate.Scenario;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.ExecutionException;
import java.util.stream.LongStream;

/** Creates the fraud rules, and checks their tables and their topic. */
final class FraudRules {
  static final String SCRIPT = "examples/marrowgate/fraud.sql";

  /** How long the rules may take to catch up once the load has ended. */
  static final Duration PATIENCE = Duration.ofMinutes(5);

  private FraudRules() {}

  static void create(RetryingClient client, String brokers)
      throws SQLException, InterruptedException {
    try {
      EventLoad.createTopics(
          brokers, List.of(HopAlerts.TOPIC), HopAlerts.PARTITIONS, Duration.ofDays(1));
    } catch (ExecutionException e) {
      throw new IllegalStateException("cannot create the topic " + HopAlerts.TOPIC, e);
    }
    for (String sql : Scripts.of(SCRIPT, brokers)) {
      client.value(sql);
    }
  }

  /** The offsets are the ends of the topic of orders, to which nothing more is written. */
  static void check(Scenario.Job job, String brokers, long[] ends, Verdict verdict)
      throws SQLException, InterruptedException {
    RetryingClient client = new RetryingClient(job.gateways());
    FraudTables expected = new FraudTables(job.marketplace(), ends);
    String caughtUp =
        """
        SELECT (SELECT sum(next_offset) FROM tidemark.source_offsets WHERE source = 'timed_orders') = %d
          AND (SELECT count(*) FROM tidemark.relations WHERE name IN ('buyer_bursts', 'country_hops') AND state = 'live') = 2
        """
            .formatted(LongStream.of(ends).sum());
    if (!await(client, caughtUp)) {
      verdict.addWrong("the fraud rules did not catch up, so they could not be checked");
      return;
    }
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
      verdict.addWrong("the sink " + HopAlerts.TOPIC + " did not reach epoch " + epoch);
    }
    HopAlerts alerts = new HopAlerts(verdict);
    long records = alerts.readAll(brokers);
    alerts.compare(expected.hops());
    System.out.printf("Checked %d records of %s%n", records, HopAlerts.TOPIC);
  }

  private static boolean await(RetryingClient client, String condition)
      throws SQLException, InterruptedException {
    long deadlineMillis = System.currentTimeMillis() + PATIENCE.toMillis();
    while (!Objects.equals(client.value(condition), "t")) {
      if (System.currentTimeMillis() > deadlineMillis) {
        return false;
      }
      Thread.sleep(200);
    }
    return true;
  }
}
