package io.tidemark.plan.state;

import com.fasterxml.jackson.annotation.JsonTypeInfo;
import io.tidemark.types.Formerly;
import io.tidemark.types.RelationId;
import io.tidemark.types.SqlException;
import io.tidemark.types.SqlState;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One thing that keeps a relation from being live at an epoch. Reads of it and of the views over it
 * fail, unless it is {@linkplain #confined confined}. Behaviour goes by the variant, and never by a
 * message's text.
 *
 * <p>A {@link Counted} lasts from epoch to epoch. The coordinator states the others anew for each.
 */
@JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME)
public sealed interface RelationStatus {
  /** Returns the view, or the table or source, that it is about. */
  RelationId view();

  /** Only for display. */
  String message();

  /**
   * A status that workers report as a change. Commit records add those up, so it lasts until later
   * changes have cancelled it.
   */
  sealed interface Counted extends RelationStatus
      permits ViewError, WorkLeft, TableLock, Breakage, OldDoubt {
    /** Returns it after a later change, which is of the same variant. */
    Counted plus(Counted change);

    /** Returns whether it counts nothing. */
    boolean isOver();

    /** Returns it as one of another view or operator. */
    Counted at(RelationId otherView, int otherOperator);
  }

  /** A view is right for its offsets, but one of its sources is too far behind another. */
  sealed interface Skewed extends RelationStatus {
    /** That is expected to end soon, so reads wait for it. */
    record Aligning(RelationId view, String message) implements Skewed {}

    /** That has lasted so long that reads no longer wait. */
    record Unaligned(RelationId view, String message) implements Skewed {}

    /** The source has stopped, and the other has gone on. */
    record SourceStopped(RelationId view, String message) implements Skewed {}
  }

  /** So much input is stored for the view that all that feeds it waits. */
  record OverQuota(RelationId view) implements RelationStatus {
    @Override
    public String message() {
      return "the stored input has reached its quota";
    }
  }

  /** The view has the rows of a time that the clocks have yet to reach, which may take years. */
  record AheadOfTime(RelationId view, String message) implements RelationStatus {}

  /** An upsert source has passed a gap, and may have rows whose deletes it has missed. */
  record Uncompared(RelationId view, String name) implements RelationStatus {
    @Override
    public String message() {
      return "compaction has removed unread records of source %s, so it may have deleted rows until its keys have been compared with its topic; try again, or RESUME it if it is paused or stopped"
          .formatted(name);
    }
  }

  /**
   * A relation has a part of an upstream transaction, or of a new snapshot. Each of the stream's
   * tables has one of these, and so has each view over them.
   *
   * @param stream the source
   * @param wholeOffset its offset when its tables were last whole
   * @param wholeSnapshot which of its snapshots they then had. Release 0.6.0 has stored 0.
   * @param wholeMillis the wall time up to which they were current then
   * @param prior what queries read instead. A view that has other inputs too has none.
   * @param isMoving whether the source is being read, so that the rest is worth waiting for
   */
  record HalfApplied(
      RelationId view,
      RelationId stream,
      long wholeOffset,
      int wholeSnapshot,
      long wholeMillis,
      @Nullable PriorVersion prior,
      boolean isMoving)
      implements RelationStatus {
    @Override
    public String message() {
      return isMoving
          ? "a large transaction or a snapshot is being applied"
          : "a source that is paused, stopped or unreachable has applied only a part of a large transaction or a snapshot";
    }
  }

  /** An operator keeps failing. Its input is stored until the view is resumed. */
  record Suspended(RelationId view, String message) implements RelationStatus {}

  /**
   * An operator fails even to store its input, so the view stands still.
   *
   * @param message names the view at fault
   * @param confined whether its inputs go on. Otherwise all that it reads stands still too.
   */
  record Blocked(RelationId view, String message, boolean confined) implements RelationStatus {}

  /** A view's stored rows cannot be kept right, so it has to be built again. */
  record Breakage(RelationId view, int operator, SqlState state, String message)
      implements Counted {
    public Breakage(RelationId view, String message) {
      this(view, 0, SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE, message);
    }

    /** Says that a view of release 0.1.0 has forgotten rows that it may need. */
    public static Breakage lostRanks(RelationId view) {
      return new Breakage(
          view,
          "CREATE OR REPLACE is needed, since release 0.1.0 did not keep all rows for dense_rank()");
    }

    /** Says that a view of release 0.1.0 may count rejected events that have been deleted. */
    public static Breakage keptRejections(RelationId view) {
      return new Breakage(
          view,
          "CREATE OR REPLACE is needed, since release 0.1.0 cannot take back deleted rejected events");
    }

    /** Says that a view can no longer take its rows back as it got them. */
    public static Breakage changedMeaning(RelationId view, String cause) {
      return new Breakage(
          view, "CREATE OR REPLACE is needed to compute its rows again, since " + cause);
    }

    /** Says that a join has stopped for good. */
    public static Breakage joinTooLarge(RelationId view, long maxPairs) {
      return new Breakage(
          view,
          0,
          SqlState.PROGRAM_LIMIT_EXCEEDED,
          "a join has stopped because it would make more than %d million pairs at once"
              .formatted(maxPairs / 1_000_000));
    }

    @Override
    public Breakage plus(Counted change) {
      return this;
    }

    @Override
    public boolean isOver() {
      return false;
    }

    @Override
    public Breakage at(RelationId otherView, int otherOperator) {
      return new Breakage(otherView, otherOperator, state, message);
    }
  }

  /**
   * A doubt of release 0.4.0 or 0.5.0 about still older state. The upgrade makes marks of them, and
   * the next epoch drops them.
   *
   * @param number what the shards reported as {@link Evidence}, added up
   * @param confined whether it is only such a report
   */
  record OldDoubt(RelationId view, int operator, String message, long number, boolean confined)
      implements Counted {
    @Override
    public OldDoubt plus(Counted change) {
      return this;
    }

    @Override
    public boolean isOver() {
      return true;
    }

    @Override
    public OldDoubt at(RelationId otherView, int otherOperator) {
      return new OldDoubt(otherView, otherOperator, message, number, confined);
    }
  }

  @Formerly
  static RelationStatus of(FormerError stored) {
    return stored.status();
  }

  /** Returns the statuses of one variant. */
  static <T extends RelationStatus> Stream<T> all(Class<T> variant, List<RelationStatus> statuses) {
    return statuses.stream().filter(variant::isInstance).map(variant::cast);
  }

  /**
   * Returns an epoch's statuses that fail all reads, with one for each view that its catalog has
   * suspended. Blocks come first and then what lasts for good, since the others may only follow
   * from them.
   */
  static List<RelationStatus> withSuspensions(
      List<RelationStatus> statuses, Map<RelationId, String> suspended) {
    List<RelationStatus> all =
        new ArrayList<>(statuses.stream().filter(RelationStatus::blocks).toList());
    List<RelationId> blocked = all.stream().map(RelationStatus::view).toList();
    suspended.forEach((view, reason) -> all.add(new Suspended(view, reason)));
    statuses.stream()
        .filter(each -> !each.confined() && !suspended.containsKey(each.view()))
        .filter(each -> !each.blocks() && !(each.passes() && blocked.contains(each.view())))
        .sorted(Comparator.comparing(each -> !each.lastsForGood()))
        .forEach(all::add);
    return List.copyOf(all);
  }

  /** Returns the position of its operator in the view's graph, counted from 1, or 0 for none. */
  default int operator() {
    return 0;
  }

  /** Returns whether it is only counted here, and fails no read of the whole relation. */
  default boolean confined() {
    return false;
  }

  /** Returns its rank. A relation shows the highest among its own and its inputs'. */
  default int severity() {
    return switch (this) {
      case WorkLeft.Loading _ -> 1;
      case WorkLeft.Bursting _ -> 2;
      case WorkLeft.Overloaded _ -> 3;
      case Skewed.Aligning _ -> 4;
      case Skewed.Unaligned _ -> 5;
      case WorkLeft.Behind _ -> 6;
      case OverQuota _ -> 7;
      case TableLock _, HalfApplied _ -> 8;
      case AheadOfTime _ -> 9;
      case Uncompared _ -> 10;
      case Skewed.SourceStopped _ -> 11;
      case ViewError _ -> 12;
      case OldDoubt _ -> 13;
      case Breakage _ -> 14;
      case Suspended _ -> 15;
      case Blocked _ -> 16;
    };
  }

  /** Returns whether the relation has work left, which later epochs will finish by themselves. */
  default boolean passes() {
    return switch (this) {
      case WorkLeft _, Skewed.Aligning _, Skewed.Unaligned _, OverQuota _, TableLock _ -> true;
      case HalfApplied half -> half.isMoving();
      case Skewed.SourceStopped _,
          AheadOfTime _,
          Uncompared _,
          ViewError _,
          OldDoubt _,
          Breakage _,
          Suspended _,
          Blocked _ ->
          false;
    };
  }

  /** Returns whether a read that fails for it may succeed at a later epoch, without any change. */
  default boolean isRetryable() {
    return isBehind()
        || this instanceof Skewed
        || this instanceof AheadOfTime
        || this instanceof Uncompared;
  }

  /** Returns whether only a new definition ends it. */
  default boolean lastsForGood() {
    return this instanceof OldDoubt || this instanceof Breakage || this instanceof Suspended;
  }

  /** Returns whether the relation is sound but not whole, even if nothing is completing it now. */
  default boolean isBehind() {
    return passes() || this instanceof HalfApplied;
  }

  default boolean blocks() {
    return this instanceof Blocked;
  }

  default boolean isOfRows() {
    return this instanceof ViewError;
  }

  default boolean isLargeWrite() {
    return this instanceof TableLock || (this instanceof HalfApplied half && half.isMoving());
  }

  /** Returns whether its sources go on without it, so that their staleness is not its own. */
  default boolean trailsItsSources() {
    return this instanceof WorkLeft.Behind || this instanceof OverQuota;
  }

  /** Returns whether the view's sources must wait while it lasts. */
  default boolean holdsSources(Predicate<RelationId> mayLeaveBehind) {
    return this instanceof OverQuota
        || ((this instanceof WorkLeft.Overloaded || this instanceof WorkLeft.Behind)
            && !mayLeaveBehind.test(view()));
  }

  default boolean delays(RelationId build) {
    return view().equals(build) && passes();
  }

  /** Returns the word that {@code tidemark.relations} shows. */
  default String label() {
    if (isBehind()) {
      return "behind";
    }
    return this instanceof Suspended || this instanceof Blocked ? "suspended" : "failing";
  }

  /** Returns the code of the error that a read gets. */
  default SqlState state() {
    return isRetryable() && !(this instanceof WorkLeft.Loading)
        ? SqlState.CANNOT_CONNECT_NOW
        : SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE;
  }

  /** Returns the error that a read of the relation gets. */
  default SqlException in(String name) {
    return in(name, /* isPinned= */ false);
  }

  /** Returns the same for a read that may be under a pin, where no retry can help. */
  default SqlException in(String name, boolean isPinned) {
    SqlException.Origin origin =
        passes() ? SqlException.Origin.STATEMENT : SqlException.Origin.VIEW;
    return isPinned && isRetryable()
        ? new SqlException(
            SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
            "at the pinned epoch, " + describe(name),
            origin)
        : new SqlException(state(), describe(name), origin);
  }

  private String describe(String name) {
    return switch (this) {
      case Blocked _, Uncompared _ -> message();
      case HalfApplied half when !half.isMoving() ->
          "%s to \"%s\", which was last current at %s; resume the source, or restore a backup of that time"
              .formatted(message(), name, Instant.ofEpochMilli(half.wholeMillis()));
      case TableLock _, HalfApplied _ ->
          "%s to \"%s\" at this epoch; try a later one".formatted(message(), name);
      case WorkLeft _, OverQuota _, Skewed _, AheadOfTime _ ->
          "%s in \"%s\"".formatted(message(), name);
      case Suspended _ ->
          "materialized view \"%s\" is suspended: %s; resume, replace or drop it"
              .formatted(name, message());
      case OldDoubt _, Breakage _ -> "%s in materialized view \"%s\"".formatted(message(), name);
      case ViewError rows ->
          "%s in materialized view \"%s\"%s".formatted(message(), name, rows.describeExample());
    };
  }
}
