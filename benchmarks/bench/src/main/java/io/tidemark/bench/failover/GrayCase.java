package io.tidemark.bench.failover;

import io.tidemark.bench.failover.Injection.Target;
import io.tidemark.testkit.faults.GrayFault;
import java.util.List;
import java.util.Locale;
import java.util.stream.Stream;

/** One failure of the benchmark of gray failures. */
sealed interface GrayCase {
  /** No failure, as a control. */
  record None() implements GrayCase {
    @Override
    public String toString() {
      return "none";
    }
  }

  /** A node half works. */
  record Half(GrayFault fault, Target target) implements GrayCase {
    @Override
    public String toString() {
      return fault + "@" + lower(target);
    }
  }

  /** A node is killed, and started again after ten seconds. */
  record Kill(Target target) implements GrayCase {
    @Override
    public String toString() {
      return "kill@" + lower(target);
    }
  }

  /** All nodes are killed, and started again after a second. */
  record RestartAll() implements GrayCase {
    @Override
    public String toString() {
      return "restart-all";
    }
  }

  /** Returns the control, and every way to half work on a worker and on the leader. */
  static List<GrayCase> usual() {
    return Stream.concat(Stream.of(new None()), halves(Target.WORKER, Target.LEADER)).toList();
  }

  /** Reads a name such as {@code stutter@leader}. One without a kind of node means a worker. */
  static GrayCase parse(String text) {
    Target[] targets = {Target.WORKER, Target.LEADER, Target.FOLLOWER};
    return Stream.of(
            Stream.<GrayCase>of(new None(), new RestartAll()),
            Stream.of(targets).<GrayCase>map(Kill::new),
            halves(targets))
        .flatMap(cases -> cases)
        .filter(each -> List.of(text, text + "@worker").contains(each.toString()))
        .findFirst()
        .orElseThrow(
            () -> new IllegalArgumentException("there is no failure \"" + text + "\"; see --help"));
  }

  private static Stream<GrayCase> halves(Target... targets) {
    return Stream.of(GrayFault.values())
        .flatMap(fault -> Stream.of(targets).map(target -> new Half(fault, target)));
  }

  private static String lower(Target target) {
    return target.name().toLowerCase(Locale.ROOT);
  }
}
