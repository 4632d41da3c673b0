package io.tidemark.storage.shard;

import static java.util.Objects.requireNonNull;

import io.tidemark.storage.table.Row;
import io.tidemark.storage.table.RowMap;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Frees what no readable epoch sees. Its caller holds the monitor of the tables. */
final class GarbageCollector {
  private final Tables tables;
  private final EpochChain chain;

  GarbageCollector(Tables tables, EpochChain chain) {
    this.tables = tables;
    this.chain = chain;
  }

  /** Moves the horizon and releases pins, and tells whether any epoch became unreadable. */
  boolean collect(Horizon target) {
    if (target.epoch() < chain.horizon().number()) {
      return false;
    }
    List<EpochState> pins = chain.pins();
    List<EpochState> passed = chain.between(chain.horizon().number(), target.epoch());
    EpochState newestPin = null;
    boolean released = false;
    for (EpochState pin : pins) {
      newestPin = keepOrDiscard(pin, target, newestPin);
      released |= pin.gone;
    }
    for (EpochState epoch : passed) {
      newestPin = keepOrDiscard(chain.horizon(), target, newestPin);
      if (newestPin != null || epoch.deletes) {
        for (UndoRun run : epoch.runs) {
          retire(run, newestPin);
        }
      }
      epoch.runs = List.of();
      chain.moveHorizon(epoch);
    }
    if (!passed.isEmpty()) {
      tables.excludingReaders(() -> tables.undo.trim(chain.horizon().mark));
    }
    if (released) {
      dropUnseenHistories();
    }
    return released || !passed.isEmpty();
  }

  /** Replaces each map that is mostly waste with a replica. Readers pause only for the swap. */
  boolean repack() {
    List<EpochState> pins = chain.unarchivedPins();
    boolean shrunk = false;
    for (Table table : tables.all()) {
      if (table.rows.isSparse()) {
        tables.keepRows(table, _ -> true);
      }
      PinnedVersions history = table.history;
      if (history != null && history.isStale(pins)) {
        PinnedVersions kept = new PinnedVersions(tables.memory, table.id);
        history.copyTo(kept, pins);
        tables.replaceHistory(table, kept);
        shrunk = true;
      }
    }
    return shrunk;
  }

  private @Nullable EpochState keepOrDiscard(
      EpochState epoch, Horizon target, @Nullable EpochState newestPin) {
    if (target.keeps(epoch)) {
      epoch.pinned = true;
      return epoch.archive == null ? epoch : newestPin;
    }
    chain.discard(epoch);
    return newestPin;
  }

  /** Saves what pins see of a run, and removes the tombstones that it left. */
  private void retire(UndoRun run, @Nullable EpochState newestPin) {
    Table table = run.table;
    if (table.dropped) {
      return;
    }
    if (newestPin != null) {
      // What the segments hold need not be kept, but the tombstones that hide it must be.
      long[] seen =
          tables.undo.versionsIn(run, tables.diskMark, newestPin.mark, tables.isSpilled());
      keepForPins(table, seen, newestPin);
    }
    RowMap rows = table.rows;
    tables.edit(
        rows,
        run.deletions(),
        (slot, key, position) -> {
          if (slot >= 0
              && Row.version(rows.row(slot)) == position
              && !tables.keepsTombstone(table, key, position)) {
            rows.remove(slot, key);
          }
        });
  }

  private void keepForPins(Table table, long[] positions, EpochState newestPin) {
    if (positions.length == 0) {
      return;
    }
    if (table.history == null) {
      tables.replaceHistory(table, new PinnedVersions(tables.memory, table.id));
    }
    PinnedVersions history = requireNonNull(table.history);
    tables.edit(
        history.rows,
        positions,
        (slot, key, position) ->
            history.addReplica(slot, key, tables.undo.entry(position), position, newestPin));
  }

  void dropUnseenHistories() {
    List<EpochState> pins = chain.unarchivedPins();
    for (Table table : tables.all()) {
      if (table.history != null && !table.history.isSeenBy(pins)) {
        tables.replaceHistory(table, null);
      }
    }
  }
}
