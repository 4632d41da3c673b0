package io.tidemark.dataflow.upsert;

import io.tidemark.plan.catalog.Upserts;
import io.tidemark.plan.source.IdType;
import io.tidemark.plan.source.RecordNote;
import io.tidemark.types.Batch;
import io.tidemark.types.BytesVector;
import io.tidemark.types.LongVector;
import io.tidemark.types.Vector;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/** A batch of the events that {@link Upserts} describes, in any order. */
final class UpsertEvents {
  static final UpsertEvents NONE = new UpsertEvents(new Batch(new Vector[0], 0), 0, new int[0]);

  final Batch batch;
  private final int width;
  private final int[] keys;

  /**
   * Takes events that begin with so many columns of their source.
   *
   * @param keys by row, the number of its key among the {@link StoredUpserts}
   */
  UpsertEvents(Batch batch, int width, int[] keys) {
    this.batch = batch;
    this.width = width;
    this.keys = keys;
  }

  int size() {
    return batch.size();
  }

  int key(int row) {
    return keys[row];
  }

  int partition(int row) {
    return (int) numbers(Upserts.PARTITION)[row];
  }

  long offset(int row) {
    return numbers(Upserts.OFFSET)[row];
  }

  long millis(int row) {
    return numbers(Upserts.TIME_MILLIS)[row];
  }

  void setMillis(int row, long millis) {
    numbers(Upserts.TIME_MILLIS)[row] = millis;
  }

  long wholeSinceMillis(int row) {
    return numbers(Upserts.WHOLE_SINCE_MILLIS)[row];
  }

  boolean deletes(int row) {
    return numbers(Upserts.TOMBSTONE)[row] != 0;
  }

  boolean isRejected(int row) {
    return numbers(Upserts.UNREAD)[row] != 0;
  }

  boolean leavesValuesOut(int row) {
    return !batch.column(width + Upserts.LEFT_OUT).isNull(row);
  }

  BitSet leftOut(int row) {
    return leavesValuesOut(row)
        ? BitSet.valueOf(((BytesVector) batch.column(width + Upserts.LEFT_OUT)).bytes(row))
        : new BitSet();
  }

  BytesVector notes() {
    return (BytesVector) batch.column(width + Upserts.NOTE);
  }

  @Nullable RecordNote note(int row) {
    return RecordNote.of(notes(), row);
  }

  IdType idType(int row) {
    return RecordNote.idTypeOf(notes(), row);
  }

  private long[] numbers(int position) {
    return ((LongVector) batch.column(width + position)).values;
  }
}
