package io.tidemark.dataflow.lane;

import io.tidemark.plan.ChangePosition;
import io.tidemark.plan.RecordNote;
import io.tidemark.types.BytesVector;
import org.jspecify.annotations.Nullable;

/**
 * Follows one key's records, and tells those apart that Debezium has sent again after a crash. Only
 * a change from before the key's latest counts as one. The latest itself is applied again, so a
 * replay ends with the right row even if some of its records could not be told. See
 * journal/repeated-changes.md.
 */
final class RepeatedChanges {
  private @Nullable RecordNote latest;

  RepeatedChanges(@Nullable RecordNote stored) {
    latest = stored;
  }

  /** Returns whether a record's encoded note simply takes the place of the one before it. */
  static boolean replaces(BytesVector notes, int row, BytesVector earlierNotes, int earlierRow) {
    if (!RecordNote.hasPosition(earlierNotes, earlierRow)) {
      return true;
    }
    ChangePosition earlier = positionOf(RecordNote.of(earlierNotes, earlierRow));
    ChangePosition next = positionOf(RecordNote.of(notes, row));
    return earlier != null && next != null && !next.isOfSnapshot() && !next.precedes(earlier);
  }

  /** Returns the note to store for the key. */
  @Nullable RecordNote latest() {
    return latest;
  }

  /**
   * Returns whether the key's next record is a repeat.
   *
   * @param followsHole whether records of the key may be missing just before it
   */
  boolean passOver(@Nullable RecordNote next, boolean deletes, boolean followsHole) {
    ChangePosition known = positionOf(latest);
    if (latest == null || known == null) {
      return false;
    }
    ChangePosition position = positionOf(next);
    boolean isRepeat =
        position == null
            ? deletes && latest.expectsTombstone() && !followsHole
            : position.precedes(known);
    latest = latest.at(known, isRepeat && deletes && position != null);
    return isRepeat;
  }

  /**
   * Takes a record that is applied. A delete's tombstone and a snapshot's row are no changes, so
   * they leave the key's position as it is.
   *
   * @param keepsLentValues whether the record has the values that the key's latest change left out.
   *     A snapshot's row with others may be a repeat itself, whatever its time says. Only the
   *     changes before the latest would then bring those values back, so none may be passed over.
   */
  void applied(@Nullable RecordNote next, boolean deletesAgain, boolean keepsLentValues) {
    ChangePosition known = positionOf(latest);
    ChangePosition position = positionOf(next);
    boolean isNoChange =
        position == null
            ? deletesAgain
            : position.isOfSnapshot()
                && keepsLentValues
                && known != null
                && position.micros() >= known.micros();
    latest = next != null && isNoChange ? next.at(known, false) : next;
  }

  private static @Nullable ChangePosition positionOf(@Nullable RecordNote note) {
    return note == null ? null : note.position();
  }
}
