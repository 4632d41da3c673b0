package io.tidemark.dataflow.upsert;

import io.tidemark.dataflow.layout.Flaw;
import io.tidemark.dataflow.layout.RowReader.FailedRow;
import io.tidemark.dataflow.runner.ErrorLog;
import io.tidemark.expression.Evaluator;
import io.tidemark.plan.catalog.Placeholders;
import io.tidemark.plan.catalog.Relation;
import io.tidemark.plan.catalog.Upserts;
import io.tidemark.plan.state.EventNotes;
import io.tidemark.types.Batch;
import io.tidemark.types.SqlException;
import io.tidemark.types.SqlState;
import io.tidemark.types.SqlType;
import io.tidemark.types.Vector;
import io.tidemark.types.text.TextFormat;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The row of one upsert key while {@link PartialUpdates} works on it: which record gives each
 * value, which values are unknown, and why.
 */
final class DoubtedRow {
  /** Stands for the key's stored record where a row of the batch is expected. */
  private static final int STORED = -1;

  /**
   * What all rows of a source share.
   *
   * @param earlierValues what the rows hold that are older than each added column
   */
  record Shape(Relation.Source source, List<SqlType> storedTypes, List<Vector> earlierValues) {
    Shape(Relation.Source source) {
      this(
          source,
          Upserts.eventTypes(source).subList(0, source.columns().size() + Upserts.OFFSET),
          source.addedValues().stream().map(Evaluator::valueOf).toList());
    }
  }

  final UnknownColumns doubts;
  boolean exists;

  /** Whether the last record was rejected, or is in doubt. */
  boolean mayBeDeleted;

  /** Whether the stored record is out of date. */
  boolean changed;

  private final Shape shape;
  private final Relation.Source source;
  private final int width;
  private final UpsertEvents events;
  private final StoredUpserts stored;
  private final int key;

  /** For each column, the row of the batch that has its value. */
  private final int[] givers;

  /** Why it was last found to lack something. */
  private @Nullable SqlException error;

  DoubtedRow(Shape shape, UpsertEvents events, StoredUpserts stored, int key, @Nullable Flaw flaw) {
    this.shape = shape;
    this.events = events;
    this.stored = stored;
    this.key = key;
    source = shape.source;
    width = source.columns().size();
    givers = new int[width];
    Arrays.fill(givers, STORED);
    doubts = stored.unknownColumns(key);
    source.primaryKey().forEach(doubts.outdated::clear);
    error = flaw == null ? null : flaw.error();
  }

  /** Returns the columns for which a record has values. */
  BitSet givenBy(int row) {
    BitSet given = events.leftOut(row);
    given.flip(0, width);
    return given;
  }

  void give(int row, BitSet given) {
    given.stream().forEach(column -> givers[column] = row);
    doubts.outdated.andNot(given);
    changed = true;
  }

  /** Makes some columns unknown. */
  void forget(BitSet lost) {
    doubts.outdated.or(lost);
    source.primaryKey().forEach(doubts.outdated::clear);
    changed = true;
  }

  /** Makes it a row of which only the key is known. */
  void assumeUnknown() {
    exists = true;
    BitSet all = new BitSet();
    all.set(0, width);
    forget(all);
  }

  /** Notes the record that reads of unknown values are to name. */
  void blame(int row, String reason) {
    String event = EventNotes.nameOf(source.name(), events.partition(row), events.offset(row));
    blame(EventNotes.add(reason, event));
  }

  void blame(String reason) {
    error = new SqlException(SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE, reason);
  }

  String firstUnknown() {
    return source.columns().get(doubts.outdated.nextSetBit(0)).name();
  }

  /** Returns whether a record surely leaves the key as it is, with this row or with none. */
  boolean isLeftAsItIsBy(int row) {
    if (mayBeDeleted || events.isRejected(row) || events.deletes(row) == exists) {
      return false;
    }
    return !exists
        || (doubts.outdated.isEmpty()
            && !events.leavesValuesOut(row)
            && givenBy(row).stream().allMatch(column -> hasValueOf(row, column)));
  }

  /** Returns whether all that the last record left out is known, and this one has the same. */
  boolean keepsLentValues(int row, BitSet given) {
    return doubts.outdated.isEmpty()
        && doubts.borrowed.keySet().stream()
            .filter(given::get)
            .allMatch(column -> hasValueOf(row, column));
  }

  /** Returns whether it has what ADD COLUMN gave it, which may never have been read. */
  boolean mayBeFilledIn(int column) {
    int added = column - (width - shape.earlierValues.size());
    return added >= 0 && hasValue(column, shape.earlierValues.get(added), 0);
  }

  boolean hasValueOf(int row, int column) {
    return hasValue(column, events.batch.column(column), row);
  }

  private boolean hasValue(int column, Vector values, int row) {
    SqlType type = shape.storedTypes.get(column);
    return Objects.equals(
        TextFormat.format(type, values, row),
        TextFormat.format(type, vectorOf(column), rowOf(column)));
  }

  private Vector vectorOf(int column) {
    return givers[column] == STORED ? stored.columns[column] : events.batch.column(column);
  }

  private int rowOf(int column) {
    return givers[column] == STORED ? key : givers[column];
  }

  /** Returns the vectors of a stored record, of which the source's own columns are filled. */
  Vector[] toRecord() {
    Vector[] record = Batch.vectorsOf(shape.storedTypes);
    for (int column = 0; column < width; column++) {
      if (doubts.outdated.get(column) || (!exists && !source.primaryKey().contains(column))) {
        record[column].addNull();
      } else {
        record[column].addFrom(vectorOf(column), rowOf(column));
      }
    }
    return record;
  }

  /** Returns what is wrong with its record, given whether {@link MixedIds} hide it. */
  @Nullable Flaw flawOf(Vector[] record, boolean isHidden) {
    boolean mayBeGone = mayBeDeleted || isHidden;
    if (!mayBeGone && (!exists || doubts.outdated.isEmpty())) {
      return null;
    }
    int[] keyColumns = source.primaryKey().stream().mapToInt(Integer::intValue).toArray();
    BitSet unknown = (BitSet) doubts.outdated.clone();
    if (mayBeGone) {
      unknown.set(0, width);
      source.primaryKey().forEach(unknown::clear);
    }
    return new Flaw(
        error != null && !isHidden
            ? error
            : new SqlException(
                SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
                isHidden ? MixedIds.REASON : Placeholders.whyUnknown(firstUnknown())),
        FailedRow.shortened(
            ErrorLog.describe(shape.storedTypes, new Batch(record, 1), 0, keyColumns)),
        unknown,
        !mayBeGone);
  }
}
