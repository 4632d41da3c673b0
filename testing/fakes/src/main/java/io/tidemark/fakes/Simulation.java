package io.tidemark.fakes;

import static java.util.Objects.requireNonNull;

import io.tidemark.runtime.Platform;
import io.tidemark.types.NodeId;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;

/**
 * Any number of nodes on one thread and in virtual time. The same seed gives the same run.
 *
 * <p>A node that halts, or whose task throws, fails the test unless {@link #tolerateHalts} allows
 * it.
 */
public final class Simulation {
  /** A node that stopped itself. */
  public record Halt(NodeId node, Throwable cause) {}

  private final long seed;
  private final SplittableRandom random;
  private final Scheduler scheduler = new Scheduler();
  private final SortedMap<NodeId, SimulatedNode> nodes = new TreeMap<>();
  private final SimulatedNetwork network;
  private final Map<String, SimulatedObjectStore> objectStores = new TreeMap<>();
  private final List<Runnable> stepHooks = new ArrayList<>();
  private final List<Halt> halts = new ArrayList<>();
  private Predicate<Halt> tolerated = halt -> false;
  private int haltsChecked;

  public Simulation(long seed) {
    this.seed = seed;
    random = new SplittableRandom(seed);
    network = new SimulatedNetwork(scheduler, random.split(), nodes);
  }

  /**
   * Adds a node with an empty disk. It does not run until {@link SimulatedNode#start}.
   *
   * @param program starts the node's roles, on a new platform each time that the node starts
   */
  public SimulatedNode addNode(NodeId id, Consumer<Platform> program) {
    var node = new SimulatedNode(id, program, this, random.split());
    if (nodes.putIfAbsent(id, node) != null) {
      throw new IllegalArgumentException("there is already a node " + id);
    }
    return node;
  }

  public SimulatedNode node(NodeId id) {
    return requireNonNull(nodes.get(id), id::name);
  }

  /** Returns the nodes, sorted by name. */
  public List<SimulatedNode> nodes() {
    return List.copyOf(nodes.values());
  }

  public SimulatedNetwork network() {
    return network;
  }

  public SimulatedObjectStore objectStore(String url) {
    return objectStores.computeIfAbsent(url, _ -> new SimulatedObjectStore(this));
  }

  /** Returns random numbers for the test's own choices. */
  public RandomGenerator random() {
    return random;
  }

  /** Returns the virtual time since the start. */
  public Duration now() {
    return Duration.ofNanos(scheduler.nowNanos());
  }

  /** Runs an action of the test's, which belongs to no node, after the delay. */
  public void schedule(Duration delay, Runnable action) {
    scheduler.after(delay.toNanos(), action);
  }

  public void afterEveryStep(Runnable check) {
    stepHooks.add(check);
  }

  /** Lets the run go on after these halts. The node stays down until the test starts it. */
  public void tolerateHalts(Predicate<Halt> tolerated) {
    this.tolerated = tolerated;
  }

  public List<Halt> halts() {
    return List.copyOf(halts);
  }

  /** Has the task that calls this take some time, in which its loop does nothing else. */
  public void spend(Duration time) {
    scheduler.spend(time.toNanos());
  }

  public void runFor(Duration time) {
    runUntil(() -> false, time);
  }

  /** Runs until the condition holds or the limit has passed, and returns whether it holds. */
  public boolean runUntil(BooleanSupplier condition, Duration limit) {
    long deadlineNanos = scheduler.nowNanos() + limit.toNanos();
    checkHalts();
    while (!condition.getAsBoolean()) {
      if (!scheduler.step(deadlineNanos)) {
        return condition.getAsBoolean();
      }
      checkHalts();
      stepHooks.forEach(Runnable::run);
    }
    return true;
  }

  /** Runs until the condition holds, and fails the test if the limit passes first. */
  public void await(String what, Duration limit, BooleanSupplier condition) {
    if (!runUntil(condition, limit)) {
      throw new AssertionError("%s: waited %s in vain for %s".formatted(this, limit, what));
    }
  }

  @Override
  public String toString() {
    return "seed " + seed + " at " + now();
  }

  Scheduler scheduler() {
    return scheduler;
  }

  void recordHalt(NodeId node, Throwable cause) {
    halts.add(new Halt(node, cause));
  }

  private void checkHalts() {
    while (haltsChecked < halts.size()) {
      Halt halt = halts.get(haltsChecked++);
      if (!tolerated.test(halt)) {
        throw new AssertionError("%s: %s halted".formatted(this, halt.node), halt.cause);
      }
    }
  }
}
