package io.tidemark.query;

import io.tidemark.types.Batch;
import io.tidemark.types.Vector;
import java.util.List;

/**
 * Answers many runs of one query together, at one epoch and in place, so that their cache misses
 * overlap and their operators run once. It belongs to one thread.
 */
public interface JointRun {
  /** Stands for a run that must be made alone, as one that fails or needs another node must. */
  int UNANSWERED = -1;

  /**
   * Makes a run for each set of parameters. No view may have an error at the epoch.
   *
   * @return the rows of all answered runs, one run's after the other's, valid until the next call
   */
  Batch run(ShardAccess shards, List<Vector[]> parameters);

  /** Returns how many rows a run of the last call has, or {@link #UNANSWERED}. */
  int rowCount(int run);
}
