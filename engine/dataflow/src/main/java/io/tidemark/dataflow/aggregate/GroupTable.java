package io.tidemark.dataflow.aggregate;

import io.tidemark.dataflow.bytes.KeyTable;
import io.tidemark.dataflow.bytes.Scratch;
import io.tidemark.storage.ShardWriter;
import io.tidemark.storage.TableId;
import io.tidemark.types.Batch;
import io.tidemark.types.BytesVector;
import io.tidemark.types.SqlException;
import io.tidemark.types.codec.KeyCodec;
import java.util.Arrays;
import java.util.List;

/** Groups in memory, found by their keys. It belongs to one thread. */
public final class GroupTable {
  private final Groups groups;
  private final KeyCodec keyCodec;
  private final boolean keyless;
  private final KeyTable table = new KeyTable();
  private final BytesVector rowKeys = new BytesVector();
  private final BytesVector states = new BytesVector();
  private int[] rowGroups = {};
  private boolean combining = true;

  public GroupTable(AggregateSpec spec) {
    this(spec, new Groups(spec));
  }

  GroupTable(AggregateSpec spec, Groups groups) {
    this.groups = groups;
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

  /** Makes the groups of these keys fail for as long as the rows are not retracted. */
  public void addFailed(Batch keys, List<SqlException> errors) {
    groups.addFailed(keys, groupsOf(keys), errors);
  }

  /** Adds groups that another table handed over. */
  public void merge(BytesVector keys, BytesVector partialStates) {
    groups.merge(partialStates, groupsOf(keys));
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
   * @param before is filled with each group's old state, or NULL
   * @return each group's new state, or NULL if it is gone. The caller stores them.
   */
  public BytesVector foldInto(
      ShardWriter state, TableId stored, int firstSidePart, BytesVector before) {
    before.clear();
    state.get(stored, keys(), before);
    rowGroups = Scratch.atLeast(rowGroups, size());
    Arrays.setAll(rowGroups, group -> group);
    groups.mergeStored(before, rowGroups);
    groups.spill(keys(), state, stored.relation(), firstSidePart);
    BytesVector after = states();
    groups.eraseEmpty(after);
    return after;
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
