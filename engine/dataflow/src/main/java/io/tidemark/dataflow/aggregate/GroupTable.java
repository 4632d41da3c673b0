package io.tidemark.dataflow.aggregate;

import io.tidemark.dataflow.accumulator.PackedStates;
import io.tidemark.dataflow.bytes.KeyTable;
import io.tidemark.dataflow.bytes.Scratch;
import io.tidemark.storage.ShardWriter;
import io.tidemark.storage.TableId;
import io.tidemark.storage.ValueEditor;
import io.tidemark.types.Batch;
import io.tidemark.types.BytesVector;
import io.tidemark.types.SqlException;
import io.tidemark.types.codec.KeyCodec;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Groups in memory, found by their keys. It belongs to one thread. */
public final class GroupTable {
  private static final int NO_GROUP = -1;

  private final Groups groups;
  private final boolean retractable;
  private final KeyCodec keyCodec;
  private final boolean keyless;
  private final KeyTable table = new KeyTable();
  private final BytesVector rowKeys = new BytesVector();
  private final BytesVector states = new BytesVector();
  private int[] rowGroups = {};
  private boolean combining = true;

  /** The rows that were added wholly in place, less those that were not. */
  private int fitBalance;

  public GroupTable(AggregateSpec spec) {
    this(spec, new Groups(spec));
  }

  GroupTable(AggregateSpec spec, Groups groups) {
    this.groups = groups;
    retractable = spec.retractable();
    keyCodec = KeyCodec.of(spec.keyTypes());
    keyless = spec.keyTypes().isEmpty();
  }

  public int size() {
    return table.size();
  }

  /** Returns each group's key. */
  public BytesVector keys() {
    return table.keys();
  }

  /** Returns each group's state, valid until the next call. */
  public BytesVector states() {
    groups.write(states);
    return states;
  }

  public void clear() {
    table.clear();
    groups.clear();
    fitBalance = 0;
  }

  /** Says whether rows look for their group. Otherwise each becomes a group of its own. */
  public void setCombining(boolean enabled) {
    combining = enabled;
  }

  /** Adds rows that have the feed's columns. */
  public void add(Batch rows, AggregateInput feed) {
    groups.add(rows, groupsOf(rows), feed);
  }

  /** Adds rows whose keys are encoded already. */
  public void add(BytesVector keys, Batch rows, AggregateInput feed) {
    groups.add(rows, groupsOf(keys), feed);
  }

  /** Returns which stored states can be added to in place, or null if none can. */
  public ValueEditor.@Nullable Format packedFormat() {
    PackedStates packed = groups.packed();
    return packed == null ? null : packed.format();
  }

  /**
   * Adds rows to their stored groups, before any failed row or state is added here. What does not
   * fit one accumulator's field goes to that accumulator here, so nothing has to be taken back.
   */
  public void addInPlace(ValueEditor stored, BytesVector keys, Batch rows, AggregateInput feed) {
    PackedStates packed = groups.packed();
    if (packed == null || (rows.weights() != null && !retractable)) {
      add(keys, rows, feed);
      return;
    }

    long[] cells = stored.open(keys);
    fitBalance += keys.size;
    rowGroups = Scratch.atLeast(rowGroups, keys.size);
    Arrays.fill(rowGroups, 0, keys.size, NO_GROUP);
    // A failed group must hear of a sound row even if no accumulator does.
    for (int row = nextWithoutCell(cells, 0, keys.size);
        row < keys.size;
        row = nextWithoutCell(cells, row + 1, keys.size)) {
      giveGroup(keys, row);
    }
    groups.growTo(table.size());
    groups.add(
        rows,
        rowGroups,
        feed,
        (state, selected, argument) -> {
          packed.addInPlace(state, cells, selected, argument);
          int known = table.size();
          for (int i = 0; i < selected.size(); i++) {
            giveGroup(keys, selected.row(i));
          }
          if (table.size() > known) {
            groups.growTo(table.size());
          }
        });
  }

  private static int nextWithoutCell(long[] cells, int from, int to) {
    int row = from;
    while (row < to && cells[row] != ValueEditor.NO_CELL) {
      row++;
    }
    return row;
  }

  private void giveGroup(BytesVector keys, int row) {
    if (rowGroups[row] == NO_GROUP) {
      rowGroups[row] = numberOf(keys, row);
      fitBalance -= 2;
    }
  }

  /** Returns whether most rows that were to be added in place have needed a group here. */
  public boolean mostRowsMisfit() {
    return fitBalance < 0;
  }

  /** Returns a key's place in {@link #keys}. A new key is appended there, without a state. */
  public int numberOf(BytesVector keys, int row) {
    return table.intern(keys.data, keys.starts[row], keys.lengths[row]);
  }

  /** Makes the groups of these keys fail for as long as the rows are not retracted. */
  public void addFailed(Batch keys, List<SqlException> errors) {
    groups.addFailed(keys, groupsOf(keys), errors);
  }

  /** Adds groups that another table handed over, and returns their numbers until the next call. */
  public int[] merge(BytesVector keys, BytesVector partialStates) {
    groups.merge(partialStates, groupsOf(keys));
    return rowGroups;
  }

  /** Makes sure of the one group that an aggregate without keys always has. */
  public void addEmptyKey() {
    table.intern(rowKeys.data, 0, 0);
    groups.growTo(table.size());
  }

  /**
   * Folds the groups, which are one epoch's changes, into those that a shard stores.
   *
   * @param firstSidePart the number of the first of the aggregate's side tables
   * @param packs whether to pack all groups that fit, for later rows to be added in place
   * @param before is filled with each group's old state, or NULL
   * @return each group's new state, or NULL if it is gone. The caller stores them.
   */
  public BytesVector foldInto(
      ShardWriter state, TableId stored, int firstSidePart, boolean packs, BytesVector before) {
    before.clear();
    state.get(stored, keys(), before);
    rowGroups = Scratch.atLeast(rowGroups, size());
    for (int group = 0; group < size(); group++) {
      rowGroups[group] = group;
    }
    groups.mergeStored(before, rowGroups);
    groups.spill(keys(), state, stored.relation(), firstSidePart);
    groups.writeStored(states, before, packs);
    groups.eraseEmpty(states);
    return states;
  }

  private int[] groupsOf(Batch rows) {
    if (keyless && combining && rows.size() > 0) {
      addEmptyKey();
      rowGroups = Scratch.atLeast(rowGroups, rows.size());
      Arrays.fill(rowGroups, 0, rows.size(), 0);
      return rowGroups;
    }
    rowKeys.clear();
    keyCodec.encode(rows, rowKeys);
    return groupsOf(rowKeys);
  }

  private int[] groupsOf(BytesVector keys) {
    rowGroups = Scratch.atLeast(rowGroups, keys.size);
    if (combining) {
      table.intern(keys, rowGroups);
    } else {
      table.append(keys, rowGroups);
    }
    groups.growTo(table.size());
    return rowGroups;
  }
}
