package io.tidemark.plan.state;

import io.tidemark.types.RelationId;
import io.tidemark.types.SqlState;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Every {@link RelationStatus} as releases up to 0.5.0 stored it.
 *
 * @param rows counts rows, tables, shards, bytes or writes, by the kind
 * @param kind is null up to release 0.3.0, where only the message tells it
 */
record FormerError(
    RelationId view,
    SqlState state,
    String message,
    String example,
    long rows,
    int operator,
    boolean confined,
    @Nullable Kind kind,
    @Nullable PriorVersion prior,
    long awaitedMicros,
    @Nullable RelationId stalledBuild) {
  enum Kind {
    LIVE,
    LOADING,
    BURSTING,
    OVERLOADED,
    UNALIGNED,
    BEHIND,
    OVER_QUOTA,
    LOCKED,
    AHEAD_OF_TIME,
    FAILING_ROWS,
    DOUBTED,
    BROKEN,
    SUSPENDED,
    BLOCKED
  }

  /** These texts are part of those releases' formats, and stay as they are. */
  private static final Map<String, Kind> KINDS_BY_PREFIX =
      Map.of(
          "a table is only partly loaded", Kind.LOADING,
          "a burst of joined or expiring rows is still being worked off", Kind.BURSTING,
          "its sources wait until a backlog has been worked off", Kind.OVERLOADED,
          "a large write is being applied", Kind.LOCKED,
          "CREATE OR REPLACE is needed", Kind.BROKEN,
          "release 0.1.0 read as seconds the durations in column ", Kind.BROKEN,
          "a join has stopped because it would make more than ", Kind.BROKEN);

  RelationStatus status() {
    return switch (kind == null ? kindByMessage() : kind) {
      // No release stored the first.
      case LIVE, FAILING_ROWS -> failingRows();
      case LOADING -> new WorkLeft.Loading(view, operator, rows);
      case BURSTING -> new WorkLeft.Bursting(view, operator, rows);
      case OVERLOADED -> new WorkLeft.Overloaded(view, operator, rows);
      case BEHIND -> new WorkLeft.Behind(view, operator, rows);
      case UNALIGNED -> new RelationStatus.Skewed.Unaligned(view, message);
      case OVER_QUOTA -> new RelationStatus.OverQuota(view);
      case LOCKED -> new TableLock(view, rows, prior, awaitedMicros, stalledBuild);
      case AHEAD_OF_TIME -> new RelationStatus.AheadOfTime(view, message);
      case DOUBTED -> new RelationStatus.OldDoubt(view, operator, message, rows, confined);
      case BROKEN -> new RelationStatus.Breakage(view, operator, state, message);
      case SUSPENDED -> new RelationStatus.Suspended(view, message);
      case BLOCKED -> new RelationStatus.Blocked(view, message, confined);
    };
  }

  ViewError failingRows() {
    return new ViewError(view, state, message, example, rows, operator, confined);
  }

  private Kind kindByMessage() {
    return KINDS_BY_PREFIX.entrySet().stream()
        .filter(entry -> message.startsWith(entry.getKey()))
        .map(Map.Entry::getValue)
        .findAny()
        .orElse(Kind.FAILING_ROWS);
  }
}
