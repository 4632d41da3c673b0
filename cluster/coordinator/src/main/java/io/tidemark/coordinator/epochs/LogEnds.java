package io.tidemark.coordinator.epochs;

import io.tidemark.connectors.SourceMonitor;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.OptionalLong;
import java.util.stream.IntStream;

/**
 * Where a source's log ended at recent moments. Only this proves how fresh the tables are: a reader
 * that sees nothing unread may simply not have heard from its broker.
 */
final class LogEnds {
  private static final int MOST_SAMPLES = 512;

  private final Deque<SourceMonitor.Found> samples = new ArrayDeque<>();

  void add(SourceMonitor.Found found) {
    if (samples.size() >= MOST_SAMPLES) {
      // A long backlog is remembered ever more coarsely, which only overstates staleness.
      List<SourceMonitor.Found> all = List.copyOf(samples);
      samples.clear();
      IntStream.range(0, all.size() / 2).forEach(i -> samples.add(all.get(2 * i)));
    }
    if (samples.isEmpty() || samples.getLast().askedMillis() != found.askedMillis()) {
      samples.add(found);
    }
  }

  /**
   * Returns the latest moment at which the log held nothing past the offsets, and forgets up to it.
   */
  OptionalLong reach(String identity, long[] offsets) {
    OptionalLong reached = OptionalLong.empty();
    samples.removeIf(sample -> !sample.identity().equals(identity));
    while (!samples.isEmpty() && covers(offsets, samples.getFirst().ends())) {
      reached = OptionalLong.of(samples.removeFirst().askedMillis());
    }
    return reached;
  }

  private static boolean covers(long[] offsets, long[] ends) {
    return offsets.length >= ends.length && Offsets.behind(offsets, ends).isEmpty();
  }
}
