package io.tidemark.runner;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * Decides which jobs run when, and on which CPUs. Those with CPUs of their own come first, and then
 * the longest. A job starts once its expected load and memory fit beside those that run, and those
 * do leave some CPU time over.
 */
final class Schedule {
  /**
   * How many CPUs a job sees if it shares them. Nodes size themselves by that number, so it must
   * not depend on what else runs. Three nodes then have a lane for each of a test's 16 shards.
   */
  private static final int SHARED_CPUS = 16;

  /** The rest is for the page cache, and for jobs that take more than expected. */
  private static final double MEMORY_SHARE = 0.7;

  /** Jobs that use more of their CPUs than this wait for them, whatever was expected. */
  private static final double FULL_SHARE = 0.88;

  private final Machine machine;
  private final int width;
  private final List<Job> waiting;
  private final List<Slot> running = new ArrayList<>();

  record Slot(Job job, List<Integer> cpus) {}

  Schedule(Machine machine, List<Job> jobs) {
    this.machine = machine;
    width = Math.min(SHARED_CPUS, machine.cpus().size());
    waiting = new ArrayList<>(jobs);
    waiting.sort(
        Comparator.comparingInt(Job::ownCpus)
            .thenComparingDouble(job -> job.expected().wallSeconds())
            .reversed());
  }

  boolean isDone() {
    return waiting.isEmpty() && running.isEmpty();
  }

  /**
   * Returns a job to start now. None overtakes another of its kind, or large ones would starve.
   *
   * @param sharedLoad how many CPUs the running jobs without CPUs of their own keep busy just now
   */
  Optional<Slot> next(double sharedLoad) {
    Optional<Job> timed = waiting.stream().filter(job -> job.ownCpus() > 0).findFirst();
    Optional<Job> sharing = waiting.stream().filter(job -> job.ownCpus() == 0).findFirst();
    List<Integer> reserved = timed.isPresent() ? cpusForTimedJobs() : List.of();
    Optional<Slot> slot =
        timed
            .filter(this::fitsMemory)
            .flatMap(this::placeAlone)
            .or(() ->
                sharing
                    .filter(this::fitsMemory)
                    .flatMap(job -> placeShared(job, reserved, sharedLoad)));
    slot.ifPresent(chosen -> {
      waiting.remove(chosen.job());
      running.add(chosen);
    });
    return slot;
  }

  /** Starts no more jobs, and returns those that still waited. */
  List<Job> giveUpWaiting() {
    List<Job> rest = List.copyOf(waiting);
    waiting.clear();
    return rest;
  }

  void ended(Job job) {
    running.removeIf(slot -> slot.job().equals(job));
  }

  /** A large machine runs both kinds of job at once, and a small one the timed jobs first. */
  private List<Integer> cpusForTimedJobs() {
    List<Integer> all = machine.cpus();
    return all.size() >= 2 * width ? all.subList(width, all.size()) : all;
  }

  private boolean fitsMemory(Job job) {
    long takenMib = running.stream().mapToLong(slot -> slot.job().expected().memoryMib()).sum();
    return running.isEmpty()
        || takenMib + job.expected().memoryMib() <= MEMORY_SHARE * machine.memoryMib();
  }

  private Optional<Slot> placeAlone(Job job) {
    int count = Math.min(job.ownCpus(), cpusForTimedJobs().size());
    List<Integer> idle =
        cpusForTimedJobs().stream()
            .filter(cpu -> jobsOn(cpu).findAny().isEmpty())
            .limit(count)
            .toList();
    return idle.size() == count ? Optional.of(new Slot(job, idle)) : Optional.empty();
  }

  private Optional<Slot> placeShared(Job job, List<Integer> reserved, double sharedLoad) {
    List<Integer> open =
        machine.cpus().stream()
            .filter(cpu ->
                !reserved.contains(cpu) && jobsOn(cpu).allMatch(other -> other.ownCpus() == 0))
            .sorted(Comparator.comparingDouble(this::loadOn))
            .toList();
    if (open.size() < width
        || sharedLoad > FULL_SHARE * open.size()
        || open.stream().mapToDouble(this::loadOn).sum() >= open.size() - loadOf(job) / 2) {
      return Optional.empty();
    }
    return Optional.of(new Slot(job, open.stream().limit(width).sorted().toList()));
  }

  private Stream<Job> jobsOn(int cpu) {
    return running.stream().filter(slot -> slot.cpus().contains(cpu)).map(Slot::job);
  }

  private double loadOn(int cpu) {
    return jobsOn(cpu).mapToDouble(this::loadOf).sum() / width;
  }

  private double loadOf(Job job) {
    return Math.clamp(job.expected().load(), 1, width);
  }
}
