package io.tidemark.plan.state;

import static java.util.Objects.requireNonNull;

import io.soabase.recordbuilder.core.RecordBuilder;
import io.tidemark.types.RelationId;
import io.tidemark.types.SqlException;
import io.tidemark.types.SqlState;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Counts what keeps a relation from being {@linkplain RelationState#LIVE live}: rows that fail, or
 * shards and writes in some other state. Reads of the relation and of the views over it fail while
 * the count is not zero.
 *
 * @param message only for display
 * @param example one of the rows, as text
 * @param rows how many rows cause it or, in an epoch's changes, how many more do
 * @param operator the position in the view's graph of the operator that they were on their way to,
 *     counted from 1. It is 0 if that is not known.
 * @param confined whether the rows are only counted here, because they are skipped or fail no reads
 *     but those of their own keys. A block is confined if the view's inputs go on.
 * @param kind absent from what releases up to 0.3.0 stored, which is classified as it is read
 * @param prior of a locked table, unless it has been given up
 * @param awaitedMicros the last epoch time at which the client of a large write is known to have
 *     waited for it. It is 0 in what releases up to 0.4.0 stored.
 * @param stalledBuild the transaction with DDL that a large write is part of, once that write has
 *     stood still for being in doubt
 */
@RecordBuilder
public record ViewError(
    RelationId view,
    SqlState state,
    String message,
    String example,
    long rows,
    int operator,
    boolean confined,
    @Nullable RelationState kind,
    @Nullable PriorVersion prior,
    long awaitedMicros,
    @Nullable RelationId stalledBuild)
    implements ViewErrorBuilder.With {

  public ViewError {
    kind = kind == null ? UntypedErrors.stateOf(message) : kind;
  }

  public ViewError(
      RelationId view,
      SqlState state,
      String message,
      String example,
      long rows,
      int operator,
      boolean confined,
      @Nullable RelationState kind) {
    this(view, state, message, example, rows, operator, confined, kind, null, 0, null);
  }

  /** Counts rows that fail. */
  public ViewError(
      RelationId view,
      SqlState state,
      String message,
      String example,
      long rows,
      int operator,
      boolean confined) {
    this(view, state, message, example, rows, operator, confined, RelationState.FAILING_ROWS);
  }

  /** Counts rows that fail all reads, at an operator that is not known. */
  public ViewError(RelationId view, SqlState state, String message, String example, long rows) {
    this(view, state, message, example, rows, 0, false);
  }

  @Override
  public RelationState kind() {
    return requireNonNull(kind);
  }

  /** Returns the same error as one of another view or operator. */
  public ViewError at(RelationId otherView, int otherOperator, boolean nowConfined) {
    return new ViewError(
        otherView, state, message, example, rows, otherOperator, nowConfined, kind);
  }

  public ViewError awaitedAt(long timeMicros) {
    return withAwaitedMicros(timeMicros);
  }

  public ViewError stalling(RelationId build) {
    return withStalledBuild(build);
  }

  /** Returns whether it is a large write that is {@linkplain WriteDoubt in doubt} at a time. */
  public boolean isInDoubtAt(long timeMicros) {
    return awaitedMicros != 0 && WriteDoubt.hasBegun(awaitedMicros, timeMicros);
  }

  /** Returns the error after a later change of it. */
  public ViewError plus(ViewError change) {
    return with()
        .example(change.rows > 0 ? change.example : example)
        .rows(rows + change.rows)
        .awaitedMicros(Math.max(awaitedMicros, change.awaitedMicros))
        .stalledBuild(change.stalledBuild == null ? stalledBuild : change.stalledBuild)
        .build();
  }

  /** Returns whether it counts rows, and not a state of the view. */
  public boolean isOfRows() {
    return kind == RelationState.FAILING_ROWS;
  }

  private static ViewError of(RelationId view, RelationState kind, String message, long count) {
    SqlState code =
        (kind.isBehind() && kind != RelationState.LOADING) || kind.isRetryable()
            ? SqlState.CANNOT_CONNECT_NOW
            : SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE;
    return new ViewError(view, code, message, "", count, 0, false, kind);
  }

  /** Counts the shards' tables that a building view has begun to load and not finished. */
  public static ViewError unfinishedLoads(RelationId view, long tables) {
    return of(view, RelationState.LOADING, "a table is only partly loaded", tables);
  }

  /** Counts the shards in which an operator has put off output that is too much for one epoch. */
  public static ViewError bursts(RelationId view, long shards) {
    return of(
        view,
        RelationState.BURSTING,
        "a burst of joined or expiring rows is still being worked off",
        shards);
  }

  /** Counts the shards whose burst has lasted so long that the view should get no more input. */
  public static ViewError overloads(RelationId view, long shards) {
    return of(view, RelationState.OVERLOADED, "a backlog is still being worked off", shards);
  }

  /** Counts the bytes of input that are stored for a view. */
  public static ViewError storedInput(RelationId view, long bytes) {
    return of(
        view, RelationState.BEHIND, "input that came too fast is still being worked off", bytes);
  }

  /** Says that a view has as much stored input as it may. */
  public static ViewError overQuota(RelationId view) {
    return of(view, RelationState.OVER_QUOTA, "the stored input has reached its quota", 1);
  }

  /** Says that one of a view's sources is far behind the others by record time. */
  public static ViewError unaligned(RelationId view, String source) {
    return of(
        view,
        RelationState.UNALIGNED,
        "the backlog of source %s is still being worked off".formatted(source),
        1);
  }

  /** Says that an upsert source may have rows whose deletes it has missed. */
  public static ViewError uncompared(RelationId source, String name) {
    return of(
        source,
        RelationState.UNCOMPARED,
        "compaction has removed unread records of source %s, so it may have deleted rows until its keys have been compared with its topic; try again, or RESUME it if it is paused or stopped"
            .formatted(name),
        1);
  }

  /** Says that one of a view's sources is behind another. */
  public static ViewError skewed(RelationId view, RelationState kind, String message) {
    return of(view, kind, message, 1);
  }

  /** Says that a view has the rows of a time that the clocks have yet to reach. */
  public static ViewError aheadOfTime(RelationId view, String message) {
    return of(view, RelationState.AHEAD_OF_TIME, message, 1);
  }

  /** Says that a view of release 0.1.0 has forgotten rows that it may need. */
  public static ViewError lostRanks(RelationId view) {
    return of(
        view,
        RelationState.BROKEN,
        "CREATE OR REPLACE is needed, since release 0.1.0 did not keep all rows for dense_rank()",
        1);
  }

  /** Says that a view of release 0.1.0 may count rejected events that have been deleted. */
  public static ViewError keptRejections(RelationId view) {
    return of(
        view,
        RelationState.BROKEN,
        "CREATE OR REPLACE is needed, since release 0.1.0 cannot take back deleted rejected events",
        1);
  }

  /** Says that a view can no longer take its rows back as it got them. */
  public static ViewError changedMeaning(RelationId view, String cause) {
    return of(
        view,
        RelationState.BROKEN,
        "CREATE OR REPLACE is needed to compute its rows again, since " + cause,
        1);
  }

  /** Counts the writes that have changed some of a table's rows, and will change more. */
  public static ViewError largeWrites(RelationId table, long writes) {
    return of(table, RelationState.LOCKED, "a large write is being applied", writes);
  }

  /** Says that a join has stopped for good. */
  public static ViewError joinTooLarge(RelationId view, long maxPairs) {
    return new ViewError(
        view,
        SqlState.PROGRAM_LIMIT_EXCEEDED,
        "a join has stopped because it would make more than %d million pairs at once"
            .formatted(maxPairs / 1_000_000),
        "",
        1,
        0,
        false,
        RelationState.BROKEN);
  }

  /**
   * Returns an epoch's errors that fail all reads, with one for each view that its catalog has
   * suspended. Blocks come first and then what lasts for good, since the others may only follow
   * from them.
   */
  public static List<ViewError> withSuspensions(
      List<ViewError> errors, Map<RelationId, String> suspended) {
    List<ViewError> all = new ArrayList<>(errors.stream().filter(ViewError::blocks).toList());
    List<RelationId> blocked = all.stream().map(ViewError::view).toList();
    suspended.forEach((view, reason) -> all.add(suspended(view, reason)));
    errors.stream()
        .filter(error -> !error.confined && !suspended.containsKey(error.view))
        .filter(error -> !error.blocks() && !(error.passes() && blocked.contains(error.view)))
        .sorted(Comparator.comparing(error -> !error.lastsForGood()))
        .forEach(all::add);
    return List.copyOf(all);
  }

  /** Says that a view stands still with all that it reads. The message names the view at fault. */
  public static ViewError blocked(RelationId view, String message) {
    return of(view, RelationState.BLOCKED, message, 1);
  }

  /** Says that a view stands still, while its input is stored and so need not wait. */
  public static ViewError blockedAlone(RelationId view, String message) {
    return blocked(view, message).at(view, 0, true);
  }

  /** Says that a view has to be built again. */
  public static ViewError broken(RelationId view, String message) {
    return of(view, RelationState.BROKEN, message, 1);
  }

  /** Returns whether the view stands still. Unless that is confined, so does all that it reads. */
  public boolean blocks() {
    return kind == RelationState.BLOCKED;
  }

  /** Says that a view is no longer kept up to date. */
  public static ViewError suspended(RelationId view, String reason) {
    return of(view, RelationState.SUSPENDED, reason, 1);
  }

  /** Returns whether the error ends by itself. */
  public boolean passes() {
    return kind().isBehind();
  }

  /** Returns whether it is about a table, which is in the middle of a write. */
  public boolean isLargeWrite() {
    return kind == RelationState.LOCKED;
  }

  /** Returns whether the view's sources must wait while the error lasts. */
  public boolean holdsSources(Predicate<RelationId> mayLeaveBehind) {
    return kind == RelationState.OVER_QUOTA
        || ((kind == RelationState.OVERLOADED || kind == RelationState.BEHIND)
            && !mayLeaveBehind.test(view));
  }

  /** Returns the error as a read under a pin gets it, which no retry can help. */
  public ViewError underPin() {
    return passes() || kind().isRetryable()
        ? withState(SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE)
            .withMessage("at the pinned epoch, " + message)
        : this;
  }

  /** Returns whether only a new definition ends the error. */
  public boolean lastsForGood() {
    return kind == RelationState.DOUBTED
        || kind == RelationState.BROKEN
        || kind == RelationState.SUSPENDED;
  }

  public boolean delays(RelationId build) {
    return view.equals(build) && passes();
  }

  /** Returns the error that a read of the relation gets. */
  public SqlException in(String name) {
    return new SqlException(
        state, describe(name), passes() ? SqlException.Origin.STATEMENT : SqlException.Origin.VIEW);
  }

  private String describe(String name) {
    return switch (kind()) {
      case LIVE, BLOCKED, UNCOMPARED -> message;
      case LOCKED -> "%s to \"%s\" at this epoch; try a later one".formatted(message, name);
      case LOADING,
          BURSTING,
          OVERLOADED,
          ALIGNING,
          UNALIGNED,
          BEHIND,
          OVER_QUOTA,
          AHEAD_OF_TIME,
          SOURCE_STOPPED ->
          "%s in \"%s\"".formatted(message, name);
      case SUSPENDED ->
          "materialized view \"%s\" is suspended: %s; resume, replace or drop it"
              .formatted(name, message);
      case FAILING_ROWS, DOUBTED, BROKEN ->
          "%s in materialized view \"%s\"%s"
              .formatted(
                  message,
                  name,
                  example.isEmpty()
                      ? ""
                      : ", for row " + EventNotes.textOf(example) + EventNotes.blame(example));
    };
  }
}
