package io.tidemark.fakes;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import io.tidemark.runtime.Platform;
import io.tidemark.types.NodeId;
import java.time.Duration;
import java.time.Instant;
import java.util.HashMap;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** A machine: a disk, a wall clock, and at most one running process. */
public final class SimulatedNode {
  private static final Duration USUAL_TASK_DELAY = Duration.ofNanos(100_000);

  private final NodeId id;
  private final Consumer<Platform> program;
  long diskReserveBytes;
  boolean knowsItsCluster = true;
  boolean hasOpenedState;
  @Nullable SimulatedObjectStore ownStore;

  private final Simulation simulation;
  private final SplittableRandom random;
  private final SimulatedDisk disk;
  private @Nullable SimulatedProcess process;
  private final Map<String, Duration> otherWork = new HashMap<>();
  private Predicate<String> slowLoops = name -> false;
  private Duration slowTaskDelay = USUAL_TASK_DELAY;
  private long wallClockOffsetMillis = Instant.parse("2026-01-01T00:00:00Z").toEpochMilli();

  SimulatedNode(
      NodeId id, Consumer<Platform> program, Simulation simulation, SplittableRandom random) {
    this.id = id;
    this.program = program;
    this.simulation = simulation;
    this.random = random;
    disk = new SimulatedDisk(random.nextLong());
  }

  public NodeId id() {
    return id;
  }

  /** Has the node's later processes set this much of the disk aside, as real ones do. */
  public void keepDiskReserve(long bytes) {
    diskReserveBytes = bytes;
  }

  /** Has the folder count as one of release 0.1.0, which could be any cluster's of its id. */
  public void forgetCluster() {
    knowsItsCluster = false;
  }

  public void recallCluster() {
    knowsItsCluster = true;
  }

  /** Returns whether a process has closed the folder to earlier releases. */
  public boolean hasOpenedState() {
    return hasOpenedState;
  }

  /** Returns the disk, which outlives the processes. */
  public SimulatedDisk disk() {
    return disk;
  }

  /** Returns the platform of the running process. */
  public Platform platform() {
    return requireNonNull(process, () -> id + " is not running");
  }

  /** Returns whether there is a process, paused or not. */
  public boolean isRunning() {
    return process != null;
  }

  /** Returns whether no role that answers an operator's probe has anything in its way. */
  public boolean isReady() {
    return process != null && process.isReady();
  }

  public boolean isPaused() {
    return process != null && process.isPaused();
  }

  /** Runs the node's program now, in a new process. */
  public void start() {
    if (process != null) {
      throw new IllegalStateException(id + " is already running");
    }
    var started = new SimulatedProcess(this, simulation, random.split());
    process = started;
    started.run(() -> program.accept(started));
  }

  /** Ends the process as SIGKILL does: what it wrote stays, though no more durable than it was. */
  public void kill() {
    if (process != null) {
      process.end();
      process = null;
    }
  }

  /** Cuts the power: the process ends, and what was not synced is kept, lost or torn at random. */
  public void crash() {
    kill();
    disk.losePower();
  }

  /** Cuts the power in the middle of a task, just before the disk's nth change from now. */
  public void crashAtDiskChange(int nth) {
    disk.interruptAtChange(nth, this::crash);
  }

  /** Crashes the node and starts it at once. */
  public void restart() {
    crash();
    start();
  }

  /** Freezes the process as SIGSTOP does. Its clocks go on, and messages wait for it. */
  public void pause() {
    if (process != null) {
      process.pause();
    }
  }

  public void resume() {
    if (process != null) {
      process.resume();
    }
  }

  /** Makes each task of the loops with these names wait up to this long. Replaces the last call. */
  public void slowLoops(Predicate<String> names, Duration maxTaskDelay) {
    slowLoops = names;
    slowTaskDelay = maxTaskDelay;
  }

  public void restoreLoopSpeed() {
    slowTaskDelay = USUAL_TASK_DELAY;
  }

  /** Has a loop do other work for so much longer before its next task. */
  public void occupyLoop(String name, Duration time) {
    otherWork.merge(name, time, Duration::plus);
  }

  /** Has the node find this store under every URL, as if it lacked a mount. Null ends that. */
  public void useOwnStore(@Nullable SimulatedObjectStore store) {
    ownStore = store;
  }

  /** Moves the wall clock, either way. */
  public void jumpWallClock(Duration jump) {
    wallClockOffsetMillis += jump.toMillis();
  }

  @Override
  public String toString() {
    return id.name();
  }

  @Nullable SimulatedProcess process() {
    return process;
  }

  long maxTaskDelayNanos(String loopName) {
    return (slowLoops.test(loopName) ? slowTaskDelay : USUAL_TASK_DELAY).toNanos();
  }

  long takeOtherWorkNanos(String loopName) {
    return requireNonNullElse(otherWork.remove(loopName), Duration.ZERO).toNanos();
  }

  long wallMillis() {
    return wallClockOffsetMillis + simulation.now().toMillis();
  }
}
