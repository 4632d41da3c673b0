package io.tidemark.plan.state;

import io.soabase.recordbuilder.core.RecordBuilder;
import io.tidemark.types.RelationId;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A table is in the middle of a large write.
 *
 * @param writes how many have changed some of its rows, and will change more
 * @param prior what queries read instead, unless it has been given up
 * @param awaitedMicros the last epoch time at which the write's client is known to have waited for
 *     it. It is 0 in what releases up to 0.4.0 stored.
 * @param stalledBuild the transaction with DDL that the write is part of, once that write has stood
 *     still for being in doubt
 */
@RecordBuilder
public record TableLock(
    RelationId view,
    long writes,
    @Nullable PriorVersion prior,
    long awaitedMicros,
    @Nullable RelationId stalledBuild)
    implements RelationStatus.Counted, TableLockBuilder.With {
  public TableLock(RelationId table, long writes) {
    this(table, writes, null, 0, null);
  }

  /** Returns the tables and indexes that an epoch with these statuses reads at earlier epochs. */
  public static Map<RelationId, Long> priorEpochsIn(List<RelationStatus> statuses) {
    Map<RelationId, Long> epochs = new HashMap<>();
    for (RelationStatus status : statuses) {
      PriorVersion prior = priorOf(status);
      if (prior != null) {
        epochs.put(status.view(), prior.epoch());
        prior.indexes().forEach(index -> epochs.put(index, prior.epoch()));
      }
    }
    return epochs;
  }

  /** Returns the prior version that a status names, if any. */
  public static @Nullable PriorVersion priorOf(RelationStatus status) {
    return switch (status) {
      case TableLock lock -> lock.prior;
      case HalfApplied half -> half.prior();
      default -> null;
    };
  }

  @Override
  public String message() {
    return "a large write is being applied";
  }

  /** Returns whether the write is {@linkplain WriteDoubt in doubt} at a time. */
  public boolean isInDoubtAt(long timeMicros) {
    return awaitedMicros != 0 && WriteDoubt.hasBegun(awaitedMicros, timeMicros);
  }

  @Override
  public TableLock plus(Counted change) {
    TableLock later = (TableLock) change;
    return new TableLock(
        view,
        writes + later.writes,
        prior,
        Math.max(awaitedMicros, later.awaitedMicros),
        later.stalledBuild == null ? stalledBuild : later.stalledBuild);
  }

  @Override
  public boolean isOver() {
    return writes == 0;
  }

  /** Returns the views that an epoch with these statuses reads at earlier epochs. */
  public static Map<RelationId, Long> priorViewsIn(List<RelationStatus> statuses) {
    Map<RelationId, Long> epochs = new HashMap<>();
    for (RelationStatus status : statuses) {
      PriorVersion prior = status instanceof TableLock lock ? lock.prior : null;
      if (prior != null) {
        prior.views().forEach(view -> epochs.put(view, prior.epoch()));
      }
    }
    return epochs;
  }

  /** Returns a status for a reader that cannot take a view's prior version. */
  public static RelationStatus withoutPriorViews(RelationStatus status) {
    return status instanceof TableLock lock && lock.prior != null
        ? lock.withPrior(lock.prior.withoutViews())
        : status;
  }

  @Override
  public TableLock at(RelationId otherView, int otherOperator) {
    return withView(otherView);
  }
}
