package io.tidemark.bench.failover;

import static java.util.Objects.requireNonNull;

import io.tidemark.bench.marrowgate.Scenario;
import io.tidemark.bench.watch.Sighting;
import io.tidemark.bench.wire.Gateway;
import io.tidemark.connectors.marketplace.Schedule;
import io.tidemark.testkit.LocalCluster;
import java.io.PrintWriter;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SortedMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Keeps a timeline of what clients see, and fails a local cluster's nodes in turn. */
final class Failover implements Scenario {
  /** Faults come at the start of each whole period that follows the warm-up. */
  record Plan(List<List<Injection>> faults, int periodSeconds, Duration away, int tries) {}

  private final @Nullable Plan plan;
  private final PrintWriter csv;
  private final Meter meter = new Meter();
  private final List<Second> timeline = new ArrayList<>();
  private final List<Recovery> recoveries = new CopyOnWriteArrayList<>();
  private @Nullable Injector injector;
  private @Nullable Schedule schedule;
  private List<Sighting> sightings = List.of();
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

  /** Returns a table of the faults that were injected here, once the job has ended. */
  List<String> table() {
    if (recoveries.isEmpty()) {
      return List.of();
    }
    recoveries.getLast().end(timeline.getLast().endMillis());
    return Stream.concat(
            Stream.of(Recovery.header()),
            recoveries.stream().map(each -> each.describe(requireNonNull(schedule), sightings)))
        .toList();
  }

  /** Returns the most events a second that the tables took in over three seconds or more. */
  long bestRate() {
    long best = 0;
    int first = 0;
    for (Sighting last : sightings) {
      for (; last.seenMillis() - sightings.get(first).seenMillis() >= 3000; first++) {
        Sighting from = sightings.get(first);
        long events = last.offsets().events() - from.offsets().events();
        best = Math.max(best, events * 1000 / (last.seenMillis() - from.seenMillis()));
      }
    }
    return best;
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
  public boolean leavesFaultsToOperator() {
    return plan == null;
  }

  @Override
  public void clusterStarted(LocalCluster started) {
    injector = plan == null ? null : new Injector(started, plan.away(), this::follow);
  }

  @Override
  public void queryEnded(Gateway gateway, long latencyNanos, @Nullable String error) {
    meter.add(gateway, latencyNanos, error);
    if (!recoveries.isEmpty()) {
      recoveries.getLast().add(gateway, latencyNanos, error);
    }
  }

  @Override
  public void secondPassed(int second, Schedule schedule, List<Sighting> sightings) {
    this.schedule = schedule;
    this.sightings = sightings;
    Second seen = meter.take(System.currentTimeMillis(), schedule, sightings);
    if (second > 0) {
      timeline.add(seen);
      csv.println(seen.csv());
      csv.flush();
    }
    if (plan != null && injector != null && lastFault.isDone()) {
      lastFault.join();
      if (tries < plan.tries() && second >= tries * plan.periodSeconds()) {
        lastFault = start(injector, plan.faults().get(tries++ % plan.faults().size()));
      }
    }
  }

  private void follow(Recovery next) {
    recoveries.forEach(earlier -> earlier.end(System.currentTimeMillis()));
    recoveries.add(next);
  }

  private static CompletableFuture<Void> start(Injector injector, List<Injection> faults) {
    return CompletableFuture.runAsync(() -> {
      try {
        injector.play(faults);
      } catch (InterruptedException e) {
        Thread.currentThread().interrupt();
      } catch (SQLException e) {
        throw new IllegalStateException("cannot find the leading coordinator", e);
      }
    });
  }
}
