package io.tidemark.dataflow.upsert;

import io.tidemark.dataflow.layout.Flaw;
import io.tidemark.dataflow.layout.RowReader.FailedRow;
import io.tidemark.dataflow.runner.ErrorLog;
import io.tidemark.dataflow.upsert.RepeatedChanges.Verdict;
import io.tidemark.expression.Evaluator;
import io.tidemark.plan.catalog.Placeholders;
import io.tidemark.plan.catalog.Rejections;
import io.tidemark.plan.catalog.Relation;
import io.tidemark.plan.catalog.Upserts;
import io.tidemark.plan.source.ChangePosition;
import io.tidemark.plan.source.LogHoles;
import io.tidemark.plan.source.RecordNote;
import io.tidemark.plan.state.EventNotes;
import io.tidemark.types.Batch;
import io.tidemark.types.BytesVector;
import io.tidemark.types.LongVector;
import io.tidemark.types.SqlException;
import io.tidemark.types.SqlState;
import io.tidemark.types.SqlType;
import io.tidemark.types.Vector;
import io.tidemark.types.text.TextFormat;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Applies one key's records in turn, where some leave values out, were rejected, are repeats, or
 * have {@link MixedIds} or {@link FalseTimes}. A value that is left out is taken from the key's row
 * only if no record in between can have changed it. Otherwise it is unknown, as is all that a
 * rejected record may have changed. The row then has a {@link Flaw}.
 */
final class PartialUpdates {
  /** Stands for the key's stored record where a row of the batch is expected. */
  private static final int STORED = -1;

  private static final String LAST_REJECTED = "the key's last record was rejected";
  private static final String MAY_REPEAT =
      "a change looks older than the key's latest, and may be a repeat, set a value back or come from a restored database: wait until Debezium has caught up, or have it take a snapshot";
  private static final String TIED =
      "the key has a change and a tombstone of one millisecond in two partitions, so their order is not known: send its row or its tombstone again";

  private final Relation.Source source;
  private final Consumer<Batch> rejections;
  private final int width;
  private final List<SqlType> storedTypes;

  /** What the rows hold that are older than each added column. */
  private final List<Vector> earlierValues;

  /**
   * What becomes of a key.
   *
   * @param record one row of what is to be stored, or null if the stored record stays
   * @param note is encoded
   */
  record Outcome(
      Vector @Nullable [] record,
      byte @Nullable [] note,
      @Nullable Flaw flaw,
      boolean isDeleted,
      UnknownColumns doubts) {}

  /** A row of the batch, with the parts of its {@link KeyClaim}. */
  private record Step(int row, long millis, long partition, @Nullable ChangePosition position) {
    KeyClaim claim() {
      return new KeyClaim(partition, millis, position);
    }
  }

  PartialUpdates(Relation source, Consumer<Batch> rejections) {
    this.source = (Relation.Source) source;
    this.rejections = rejections;
    width = source.columns().size();
    storedTypes = Upserts.eventTypes(source).subList(0, width + Upserts.OFFSET);
    earlierValues = source.addedValues().stream().map(Evaluator::valueOf).toList();
  }

  /**
   * Applies some rows of a batch to their key.
   *
   * @param stored by key, the decoded row or else the tombstone
   * @param flaw that of the key's stored row, or of a tombstone that stands for a rejected record
   */
  Outcome apply(
      Batch batch,
      FalseTimes falseTimes,
      List<Integer> rows,
      Vector[] stored,
      int key,
      BytesVector notes,
      @Nullable Flaw flaw,
      BytesVector storedRows,
      BytesVector tombstones) {
    boolean hasRow = !storedRows.isNull(key);
    boolean isStored = hasRow || !tombstones.isNull(key);
    int owner = isStored ? (int) field(stored, Upserts.PARTITION, key) : -1;
    KeyState state =
        new KeyState(
            batch,
            stored,
            key,
            new RepeatedChanges(RecordNote.of(notes, key), isStored),
            new MixedIds(notes, key, owner, hasRow, flaw != null && !flaw.exists()));
    if (isStored) {
      state.owner = owner;
      state.millis = field(stored, Upserts.TIME_MILLIS, key);
    }
    if (hasRow && !tombstones.isNull(key)) {
      state.doubts = new UnknownColumns(tombstones.bytes(key));
      source.primaryKey().forEach(state.doubts.outdated::clear);
    }
    if (flaw != null) {
      state.error = flaw.error();
    }
    inOrder(batch.columns(), rows).forEach(step -> state.take(step, falseTimes));
    return state.outcome();
  }

  private List<Step> inOrder(Vector[] columns, List<Integer> rows) {
    rows.sort(
        Comparator.<Integer>comparingLong(row -> field(columns, Upserts.PARTITION, row))
            .thenComparingLong(row -> field(columns, Upserts.OFFSET, row)));
    List<Step> steps = new ArrayList<>();
    for (int row : rows) {
      long partition = field(columns, Upserts.PARTITION, row);
      long millis = field(columns, Upserts.TIME_MILLIS, row);
      boolean follows = !steps.isEmpty() && steps.getLast().partition == partition;
      RecordNote note = RecordNote.of((BytesVector) columns[width + Upserts.NOTE], row);
      ChangePosition position = note == null ? null : note.position();
      if (follows) {
        millis = Math.max(millis, steps.getLast().millis);
        if (position == null && deletes(columns, row) && deletes(columns, steps.getLast().row)) {
          // Debezium's tombstone belongs to the delete before it.
          position = steps.getLast().position;
        }
      }
      steps.add(new Step(row, millis, partition, position));
    }
    steps.sort(Comparator.comparingLong(Step::millis));
    return steps;
  }

  private boolean deletes(Vector[] columns, int row) {
    return field(columns, Upserts.TOMBSTONE, row) != 0;
  }

  private long field(Vector[] columns, int position, int row) {
    return ((LongVector) columns[width + position]).values[row];
  }

  private final class KeyState {
    private final Batch batch;
    private final Vector[] columns;
    private final Vector[] stored;
    private final int key;
    private final RepeatedChanges repeats;
    private final MixedIds ids;

    /** For each column, the row that has its value. */
    private final int[] givers = new int[width];

    private boolean hasRow;
    private boolean changed;

    /** Whether the last record was rejected, or is in doubt. */
    private boolean mayBeDeleted;

    /** Whether the record at hand leaves the key in a tie that nothing breaks. */
    private boolean isTied;

    /** Why the row was last found to lack something. */
    private @Nullable SqlException error;

    private int lastRow = STORED;
    private long owner = -1;
    private long millis = Long.MIN_VALUE;
    private UnknownColumns doubts = new UnknownColumns();

    KeyState(Batch batch, Vector[] stored, int key, RepeatedChanges repeats, MixedIds ids) {
      this.repeats = repeats;
      this.batch = batch;
      this.stored = stored;
      this.key = key;
      this.ids = ids;
      hasRow = ids.heldExists();
      mayBeDeleted = ids.wasInDoubt();
      columns = batch.columns();
      Arrays.fill(givers, STORED);
    }

    /** Takes a record, and withholds the row if a false time or a tie may have decided on it. */
    void take(Step step, FalseTimes falseTimes) {
      boolean staysInDoubt =
          isWithheldFor(FalseTimes.REASON) && !falseTimes.endsDoubt(step.row, millis);
      boolean isInDoubt =
          step.partition != owner
              && (hasRow || !deletes(columns, step.row))
              && falseTimes.mayMislead(step.row, step.millis, lastRow, millis, !changed);
      isTied = isWithheldFor(TIED) && step.millis <= millis;
      take(step);
      if (staysInDoubt || isInDoubt || isTied) {
        assumeUnknownRow();
        doubts.borrowed.clear();
        mayBeDeleted = true;
        blame(step.row, staysInDoubt || isInDoubt ? FalseTimes.REASON : TIED);
      }
    }

    private boolean isWithheldFor(String reason) {
      return mayBeDeleted && error != null && error.toText().contains(reason);
    }

    /** Returns whether a delete loses to a row of Debezium's only since it has no position. */
    private boolean isTieWithTombstone(KeyClaim next, boolean deletes, KeyClaim held) {
      KeyClaim delete = deletes ? next : held;
      KeyClaim row = deletes ? held : next;
      return deletes == hasRow
          && delete.position() == null
          && row.position() != null
          && row.tiesWith(delete)
          && row.supersedes(delete);
    }

    private void take(Step step) {
      BytesVector bits = (BytesVector) columns[width + Upserts.LEFT_OUT];
      BitSet leftOut = bits.isNull(step.row) ? new BitSet() : BitSet.valueOf(bits.bytes(step.row));
      BitSet given = new BitSet();
      given.set(0, width);
      given.andNot(leftOut);
      RecordNote note = RecordNote.of(notes(), step.row);
      boolean deletes = deletes(columns, step.row);
      boolean isRejected = field(columns, Upserts.UNREAD, step.row) != 0;
      MixedIds.Document document =
          ids.identify(
              new MixedIds.Document(
                  RecordNote.idTypeOf(notes(), step.row),
                  note == null ? 0 : note.keyHash(),
                  (int) step.partition,
                  !deletes));
      KeyClaim held = new KeyClaim(owner, millis, repeats.position());
      isTied |= !ids.isOfAnother(document) && isTieWithTombstone(step.claim(), deletes, held);
      boolean supersedes = step.claim().supersedes(held);
      if (ids.isOfAnother(document)) {
        boolean isWhole = !deletes && !isRejected && leftOut.isEmpty();
        if (!supersedes || !isWhole || judge(step, note, false) != Verdict.APPLY) {
          if (deletes && ids.hideRow() && step.partition == owner && repeats.isRepeat(note)) {
            // The document may have come back since. The replay will show that before it ends.
            withhold(step.row);
          }
          ids.passOver(document);
          changed = true;
          return;
        }
      } else if (!supersedes) {
        lend(step, leftOut);
        return;
      } else {
        Verdict verdict = judge(step, note, deletes);
        if (verdict == Verdict.REFILL) {
          refill(step.row, given, !deletes && !isRejected);
        } else if (verdict == Verdict.DOUBT && (hasRow || !deletes)) {
          withhold(step.row);
        }
        if (verdict != Verdict.APPLY) {
          changed = true;
          return;
        }
      }
      ids.hold(document, hasRow);
      boolean keepsLentValues = keepsLentValues(step.row, given);
      leftOut.stream().filter(column -> !isKnown(column, step.row)).forEach(doubts.outdated::set);
      if (mayHaveMissed(step, note) || repeats.mayHaveMissed(note)) {
        // The key's last record may have been in the hole, so no other partition can stand in.
        doubts.outdated.or(leftOut);
        doubts.borrowed.clear();
      } else {
        // A key that stays in its partition may have been in another one in between.
        leftOut.stream().forEach(column -> doubts.borrowed.putIfAbsent(column, held));
      }
      doubts.borrowed.keySet().removeIf(given::get);
      give(step.row, given);
      // The partition that the key has left may yet bring a row.
      repeats.applied(note, deletes, hasRow || step.partition != owner, keepsLentValues);
      lastRow = step.row;
      owner = step.partition;
      millis = Math.max(millis, step.millis);
      mayBeDeleted = isRejected;
      if (mayBeDeleted) {
        forget(given, step.row);
        return;
      }
      hasRow = !deletes;
      if (!doubts.outdated.isEmpty()) {
        reportIncomplete(step.row);
      }
    }

    private BytesVector notes() {
      return (BytesVector) columns[width + Upserts.NOTE];
    }

    private Verdict judge(Step step, @Nullable RecordNote note, boolean deletes) {
      return repeats.take(note, deletes, mayPrecedeHole(millis, step.row), followsGap(step));
    }

    /** Fails reads of the key. Its values stay, for a replay whose last change leaves some out. */
    private void withhold(int row) {
      if (!hasRow) {
        assumeUnknownRow();
      }
      mayBeDeleted = true;
      blame(row, MAY_REPEAT);
    }

    /** Puts a repeat's values under a withheld row, since the replay's end may leave them out. */
    private void refill(int row, BitSet given, boolean hasValues) {
      withhold(row);
      if (!hasValues || mayPrecedeHole(millis, row)) {
        assumeUnknownRow();
      }
      if (hasValues) {
        give(row, given);
      }
    }

    private void assumeUnknownRow() {
      hasRow = true;
      changed = true;
      doubts.outdated.set(0, width);
      source.primaryKey().forEach(doubts.outdated::clear);
    }

    /** Takes a record that comes after its successor, which may have left its values out. */
    private void lend(Step step, BitSet leftOut) {
      boolean hasValues =
          field(columns, Upserts.UNREAD, step.row) == 0 && !deletes(columns, step.row);
      if (mayBeDeleted && !hasRow && hasValues) {
        // The rejected record was of a key that has a row after all.
        assumeUnknownRow();
      }
      BitSet given = new BitSet();
      BitSet lost = new BitSet();
      doubts.borrowed.replaceAll((column, lender) -> {
        boolean keeps = leftOut.get(column) && !followsGap(step);
        boolean gives = hasValues && !leftOut.get(column);
        if (keeps || !step.claim().supersedes(lender)) {
          return lender;
        } else if (step.position != null && step.claim().isGuessAgainst(lender)) {
          // The lender's position, which is not stored, may have been the later one.
          lost.set(column, !gives || !hasValue(column, columns[column], step.row));
          return lender;
        }
        (gives ? given : lost).set(column);
        return new KeyClaim(step.partition, Math.max(lender.millis(), step.millis), step.position);
      });
      if (!given.isEmpty()) {
        give(step.row, given);
      }
      if (!lost.isEmpty()) {
        forget(lost, step.row);
      }
    }

    private void give(int row, BitSet given) {
      given.stream().forEach(column -> givers[column] = row);
      doubts.outdated.andNot(given);
      changed = true;
    }

    /** Makes some columns unknown because of a record. */
    private void forget(BitSet lost, int row) {
      doubts.outdated.or(lost);
      source.primaryKey().forEach(doubts.outdated::clear);
      changed = true;
      blame(row, mayBeDeleted ? LAST_REJECTED : Placeholders.whyUnknown(firstUnknown()));
    }

    /** Returns whether the row has the value that a record leaves out. */
    private boolean isKnown(int column, int row) {
      return hasRow && !mayPrecedeHole(millis, row) && !mayBeFilledIn(column);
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
          ? mayPrecedeHole(millis, step.row)
          : followsGap(step);
    }

    private boolean followsGap(Step step) {
      return field(columns, Upserts.WHOLE_SINCE_MILLIS, step.row) != Long.MIN_VALUE;
    }

    /** A time that lies after the record's own says nothing about which side of a hole it is on. */
    private boolean mayPrecedeHole(long earlierMillis, int row) {
      long wholeSince = field(columns, Upserts.WHOLE_SINCE_MILLIS, row);
      return wholeSince > LogHoles.Hole.BEFORE_READING
          && (earlierMillis < wholeSince
              || earlierMillis > field(columns, Upserts.TIME_MILLIS, row));
    }

    private void reportIncomplete(int row) {
      blame(row, Placeholders.whyUnknown(firstUnknown()));
      rejections.accept(
          Rejections.row(
              source.name(),
              (int) field(columns, Upserts.PARTITION, row),
              field(columns, Upserts.OFFSET, row),
              Placeholders.whyIncomplete(firstUnknown()),
              FailedRow.shortened(ErrorLog.describe(source.types(), batch, row))));
    }

    private String firstUnknown() {
      return source.columns().get(doubts.outdated.nextSetBit(0)).name();
    }

    private void blame(int row, String reason) {
      String event =
          EventNotes.nameOf(
              source.name(),
              (int) field(columns, Upserts.PARTITION, row),
              field(columns, Upserts.OFFSET, row));
      error =
          new SqlException(
              SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE, EventNotes.add(reason, event));
    }

    /** Returns whether the row has what ADD COLUMN gave it, which may never have been read. */
    private boolean mayBeFilledIn(int column) {
      int added = column - (width - earlierValues.size());
      return added >= 0 && hasValue(column, earlierValues.get(added), 0);
    }

    /**
     * Returns whether all that the last record left out is known, and this one leaves it as it is.
     */
    private boolean keepsLentValues(int row, BitSet given) {
      return doubts.outdated.isEmpty()
          && doubts.borrowed.keySet().stream()
              .filter(given::get)
              .allMatch(column -> hasValue(column, columns[column], row));
    }

    private boolean hasValue(int column, Vector values, int row) {
      SqlType type = storedTypes.get(column);
      return Objects.equals(
          TextFormat.format(type, values, row),
          TextFormat.format(type, vectorOf(column), rowOf(column)));
    }

    private Vector vectorOf(int column) {
      return givers[column] == STORED ? stored[column] : columns[column];
    }

    private int rowOf(int column) {
      return givers[column] == STORED ? key : givers[column];
    }

    Outcome outcome() {
      if (!changed) {
        return new Outcome(null, null, null, isDeleted(), doubts);
      }
      Vector[] record = Batch.vectorsOf(storedTypes);
      for (int column = 0; column < width; column++) {
        if (doubts.outdated.get(column) || (!hasRow && !source.primaryKey().contains(column))) {
          record[column].addNull();
        } else {
          record[column].addFrom(vectorOf(column), rowOf(column));
        }
      }
      ((LongVector) record[width + Upserts.PARTITION]).add(owner);
      ((LongVector) record[width + Upserts.TIME_MILLIS]).add(millis);
      RecordNote note = repeats.noteToStore();
      return new Outcome(
          record,
          note == null ? null : ids.encode(note, hasRow, mayBeDeleted),
          flawOf(record),
          isDeleted(),
          doubts);
    }

    private boolean isDeleted() {
      return !hasRow && !ids.hideRow();
    }

    private @Nullable Flaw flawOf(Vector[] record) {
      boolean mayBeGone = mayBeDeleted || ids.hideRow();
      if (!mayBeGone && (!hasRow || doubts.outdated.isEmpty())) {
        return null;
      }
      int[] keyColumns = source.primaryKey().stream().mapToInt(Integer::intValue).toArray();
      BitSet unknown = (BitSet) doubts.outdated.clone();
      if (mayBeGone) {
        unknown.set(0, width);
        source.primaryKey().forEach(unknown::clear);
      }
      return new Flaw(
          error != null && !ids.hideRow()
              ? error
              : new SqlException(
                  SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
                  ids.hideRow() ? MixedIds.REASON : Placeholders.whyUnknown(firstUnknown())),
          FailedRow.shortened(ErrorLog.describe(storedTypes, new Batch(record, 1), 0, keyColumns)),
          unknown,
          !mayBeGone);
    }
  }
}
