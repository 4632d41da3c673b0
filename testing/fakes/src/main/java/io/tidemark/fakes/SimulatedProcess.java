package io.tidemark.fakes;

import static java.util.Objects.requireNonNull;

import io.tidemark.runtime.Clock;
import io.tidemark.runtime.Disk;
import io.tidemark.runtime.Loop;
import io.tidemark.runtime.ObjectStore;
import io.tidemark.runtime.Platform;
import io.tidemark.runtime.ReservingDisk;
import io.tidemark.types.NodeMemory;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;

/** One run of a node's program. Once it has ended, nothing that it does has any effect. */
final class SimulatedProcess implements Platform, Clock {
  /** It is not the real heap, so that a seed meets the same refusals on every machine. */
  private static final long HEAP_BYTES = 1 << 30;

  private final NodeMemory memory = new NodeMemory(HEAP_BYTES, true);
  private final SimulatedNode node;
  private final Simulation simulation;
  private final SplittableRandom random;
  private final Endpoint endpoint;
  private final Disk disk;
  private final long nanosAtOrigin;
  private final List<Runnable> dueOnResume = new ArrayList<>();
  private final List<Supplier<String>> probes = new ArrayList<>();
  private boolean paused;
  private boolean ended;

  SimulatedProcess(SimulatedNode node, Simulation simulation, SplittableRandom random) {
    this.node = node;
    this.simulation = simulation;
    this.random = random;
    endpoint = new Endpoint(node.id(), this, simulation.network());
    Disk plain = node.disk().usableWhile(() -> !ended);
    disk = node.diskReserveBytes == 0 ? plain : new ReservingDisk(plain, node.diskReserveBytes);
    // Like System.nanoTime, it may be negative, and means nothing to another process.
    nanosAtOrigin = random.nextLong(-1L << 50, 1L << 50);
  }

  @Override
  public NodeMemory memory() {
    return memory;
  }

  @Override
  public Clock clock() {
    return this;
  }

  @Override
  public long nanos() {
    return nanosAtOrigin + simulation.scheduler().nowNanos();
  }

  @Override
  public long wallMillis() {
    return node.wallMillis();
  }

  @Override
  public Endpoint network() {
    return endpoint;
  }

  @Override
  public Disk disk() {
    return disk;
  }

  @Override
  public ObjectStore objectStore(Map<String, String> options) {
    // All hosts are one, with a server on each port.
    String port = options.getOrDefault("endpoint", "").replaceFirst("^https?://[^:]*", "");
    return node.ownStore != null
        ? node.ownStore
        : simulation.objectStore(requireNonNull(options.get("url")) + port);
  }

  @Override
  public Loop newLoop(String name) {
    return new SimulatedLoop(
        this,
        () -> node.takeOtherWorkNanos(name) + random.nextLong(node.maxTaskDelayNanos(name) + 1));
  }

  @Override
  public Loop newBulkLoop(String name) {
    return newLoop(name);
  }

  @Override
  public boolean knowsItsCluster() {
    return node.knowsItsCluster;
  }

  @Override
  public void stateOpened() {
    node.hasOpenedState = true;
  }

  @Override
  public RandomGenerator newRandom() {
    return random.split();
  }

  @Override
  public void offerProbe(Loop loop, Supplier<String> obstacle) {
    probes.add(obstacle);
  }

  boolean isReady() {
    return probes.stream().map(Supplier::get).allMatch(String::isEmpty);
  }

  @Override
  public void halt(Throwable cause) {
    if (!ended) {
      simulation.recordHalt(node.id(), cause);
      node.kill();
    }
  }

  /** Runs the action as part of this process, after the delay and any pause. */
  void after(long delayNanos, Runnable action) {
    if (!ended) {
      simulation.scheduler().after(delayNanos, () -> run(action));
    }
  }

  void run(Runnable action) {
    if (ended) {
      return;
    }
    if (paused) {
      dueOnResume.add(action);
      return;
    }
    try {
      action.run();
    } catch (RuntimeException | StackOverflowError e) {
      halt(e);
    }
  }

  boolean isPaused() {
    return paused;
  }

  boolean hasEnded() {
    return ended;
  }

  void pause() {
    paused = true;
  }

  void resume() {
    paused = false;
    dueOnResume.forEach(action -> after(0, action));
    dueOnResume.clear();
  }

  void end() {
    ended = true;
  }
}
