package io.tidemark.plan.state;

import io.tidemark.plan.state.RelationStatus.OldDoubt;
import java.util.List;

/**
 * What release 0.5.0 had the workers look for, to settle the suspicion of a {@link Defect}. Its log
 * has the numbers that they reported, and must give the same result when it is replayed.
 */
public record Evidence(Kind kind, long epoch, int edge) {

  /** A prime. A suspicion is confirmed unless the shards' numbers add up to a multiple of it. */
  private static final long MODULUS = Integer.MAX_VALUE;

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

  /** Takes the doubts about one operator. */
  public boolean isAmong(List<OldDoubt> reports) {
    return reports.stream().noneMatch(each -> each.message().equals(name() + UNKNOWN))
        && reports.stream()
            .anyMatch(each -> each.message().equals(name()) && each.number() % MODULUS != 0);
  }

  private String name() {
    return kind + " " + edge;
  }
}
