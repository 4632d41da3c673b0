package io.tidemark.query.write;

import static java.util.Objects.requireNonNull;

import io.tidemark.query.wire.WireReader;
import io.tidemark.query.wire.WireWriter;
import io.tidemark.storage.ShardWriter;
import io.tidemark.storage.TableId;
import io.tidemark.types.RelationId;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The staged writes, as the shard of users' tables stores them. They commit and roll back with the
 * rows, so any leader can go on with them. One entry lists them all, and the others are their
 * pieces and steps. Nothing reaches the shard before {@link #save}, so a write that ends in its
 * first epoch stores no steps.
 */
final class StagingArea {
  /** Relation 0 is no relation of any catalog. */
  private static final TableId TABLE = new TableId(new RelationId(0), 1, false);

  private static final Key LIST = new Key(0, Entry.PIECE, 0);

  /** What a staged write has many of. */
  enum Entry {
    PIECE,
    STEP
  }

  private record Key(long write, Entry entry, int index) {
    byte[] encoded() {
      ByteBuffer bytes = ByteBuffer.allocate(Long.BYTES + Integer.BYTES).putLong(write);
      return bytes.putInt(entry == Entry.PIECE ? index : ~index).array();
    }
  }

  private final Entries stored;
  private final List<StagedWrite> writes = new ArrayList<>();
  private final Map<Key, byte[]> unsaved = new LinkedHashMap<>();
  private final byte @Nullable [] storedList;
  private long lastNumber;

  StagingArea(ShardWriter shard) {
    stored = new Entries(shard, TABLE);
    storedList = read(LIST);
    if (storedList != null) {
      WireReader in = new WireReader(storedList);
      lastNumber = in.readLong();
      while (in.hasMore()) {
        writes.add(StagedWrite.readFrom(in));
      }
    }
  }

  /** Returns the writes, the oldest first. The caller may change the list. */
  List<StagedWrite> writes() {
    return writes;
  }

  @Nullable StagedWrite find(long number) {
    return writes.stream().filter(write -> write.number == number).findAny().orElse(null);
  }

  boolean isLocked(RelationId table) {
    return writes.stream()
        .anyMatch(write -> write.holdsLocks() && write.tableIds().contains(table));
  }

  StagedWrite open(long nowMicros) {
    StagedWrite write = new StagedWrite(++lastNumber);
    write.touchedMicros = nowMicros;
    writes.add(write);
    return write;
  }

  byte[] get(StagedWrite write, Entry entry, int index) {
    Key key = new Key(write.number, entry, index);
    byte[] value = unsaved.get(key);
    return value != null ? value : requireNonNull(read(key));
  }

  void put(StagedWrite write, Entry entry, int index, byte[] value) {
    unsaved.put(new Key(write.number, entry, index), value);
  }

  /** Deletes an entry, and returns whether it may have been stored. */
  boolean delete(StagedWrite write, Entry entry, int index) {
    Key key = new Key(write.number, entry, index);
    if (unsaved.remove(key) != null) {
      return false;
    }
    stored.put(key.encoded(), null);
    return true;
  }

  void save() {
    unsaved.forEach((key, value) -> stored.put(key.encoded(), value));
    unsaved.clear();
    if (lastNumber > 0) {
      WireWriter out = new WireWriter().writeLong(lastNumber);
      writes.forEach(write -> write.writeTo(out));
      if (!Arrays.equals(out.toBytes(), storedList)) {
        stored.put(LIST.encoded(), out.toBytes());
      }
    }
  }

  private byte @Nullable [] read(Key key) {
    return stored.get(key.encoded());
  }
}
