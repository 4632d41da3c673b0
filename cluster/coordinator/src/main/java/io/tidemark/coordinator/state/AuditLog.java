package io.tidemark.coordinator.state;

import static java.util.Objects.requireNonNullElse;

import io.tidemark.plan.access.AuditEvent;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * The latest events of {@code tidemark.audit_log}. When it is full, the user with the most events
 * loses the oldest. Failures count apart, so that guesses at a password push out no change.
 */
final class AuditLog {
  static final int MAX_EVENTS = 10_000;

  private record Author(String user, boolean succeeded) {}

  private final SortedMap<Author, Deque<AuditEvent>> byAuthor =
      new TreeMap<>(Comparator.comparing(Author::user).thenComparing(Author::succeeded));

  private int size;

  AuditLog(List<AuditEvent> events) {
    add(events);
  }

  void add(List<AuditEvent> events) {
    for (AuditEvent event : events) {
      Author author =
          new Author(requireNonNullElse(event.user(), ""), event.outcome().equals(AuditEvent.DONE));
      byAuthor.computeIfAbsent(author, _ -> new ArrayDeque<>()).add(event);
      if (++size > MAX_EVENTS) {
        Map.Entry<Author, Deque<AuditEvent>> most =
            Collections.max(
                byAuthor.entrySet(), Comparator.comparingInt(each -> each.getValue().size()));
        most.getValue().remove();
        if (most.getValue().isEmpty()) {
          byAuthor.remove(most.getKey());
        }
        size--;
      }
    }
  }

  /** Returns each author's events in the order in which they were logged. */
  List<AuditEvent> events() {
    return byAuthor.values().stream().flatMap(Deque::stream).toList();
  }
}
