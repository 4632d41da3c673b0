package io.tidemark.bench.failover;

import io.tidemark.testkit.LocalCluster;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;

/** A fault, and the kind of node that it hits. */
record Injection(Fault fault, Target target) {
  /** A kind of node. */
  enum Target {
    ANY,
    LEADER,
    /** A coordinator that does not lead. */
    FOLLOWER,
    /** A worker that is no coordinator. */
    WORKER;

    boolean includes(LocalCluster.Member node, String leader) {
      boolean coordinates = node.roles().contains("coordinator");
      return switch (this) {
        case ANY -> true;
        case LEADER -> node.name().equals(leader);
        case FOLLOWER -> coordinates && !node.name().equals(leader);
        case WORKER -> !coordinates && node.roles().contains("worker");
      };
    }
  }

  /** Reads faults that overlap, such as {@code KILL@leader+PAUSE@worker}. */
  static List<Injection> parseAll(String text) {
    return Arrays.stream(text.split("\\+", -1)).map(Injection::parse).toList();
  }

  private static Injection parse(String text) {
    String[] parts = text.toUpperCase(Locale.ROOT).split("@", 2);
    try {
      return new Injection(
          Fault.valueOf(parts[0]), parts.length == 1 ? Target.ANY : Target.valueOf(parts[1]));
    } catch (IllegalArgumentException e) {
      throw new IllegalArgumentException("--fault cannot be \"%s\"; see --help".formatted(text), e);
    }
  }

  @Override
  public String toString() {
    return fault + (target == Target.ANY ? "" : "@" + target.name().toLowerCase(Locale.ROOT));
  }
}
