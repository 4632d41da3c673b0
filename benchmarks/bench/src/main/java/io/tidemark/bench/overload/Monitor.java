package io.tidemark.bench.overload;

import static java.util.Objects.requireNonNull;

import io.tidemark.bench.check.Target;
import io.tidemark.bench.failover.Meter;
import io.tidemark.bench.load.QueryLoad;
import io.tidemark.bench.marrowgate.Scenario;
import io.tidemark.bench.watch.Sighting;
import io.tidemark.bench.watch.StorageWatcher;
import io.tidemark.bench.watch.Usage;
import io.tidemark.bench.wire.Gateway;
import io.tidemark.connectors.marketplace.EventStream;
import io.tidemark.connectors.marketplace.Marketplace;
import io.tidemark.connectors.marketplace.Schedule;
import io.tidemark.testkit.LocalCluster;
import io.tidemark.types.SqlState;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.Stream;
import org.HdrHistogram.Recorder;
import org.jspecify.annotations.Nullable;

/** Starts the troubles once the job has settled, and keeps a timeline of the run. */
final class Monitor implements Scenario, QueryLoad.Listener {
  private static final String BUDGET_OPTION = "--memory=";

  private final List<Trouble> troubles;
  private final Duration calm;
  private final Meter meter = new Meter();
  private final Recorder answered = new Recorder(2);
  private final Recorder tries = new Recorder(2);
  private final LongAdder refused = new LongAdder();
  private final LongAdder failed = new LongAdder();
  private final List<Point> points = new CopyOnWriteArrayList<>();
  private final List<Thread> threads = new ArrayList<>();
  private final Queue<Exception> failures = new ConcurrentLinkedQueue<>();
  private Optional<LocalCluster> cluster = Optional.empty();
  private @Nullable StorageWatcher storage;
  private long budgetBytes;
  private long troubleMillis;
  private boolean allAlive = true;

  /** The troubles start when {@code calm} has passed since the first event. */
  Monitor(List<Trouble> troubles, Duration calm) {
    this.troubles = troubles;
    this.calm = calm;
  }

  static boolean isRefusal(String error) {
    return error.startsWith(SqlState.INSUFFICIENT_RESOURCES.code());
  }

  Timeline timeline() {
    return new Timeline(List.copyOf(points));
  }

  long troubleMillis() {
    return troubleMillis;
  }

  /** Returns what went wrong with the troubles themselves, which includes their wrong answers. */
  List<Exception> failures() {
    return List.copyOf(failures);
  }

  /** Returns the targets that can be judged only if the nodes are on this machine. */
  List<Target> judgeNodes() {
    if (cluster.isEmpty()) {
      return List.of();
    }
    return List.of(
        Target.atMost(
            "largest node", timeline().max(p -> p.memoryBytes() >> 20), budgetBytes >> 20, "MiB"),
        new Target(
            "no node dies by itself", allAlive, allAlive ? "all ran at the end" : "see the logs"));
  }

  @Override
  public boolean expectsFaults() {
    return true;
  }

  @Override
  public void clusterStarted(LocalCluster started) {
    cluster = Optional.of(started);
    budgetBytes =
        ProcessHandle.of(pids().getFirst()).flatMap(node -> node.info().arguments()).stream()
            .flatMap(Stream::of)
            .filter(argument -> argument.startsWith(BUDGET_OPTION))
            .mapToLong(argument -> Long.parseLong(argument.substring(BUDGET_OPTION.length())))
            .sum();
  }

  @Override
  public Duration retention(EventStream stream, Duration usual) {
    return troubles.stream()
        .map(trouble -> trouble.retention(stream, usual))
        .max(Duration::compareTo)
        .orElse(usual);
  }

  @Override
  public Marketplace shape(Marketplace usual) {
    troubleMillis = usual.schedule().startMillis() + calm.toMillis();
    Stage.announce("The trouble starts at " + Instant.ofEpochMilli(troubleMillis));
    Marketplace shaped = usual;
    for (Trouble trouble : troubles) {
      shaped = trouble.shape(shaped, troubleMillis);
    }
    return shaped;
  }

  @Override
  public void loadStarts(Job job) {
    storage = new StorageWatcher(job.gateways());
    Stage stage = new Stage(job, cluster, this, this::timeline);
    for (Trouble trouble : troubles) {
      trouble.prepare(stage);
    }
    if (System.currentTimeMillis() > troubleMillis) {
      throw new IllegalStateException("getting ready took too long; give a longer --warmup");
    }
    for (Trouble trouble : troubles) {
      threads.add(Thread.ofPlatform().daemon().start(() -> inflict(trouble, stage)));
    }
  }

  @Override
  public QueryLoad.Listener queries() {
    return this;
  }

  @Override
  public void tried(long nanos) {
    tries.recordValue(nanos / 1000);
  }

  @Override
  public void ended(Gateway gateway, long latencyNanos, @Nullable String error) {
    if (error == null) {
      answered.recordValue(Math.max(0, latencyNanos / 1000));
    } else {
      (isRefusal(error) ? refused : failed).increment();
    }
  }

  @Override
  public void secondPassed(int second, Schedule schedule, List<Sighting> sightings) {
    StorageWatcher.Stored stored = requireNonNull(storage).latest();
    points.add(
        new Point(
            meter.take(System.currentTimeMillis(), schedule, sightings),
            sightings.isEmpty() ? 0 : sightings.getLast().offsets().events(),
            answered.getIntervalHistogram(),
            tries.getIntervalHistogram(),
            refused.sumThenReset(),
            failed.sumThenReset(),
            pids().stream()
                .mapToLong(pid -> Usage.of(List.of(pid), List.of()).memoryBytes())
                .max()
                .orElse(stored.memoryBytes()),
            pids().stream().mapToLong(Usage::openFiles).max().orElse(0),
            stored));
  }

  @Override
  public Told loadEnded() {
    threads.forEach(Thread::interrupt);
    requireNonNull(storage).close();
    allAlive = pids().stream().allMatch(pid -> ProcessHandle.of(pid).isPresent());
    List<Told> told = troubles.stream().map(Trouble::told).toList();
    return new Told(
        told.stream().flatMap(each -> each.answers().stream()).toList(),
        told.stream().flatMap(each -> each.audits().stream()).toList());
  }

  private List<Long> pids() {
    return cluster.stream()
        .flatMap(local -> local.members().stream())
        .flatMap(member -> member.pid().stream().boxed())
        .toList();
  }

  private void inflict(Trouble trouble, Stage stage) {
    try {
      Stage.sleepUntil(troubleMillis);
      trouble.inflict(stage);
    } catch (InterruptedException runEnded) {
      // Its targets say whether it had got far enough.
    } catch (Exception e) {
      Stage.announce("Failed: " + e);
      failures.add(e);
    }
  }
}
