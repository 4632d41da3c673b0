package io.tidemark.query.read;

import io.tidemark.query.ShardAccess;
import io.tidemark.types.Batch;
import io.tidemark.types.Vector;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Answers many runs of one query together, at one epoch, so that their cache misses overlap and
 * their operators run once. It belongs to one thread.
 */
public interface JointRun {
  /** Stands for a run that must be made alone, as one that fails must, or that waits. */
  int UNANSWERED = -1;

  /** One run. */
  interface Member {
    Vector[] parameters();

    /** Hears that it must join a later call, at the same epoch, once other nodes have answered. */
    void await(RemoteKeys asked);

    /** Returns what it has awaited, if anything. */
    @Nullable RemoteKeys awaited();
  }

  /**
   * Makes the runs. No view that the query reads may have an error at the epoch.
   *
   * @return the rows of all answered runs, one run's after the other's, valid until the next call
   */
  Batch run(ShardAccess shards, List<? extends Member> members);

  /** Returns how many rows a run of the last call has, or {@link #UNANSWERED}. */
  int rowCount(int run);
}
