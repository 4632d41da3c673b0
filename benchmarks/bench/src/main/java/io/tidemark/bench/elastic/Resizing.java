package io.tidemark.bench.elastic;

import static java.util.Objects.requireNonNull;

import io.tidemark.bench.failover.Meter;
import io.tidemark.bench.failover.Second;
import io.tidemark.bench.marrowgate.Scenario;
import io.tidemark.bench.watch.Sighting;
import io.tidemark.bench.wire.Gateway;
import io.tidemark.connectors.marketplace.Schedule;
import io.tidemark.testkit.LocalCluster;
import java.sql.SQLException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * Doubles the workers after the warm-up, halves them again, and keeps what clients saw meanwhile.
 */
final class Resizing implements Scenario {
  private static final Duration POLL = Duration.ofMillis(500);

  private final Duration hold;
  private final boolean removeOld;
  private final Meter meter = new Meter();
  private final Map<Phase, List<Second>> seconds = new EnumMap<>(Phase.class);
  private volatile Phase phase = Phase.BEFORE;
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
    meter.add(from, latencyNanos, error);
  }

  @Override
  public void secondPassed(int second, Schedule schedule, List<Sighting> sightings) {
    Second seen = meter.take(System.currentTimeMillis(), schedule, sightings);
    if (second > 0) {
      seconds.computeIfAbsent(phase, _ -> new ArrayList<>()).add(seen);
    } else if (second == 0) {
      Thread.ofPlatform().name("resizing").daemon().start(this::resize);
    }
  }

  boolean wentUnnoticed() {
    return seconds.containsKey(Phase.HALVED)
        && meter.lateFailures().isEmpty()
        && seconds.values().stream()
            .flatMap(List::stream)
            .noneMatch(seen -> seen.isStale() || !seen.failures().isEmpty());
  }

  List<String> report() {
    List<String> lines = new ArrayList<>();
    lines.add("phase     seconds  worst lag ms  worst stall ms  longest query ms  failed queries");
    seconds.forEach((each, seen) ->
        lines.add(
            String.format(
                Locale.ROOT,
                "%-9s %7d %13d %15d %17d %15d",
                each.name().toLowerCase(Locale.ROOT),
                seen.size(),
                worst(seen, Second::lagMillis),
                worst(seen, Second::stallMillis),
                worst(seen, Second::waitMillis),
                seen.stream()
                    .flatMap(one -> one.failures().values().stream())
                    .mapToLong(Long::longValue)
                    .sum())));
    if (!meter.lateFailures().isEmpty()) {
      lines.add("Failed or unanswered at the end: " + meter.lateFailures());
    }
    if (!seconds.containsKey(Phase.HALVED)) {
      lines.add(
          failure == null
              ? "The changes did not end in time; raise --seconds"
              : "A change failed: " + failure);
    }
    return lines;
  }

  private static long worst(List<Second> seen, ToLongFunction<Second> figure) {
    return seen.stream().mapToLong(figure).max().orElse(0);
  }

  private void resize() {
    try (Workforce workforce = new Workforce(requireNonNull(gateway))) {
      List<String> old = workforce.names();
      Thread.sleep(hold);
      enter(Phase.DOUBLING);
      if (cluster == null) {
        System.out.printf("Start %d more workers now%n", old.size());
      } else {
        cluster.resize(cluster.members().size() + old.size());
      }
      awaitEven(workforce, 2 * old.size());
      enter(Phase.DOUBLED);
      Thread.sleep(hold);
      enter(Phase.HALVING);
      workforce.remove(
          workforce.names().stream().filter(name -> old.contains(name) == removeOld).toList());
      awaitEven(workforce, old.size());
      enter(Phase.HALVED);
    } catch (SQLException | InterruptedException | RuntimeException e) {
      failure = e;
    }
  }

  private void enter(Phase next) {
    phase = next;
    System.out.println(Instant.now() + "  " + next.name().toLowerCase(Locale.ROOT));
  }

  private static void awaitEven(Workforce workforce, int workers)
      throws SQLException, InterruptedException {
    while (!workforce.isEven(workers)) {
      Thread.sleep(POLL);
    }
  }
}
