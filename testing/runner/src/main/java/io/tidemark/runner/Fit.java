package io.tidemark.runner;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * Which jobs a machine can run, and why it cannot run the others. A test that gets too few CPUs
 * would fail for no fault of the code.
 */
record Fit(List<Job> fitting, Map<Job, String> leftOut) {
  static final String NEEDS_TIME = "needs more time";

  /** Jobs also wait, and the costs may be those of a faster machine. */
  private static final double USABLE_SHARE = 0.7;

  /**
   * If the time is too short for all, it goes to the jobs with the tag {@code essential}, and then
   * to those with the cheapest tests, so that as many run as can.
   */
  static Fit of(List<Job> jobs, Machine machine, Optional<Duration> time) {
    double cpuSecondsLeft =
        time.map(limit -> limit.toSeconds() * USABLE_SHARE * machine.cpus().size())
            .orElse(Double.POSITIVE_INFINITY);
    List<Job> fitting = new ArrayList<>();
    Map<Job, String> leftOut = new LinkedHashMap<>();
    Comparator<Job> order =
        Comparator.comparing((Job job) -> !job.hasTag("essential"))
            .thenComparingDouble(job -> cpuSecondsHeld(job) / job.methods().size());
    for (Job job : jobs.stream().sorted(order).toList()) {
      Optional<String> lack = lackOf(job, machine);
      if (lack.isPresent()) {
        leftOut.put(job, lack.get());
      } else if (cpuSecondsHeld(job) > cpuSecondsLeft) {
        leftOut.put(job, NEEDS_TIME);
      } else {
        cpuSecondsLeft -= cpuSecondsHeld(job);
        fitting.add(job);
      }
    }
    return new Fit(fitting, leftOut);
  }

  /** Says what the job needs and the machine does not have. */
  static Optional<String> lackOf(Job job, Machine machine) {
    if (job.ownCpus() > machine.cpus().size()) {
      return Optional.of("needs %d CPUs of its own".formatted(job.ownCpus()));
    }
    if (job.expected().memoryMib() > machine.memoryMib()) {
      return Optional.of("needs %d MiB of memory".formatted(job.expected().memoryMib()));
    }
    return Optional.empty();
  }

  /** The schedule counts a job as one CPU at least, even while it waits. */
  private static double cpuSecondsHeld(Job job) {
    Cost cost = job.expected();
    return Math.max(cost.cpuSeconds(), cost.wallSeconds() * Math.max(1, job.ownCpus()));
  }
}
