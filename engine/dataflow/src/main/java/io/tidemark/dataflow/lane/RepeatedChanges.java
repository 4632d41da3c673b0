package io.tidemark.dataflow.lane;

import io.tidemark.plan.ChangePosition;
import io.tidemark.plan.RecordNote;
import org.jspecify.annotations.Nullable;

/**
 * Follows one key's records, and tells those apart that Debezium has sent again after a crash. Only
 * a change that the key is known to have had before its latest counts as one. The latest itself is
 * applied again, so a replay ends with the right row even if some of its records could not be told.
 * See journal/repeated-changes.md.
 */
final class RepeatedChanges {
  enum Verdict {
    APPLY,
    REPEAT,
    /** It looks older than the key's latest change, but a restored database may have made it. */
    DOUBT
  }

  private final ChangeHistory history;
  private @Nullable RecordNote latest;
  private @Nullable ChangePosition known;
  private boolean expectsTombstone;

  RepeatedChanges(@Nullable RecordNote stored) {
    latest = stored;
    known = positionOf(stored);
    expectsTombstone = stored != null && stored.expectsTombstone();
    history = new ChangeHistory(stored == null ? new byte[0] : stored.history());
  }

  /** Returns the note of the last record that was applied. */
  @Nullable RecordNote latest() {
    return latest;
  }

  @Nullable RecordNote noteToStore() {
    return latest == null || known == null
        ? latest
        : latest.at(known, expectsTombstone, history.toBytes());
  }

  /** Takes the next record if it is a change that simply applies, and returns whether it is. */
  boolean advance(@Nullable RecordNote next) {
    ChangePosition position = positionOf(next);
    if ((position == null || position.isOfSnapshot())
        ? known != null
        : judge(position, true) != Verdict.APPLY) {
      return false;
    }
    applied(next, false, false);
    return true;
  }

  /**
   * Returns what to do with the key's next record.
   *
   * @param followsHole whether records of the key may be missing just before it
   * @param followsGap whether they may be missing anywhere before it
   */
  Verdict take(
      @Nullable RecordNote next, boolean deletes, boolean followsHole, boolean followsGap) {
    ChangePosition position = positionOf(next);
    Verdict verdict;
    if (position == null) {
      verdict = deletes && expectsTombstone && !followsHole ? Verdict.REPEAT : Verdict.APPLY;
    } else {
      verdict = judge(position, followsGap);
    }
    expectsTombstone = verdict != Verdict.APPLY && deletes && position != null;
    history.inDoubt |= verdict == Verdict.DOUBT;
    return verdict;
  }

  private Verdict judge(ChangePosition next, boolean followsGap) {
    if (known == null || next.isOfSnapshot() || isAtLatest(next)) {
      return Verdict.APPLY;
    } else if (history.has(next)) {
      return next.isPartial() ? Verdict.DOUBT : Verdict.REPEAT;
    }
    boolean mayBeOld = followsGap || history.mayHaveForgotten(next);
    return mayBeOld && !next.isPartial() && next.precedes(known) ? Verdict.DOUBT : Verdict.APPLY;
  }

  private boolean isAtLatest(@Nullable ChangePosition next) {
    return known != null
        && next != null
        && (next.fingerprint() == known.fingerprint() || next.tiesWith(known));
  }

  /** Returns whether a change in doubt may have replaced the values that a record leaves out. */
  boolean mayHaveMissed(@Nullable RecordNote next) {
    return history.inDoubt && !isAtLatest(positionOf(next));
  }

  /**
   * Takes a record that is applied. A delete's tombstone and a snapshot's row are no changes, so
   * they leave the key's position as it is. After a doubt they start the key afresh.
   *
   * @param keepsLentValues whether the record has the values that the key's latest change left out.
   *     A snapshot's row with others may be a repeat itself, whatever its time says. Only the
   *     changes before the latest would then bring those values back, so none may be passed over.
   */
  void applied(@Nullable RecordNote next, boolean deletesAgain, boolean keepsLentValues) {
    ChangePosition position = positionOf(next);
    boolean isNoChange =
        position == null
            ? deletesAgain
            : position.isOfSnapshot()
                && keepsLentValues
                && known != null
                && position.micros() >= known.micros();
    if (!isNoChange || history.inDoubt) {
      moveTo(position);
    }
    latest = next;
    expectsTombstone = false;
    history.inDoubt = false;
  }

  private void moveTo(@Nullable ChangePosition next) {
    ChangePosition last = known;
    boolean goesOn = isAtLatest(next);
    if (last != null
        && !last.isOfSnapshot()
        && (next == null || next.fingerprint() != last.fingerprint())) {
      goesOn |=
          next != null
              && !next.isOfSnapshot()
              && (history.mayHaveForgotten(next) ? last.precedes(next) : next.mayFollow(last));
      history.add(last);
    }
    if (!goesOn) {
      // If this is a repeat that was not recognized, the changes after it are needed again.
      history.forgetAll();
    }
    known = next;
  }

  private static @Nullable ChangePosition positionOf(@Nullable RecordNote note) {
    return note == null ? null : note.position();
  }
}
