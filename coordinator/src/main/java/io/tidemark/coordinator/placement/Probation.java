package io.tidemark.coordinator.placement;

import io.tidemark.runtime.Clock;
import io.tidemark.types.NodeId;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;

/**
 * Keeps a node that held up commits from being relied on again at once. The wait doubles each time
 * that it does so again, or a sick node would stall the cluster over and over.
 */
final class Probation {
  private static final long FIRST_NANOS = Duration.ofSeconds(4).toNanos();
  private static final long MOVE_NANOS = Duration.ofSeconds(15).toNanos();
  private static final long LONGEST_NANOS = Duration.ofMinutes(2).toNanos();

  private final Clock clock;
  private final Map<NodeId, Term> terms = new HashMap<>();

  private record Term(long incarnation, long endNanos, long lengthNanos) {}

  Probation(Clock clock) {
    this.clock = clock;
  }

  void impose(NodeId node, long incarnation) {
    Term last = terms.get(node);
    boolean relapse =
        last != null
            && last.incarnation == incarnation
            && clock.nanos() - last.endNanos < 2 * last.lengthNanos + FIRST_NANOS;
    long length =
        last != null && relapse ? Math.min(2 * last.lengthNanos, LONGEST_NANOS) : FIRST_NANOS;
    terms.put(node, new Term(incarnation, clock.nanos() + length, length));
  }

  /** Leaves a node out for long enough that its copies can be given other homes. */
  void imposeForMove(NodeId node, long incarnation) {
    terms.put(node, new Term(incarnation, clock.nanos() + MOVE_NANOS, MOVE_NANOS));
  }

  boolean applies(NodeId node, long incarnation) {
    Term term = terms.get(node);
    return term != null && term.incarnation == incarnation && clock.nanos() - term.endNanos < 0;
  }
}
