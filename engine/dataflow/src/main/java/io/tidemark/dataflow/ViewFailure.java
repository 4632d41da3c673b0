package io.tidemark.dataflow;

import static java.util.Objects.requireNonNull;

import io.tidemark.plan.catalog.SkippedRows;
import io.tidemark.plan.state.FailureCause;
import io.tidemark.storage.StorageFailure;
import io.tidemark.types.HeapGuard;
import io.tidemark.types.RelationId;
import io.tidemark.types.SqlException;
import io.tidemark.types.SqlState;
import org.jspecify.annotations.Nullable;

/** A failure of one view's operators that no row accounts for. Its epoch cannot commit. */
public final class ViewFailure extends RuntimeException {
  private static final long serialVersionUID = 1;
  private static final int MAX_REASON_CHARS = 300;

  private final int view;
  private final int operator;
  private final boolean canHold;
  private final FailureCause kind;

  /**
   * Who is to blame.
   *
   * @param operator its position in the view's graph, counted from 1, or 0 for all of the view
   * @param canHold whether the operator can keep its input for later
   */
  public record Culprit(RelationId view, int operator, boolean canHold) {
    public Culprit(RelationId view, int operator) {
      this(view, operator, false);
    }
  }

  private ViewFailure(Culprit culprit, Throwable cause) {
    this(
        culprit,
        cause,
        cause instanceof HeapGuard.Exhausted ? FailureCause.MEMORY : FailureCause.OTHER);
  }

  private ViewFailure(Culprit culprit, Throwable cause, FailureCause kind) {
    this(culprit, reasonFor(cause), cause, kind);
  }

  private ViewFailure(
      Culprit culprit, String reason, @Nullable Throwable cause, FailureCause kind) {
    super(reason, cause);
    this.kind = kind;
    view = SkippedRows.viewOf(culprit.view).orElse(culprit.view).value();
    operator = view == culprit.view.value() ? culprit.operator : 0;
    canHold = operator > 0 && culprit.canHold;
  }

  /**
   * Blames an operator for what was thrown while it was at work. One that it had passed rows on to
   * keeps the blame, and so does the disk.
   */
  public static RuntimeException blaming(Culprit culprit, Throwable thrown) {
    return thrown instanceof ViewFailure || thrown instanceof StorageFailure
        ? (RuntimeException) thrown
        : new ViewFailure(culprit, thrown);
  }

  /** Fails a view that has thrown nothing. */
  public static ViewFailure because(Culprit culprit, String reason) {
    return new ViewFailure(culprit, new SqlException(SqlState.PROGRAM_LIMIT_EXCEEDED, reason));
  }

  /** Fails a view whose operators cannot be made. */
  public static ViewFailure uncompiled(RelationId view, Throwable thrown) {
    return new ViewFailure(new Culprit(view, 0), thrown, FailureCause.COMPILATION);
  }

  /** Fails an upsert source for a {@link FailureCause#KEY_MOVED}. */
  public static ViewFailure keyMoved(RelationId source, String reason) {
    return new ViewFailure(new Culprit(source, 0), reason, null, FailureCause.KEY_MOVED);
  }

  public FailureCause kind() {
    return kind;
  }

  /** Returns the view or upsert source that failed. */
  public RelationId view() {
    return new RelationId(view);
  }

  /** Returns the {@link Culprit#operator}. */
  public int operator() {
    return operator;
  }

  /** Returns {@link Culprit#canHold}. */
  public boolean canHold() {
    return canHold;
  }

  public String reason() {
    return requireNonNull(getMessage());
  }

  /** Returns what users are told of a cause. */
  public static String reasonFor(Throwable cause) {
    String reason =
        switch (cause) {
          case SqlException _, HeapGuard.Exhausted _ -> String.valueOf(cause.getMessage());
          case ArithmeticException _ ->
              "a count of its rows is out of range (" + cause.getMessage() + ")";
          default -> "internal error (" + cause + ")";
        };
    return reason.substring(0, Math.min(reason.length(), MAX_REASON_CHARS));
  }
}
