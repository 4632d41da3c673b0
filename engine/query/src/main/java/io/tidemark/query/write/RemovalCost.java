package io.tidemark.query.write;

import io.tidemark.dataflow.compiler.StoredLayouts;
import io.tidemark.dataflow.layout.RowDecoder;
import io.tidemark.dataflow.layout.StoredLayout;
import io.tidemark.dataflow.pipeline.RowCost;
import io.tidemark.plan.catalog.Relation;
import io.tidemark.query.WriteAdmission;
import io.tidemark.query.WriteTarget;
import io.tidemark.types.Batch;
import io.tidemark.types.BytesVector;
import java.util.BitSet;
import java.util.List;

/**
 * What indexes and views may store to remove the rows of {@link DeletedKeys}. That must be known to
 * fit, since such a deletion cannot be taken back.
 *
 * @param indexedBytes the size of the rows that indexes have
 * @param indexBytes that, once for each index: its keys are whole rows, and so are its tombstones
 * @param viewBytes the size of the values that views read. They may make any number of rows of one.
 */
record RemovalCost(long indexedBytes, long indexBytes, long viewBytes) {
  private static final RemovalCost NONE = new RemovalCost(0, 0, 0);

  /**
   * Tombstones lie in the log and in a segment at once, and the report of free space is not new.
   */
  private static final int FREE_BYTES_PER_INDEX_BYTE = 3;

  /**
   * What the disks can take.
   *
   * @param shortBytes the size of rows or values for which the reserve has room
   */
  record Room(long shortBytes, long freeBytes) {
    static final Room RESERVE = new Room(Upload.PIECE_BYTES, 0);

    /** Another large write may count on the same free space, unless the deletion is alone. */
    static Room of(WriteAdmission admission, boolean isAlone) {
      return admission.isReserveLow()
          ? new Room(ShardWrites.SMALL_UPDATE_BYTES, 0)
          : new Room(RESERVE.shortBytes, isAlone ? admission.freeDiskBytes() : 0);
    }
  }

  static boolean fits(List<DeletedKeys> tables, WriteTarget target, Room room) {
    RemovalCost cost = NONE;
    for (DeletedKeys deleted : tables) {
      cost = cost.plus(deleted, target, room);
    }
    return cost.fits(room);
  }

  private boolean fits(Room room) {
    return viewBytes <= room.shortBytes
        && (indexedBytes <= room.shortBytes
            || indexBytes <= room.freeBytes / FREE_BYTES_PER_INDEX_BYTE);
  }

  /** Adds the rows that are still there, until they are too many. */
  private RemovalCost plus(DeletedKeys deleted, WriteTarget target, Room room) {
    List<Relation> readers = target.catalog().withDependents(deleted.table());
    long indexes =
        readers.stream()
            .filter(reader ->
                reader instanceof Relation.View view
                    && view.isIndex()
                    && view.reads().contains(deleted.table()))
            .count();
    if (readers.size() == 1) {
      return this;
    }
    boolean hasViews = readers.size() > 1 + indexes;
    StoredLayout layout = StoredLayouts.of(TableChange.tableIn(target.catalog(), deleted.table()));
    Entries rows = new Entries(target.shard(), layout.table());
    BitSet read = target.listener().columnsReadByViews(deleted.table());
    RowDecoder decoder = layout.newDecoder(read);
    RowCost made = target.listener().costOf(deleted.table());
    RemovalCost cost = this;
    for (int row = 0; row < deleted.keys().size && cost.fits(room); row++) {
      byte[] key = deleted.keys().bytes(row);
      byte[] value = rows.get(key);
      if (value != null) {
        long bytes = (long) key.length + value.length;
        long viewed =
            hasViews ? Math.min(bytes, made.of(1, bytesOf(read, decoder, key, value))) : 0;
        cost =
            new RemovalCost(
                cost.indexedBytes + (indexes > 0 ? bytes : 0),
                cost.indexBytes + indexes * bytes,
                cost.viewBytes + viewed);
      }
    }
    return cost;
  }

  private static long bytesOf(BitSet columns, RowDecoder decoder, byte[] key, byte[] value) {
    BytesVector keys = new BytesVector();
    BytesVector values = new BytesVector();
    keys.add(key);
    values.add(value);
    Batch row = decoder.decode(keys, values);
    return columns.stream().mapToLong(column -> row.column(column).memoryBytes(0)).sum();
  }
}
