package io.tidemark.plan.source;

import java.util.Comparator;

/**
 * Where a change lies in the log of the database that Debezium reads. A number that the event does
 * not have is {@link #UNKNOWN}. See journal/repeated-changes.md.
 *
 * @param log a hash of what names the table and its log. Positions in different logs have no order.
 * @param micros the database's time of the change, or of the snapshot that read the row
 * @param transaction is the same for the changes of one transaction
 * @param commit rises from each transaction to the next
 * @param change rises within a transaction
 * @param step rises among changes that agree in the other numbers
 * @param fingerprint a hash of the position and the new row, which a repeat has too
 * @param isPartial whether the event lacks the time or the place in the log. A new change may then
 *     have the fingerprint of an old one.
 * @param readMicros when Debezium read the change. A copy of a record keeps that, and a replay does
 *     not.
 * @param run a hash of the id that Debezium takes at each start, or {@link #NO_RUN} if a change may
 *     be sent twice under one id
 * @param table a hash of what names the table, which its changes and its snapshots share
 * @param snapshot a hash of the place in the log at which a snapshot of the whole table has last
 *     read the row, or {@link #NO_SNAPSHOT}
 */
public record ChangePosition(
    int log,
    long micros,
    long transaction,
    long commit,
    long change,
    long step,
    long fingerprint,
    boolean isPartial,
    long readMicros,
    int run,
    int table,
    int snapshot,
    Role role) {
  /** What a record tells beyond its own row. Each is stored as its ordinal. */
  public enum Role {
    NONE,
    /** It adds a row, in a database whose rows may share a key for a moment. */
    INSERT,
    /** It is the last row that a snapshot has of its table. */
    SNAPSHOT_END
  }

  public static final long UNKNOWN = -1;
  public static final long NO_FINGERPRINT = 0;
  public static final int NO_RUN = 0;
  public static final int NO_SNAPSHOT = 0;

  private static final Comparator<ChangePosition> IN_LOG =
      Comparator.comparingLong(ChangePosition::change)
          .thenComparingLong(ChangePosition::commit)
          .thenComparingLong(ChangePosition::step);

  /** Debezium cannot stop, connect again and find its place in the log within this time. */
  private static final long LEAST_RESTART_MICROS = 100_000;

  /** Makes that of an event which does not say when it was read. */
  public ChangePosition(
      int log,
      long micros,
      long transaction,
      long commit,
      long change,
      long step,
      long fingerprint,
      boolean isPartial) {
    this(
        log,
        micros,
        transaction,
        commit,
        change,
        step,
        fingerprint,
        isPartial,
        UNKNOWN,
        NO_RUN,
        log,
        NO_SNAPSHOT,
        Role.NONE);
  }

  /** Returns the position of a row that a snapshot has read, which has only a time. */
  public static ChangePosition ofSnapshot(int log, long micros) {
    return new ChangePosition(
        log, micros, UNKNOWN, UNKNOWN, UNKNOWN, UNKNOWN, NO_FINGERPRINT, false);
  }

  /** Returns a position for a record that has none, and that came next to this change. */
  public ChangePosition ofNeighbour() {
    return withFingerprint(NO_FINGERPRINT);
  }

  public ChangePosition withFingerprint(long other) {
    return new ChangePosition(
        log,
        micros,
        transaction,
        commit,
        change,
        step,
        other,
        isPartial,
        readMicros,
        run,
        table,
        snapshot,
        role);
  }

  public ChangePosition readAt(long otherMicros, int otherRun) {
    return new ChangePosition(
        log,
        micros,
        transaction,
        commit,
        change,
        step,
        fingerprint,
        isPartial,
        otherMicros,
        otherRun,
        table,
        snapshot,
        role);
  }

  public ChangePosition as(int otherTable, int otherSnapshot, Role otherRole) {
    return new ChangePosition(
        log,
        micros,
        transaction,
        commit,
        change,
        step,
        fingerprint,
        isPartial,
        readMicros,
        run,
        otherTable,
        otherSnapshot,
        otherRole);
  }

  /** Goes by the commit or the time where the events do not name their transactions. */
  public boolean mayShareTransactionWith(ChangePosition other) {
    return transaction != UNKNOWN
        ? transaction == other.transaction
        : micros == other.micros || (commit != UNKNOWN && commit == other.commit);
  }

  /** Returns whether Debezium has read this change after another, with no restart between them. */
  public boolean wasReadRightAfter(ChangePosition other) {
    return other.readMicros > 0
        && readMicros > other.readMicros
        && ((run == NO_RUN && other.run == NO_RUN)
            ? readMicros - other.readMicros < LEAST_RESTART_MICROS
            : run == other.run);
  }

  public boolean isOfSnapshot() {
    return change == UNKNOWN;
  }

  /** Returns whether nothing says which of two changes came first. */
  public boolean tiesWith(ChangePosition other) {
    return log == other.log && micros == other.micros && IN_LOG.compare(this, other) == 0;
  }

  /** Returns whether the time or the log puts this change after another. */
  public boolean mayFollow(ChangePosition other) {
    return micros > other.micros || (log == other.log && IN_LOG.compare(this, other) > 0);
  }

  /**
   * Returns whether this change may come before another by what a repeat keeps of its position, if
   * Debezium goes on under another name or from another server.
   */
  public boolean mayPrecede(ChangePosition other) {
    if (log != other.log) {
      return micros < other.micros && !other.isOfSnapshot();
    }
    // MongoDB's changes are numbered by their time, so only the step orders those of one tick.
    boolean sharesTick = change == micros && change == other.change;
    return (transaction == UNKNOWN && !sharesTick)
        ? micros <= other.micros && change < other.change
        : precedes(other);
  }

  /**
   * Returns whether this change was made before another, unless the database has gone back in both
   * its log and its time. No one number shows that: a restored database uses its log's positions
   * again, a clock can be set back, and a transaction can write before another and commit after it.
   */
  public boolean precedes(ChangePosition other) {
    if (log != other.log || isOfSnapshot() || other.isOfSnapshot() || micros > other.micros) {
      return false;
    }
    boolean byTime = micros < other.micros;
    boolean byChange = change < other.change || (change == other.change && step < other.step);
    if (transaction != UNKNOWN && transaction == other.transaction) {
      return byChange;
    } else if (commit == UNKNOWN || other.commit == UNKNOWN || commit == other.commit) {
      return byChange && (byTime || change == other.change);
    }
    // Without transactions' ids, a later change in an earlier commit means another server's log.
    return commit < other.commit && (change <= other.change || (byTime && transaction != UNKNOWN));
  }
}
