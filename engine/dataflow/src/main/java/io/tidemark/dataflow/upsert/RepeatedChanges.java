package io.tidemark.dataflow.upsert;

import static java.util.Objects.requireNonNull;

import io.tidemark.dataflow.upsert.ChangeHistory.Fact;
import io.tidemark.plan.source.ChangePosition;
import io.tidemark.plan.source.ChangePosition.Role;
import io.tidemark.plan.source.RecordNote;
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
    /** It may be a repeat, but it may also set a value back, or come from a restored database. */
    DOUBT,
    /** It is in doubt too, and has values that the row needs once the replay has ended. */
    REFILL
  }

  private final ChangeHistory history;
  private @Nullable RecordNote latest;
  private @Nullable ChangePosition known;
  private boolean expectsTombstone;

  /** Whether the key has had a record, which may have left no note. */
  private boolean hasPast;

  RepeatedChanges(@Nullable RecordNote stored, boolean hasPast) {
    this.hasPast = hasPast;
    latest = stored;
    known = positionOf(stored);
    expectsTombstone = stored != null && stored.expectsTombstone();
    history = new ChangeHistory(stored == null ? new byte[0] : stored.history());
  }

  /** Returns the note of the last record that was applied. */
  @Nullable RecordNote latest() {
    return latest;
  }

  /** Returns the position of the key's latest change. A tombstone that came alone has none. */
  @Nullable ChangePosition position() {
    return known == null || (!known.isOfSnapshot() && isLatest(known.ofNeighbour())) ? null : known;
  }

  @Nullable RecordNote noteToStore() {
    return latest == null || known == null
        ? latest
        : latest.at(known, expectsTombstone, history.toBytes());
  }

  /** Takes the next record if it is a change that simply applies, and returns whether it is. */
  boolean advance(@Nullable RecordNote next, boolean hasRow) {
    ChangePosition position = positionOf(next);
    if (history.rows > 0 || (hasRow && position != null && position.role() == Role.INSERT)) {
      return false;
    }
    if ((position == null || position.isOfSnapshot())
        ? known != null
        : isLatest(position) || judge(position, true) != Verdict.APPLY) {
      return false;
    }
    applied(next, false, true, false);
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
    if (position == null) {
      boolean repeats = deletes && expectsTombstone && !followsHole;
      expectsTombstone = false;
      return repeats ? Verdict.REPEAT : Verdict.APPLY;
    }
    history.hasHadTombstone &= position.isOfSnapshot();
    Verdict verdict = judge(position, followsGap);
    if (verdict != Verdict.APPLY
        && history.is(Fact.ENDS_IN_TOMBSTONE)
        && (followsHole || history.mayHaveTombstoneBefore(position))) {
      takeTombstoneBack();
    }
    if (verdict == Verdict.APPLY || isLatest(position)) {
      return Verdict.APPLY;
    }
    expectsTombstone =
        deletes || (verdict == Verdict.REPEAT && history.hasTombstoneAfter(position));
    history.set(Fact.ENDS_IN_TOMBSTONE, false);
    if (verdict == Verdict.DOUBT) {
      history.set(Fact.IN_DOUBT, true);
    }
    return history.is(Fact.REFILLS) ? Verdict.REFILL : verdict;
  }

  /**
   * A replay may have begun at the last tombstone, and then ends at the change before that. If the
   * tombstone was new after all, the replay brings it again.
   */
  private void takeTombstoneBack() {
    known = requireNonNull(known).withFingerprint(history.removeNewest());
    history.set(Fact.IN_DOUBT, true);
    history.set(Fact.REFILLS, true);
  }

  private Verdict judge(ChangePosition next, boolean followsGap) {
    if (known == null || next.isOfSnapshot() || isLatest(next)) {
      return Verdict.APPLY;
    } else if (history.has(next)) {
      if (next.tiesWith(known)) {
        // A copy of an earlier record has that record's time.
        boolean sharesTick =
            history.is(Fact.LATEST_HAS_OWN_TICK) && next.readMicros() == known.readMicros();
        return sharesTick || next.wasReadRightAfter(known) ? Verdict.APPLY : Verdict.DOUBT;
      }
      return next.isPartial() ? Verdict.DOUBT : Verdict.REPEAT;
    }
    boolean mayBeForgotten = (followsGap || history.mayHaveForgotten(next)) && next.precedes(known);
    boolean mayBeRespelled = next.mayPrecede(known) && history.hasTimeOf(next);
    return !next.isPartial() && (mayBeForgotten || mayBeRespelled) ? Verdict.DOUBT : Verdict.APPLY;
  }

  /** Returns whether a record is surely sent again, without taking it. */
  boolean isRepeat(@Nullable RecordNote next) {
    ChangePosition position = positionOf(next);
    return position != null && judge(position, false) == Verdict.REPEAT;
  }

  private boolean isLatest(ChangePosition next) {
    return known != null && next.fingerprint() == known.fingerprint();
  }

  private boolean isAtLatest(@Nullable ChangePosition next) {
    return known != null && next != null && (isLatest(next) || next.tiesWith(known));
  }

  /** Returns whether a change in doubt may have replaced the values that a record leaves out. */
  boolean mayHaveMissed(@Nullable RecordNote next) {
    ChangePosition position = positionOf(next);
    return history.is(Fact.IN_DOUBT)
        && (known == null
            || position == null
            || position.fingerprint() != known.fingerprint()
            // Among changes that share all that is known of their place, this one may be new too.
            || (position.isPartial() && history.hasTimeOf(position)));
  }

  /**
   * Counts a record that is to be applied for {@link SharedKeys}. If it is a delete that leaves the
   * key a row, or that delete's tombstone, takes it and returns true. Debezium sends one tombstone
   * for a delete, and a copy keeps its time. So a further, later one says that no row is left.
   *
   * @param mayHaveRow whether the key has a row, or is in doubt
   * @param isLater whether the record has a later time than the key's others
   */
  boolean leavesAnotherRow(
      @Nullable RecordNote next, boolean deletes, boolean mayHaveRow, boolean isLater) {
    ChangePosition position = positionOf(next);
    if (position == null) {
      if (deletes && history.hasHadTombstone && isLater) {
        history.rows = 0;
      }
      history.hasHadTombstone |= deletes;
      return deletes
          && mayHaveRow
          && history.rows > 0
          && known != null
          && !known.isOfSnapshot()
          && known.role() != Role.INSERT;
    } else if (!position.isOfSnapshot() && !isLatest(position)) {
      history.rows = mayHaveRow ? SharedKeys.rowsAfter(history.rows, known, position, deletes) : 0;
    }
    boolean leaves = deletes && history.rows > 0;
    if (leaves) {
      applied(next, true, true, true);
    }
    return leaves;
  }

  /**
   * Takes a record that is applied. A delete's tombstone and a snapshot's row are no changes, so
   * they leave the key's position as it is. After a doubt they start the key afresh.
   *
   * @param keepsLentValues whether the record has the values that the key's latest change left out.
   *     A snapshot's row with others may be a repeat itself, whatever its time says. Only the
   *     changes before the latest would then bring those values back, so none may be passed over.
   */
  void applied(
      @Nullable RecordNote next, boolean deletes, boolean mayHaveRow, boolean keepsLentValues) {
    ChangePosition position = positionOf(next);
    boolean isNoChange =
        position == null
            ? deletes && !mayHaveRow
            : position.isOfSnapshot()
                && keepsLentValues
                && known != null
                && position.micros() >= known.micros();
    boolean isTombstone = position == null && deletes;
    if (!isNoChange || history.is(Fact.IN_DOUBT)) {
      moveTo(isTombstone ? placeOfTombstone() : position);
      history.set(Fact.ENDS_IN_TOMBSTONE, isTombstone && known != null);
    } else if (position != null && known != null) {
      known = known.as(position.table(), position.snapshot(), known.role());
    } else if (isTombstone && known != null && !isLatest(known.ofNeighbour())) {
      history.set(Fact.HAS_UNLISTED_TOMBSTONES, true);
    }
    hasPast = true;
    latest = next;
    expectsTombstone = false;
    history.set(Fact.IN_DOUBT, false);
    history.set(Fact.REFILLS, false);
  }

  /**
   * Puts a delete without a position beside the key's latest change, so that no repeat revives the
   * row.
   */
  private @Nullable ChangePosition placeOfTombstone() {
    return known == null || known.isOfSnapshot() ? null : known.ofNeighbour();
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
      history.set(Fact.LATEST_HAS_OWN_TICK, next != null && next.wasReadRightAfter(last));
    }
    if (!goesOn) {
      // If this is a repeat that was not recognized, the changes after it are needed again.
      history.forgetAll();
    }
    if (last == null && next != null && hasPast) {
      history.beginAfterUnknown(next);
    }
    // What a replay reads right after a change like the latest may be a repeat too.
    known =
        last != null && next != null && isLatest(next) && !next.wasReadRightAfter(last)
            ? next.readAt(last.readMicros(), last.run())
            : next;
  }

  private static @Nullable ChangePosition positionOf(@Nullable RecordNote note) {
    return note == null ? null : note.position();
  }
}
