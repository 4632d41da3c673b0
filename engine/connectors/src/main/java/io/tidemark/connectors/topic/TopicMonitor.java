package io.tidemark.connectors.topic;

import io.tidemark.connectors.ProgressKeeper;
import io.tidemark.connectors.SourceMonitor;
import io.tidemark.plan.source.LeaderProof;
import io.tidemark.plan.source.TailDoubt;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * A monitor that a {@link TopicKeeper} asks. The defaults are those of a log that loses nothing.
 */
public interface TopicMonitor extends SourceMonitor {
  /** Returns one that never looks at its topic, so that all goes on from what was committed. */
  static TopicMonitor blind(String reason) {
    return new TopicMonitor() {
      @Override
      public Finding latest() {
        return new Unreachable(reason);
      }

      @Override
      public void close() {}
    };
  }

  @Override
  default ProgressKeeper keeper() {
    return new TopicKeeper(this);
  }

  /**
   * Returns the partitions that may have lost records before these places. The answer is at least
   * as recent as the last {@link #sighting}. It has those checked that are not yet.
   */
  default SortedMap<Integer, TailDoubt> doubtsAbout(Places read) {
    return new TreeMap<>();
  }

  /** Returns the marks to commit for these places, with what later readers must know of the log. */
  default int[] marksAt(Places read) {
    return read.marks();
  }

  /**
   * Returns the proofs to commit for these places, by partition.
   *
   * @param before the last ones, or null if they are of a release that kept none. The leaders of
   *     the first look are then taken as they are.
   */
  default @Nullable SortedMap<Integer, LeaderProof> leaderProofs(
      Places read, @Nullable SortedMap<Integer, LeaderProof> before) {
    return before;
  }
}
