package io.tidemark.checker.faults;

import static java.util.Objects.requireNonNull;

import io.tidemark.checker.history.Clock;
import io.tidemark.testkit.Commands;
import io.tidemark.testkit.Launcher;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalInt;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/** One node's process. */
final class Node {
  private final String name;
  private final List<String> arguments;
  private final Path log;
  private final Disk disk;
  private final @Nullable WallClock clock;
  private final IntFunction<Launcher> buildAtStart;
  private final String javaOptions;
  private int starts;
  private volatile @Nullable Process process;

  Node(
      String name,
      Path dir,
      List<String> arguments,
      @Nullable Path faketime,
      String javaOptions,
      IntFunction<Launcher> buildAtStart)
      throws IOException {
    this.buildAtStart = buildAtStart;
    this.javaOptions = javaOptions;
    this.name = name;
    this.arguments = arguments;
    log = dir.resolve(name + ".log");
    disk = new Disk(dir.resolve(name), dir.resolve(name + ".old"));
    clock = faketime == null ? null : new WallClock(faketime, dir.resolve(name + ".clock"));
    if (clock != null) {
      clock.shift(0);
    }
  }

  String name() {
    return name;
  }

  Path log() {
    return log;
  }

  Disk disk() {
    return disk;
  }

  WallClock clock() {
    return requireNonNull(clock, "the node runs without libfaketime");
  }

  /** Returns 0 if it is not running. */
  long pid() {
    Process running = process;
    return running == null ? 0 : running.pid();
  }

  void start(String... further) throws IOException {
    ProcessBuilder call =
        buildAtStart
            .apply(starts++)
            .tidemark("node", "--name=" + name, "--data-dir=" + disk.data());
    call.command().addAll(arguments);
    call.command().addAll(List.of(further));
    call.environment().merge("TIDEMARK_JAVA_OPTS", javaOptions, (a, b) -> a + " " + b);
    if (clock != null) {
      call.environment().putAll(clock.environment());
    }
    process =
        call.redirectErrorStream(true)
            .redirectOutput(ProcessBuilder.Redirect.appendTo(log.toFile()))
            .start();
  }

  void signal(String signal) {
    Process running = process;
    if (running != null && running.isAlive()) {
      Commands.run("sh", "-c", "kill -s " + signal + " " + running.pid());
    }
  }

  /** Waits for an end that was asked for, and returns the exit status if it came in time. */
  OptionalInt awaitExit(Duration limit) {
    Clock.await(limit, () -> crashed().isPresent());
    OptionalInt status = crashed();
    if (status.isPresent()) {
      process = null;
    }
    return status;
  }

  /** Sends SIGKILL to all before it waits for any. */
  static void kill(List<Node> nodes) {
    List<Process> doomed = new ArrayList<>();
    for (Node node : nodes) {
      Process running = node.process;
      if (running != null) {
        doomed.add(running.destroyForcibly());
        node.process = null;
      }
    }
    doomed.forEach(process -> process.onExit().join());
  }

  /** Returns the exit status, if the process has ended without being killed. */
  OptionalInt crashed() {
    Process running = process;
    return running == null || running.isAlive()
        ? OptionalInt.empty()
        : OptionalInt.of(running.exitValue());
  }
}
