package io.tidemark.dataflow.upsert;

import io.tidemark.dataflow.bytes.RowFormat;
import io.tidemark.dataflow.layout.Flaw;
import io.tidemark.dataflow.layout.StoredNotes;
import io.tidemark.plan.catalog.Upserts;
import io.tidemark.plan.source.RecordNote;
import io.tidemark.types.BytesVector;
import io.tidemark.types.LongVector;
import io.tidemark.types.Vector;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * What an upsert source has stored for some keys. Behind a row lie its record's partition, the
 * key's greatest time, a {@link RecordNote} and perhaps a {@link Flaw}. A deleted key has the same
 * in a table of tombstones. For a key with a row, that table holds its {@link UnknownColumns}, if
 * any.
 */
final class StoredUpserts {
  /** By key, the encoded row or else the tombstone. */
  final BytesVector records = new BytesVector();

  final BytesVector notes = new BytesVector();
  final Vector[] columns;

  private final BytesVector rows;
  private final BytesVector tombstones;
  private final int[] ends;
  private final long[] partitions;
  private final long[] millis;

  StoredUpserts(
      RowFormat format, int width, BytesVector keys, BytesVector rows, BytesVector tombstones) {
    this.rows = rows;
    this.tombstones = tombstones;
    for (int key = 0; key < keys.size; key++) {
      records.addFrom(rows.isNull(key) ? tombstones : rows, key);
    }
    columns = format.decodeToEnds(keys, records, null, keys.size);
    ends = IntStream.range(0, keys.size).map(format::endOf).toArray();
    for (int key = 0; key < keys.size; key++) {
      StoredNotes.addNote(notes, records, key, ends[key]);
    }
    partitions = ((LongVector) columns[width + Upserts.PARTITION]).values;
    millis = ((LongVector) columns[width + Upserts.TIME_MILLIS]).values;
  }

  /** Returns what is stored for a partition: its complement if the key {@link #isTied}. */
  static int encodePartition(int partition, boolean isTied) {
    return isTied ? ~partition : partition;
  }

  static int decodePartition(long stored) {
    return (int) (stored < 0 ? ~stored : stored);
  }

  int size() {
    return records.size;
  }

  /** Returns whether the key has had a record. */
  boolean has(int key) {
    return !records.isNull(key);
  }

  boolean hasRow(int key) {
    return !rows.isNull(key);
  }

  int partition(int key) {
    return decodePartition(partitions[key]);
  }

  long millis(int key) {
    return millis[key];
  }

  /** Returns whether another partition has the key's greatest time too, in no known order. */
  boolean isTied(int key) {
    return has(key) && partitions[key] < 0;
  }

  /** Returns that of the key's row, or of a tombstone that stands for a rejected record. */
  @Nullable Flaw flaw(int key) {
    return Flaw.after(records, key, ends[key]);
  }

  UnknownColumns unknownColumns(int key) {
    return hasRow(key) && !tombstones.isNull(key)
        ? new UnknownColumns(tombstones.bytes(key))
        : new UnknownColumns();
  }

  /** Returns whether any next record can simply take the place of what the key has. */
  boolean isPlain(int key) {
    return !isTied(key) && (tombstones.isNull(key) || (!hasRow(key) && flaw(key) == null));
  }
}
