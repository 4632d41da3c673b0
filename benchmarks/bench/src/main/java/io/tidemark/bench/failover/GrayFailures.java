package io.tidemark.bench.failover;

import static java.util.Objects.requireNonNull;

import io.tidemark.bench.check.Target;
import io.tidemark.bench.marrowgate.Harness;
import io.tidemark.bench.marrowgate.Scenario;
import io.tidemark.bench.watch.CopyWatcher;
import io.tidemark.bench.watch.Sighting;
import io.tidemark.bench.wire.Gateway;
import io.tidemark.connectors.marketplace.Schedule;
import io.tidemark.testkit.LocalCluster;
import io.tidemark.testkit.faults.Agents;
import io.tidemark.testkit.faults.GrayFault;
import io.tidemark.testkit.faults.Network;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import org.jspecify.annotations.Nullable;

/** Plays gray failures on a local cluster. Each begins once the cluster is well again. */
final class GrayFailures implements Scenario, GrayFault.Machines {
  /** How long the cluster gets to be well, before the first failure and after each. */
  static final Duration PATIENCE = Duration.ofMinutes(3);

  private static final int WELL_SECONDS = 5;
  private static final long WELL_LAG_MILLIS = 1000;

  record Plan(List<GrayCase> cases, Duration length, long narrowBytes, long seed) {}

  private final Plan plan;
  private final Meter meter = new Meter();
  private final List<Episode> episodes = new CopyOnWriteArrayList<>();
  private final List<String> misses = new CopyOnWriteArrayList<>();
  private final FutureTask<Void> play = new FutureTask<>(this::playAll);
  private @Nullable LocalCluster cluster;
  private @Nullable Harness harness;
  private @Nullable Schedule schedule;
  private List<Sighting> sightings = List.of();
  private volatile int freshSeconds;

  GrayFailures(Plan plan) {
    this.plan = plan;
  }

  /** Prints each failure's figures once the job has ended, and returns whether all limits held. */
  boolean report() throws InterruptedException, ExecutionException {
    play.get();
    boolean met = misses.isEmpty();
    for (Episode episode : episodes) {
      List<Target> targets = episode.judge(requireNonNull(schedule), sightings);
      System.out.println(episode);
      targets.forEach(target -> System.out.println("  " + target.line()));
      met &= targets.stream().allMatch(Target::met);
    }
    misses.forEach(miss -> System.out.println("MISSED  " + miss));
    return met;
  }

  @Override
  public boolean expectsFaults() {
    return !episodes.isEmpty();
  }

  @Override
  public void clusterStarted(LocalCluster started) {
    cluster = started;
  }

  @Override
  public void harnessed(Harness made) {
    harness = made;
  }

  @Override
  public void queryEnded(Gateway gateway, long latencyNanos, @Nullable String error) {
    if (!episodes.isEmpty()) {
      episodes.getLast().add(gateway.port(), System.currentTimeMillis(), latencyNanos, error);
    }
  }

  @Override
  public void secondPassed(int second, Schedule schedule, List<Sighting> sightings) {
    this.schedule = schedule;
    this.sightings = sightings;
    long lag = meter.take(System.currentTimeMillis(), schedule, sightings).lagMillis();
    freshSeconds = lag < WELL_LAG_MILLIS && !sightings.isEmpty() ? freshSeconds + 1 : 0;
    if (second == 0) {
      Thread.ofPlatform().daemon().start(play);
    }
  }

  @Override
  public boolean isOver() {
    return play.isDone();
  }

  @Override
  public long pid(int node) {
    return cluster().members().get(node).pid().orElseThrow();
  }

  @Override
  public String name(int node) {
    return cluster().members().get(node).name();
  }

  @Override
  public Agents agents() {
    return requireNonNull(harness).agents();
  }

  @Override
  public Network network() {
    return requireNonNull(harness).network();
  }

  private @Nullable Void playAll() throws InterruptedException, SQLException {
    Victims victims = new Victims(cluster());
    boolean well = awaitWell("before any failure");
    for (GrayCase next : plan.cases()) {
      if (well) {
        play(next, victims);
        well = awaitWell("after " + next);
        episodes.getLast().end(System.currentTimeMillis());
      } else {
        misses.add(next + " was not run");
      }
    }
    return null;
  }

  private void play(GrayCase next, Victims victims) throws InterruptedException, SQLException {
    switch (next) {
      case GrayCase.None _ -> {
        Episode episode = begin(next, -1);
        Thread.sleep(plan.length());
        episode.healed(System.currentTimeMillis());
      }
      case GrayCase.Half(GrayFault fault, Injection.Target target) -> {
        int node = victims.choose(target, Set.of());
        int other = victims.choose(Injection.Target.WORKER, Set.of(node));
        long seed = plan.seed() + episodes.size();
        Episode episode = begin(next, node);
        cluster().troubles().begin(fault.name());
        Runnable heal = fault.begin(this, new GrayFault.Aim(node, other, plan.narrowBytes(), seed));
        Thread.sleep(plan.length());
        heal.run();
        cluster().troubles().end(fault.name());
        episode.healed(System.currentTimeMillis());
      }
      case GrayCase.Kill(Injection.Target target) ->
          kill(next, Fault.KILL, victims.choose(target, Set.of()), Duration.ofSeconds(10));
      case GrayCase.RestartAll _ -> kill(next, Fault.KILL_ALL, -1, Duration.ofSeconds(1));
    }
  }

  private void kill(GrayCase what, Fault fault, int node, Duration away)
      throws InterruptedException {
    Episode episode = begin(what, node);
    fault.begin(cluster(), node);
    Thread.sleep(away);
    episode.healed(System.currentTimeMillis());
    fault.heal(cluster(), node);
  }

  /** Takes the node that is hit, or -1 if there is no single one. */
  private Episode begin(GrayCase what, int node) {
    System.out.println(Instant.now() + "  " + what + (node < 0 ? "" : " " + name(node)));
    Episode episode =
        new Episode(what, node < 0 ? 0 : cluster().sqlPort(node), System.currentTimeMillis());
    episodes.add(episode);
    return episode;
  }

  /** Waits until the tables have been fresh, with all copies in sync, for some seconds in a row. */
  private boolean awaitWell(String when) throws InterruptedException {
    long startNanos = System.nanoTime();
    for (int whole = 0; whole < WELL_SECONDS || freshSeconds < WELL_SECONDS; ) {
      if (System.nanoTime() - startNanos > PATIENCE.toNanos()) {
        misses.add(
            "the cluster was not fresh with all copies within %d s %s"
                .formatted(PATIENCE.toSeconds(), when));
        return false;
      }
      Thread.sleep(1000);
      whole = hasAllCopies() ? whole + 1 : 0;
    }
    return true;
  }

  private boolean hasAllCopies() {
    try (Connection connection = cluster().connect(0)) {
      return CopyWatcher.areAllInSync(connection);
    } catch (SQLException notYet) {
      return false;
    }
  }

  private LocalCluster cluster() {
    return requireNonNull(cluster);
  }
}
