package io.tidemark.bench.peakday;

import com.google.common.collect.Comparators;
import io.tidemark.bench.check.HeldEpoch;
import io.tidemark.bench.check.Verdict;
import io.tidemark.bench.failover.Fault;
import io.tidemark.bench.load.QueryLoad;
import io.tidemark.bench.marrowgate.Scenario;
import io.tidemark.bench.overload.Spike;
import io.tidemark.bench.overload.Stage;
import io.tidemark.bench.overload.Versions;
import io.tidemark.bench.wire.Gateway;
import io.tidemark.testkit.LocalCluster;
import java.sql.SQLException;
import java.time.Duration;
import java.util.concurrent.ExecutionException;
import java.util.random.RandomGenerator;

/** What is done to the running job in each phase, and the check of what that leaves. */
final class Day {
  private static final Duration LONGEST_AWAY = Duration.ofSeconds(10);

  private final Scenario.Job job;
  private final LocalCluster cluster;
  private final Duration length;
  private final RetryingClient client;
  private final Analyst analyst;
  private final PriceList prices;
  private final Spike spike;
  private final int killed;
  private final int paused;
  private volatile boolean hasCopied;

  Day(
      Scenario.Job job,
      LocalCluster cluster,
      Duration length,
      RandomGenerator random,
      QueryLoad.Listener listener) {
    this.job = job;
    this.cluster = cluster;
    this.length = length;
    client = new RetryingClient(job.gateways());
    analyst = new Analyst(job.marketplace());
    prices = new PriceList(job.marketplace());
    spike = new Spike(false, length.dividedBy(30));
    // Later a gateway may be away, and the first connections must all open.
    // Senders that starved Kafka would make the tables look stale.
    job.behindQueries().execute(() -> spike.connect(job, listener));
    int nodes = cluster.members().size();
    killed = random.nextInt(nodes);
    paused = (killed + 1 + random.nextInt(Math.max(1, nodes - 1))) % nodes;
  }

  void run(Phase phase) throws SQLException, InterruptedException, ExecutionException {
    switch (phase) {
      case PIN -> analyst.work(client, length.dividedBy(3));
      case HOPELESS_VIEW -> HopelessView.keepFor(client, HopelessView.lengthIn(length));
      case REPLACEMENT -> client.value(Versions.definition(1));
      case COPY -> {
        Stage.announce("Copied " + client.call("the COPY", prices::load) + " rows");
        hasCopied = true;
      }
      case SPIKE -> spike.send(job.gateways());
      case KILL -> inflict(Fault.KILL, killed);
      case PAUSE -> inflict(Fault.PAUSE, paused);
      case ROLLING_RESTART ->
          cluster.restartInTurn(Duration.ofMinutes(5L * cluster.members().size()));
    }
  }

  Scenario.Told told() {
    return spike.told();
  }

  void checkPrices(Gateway gateway, Verdict verdict) throws SQLException {
    if (hasCopied) {
      try (HeldEpoch last = HeldEpoch.open(gateway, job.marketplace().schedule().partitions())) {
        last.compare(prices, verdict);
      }
    }
  }

  void checkAnalyst(Verdict verdict) {
    analyst.check(verdict);
  }

  private void inflict(Fault fault, int node) throws InterruptedException {
    Stage.announce(fault + " " + cluster.members().get(node).name());
    fault.inflict(cluster, node, Comparators.min(length.dividedBy(20), LONGEST_AWAY));
  }
}
