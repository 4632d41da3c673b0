package io.tidemark.dataflow;

import io.tidemark.dataflow.pipeline.RowCost;
import io.tidemark.plan.catalog.Catalog;
import io.tidemark.plan.catalog.SinkProgress;
import io.tidemark.plan.catalog.ThrottledViews;
import io.tidemark.plan.catalog.Watermark;
import io.tidemark.plan.source.RejectedOffsets;
import io.tidemark.plan.state.RelationStatus;
import io.tidemark.plan.state.ViewWork;
import io.tidemark.storage.ShardWriter;
import io.tidemark.types.Batch;
import io.tidemark.types.RelationId;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.IntFunction;
import java.util.function.IntSupplier;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Runs the views of one catalog on one thread. It has no threads, clock or network of its own, and
 * it keeps nothing but scratch memory across a {@link #flush}.
 *
 * <p>An epoch runs in stages. Stage 0 reads sources. Each later stage runs once for each shard,
 * after all earlier stages have been flushed everywhere, on all the parcels that they sent it.
 */
public interface Dataflow {
  /** The shard that holds users' tables and every operator without a key. */
  int SINGLETON_SHARD = Catalog.TABLES_SHARD;

  /**
   * Runs stage 0 for events of a source. Columns that are not read may be empty vectors.
   *
   * @param views selects which of the views that read the source get these events
   */
  void ingest(RelationId source, Batch events, Predicate<RelationId> views);

  /** Does the same, given how to name the event of a row that fails. */
  default void ingest(
      RelationId source, Batch events, Predicate<RelationId> views, IntFunction<String> names) {
    ingest(source, events, views);
  }

  /** Runs a poll that returns a number of events, and charges the source what no view takes. */
  int read(RelationId source, IntSupplier poll);

  /** Counts and records an event that a source has rejected. */
  void reject(RelationId source, Batch rejection);

  /** Returns, by source, the offsets of the rejected events that a shard holds. */
  Map<RelationId, RejectedOffsets> storedRejections(ShardWriter state);

  /** Returns the most that its views' first step can make of a row of a source or a table. */
  RowCost costOf(RelationId input);

  /** Does the same for the events that only some of a source's views get. */
  RowCost costOf(RelationId source, Set<RelationId> views);

  /** Returns the columns of a table that views other than its indexes read. */
  BitSet columnsReadByViews(RelationId table);

  /** Passes on changes that were just written to a user's table, before stage 1 of its shard. */
  void tableChanged(RelationId table, Batch changes, ShardWriter state, EpochContext epoch);

  /**
   * Runs a stage from 1 on for one shard. It is called for every shard, with or without parcels.
   */
  void runStage(int stage, int shard, List<byte[]> parcels, ShardWriter state, EpochContext epoch);

  /** Names the operator that {@link #runStage} is in, for diagnosis from any thread. */
  String operatorAtWork();

  /** Returns the view that has taken the most time since the last call, if any took much. */
  @Nullable Busiest takeBusiest();

  /**
   * Has work that takes long tell now and then what the next {@link #flush} would report of its
   * costs. The listener says whether to go on. If not, a {@link ViewFailure} ends the work.
   */
  void reportCostsTo(Predicate<Map<RelationId, ViewWork>> listener);

  /** A view, and how long it has been at work. */
  record Busiest(ViewFailure.Culprit culprit, long nanos) {}

  /** Returns roughly how many bytes {@link #flush} would hand over. */
  long pendingBytes();

  /** Hands over all output since the last flush, including what waits in combiners. */
  Output flush();

  /** Rows on their way to a later stage of one shard. */
  record Parcel(int stage, int shard, byte[] rows) {}

  /** What a flush yields. */
  record Output(
      List<Parcel> parcels, List<RelationStatus> errors, Map<RelationId, ViewWork> costs) {}

  /**
   * What operators may know of their epoch.
   *
   * @param number tells whether a shard's last run was in the epoch before; 0 if that is not known
   * @param previous the number of the epoch before
   * @param timeMicros the epoch's timestamp. It falls only by a reset, which stops the operators
   *     that go by it.
   * @param sinks as of the last commit before the epoch was opened
   */
  record EpochContext(
      long number,
      long previous,
      long timeMicros,
      Backfill backfill,
      ThrottledViews caution,
      List<SinkProgress> sinks,
      Watermarks watermarks,
      ThresholdReview review) {
    public EpochContext(long number, long timeMicros, Backfill backfill, ThrottledViews caution) {
      this(
          number,
          number - 1,
          timeMicros,
          backfill,
          caution,
          List.of(),
          (_, _) -> Watermark.NONE,
          new ThresholdReview(true));
    }

    public EpochContext(long number, long timeMicros, Backfill backfill) {
      this(number, timeMicros, backfill, ThrottledViews.NONE);
    }

    public EpochContext(long timeMicros, Backfill backfill) {
      this(0, timeMicros, backfill);
    }
  }

  /** What the views that skip late events may rely on. */
  interface Watermarks {
    /**
     * Returns a time, or {@link Watermark#NONE}. In earlier epochs and in all shards, the view has
     * finished with the source's events from before that time, and it gets no more of them.
     */
    long of(RelationId view, RelationId source);
  }

  /** How far each view that is still building has loaded the tables and views that it reads. */
  interface Backfill {
    /** Returns what a view does, in this epoch, with one shard of the stored relations it reads. */
    Phase phase(RelationId view, int shard);
  }

  /**
   * A building view goes through the first three for each shard. A finished view is always LIVE.
   */
  enum Phase {
    /** It ignores the shard's changes. */
    WAITING,
    /**
     * It starts to get the shard's contents. With the singleton shard it also gets its constant
     * rows, and an aggregate without keys makes its one row.
     */
    LOADING,
    /**
     * It gets any contents that were too many for one epoch, and the changes of those that it has.
     * See {@link io.tidemark.plan.state.WorkLeft.Loading}.
     */
    CONTINUING,
    /** It gets the shard's changes. */
    LIVE
  }
}
