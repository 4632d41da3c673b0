package io.tidemark.consensus.log;

import io.tidemark.types.InvariantViolation;
import java.util.ArrayList;
import java.util.List;

/** A log that can change, in memory. */
public final class MemoryLog {
  private final List<Entry> entries;
  private LogSnapshot snapshot;
  private boolean ending;

  public MemoryLog(LogContents history) {
    snapshot = history.snapshot();
    entries = new ArrayList<>(history.entries());
    ending = endsEra(entries);
  }

  public LogContents history() {
    return new LogContents(snapshot, List.copyOf(entries));
  }

  public Position end() {
    return entries.isEmpty() ? snapshot.position() : entries.getLast().position();
  }

  /** Returns the position of the snapshot or of an entry after it. */
  public Position positionAt(long index) {
    return index == snapshot.position().index()
        ? snapshot.position()
        : entries.get(offsetOf(index)).position();
  }

  /** Returns whether an entry, committed or not, ends the era. */
  public boolean isEnding() {
    return ending;
  }

  List<Entry> entriesFrom(long index) {
    return List.copyOf(entries.subList(offsetOf(index), entries.size()));
  }

  /** Drops the entries from the index on, and adds these. */
  void replaceFrom(long index, List<Entry> replacements) {
    entries.subList(offsetOf(index), entries.size()).clear();
    for (Entry entry : replacements) {
      if (entry.position().index() != end().index() + 1) {
        throw new InvariantViolation(entry.position() + " cannot follow " + end());
      }
      entries.add(entry);
    }
    ending = endsEra(ending ? entries : replacements);
  }

  /**
   * Keeps the entries after the snapshot only if they continue the history that it was taken of.
   */
  void setSnapshot(LogSnapshot newer) {
    long index = newer.position().index();
    boolean continued = index <= end().index() && positionAt(index).equals(newer.position());
    entries.subList(0, continued ? offsetOf(index + 1) : entries.size()).clear();
    snapshot = newer;
    ending = ending && endsEra(entries);
  }

  private static boolean endsEra(List<Entry> entries) {
    return entries.stream().anyMatch(entry -> entry.operation() instanceof Operation.EndEra);
  }

  private int offsetOf(long index) {
    return Math.clamp(index - snapshot.position().index() - 1, 0, entries.size());
  }
}
