package io.tidemark.bench.peakday;

import com.google.common.util.concurrent.Uninterruptibles;
import io.tidemark.bench.overload.Stage;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/** Runs each phase at the time drawn for it, and notes when it ran and how it ended. */
final class Agenda {
  /** What is done in a phase. */
  interface Action {
    void run(Phase phase) throws Exception;
  }

  private final Map<Phase, Long> began = new ConcurrentHashMap<>();
  private final Map<Phase, Long> ended = new ConcurrentHashMap<>();
  private final Map<Phase, String> failures = new ConcurrentSkipListMap<>();
  private final List<Thread> threads = new ArrayList<>();
  private final long startMillis;
  private final Duration day;

  Agenda(long startMillis, Duration day) {
    this.startMillis = startMillis;
    this.day = day;
  }

  void start(RandomGenerator random, Action action) {
    Stream.concat(
            Stream.of(Phase.values()).filter(phase -> !Phase.FAULTS.contains(phase)).map(Set::of),
            Stream.of(Phase.FAULTS))
        .forEachOrdered(inTurn -> {
          Map<Phase, Long> times = new EnumMap<>(Phase.class);
          inTurn.forEach(phase -> times.put(phase, startMillis + phase.drawMillis(random, day)));
          threads.add(Thread.ofPlatform().daemon().start(() -> runInTurn(times, action)));
        });
  }

  /** Waits for the phases that are still running. One that outlasts the patience has failed. */
  void finish(Duration patience) {
    long deadlineNanos = System.nanoTime() + patience.toNanos();
    for (Thread thread : threads) {
      Uninterruptibles.joinUninterruptibly(
          thread, Duration.ofNanos(deadlineNanos - System.nanoTime()));
    }
    for (Phase phase : Phase.values()) {
      if (!ended.containsKey(phase)) {
        failures.putIfAbsent(phase, began.containsKey(phase) ? "never ended" : "never began");
      }
    }
    threads.forEach(Thread::interrupt);
  }

  long startMillis() {
    return startMillis;
  }

  Map<Phase, String> failures() {
    return Collections.unmodifiableMap(failures);
  }

  /** Returns the phases that went on after the load had ended. */
  List<Phase> overran() {
    return Stream.of(Phase.values())
        .filter(phase -> ended.getOrDefault(phase, Long.MAX_VALUE) > endMillis())
        .toList();
  }

  BitSet wholeDay() {
    return between(startMillis, endMillis());
  }

  /** Returns the day's seconds in which a phase ran, or had ended less than some time before. */
  BitSet seconds(Phase phase, Duration aftermath) {
    return between(
        began.getOrDefault(phase, endMillis()),
        ended.getOrDefault(phase, endMillis()) + aftermath.toMillis());
  }

  private long endMillis() {
    return startMillis + day.toMillis();
  }

  private BitSet between(long fromMillis, long toMillis) {
    BitSet seconds = new BitSet();
    seconds.set(
        (int) (Math.clamp(fromMillis - startMillis, 0, day.toMillis()) / 1000),
        (int) Math.ceilDiv(Math.clamp(toMillis - startMillis, 0, day.toMillis()), 1000));
    return seconds;
  }

  private void runInTurn(Map<Phase, Long> times, Action action) {
    for (Map.Entry<Phase, Long> next : times.entrySet()) {
      Phase phase = next.getKey();
      try {
        Stage.sleepUntil(next.getValue());
        Stage.announce("Begins: " + phase.label());
        began.put(phase, System.currentTimeMillis());
        action.run(phase);
        Stage.announce("Has ended: " + phase.label());
      } catch (Exception | AssertionError e) {
        Stage.announce("Has failed: " + phase.label() + ": " + e);
        failures.putIfAbsent(phase, e.toString());
        return;
      } finally {
        ended.put(phase, System.currentTimeMillis());
      }
    }
  }
}
