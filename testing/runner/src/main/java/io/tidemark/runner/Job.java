package io.tidemark.runner;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Tests of one module that one JVM runs in turn.
 *
 * @param name unique in a run; it names the log
 * @param ownCpus how many CPUs nothing else may use meanwhile, or 0 if the job shares its CPUs
 */
record Job(String name, List<TestClass> classes, Cost expected, int ownCpus) {
  /**
   * A longer class is split by its methods, so that the run does not wait for it in the end.
   * Shorter ones share a JVM for this long, since each JVM compiles the code under test anew.
   */
  private static final double LONGEST_SECONDS = 240;

  /** On a thread for each CPU, the same compiling costs a node's start a tenth more. */
  private static final List<String> QUICK_COMPILER =
      List.of("-XX:TieredStopAtLevel=1", "-XX:CICompilerCount=2");

  /**
   * The simulation has its own clock, so pauses do not matter to it. It inlines as little as nodes
   * do. These save it up to a third of its CPU time.
   */
  private static final List<String> SIMULATION_OPTIONS =
      List.of(
          "-XX:+UseParallelGC",
          "-Xmn2g",
          "-XX:+UseCompactObjectHeaders",
          "-XX:MaxInlineLevel=6",
          "-XX:InlineSmallCode=600",
          "-XX:FreqInlineSize=150");

  private static final int TIMED_CPUS = 4;
  private static final int UNDER_LOAD_CPUS = 16;

  /** Puts every method into exactly one job. */
  static List<Job> plan(List<TestClass> tests, Costs costs) {
    List<List<TestClass>> groups = new ArrayList<>();
    List<List<TestClass>> batches = new ArrayList<>();
    for (TestClass test : tests) {
      if ((test.isSystemTest() && !test.hasTag("shared-cluster"))
          || ownCpus(test) > 0
          || test.hasTag("full-compiler")) {
        groups.add(List.of(test));
        continue;
      }
      batches.stream()
          .filter(batch -> batch.getFirst().module().equals(test.module()))
          .filter(batch -> sum(batch, costs).plus(costs.of(test)).wallSeconds() <= LONGEST_SECONDS)
          .findFirst()
          .ifPresentOrElse(
              batch -> batch.add(test), () -> batches.add(new ArrayList<>(List.of(test))));
    }
    groups.addAll(batches);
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
        Math.clamp(
            (long) Math.ceil(cost.wallSeconds() / LONGEST_SECONDS), 1, first.methods().size());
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

  boolean hasTag(String tag) {
    return classes.stream().anyMatch(test -> test.hasTag(tag));
  }

  /**
   * Gives the job's nodes and brokers only the quick compiler. They end before the other would have
   * paid for itself. Tests of faults and of times run them as users do.
   */
  void chooseJvmOptions(ProcessBuilder jvm) {
    if (classes.getFirst().module().endsWith("simulation")) {
      jvm.command().addAll(1, SIMULATION_OPTIONS);
    }
    if (ownCpus == 0 && !hasTag("full-compiler")) {
      for (String name : List.of("TIDEMARK_JAVA_OPTS", "TIDEMARK_BROKER_JAVA_OPTS")) {
        jvm.environment()
            .merge(name, String.join(" ", QUICK_COMPILER), (given, quick) -> quick + " " + given);
      }
      if (classes.getFirst().isSystemTest()) {
        jvm.command().addAll(1, QUICK_COMPILER);
      }
    }
  }

  List<TestMethod> methods() {
    return classes.stream().flatMap(test -> test.methods().stream()).toList();
  }
}
