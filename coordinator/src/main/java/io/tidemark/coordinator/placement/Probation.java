package io.tidemark.coordinator.placement;

import io.tidemark.runtime.Clock;
import io.tidemark.types.NodeId;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;

/**
 * Keeps a node that held the others up from being relied on again at once. The wait doubles each
 * time that it does so again, or a sick node would stall the cluster over and over.
 */
final class Probation {
  private final Clock clock;
  private final long firstNanos;
  private final long longestNanos;
  private final Map<NodeId, Term> terms = new HashMap<>();

  private record Term(long incarnation, long endNanos, long lengthNanos) {}

  Probation(Clock clock, Duration first, Duration longest) {
    this.clock = clock;
    firstNanos = first.toNanos();
    longestNanos = longest.toNanos();
  }

  void impose(NodeId node, long incarnation) {
    Term last = terms.get(node);
    boolean relapse =
        last != null
            && last.incarnation == incarnation
            && clock.nanos() - last.endNanos < 2 * last.lengthNanos + firstNanos;
    long length =
        last != null && relapse ? Math.min(2 * last.lengthNanos, longestNanos) : firstNanos;
    terms.put(node, new Term(incarnation, clock.nanos() + length, length));
  }

  void impose(NodeId node, long incarnation, Duration length) {
    terms.put(node, new Term(incarnation, clock.nanos() + length.toNanos(), length.toNanos()));
  }

  /** Lets a term that is running stand as it is. */
  void imposeOnce(NodeId node, long incarnation) {
    if (!applies(node, incarnation)) {
      impose(node, incarnation);
    }
  }

  boolean applies(NodeId node, long incarnation) {
    Term term = terms.get(node);
    return term != null && term.incarnation == incarnation && clock.nanos() - term.endNanos < 0;
  }
}
