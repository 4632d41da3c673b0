package io.tidemark.bench.failover;

import io.tidemark.bench.marrowgate.Scenario;
import io.tidemark.bench.watch.Sighting;
import io.tidemark.bench.wire.Gateway;
import io.tidemark.connectors.marketplace.Schedule;
import io.tidemark.testkit.LocalCluster;
import java.io.PrintWriter;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.SortedMap;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Keeps a timeline of what clients see, and fails a local cluster's nodes in turn. */
final class Failover implements Scenario {
  /** Faults come at the start of each whole period that follows the warm-up. */
  record Plan(Fault fault, int periodSeconds, Duration away, int tries) {}

  private final @Nullable Plan plan;
  private final PrintWriter csv;
  private final Meter meter = new Meter();
  private final List<Second> timeline = new ArrayList<>();
  private @Nullable LocalCluster cluster;
  private CompletableFuture<Void> lastFault = CompletableFuture.completedFuture(null);
  private int tries;

  Failover(@Nullable Plan plan, PrintWriter csv) {
    this.plan = plan;
    this.csv = csv;
    csv.println(Second.CSV_HEADER);
  }

  List<Outage> outages() {
    return Outage.findIn(timeline);
  }

  /** Returns the queries that failed after the last second, or never got an answer. */
  SortedMap<String, Long> lateFailures() {
    return meter.lateFailures();
  }

  @Override
  public boolean expectsFaults() {
    return true;
  }

  @Override
  public void clusterStarted(LocalCluster started) {
    cluster = started;
  }

  @Override
  public void queryEnded(Gateway gateway, long latencyNanos, @Nullable String error) {
    meter.add(gateway, latencyNanos, error);
  }

  @Override
  public void secondPassed(int second, Schedule schedule, List<Sighting> sightings) {
    Second seen = meter.take(System.currentTimeMillis(), schedule, sightings);
    if (second > 0) {
      timeline.add(seen);
      csv.println(seen.csv());
      csv.flush();
    }
    if (plan != null && cluster != null && lastFault.isDone()) {
      lastFault.join();
      if (tries < plan.tries() && second >= tries * plan.periodSeconds()) {
        lastFault = startFault(plan, cluster, tries++ % cluster.members().size());
      }
    }
  }

  private static CompletableFuture<Void> startFault(Plan plan, LocalCluster cluster, int node) {
    System.out.println(
        Instant.now() + "  " + plan.fault() + " " + cluster.members().get(node).name());
    return CompletableFuture.runAsync(() -> {
      try {
        plan.fault().inflict(cluster, node, plan.away());
      } catch (InterruptedException e) {
        Thread.currentThread().interrupt();
      }
    });
  }
}
