package io.tidemark.runner;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ScheduleTest {
  @ParameterizedTest
  @CsvSource({"1, 2000", "4, 8000", "16, 32000", "24, 64000", "32, 125000", "96, 16000"})
  void eachMethodRunsOnceAndTimedOnesHaveTheirCpusToThemselves(int cpus, long memoryMib) {
    Random random = new Random(cpus);
    List<TestClass> tests = new ArrayList<>();
    Map<String, Cost> costs = new HashMap<>();
    for (int i = 0; i < 100; i++) {
      String name = "some.Test" + i;
      List<String> tags =
          i == 0 ? List.of("timed-under-load") : i % 9 == 0 ? List.of("timed") : List.of();
      tests.add(
          new TestClass(
              Path.of(i % 2 == 0 ? "system-tests" : "module" + i % 3),
              name,
              IntStream.rangeClosed(0, i % 5)
                  .mapToObj(n -> new TestMethod(name + "#m" + n + "()", tags))
                  .toList()));
      if (i % 7 != 0) {
        double seconds = Math.pow(10, random.nextDouble(3));
        costs.put(name, new Cost(seconds, seconds * random.nextDouble(20), random.nextInt(5000)));
      }
    }
    Schedule schedule =
        new Schedule(
            new Machine(IntStream.range(0, cpus).boxed().toList(), memoryMib, true),
            Job.plan(tests, new Costs(costs)));
    List<Schedule.Slot> running = new ArrayList<>();
    List<TestMethod> started = new ArrayList<>();
    while (!schedule.isDone()) {
      for (var next = schedule.next(0); next.isPresent(); next = schedule.next(0)) {
        Schedule.Slot slot = next.get();
        assertThat(running)
            .filteredOn(other -> other.job().ownCpus() + slot.job().ownCpus() > 0)
            .allMatch(other -> Collections.disjoint(other.cpus(), slot.cpus()));
        assertThat(slot.cpus())
            .hasSize(Math.min(cpus, slot.job().ownCpus() > 0 ? slot.job().ownCpus() : 16));
        running.add(slot);
        started.addAll(slot.job().methods());
      }
      if (running.size() > 1) {
        assertThat(running.stream().mapToLong(slot -> slot.job().expected().memoryMib()).sum())
            .isLessThan(memoryMib);
      }
      schedule.ended(running.remove(random.nextInt(running.size())).job());
    }
    assertThat(started)
        .containsExactlyInAnyOrderElementsOf(
            tests.stream().flatMap(test -> test.methods().stream()).toList());
  }

  @Test
  void noJobStartsWhileThoseThatRunFillTheCpus() {
    Job first = new Job("first", List.of(), new Cost(20, 20, 100), 0);
    Job second = new Job("second", List.of(), new Cost(10, 10, 100), 0);
    Schedule schedule =
        new Schedule(new Machine(List.of(0, 1, 2, 3), 8000, true), List.of(first, second));
    assertThat(schedule.next(0)).map(Schedule.Slot::job).contains(first);
    assertThat(schedule.next(3.9)).isEmpty();
    assertThat(schedule.next(2)).map(Schedule.Slot::job).contains(second);
  }
}
