package io.tidemark.storage.shard;

import io.tidemark.storage.TableId;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * A shard's tables by their ids. An epoch asks for each about once, when none is in the processor's
 * cache, so the ids lie in one array. It is guarded as its {@link Tables} are.
 */
final class TableMap {
  private static final int LEAST_SLOTS = 8;
  private static final long MIXER = 0x9e3779b97f4a7c15L;

  private final List<Table> oldestFirst = new ArrayList<>();
  private long[] codes = new long[LEAST_SLOTS];
  private @Nullable Table[] slots = new Table[LEAST_SLOTS];

  /** Made when it is asked for, perhaps by several readers at once. */
  private @Nullable List<Table> copy;

  @Nullable Table get(TableId id) {
    return slots[slotOf(id)];
  }

  int size() {
    return oldestFirst.size();
  }

  /** Returns the tables as they are now, the oldest first. */
  List<Table> all() {
    List<Table> all = copy;
    if (all == null) {
      all = List.copyOf(oldestFirst);
      copy = all;
    }
    return all;
  }

  /** Adds a table whose id no other has. */
  void add(Table table) {
    oldestFirst.add(table);
    copy = null;
    if (2 * size() > slots.length) {
      enterAll(2 * slots.length);
    } else {
      enter(table);
    }
  }

  void removeAll(List<Table> tables) {
    oldestFirst.removeAll(Set.copyOf(tables));
    copy = null;
    enterAll(slots.length);
  }

  private void enterAll(int slotCount) {
    codes = new long[slotCount];
    slots = new Table[slotCount];
    oldestFirst.forEach(this::enter);
  }

  private void enter(Table table) {
    int slot = slotOf(table.id);
    codes[slot] = codeOf(table.id);
    slots[slot] = table;
  }

  /** Returns the table's slot, or else a free one. */
  private int slotOf(TableId id) {
    long code = codeOf(id);
    int mask = slots.length - 1;
    for (int slot = (int) ((code * MIXER) >>> 40) & mask; ; slot = (slot + 1) & mask) {
      Table table = slots[slot];
      if (table == null || (codes[slot] == code && table.isOrdered == id.ordered())) {
        return slot;
      }
    }
  }

  private static long codeOf(TableId id) {
    return (long) id.part() << Integer.SIZE | Integer.toUnsignedLong(id.relation().value());
  }
}
