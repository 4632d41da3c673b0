package io.tidemark.dataflow.upsert;

import io.tidemark.dataflow.bytes.RowFormat;
import io.tidemark.dataflow.layout.Flaw;
import io.tidemark.dataflow.layout.RowReader.FailedRow;
import io.tidemark.dataflow.layout.StoredNotes;
import io.tidemark.dataflow.runner.ErrorLog;
import io.tidemark.dataflow.upsert.RepeatedChanges.Verdict;
import io.tidemark.plan.catalog.Placeholders;
import io.tidemark.plan.catalog.Rejections;
import io.tidemark.plan.catalog.Relation;
import io.tidemark.plan.catalog.Upserts;
import io.tidemark.plan.source.ChangePosition;
import io.tidemark.plan.source.LogHoles;
import io.tidemark.plan.source.RecordNote;
import io.tidemark.types.Batch;
import io.tidemark.types.BytesVector;
import io.tidemark.types.LongVector;
import io.tidemark.types.Vector;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Applies one key's records in turn, where some leave values out, were rejected, are repeats, have
 * {@link MixedIds} or lie in several partitions. A value that is left out is taken from the key's
 * row only if no record in between can have changed it. Otherwise it is unknown, as is all that a
 * rejected record may have changed. The {@link DoubtedRow} then has a {@link Flaw}.
 */
final class PartialUpdates {
  private static final String LAST_REJECTED = "the key's last record was rejected";
  private static final String MAY_REPEAT =
      "a change looks older than the key's latest, and may be a repeat, set a value back or come from a restored database: wait until Debezium has caught up, or have it take a snapshot";
  private static final String TIED =
      "the key has different records of one millisecond in two partitions, so their order is not known: send its row or its tombstone again, with a later time";

  private final Relation.Source source;
  private final DoubtedRow.Shape shape;
  private final RowFormat format;
  private final Consumer<Batch> rejections;

  /**
   * What becomes of a key.
   *
   * @param record what is to be stored, or null if the stored record stays
   */
  record Outcome(byte @Nullable [] record, boolean isDeleted, UnknownColumns doubts) {}

  /** A row of the batch, with the parts of its {@link KeyClaim}. */
  private record Step(int row, long millis, int partition, @Nullable ChangePosition position) {
    KeyClaim claim() {
      return new KeyClaim(partition, millis, position);
    }
  }

  PartialUpdates(Relation.Source source, RowFormat format, Consumer<Batch> rejections) {
    this.source = source;
    this.format = format;
    this.rejections = rejections;
    shape = new DoubtedRow.Shape(source);
  }

  /** Applies some rows of a batch to their key. */
  Outcome apply(UpsertEvents events, List<Integer> rows, StoredUpserts stored, int key) {
    KeyState state = new KeyState(events, stored, key);
    inOrder(events, rows).forEach(state::take);
    return state.outcome();
  }

  /** Returns a key's stored row as one that may have been deleted. */
  byte[] withheld(StoredUpserts stored, int key, String reason) {
    KeyState state = new KeyState(UpsertEvents.NONE, stored, key);
    state.held.mayBeDeleted = true;
    state.held.blame(reason);
    return state.encode();
  }

  private static List<Step> inOrder(UpsertEvents events, List<Integer> rows) {
    rows.sort(Comparator.comparingInt(events::partition).thenComparingLong(events::offset));
    List<Step> steps = new ArrayList<>();
    for (int row : rows) {
      int partition = events.partition(row);
      long millis = events.millis(row);
      RecordNote note = events.note(row);
      ChangePosition position = note == null ? null : note.position();
      if (!steps.isEmpty() && steps.getLast().partition == partition) {
        millis = Math.max(millis, steps.getLast().millis);
        if (position == null && events.deletes(row) && events.deletes(steps.getLast().row)) {
          // Debezium's tombstone belongs to the delete before it.
          position = steps.getLast().position;
        }
      }
      steps.add(new Step(row, millis, partition, position));
    }
    steps.sort(Comparator.comparingLong(Step::millis));
    return steps;
  }

  private final class KeyState {
    private final UpsertEvents events;
    private final RepeatedChanges repeats;
    private final MixedIds ids;
    private final DoubtedRow held;
    private final UnknownColumns doubts;
    private int owner = KeyClaim.NO_SINGLE_PARTITION;
    private long millis = Long.MIN_VALUE;

    /** See {@link StoredUpserts#isTied}. */
    private boolean isTied;

    KeyState(UpsertEvents events, StoredUpserts stored, int key) {
      this.events = events;
      if (stored.has(key)) {
        owner = stored.partition(key);
        millis = stored.millis(key);
        isTied = stored.isTied(key);
      }
      Flaw flaw = stored.flaw(key);
      repeats = new RepeatedChanges(RecordNote.of(stored.notes, key), stored.has(key));
      ids =
          new MixedIds(
              stored.notes, key, owner, stored.hasRow(key), flaw != null && !flaw.exists());
      held = new DoubtedRow(shape, events, stored, key, flaw);
      held.exists = ids.heldExists();
      held.mayBeDeleted = ids.wasInDoubt();
      doubts = held.doubts;
    }

    /** Takes a record, and withholds the row if the record ties with one that differs. */
    void take(Step step) {
      RecordNote note = events.note(step.row);
      MixedIds.Document document =
          ids.identify(
              new MixedIds.Document(
                  events.idType(step.row),
                  note == null ? 0 : note.keyHash(),
                  step.partition,
                  !events.deletes(step.row)));
      KeyClaim rival =
          isTied
              ? new KeyClaim(KeyClaim.NO_SINGLE_PARTITION, millis, null)
              : new KeyClaim(owner, millis, repeats.position());
      KeyClaim claim =
          step.partition == owner
              ? new KeyClaim(owner, Math.max(millis, step.millis), step.position)
              : step.claim();
      boolean ties = !ids.isOfAnother(document) && claim.tiesWith(rival);
      boolean differs = ties && !held.isLeftAsItIsBy(step.row);
      if (applies(step, note, document, claim.isOlderThan(rival))) {
        apply(step, note, document, rival);
      }
      isTied |= ties;
      if (differs) {
        held.assumeUnknown();
        doubts.borrowed.clear();
        held.mayBeDeleted = true;
        held.blame(step.row, TIED);
      }
    }

    /** Returns whether a record replaces the row. If not, it takes what else the record tells. */
    private boolean applies(
        Step step, @Nullable RecordNote note, MixedIds.Document document, boolean isOlder) {
      boolean deletes = events.deletes(step.row);
      boolean hasValues = !deletes && !events.isRejected(step.row);
      if (ids.isOfAnother(document)) {
        if (!isOlder
            && hasValues
            && !events.leavesValuesOut(step.row)
            && judge(step, note) == Verdict.APPLY) {
          return true;
        } else if (deletes && ids.hideRow() && step.partition == owner && repeats.isRepeat(note)) {
          // The document may have come back since. The replay will show that before it ends.
          withhold(step.row);
        }
        ids.passOver(document);
        held.changed = true;
        return false;
      } else if (isOlder) {
        lend(step, hasValues);
        return false;
      }
      Verdict verdict = judge(step, note);
      if (verdict == Verdict.REFILL) {
        refill(step.row, hasValues);
      } else if (verdict == Verdict.DOUBT && (held.exists || !deletes)) {
        withhold(step.row);
      }
      held.changed = true;
      return verdict == Verdict.APPLY;
    }

    private void apply(
        Step step, @Nullable RecordNote note, MixedIds.Document document, KeyClaim former) {
      boolean deletes = events.deletes(step.row);
      if (repeats.leavesAnotherRow(
          note, deletes, held.exists || held.mayBeDeleted, step.millis > millis)) {
        moveTo(step);
        held.assumeUnknown();
        doubts.borrowed.clear();
        held.mayBeDeleted = true;
        held.blame(step.row, SharedKeys.REASON);
        return;
      }
      BitSet leftOut = events.leftOut(step.row);
      BitSet given = held.givenBy(step.row);
      ids.hold(document, held.exists);
      boolean keepsLentValues = held.keepsLentValues(step.row, given);
      leftOut.stream().filter(column -> !isKnown(column, step.row)).forEach(doubts.outdated::set);
      if (mayHaveMissed(step, note) || repeats.mayHaveMissed(note)) {
        // The key's last record may have been in the hole, so no other partition can stand in.
        doubts.outdated.or(leftOut);
        doubts.borrowed.clear();
      } else {
        // A key that stays in its partition may have been in another one in between.
        leftOut.stream().forEach(column -> doubts.borrowed.putIfAbsent(column, former));
      }
      doubts.borrowed.keySet().removeIf(given::get);
      held.give(step.row, given);
      // The partition that the key has left may yet bring a row.
      repeats.applied(note, deletes, held.exists || step.partition != owner, keepsLentValues);
      moveTo(step);
      held.mayBeDeleted = events.isRejected(step.row);
      if (held.mayBeDeleted) {
        forget(given, step.row);
        return;
      }
      held.exists = !deletes;
      if (!doubts.outdated.isEmpty()) {
        reportIncomplete(step.row);
      }
    }

    private void moveTo(Step step) {
      owner = step.partition;
      isTied &= step.millis <= millis;
      millis = Math.max(millis, step.millis);
    }

    private Verdict judge(Step step, @Nullable RecordNote note) {
      return repeats.take(
          note, events.deletes(step.row), mayPrecedeHole(step.row), followsGap(step));
    }

    /** Fails reads of the key. Its values stay, for a replay whose last change leaves some out. */
    private void withhold(int row) {
      if (!held.exists) {
        held.assumeUnknown();
      }
      held.mayBeDeleted = true;
      held.blame(row, MAY_REPEAT);
    }

    /** Puts a repeat's values under a withheld row, since the replay's end may leave them out. */
    private void refill(int row, boolean hasValues) {
      withhold(row);
      if (!hasValues || mayPrecedeHole(row)) {
        held.assumeUnknown();
      }
      if (hasValues) {
        held.give(row, held.givenBy(row));
      }
    }

    /** Takes a record that comes after its successor, which may have left its values out. */
    private void lend(Step step, boolean hasValues) {
      if (held.mayBeDeleted && !held.exists && hasValues) {
        // The rejected record was of a key that has a row after all.
        held.assumeUnknown();
      }
      BitSet leftOut = events.leftOut(step.row);
      BitSet given = new BitSet();
      BitSet lost = new BitSet();
      doubts.borrowed.replaceAll((column, lender) -> {
        boolean keeps = leftOut.get(column) && !followsGap(step);
        boolean gives = hasValues && !leftOut.get(column);
        if (keeps || step.claim().isOlderThan(lender)) {
          return lender;
        } else if (step.claim().tiesWith(lender)) {
          lost.set(column, !gives || !held.hasValueOf(step.row, column));
          return new KeyClaim(KeyClaim.NO_SINGLE_PARTITION, step.millis, null);
        }
        (gives ? given : lost).set(column);
        return new KeyClaim(step.partition, Math.max(lender.millis(), step.millis), step.position);
      });
      if (!given.isEmpty()) {
        held.give(step.row, given);
      }
      if (!lost.isEmpty()) {
        forget(lost, step.row);
      }
    }

    private void forget(BitSet lost, int row) {
      held.forget(lost);
      held.blame(
          row, held.mayBeDeleted ? LAST_REJECTED : Placeholders.whyUnknown(held.firstUnknown()));
    }

    /** Returns whether the row has the value that a record leaves out. */
    private boolean isKnown(int column, int row) {
      return held.exists && !mayPrecedeHole(row) && !held.mayBeFilledIn(column);
    }

    /**
     * Returns whether a record of the key may be gone between the last one and a step. Compaction
     * takes a record's predecessors with it, but only those of its partition and its key's bytes.
     */
    private boolean mayHaveMissed(Step step, @Nullable RecordNote note) {
      RecordNote last = repeats.latest();
      // A release before 0.4.0 kept no note of the key's bytes.
      boolean mayBeRespelled = note != null && (last == null || last.keyHash() != note.keyHash());
      return (step.partition == owner && !mayBeRespelled)
          ? mayPrecedeHole(step.row)
          : followsGap(step);
    }

    private boolean followsGap(Step step) {
      return events.wholeSinceMillis(step.row) != Long.MIN_VALUE;
    }

    /**
     * Returns whether the key's last record may lie before a hole that a row follows. A time that
     * lies after the row's own says nothing about which side of the hole it is on.
     */
    private boolean mayPrecedeHole(int row) {
      long wholeSince = events.wholeSinceMillis(row);
      return wholeSince > LogHoles.Hole.BEFORE_READING
          && (millis < wholeSince || millis > events.millis(row));
    }

    private void reportIncomplete(int row) {
      held.blame(row, Placeholders.whyUnknown(held.firstUnknown()));
      rejections.accept(
          Rejections.row(
              source.name(),
              events.partition(row),
              events.offset(row),
              Placeholders.whyIncomplete(held.firstUnknown()),
              FailedRow.shortened(ErrorLog.describe(source.types(), events.batch, row))));
    }

    Outcome outcome() {
      return new Outcome(held.changed ? encode() : null, !held.exists && !ids.hideRow(), doubts);
    }

    private byte[] encode() {
      Vector[] record = held.toRecord();
      int width = source.columns().size();
      ((LongVector) record[width + Upserts.PARTITION])
          .add(StoredUpserts.encodePartition(owner, isTied));
      ((LongVector) record[width + Upserts.TIME_MILLIS]).add(millis);
      BytesVector encoded = format.encodeRests(record, null, 1);
      RecordNote note = repeats.noteToStore();
      if (note != null) {
        BytesVector notes = new BytesVector();
        notes.add(ids.encode(note, held.exists, held.mayBeDeleted));
        BytesVector joined = new BytesVector();
        StoredNotes.addJoined(joined, encoded, 0, notes, 0);
        encoded = joined;
      }
      Flaw flaw = held.flawOf(record, ids.hideRow());
      return (flaw == null ? encoded : flaw.appendedTo(encoded)).bytes(0);
    }
  }
}
