package io.tidemark.runner;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Tests of one module that one JVM runs in turn.
 *
 * @param name unique in a run; it names the log
 * @param ownCpus how many CPUs nothing else may use meanwhile, or 0 if the job shares its CPUs
 */
record Job(String name, List<TestClass> classes, Cost expected, int ownCpus) {
  /** A longer class is split by its methods, so that the run does not wait for it in the end. */
  private static final double SPLIT_SECONDS = 240;

  /** Shorter classes share a JVM, so that the code under test is not compiled for each again. */
  private static final double BATCH_SECONDS = 60;

  private static final int TIMED_CPUS = 4;
  private static final int UNDER_LOAD_CPUS = 16;

  /** Puts every method into exactly one job. */
  static List<Job> plan(List<TestClass> tests, Costs costs) {
    List<List<TestClass>> groups = new ArrayList<>();
    Map<Path, List<TestClass>> batches = new HashMap<>();
    for (TestClass test : tests) {
      if (test.isSystemTest()
          || ownCpus(test) > 0
          || costs.of(test).wallSeconds() > BATCH_SECONDS) {
        groups.add(List.of(test));
        continue;
      }
      List<TestClass> batch = batches.get(test.module());
      if (batch == null || sum(batch, costs).wallSeconds() > BATCH_SECONDS) {
        batch = new ArrayList<>();
        batches.put(test.module(), batch);
        groups.add(batch);
      }
      batch.add(test);
    }
    return groups.stream().flatMap(group -> jobsOf(group, sum(group, costs))).toList();
  }

  private static Stream<Job> jobsOf(List<TestClass> group, Cost cost) {
    TestClass first = group.getFirst();
    String name =
        first.module().getFileName() + first.name().substring(first.name().lastIndexOf('.'));
    if (group.size() > 1) {
      return Stream.of(new Job(name + "+" + (group.size() - 1), group, cost, 0));
    }
    int parts =
        Math.clamp((long) Math.ceil(cost.wallSeconds() / SPLIT_SECONDS), 1, first.methods().size());
    return IntStream.range(0, parts)
        .mapToObj(part -> {
          TestClass some = first.only(method -> first.methods().indexOf(method) % parts == part);
          return new Job(
              parts == 1 ? name : name + "." + (part + 1),
              List.of(some),
              cost.times(1.0 / parts),
              ownCpus(some));
        });
  }

  private static int ownCpus(TestClass test) {
    if (test.hasTag("timed-under-load")) {
      return UNDER_LOAD_CPUS;
    }
    return test.hasTag("timed") ? TIMED_CPUS : 0;
  }

  private static Cost sum(List<TestClass> tests, Costs costs) {
    return tests.stream().map(costs::of).reduce(Cost.NONE, Cost::plus);
  }

  List<TestMethod> methods() {
    return classes.stream().flatMap(test -> test.methods().stream()).toList();
  }
}
