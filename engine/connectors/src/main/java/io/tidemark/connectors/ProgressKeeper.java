package io.tidemark.connectors;

import io.tidemark.plan.catalog.Catalog;
import io.tidemark.plan.catalog.Relation;
import io.tidemark.plan.progress.ConnectorState;
import io.tidemark.plan.progress.ReaderOrders;
import io.tidemark.plan.progress.ReaderReport;
import io.tidemark.plan.progress.StreamProgress;
import io.tidemark.plan.source.SourceGaps;
import io.tidemark.types.RelationId;
import java.util.List;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * A connector's part in planning and committing the epochs of one stream. It lives on the leader's
 * loop, as long as its monitor, and alone makes the stream's {@link ConnectorState}.
 */
public interface ProgressKeeper {
  /** That of a connector whose offsets say all. */
  ProgressKeeper NONE = new ProgressKeeper() {};

  /** Takes note of what the monitor has found, also while no epoch is planned. */
  default void look() {}

  /** Returns the state of a stream that has read nothing. */
  default ConnectorState first(SourceMonitor.Found log) {
    return ConnectorState.none();
  }

  /** Returns the state to plan an epoch from, given the last such, or else the committed one. */
  default ConnectorState planned(
      ConnectorState last, @Nullable StreamProgress committed, long nowMillis) {
    return ConnectorState.none();
  }

  /** Returns the orders for the readers of an epoch. */
  default ReaderOrders orders(Start start, @Nullable StreamProgress committed) {
    return ReaderOrders.NONE;
  }

  /** Returns those for a reader that only finds out whether a stopped stream could go on. */
  default ReaderOrders ordersForTrial(Start start) {
    return ReaderOrders.NONE;
  }

  /** Returns the state to commit with an epoch. */
  default ConnectorState after(Epoch epoch) {
    return ConnectorState.none();
  }

  /** Returns the records that were read, and that the log can no longer be shown to have had. */
  default List<SourceGaps.Gap> unproven(StreamProgress progress) {
    return List.of();
  }

  /** Returns what it makes some of the stream's partitions wait for, or null. */
  default @Nullable String whyHeld(Relation.Source source) {
    return null;
  }

  /**
   * Where readers are to start.
   *
   * @param offsets those of the progress, or later ones past what has been given up
   * @param completeMillis that of the progress, by today's clock
   */
  record Start(
      Relation.Source source,
      StreamProgress progress,
      long[] offsets,
      boolean hasViews,
      long completeMillis,
      long nowMillis) {}

  /**
   * What an epoch did with a stream.
   *
   * @param before the progress that was last committed
   * @param planned the state that it was planned from
   * @param rested picks the partitions that nobody read
   * @param offsets where it ends
   * @param isSighted whether the source's name is known to stand for the log that was read
   */
  record Epoch(
      Catalog catalog,
      Relation.Source source,
      @Nullable StreamProgress before,
      ConnectorState planned,
      ReaderOrders orders,
      long[] starts,
      IntPredicate rested,
      long[] offsets,
      boolean isSighted,
      List<Heard> heard) {}

  /**
   * One reader's report.
   *
   * @param view the new view that it replays for, or null for the stream's own reader
   */
  record Heard(@Nullable RelationId view, ReaderReport report) {}
}
