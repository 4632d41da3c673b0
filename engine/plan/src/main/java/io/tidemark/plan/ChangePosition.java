package io.tidemark.plan;

/**
 * Where a change lies in the log of the database that Debezium reads. A number that the event does
 * not have is {@link #UNKNOWN}. See journal/repeated-changes.md.
 *
 * @param log a hash of what names the table and its log. Positions in different logs have no order.
 * @param micros the database's time of the change, or of the snapshot that read the row
 * @param transaction is the same for the changes of one transaction
 * @param commit rises from each transaction to the next
 * @param change rises within a transaction
 */
public record ChangePosition(int log, long micros, long transaction, long commit, long change) {
  public static final long UNKNOWN = -1;

  /** Returns the position of a row that a snapshot has read, which has only a time. */
  public static ChangePosition ofSnapshot(int log, long micros) {
    return new ChangePosition(log, micros, UNKNOWN, UNKNOWN, UNKNOWN);
  }

  public boolean isOfSnapshot() {
    return change == UNKNOWN;
  }

  /**
   * Returns whether this change is sure to have been made before another. No one number proves
   * that: a restored database uses its log's positions again, a clock can be set back, and a
   * transaction can write before another and commit after it. So two of them have to agree.
   */
  public boolean precedes(ChangePosition other) {
    if (log != other.log || isOfSnapshot() || other.isOfSnapshot() || micros > other.micros) {
      return false;
    }
    boolean byTime = micros < other.micros;
    boolean byChange = change < other.change;
    if (transaction != UNKNOWN && transaction == other.transaction) {
      return byChange;
    } else if (commit == UNKNOWN || other.commit == UNKNOWN || commit == other.commit) {
      return byTime && byChange;
    }
    // Without transactions' ids, a later change in an earlier commit means another server's log.
    return commit < other.commit
        && (byChange || (byTime && (transaction != UNKNOWN || change == other.change)));
  }
}
