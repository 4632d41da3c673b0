package io.tidemark.dataflow.window;

import org.jspecify.annotations.Nullable;

/** What a {@link Measure} makes of a run of rows. */
sealed interface Summary permits Total, Extreme, PeerGroups, Marks {
  /** Returns the summary of these rows and then some later ones, by the same measure. */
  Summary then(Summary later);

  void write(NodeWriter out);

  /** Joins two runs, where null stands for no rows. */
  static @Nullable Summary join(@Nullable Summary first, @Nullable Summary second) {
    if (first == null || second == null) {
      return first == null ? second : first;
    }
    return first.then(second);
  }
}
