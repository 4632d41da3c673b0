package io.tidemark.consensus.log;

import java.util.List;
import java.util.function.UnaryOperator;

/** A whole log: a snapshot and the entries after it, of which the last may be uncommitted. */
public record LogContents(LogSnapshot snapshot, List<Entry> entries) {
  public static final LogContents EMPTY = new LogContents(LogSnapshot.NONE, List.of());

  public Position end() {
    return entries.isEmpty() ? snapshot.position() : entries.getLast().position();
  }

  /** Returns what the entries hold for the state machine. */
  public List<byte[]> records() {
    return entries.stream()
        .map(Entry::operation)
        .filter(Operation.Apply.class::isInstance)
        .map(operation -> ((Operation.Apply) operation).record())
        .toList();
  }

  /** Returns the log with its snapshot and its records in another form that means the same. */
  public LogContents map(UnaryOperator<byte[]> form) {
    return new LogContents(
        snapshot.state().length == 0
            ? snapshot
            : new LogSnapshot(snapshot.position(), form.apply(snapshot.state())),
        entries.stream()
            .map(entry ->
                entry.operation() instanceof Operation.Apply(byte[] record)
                    ? new Entry(entry.position(), new Operation.Apply(form.apply(record)))
                    : entry)
            .toList());
  }
}
