package io.tidemark.plan.state;

import io.tidemark.types.RelationId;
import io.tidemark.types.SqlState;
import java.util.List;
import java.util.OptionalLong;

/**
 * What the workers are to look for, to settle the suspicion of a {@link
 * io.tidemark.plan.catalog.Defect}. Each shard reports a number, and the commit adds those up as it
 * does the counts of errors.
 *
 * @param epoch in which they look. Nothing is served until it has committed.
 * @param edge the position among the operator's edges of the one in doubt, or {@link #CONDITION}
 */
public record Evidence(Kind kind, long epoch, int edge) {
  /** Stands for a join's own condition. */
  public static final int CONDITION = -1;

  /** A prime. A suspicion is confirmed unless the shards' numbers add up to a multiple of it. */
  public static final long MODULUS = Integer.MAX_VALUE;

  private static final String UNKNOWN = " cannot be told";

  /** What confirms a suspicion. */
  public enum Kind {
    /** An aggregate has many long keys or values. */
    LONG_GROUPS,
    /** An aggregate's totals are not those of its input. */
    OTHER_TOTALS,
    /** Some input names a time zone whose rules have changed, or cannot be read again. */
    CHANGED_ZONES,
    /** Some input now costs too much, or cannot be read again. */
    COSTLY_ROWS
  }

  /** Returns a shard's report, which fails no read. Without a number, it voids the others'. */
  public ViewError report(RelationId view, int operator, OptionalLong found) {
    return new ViewError(
        view,
        SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
        found.isPresent() ? name() : name() + UNKNOWN,
        "",
        found.orElse(1),
        operator,
        /* confined= */ true,
        RelationState.DOUBTED);
  }

  /** Takes the doubts about one operator. */
  public boolean isAmong(List<ViewError> reports) {
    return reports.stream().noneMatch(each -> each.message().equals(name() + UNKNOWN))
        && reports.stream()
            .anyMatch(each -> each.message().equals(name()) && each.rows() % MODULUS != 0);
  }

  private String name() {
    return kind + " " + edge;
  }
}
