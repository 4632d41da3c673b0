package io.tidemark.consensus.log;

import java.util.List;

/** A whole log: a snapshot and the entries after it, of which the last may be uncommitted. */
public record History(Snapshot snapshot, List<Entry> entries) {
  public static final History EMPTY = new History(Snapshot.NONE, List.of());

  public Position end() {
    return entries.isEmpty() ? snapshot.position() : entries.getLast().position();
  }
}
