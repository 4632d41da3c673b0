package io.tidemark.query.write;

import io.tidemark.dataflow.graph.ViewGraph;
import io.tidemark.plan.catalog.Relation;
import io.tidemark.query.WriteTarget;
import io.tidemark.query.wire.WireReader;
import io.tidemark.query.wire.WireWriter;
import io.tidemark.storage.TableId;
import io.tidemark.types.RelationId;
import java.util.List;

/**
 * When one table and its keys were last written. Values cannot tell that, since a write may leave a
 * row as it was. It is stored beside the table's rows, so it commits, rolls back, moves and is
 * dropped with them.
 */
final class WriteHistory {
  private static final int PART = ViewGraph.STORED_PART + 1;
  private static final byte[] SUMMARY = {0};

  private final WriteTarget target;
  private final Entries entries;

  // Each is on its own, so that a large load or update does not make the others forget.
  private final KeyLog vacated;
  private final KeyLog rewritten;
  private final KeyLog added;

  private long changedEpoch;

  /** The last build that has closed the table, or 0. */
  private int closingBuild;

  WriteHistory(WriteTarget target, RelationId table) {
    this.target = target;
    entries = entriesOf(target, table);
    vacated = new KeyLog(entries, 1);
    rewritten = new KeyLog(entries, 2);
    added = new KeyLog(entries, 3);
    byte[] summary = entries.get(SUMMARY);
    if (summary != null) {
      WireReader in = new WireReader(summary);
      changedEpoch = in.readLong();
      closingBuild = in.readInt();
      logs().forEach(log -> log.readFrom(in));
    }
  }

  /** Returns what is stored beside a table's rows. Each key starts with a byte for its kind. */
  static Entries entriesOf(WriteTarget target, RelationId table) {
    return new Entries(target.shard(), new TableId(table, PART, false));
  }

  boolean hasChangedSince(long epoch) {
    return changedEpoch > epoch;
  }

  /** Returns whether a row under one of some sorted keys may have left it after an epoch. */
  boolean mayBeVacated(long[] keys, long sinceEpoch) {
    return vacated.mayHave(keys, sinceEpoch);
  }

  /** Returns whether such a row may have been updated or deleted after an epoch. */
  boolean mayBeChanged(long[] keys, long sinceEpoch) {
    return mayBeVacated(keys, sinceEpoch) || rewritten.mayHave(keys, sinceEpoch);
  }

  /** Returns whether one of some sorted keys may have got a new row after an epoch. */
  boolean mayBeAdded(long[] keys, long sinceEpoch) {
    return added.mayHave(keys, sinceEpoch);
  }

  /** Records a write that ends in this epoch. */
  void record(Relation.Table table, WrittenKeys keys) {
    if (!keys.isEmpty()) {
      add(table, keys, true);
      end();
    }
  }

  /** Records a part of a large write. Until {@link #settle}, its own later parts do not meet it. */
  void recordPart(Relation.Table table, WrittenKeys keys) {
    if (!keys.isEmpty()) {
      add(table, keys, false);
      save();
    }
  }

  /**
   * Ends a large write, all of which counts from this epoch, since no earlier one shows any of it.
   * One that was taken back counts too, which can only cause a retry.
   */
  void settle() {
    logs().forEach(log -> log.postdate(target.epoch()));
    end();
  }

  private void end() {
    changedEpoch = target.epoch();
    logs().forEach(log -> log.settle(target.epoch()));
    save();
  }

  /** Makes writes wait until a build has taken effect, or has been given up. */
  void closeFor(RelationId build) {
    closingBuild = build.value();
    save();
  }

  boolean isClosed() {
    return closingBuild != 0 && target.catalog().buildOf(new RelationId(closingBuild)).isPresent();
  }

  private void add(Relation.Table table, WrittenKeys keys, boolean whole) {
    vacated.add(keys.vacated(), target.epoch(), whole);
    rewritten.add(keys.rewritten(), target.epoch(), whole);
    if (!table.primaryKey().isEmpty()) {
      added.add(keys.added(), target.epoch(), whole);
    }
  }

  private List<KeyLog> logs() {
    return List.of(vacated, rewritten, added);
  }

  private void save() {
    WireWriter out = new WireWriter().writeLong(changedEpoch).writeLong(closingBuild);
    logs().forEach(log -> log.writeTo(out));
    entries.put(SUMMARY, out.toBytes());
  }
}
