package io.tidemark.bench.elastic;

import static java.util.Objects.requireNonNull;

import io.tidemark.bench.failover.Phases;
import io.tidemark.bench.marrowgate.Scenario;
import io.tidemark.bench.watch.Sighting;
import io.tidemark.bench.wire.Gateway;
import io.tidemark.connectors.marketplace.Schedule;
import io.tidemark.testkit.LocalCluster;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Doubles the workers after the warm-up, halves them again, and keeps what clients saw meanwhile.
 */
final class Resizing implements Scenario {
  private static final Duration POLL = Duration.ofMillis(500);

  private final Duration hold;
  private final boolean removeOld;
  private final Phases<Phase> phases = new Phases<>(Phase.BEFORE);
  private volatile @Nullable Exception failure;
  private @Nullable LocalCluster cluster;
  private @Nullable Gateway gateway;

  private enum Phase {
    BEFORE,
    DOUBLING,
    DOUBLED,
    HALVING,
    HALVED
  }

  Resizing(Duration hold, boolean removeOld) {
    this.hold = hold;
    this.removeOld = removeOld;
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
  public void loadStarts(Job job) {
    gateway = job.gateways().getFirst();
  }

  @Override
  public void queryEnded(Gateway from, long latencyNanos, @Nullable String error) {
    phases.meter().add(from, latencyNanos, error);
  }

  @Override
  public void secondPassed(int second, Schedule schedule, List<Sighting> sightings) {
    phases.secondPassed(second, schedule, sightings);
    if (second == 0) {
      Thread.ofPlatform().name("resizing").daemon().start(this::resize);
    }
  }

  boolean wentUnnoticed() {
    return phases.hasMeasured(Phase.HALVED)
        && phases.meter().lateFailures().isEmpty()
        && phases.seconds().noneMatch(seen -> seen.isStale() || !seen.failures().isEmpty());
  }

  List<String> report() {
    List<String> lines = new ArrayList<>(phases.table());
    if (!phases.hasMeasured(Phase.HALVED)) {
      lines.add(
          failure == null
              ? "The changes did not end in time; raise --seconds"
              : "A change failed: " + failure);
    }
    return lines;
  }

  private void resize() {
    try (Workforce workforce = new Workforce(requireNonNull(gateway))) {
      List<String> old = workforce.names();
      Thread.sleep(hold);
      phases.enter(Phase.DOUBLING);
      if (cluster == null) {
        System.out.printf("Start %d more workers now%n", old.size());
      } else {
        cluster.resize(cluster.members().size() + old.size());
      }
      awaitEven(workforce, 2 * old.size());
      phases.enter(Phase.DOUBLED);
      Thread.sleep(hold);
      phases.enter(Phase.HALVING);
      workforce.remove(
          workforce.names().stream().filter(name -> old.contains(name) == removeOld).toList());
      awaitEven(workforce, old.size());
      phases.enter(Phase.HALVED);
    } catch (SQLException | InterruptedException | RuntimeException e) {
      failure = e;
    }
  }

  private static void awaitEven(Workforce workforce, int workers)
      throws SQLException, InterruptedException {
    while (!workforce.isEven(workers)) {
      Thread.sleep(POLL);
    }
  }
}
