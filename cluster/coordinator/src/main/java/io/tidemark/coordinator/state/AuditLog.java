package io.tidemark.coordinator.state;

import static java.util.Objects.requireNonNullElse;

import io.tidemark.plan.access.AuditEvent;
import io.tidemark.plan.catalog.Actor;
import io.tidemark.plan.catalog.Statement;
import io.tidemark.plan.rights.Roles;
import io.tidemark.protocol.Command;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The latest events of {@code tidemark.audit_log}. When it is full, the user with the most events
 * loses the oldest. Failures count apart, so that guesses at a password push out no change. A
 * change stays for an hour beyond that size, so that its author cannot push it out before it has
 * been copied.
 */
final class AuditLog {
  static final int MAX_EVENTS = 10_000;

  /** Only administrators, or several users together, can make so many changes in an hour. */
  private static final int MAX_WITH_RECENT = 3 * MAX_EVENTS;

  private static final long RECENT_MICROS = TimeUnit.HOURS.toMicros(1);

  private record Author(String user, boolean succeeded) {}

  private final SortedMap<Author, Deque<AuditEvent>> byAuthor =
      new TreeMap<>(Comparator.comparing(Author::user).thenComparing(Author::succeeded));

  private int size;

  AuditLog(List<AuditEvent> events) {
    events.forEach(this::put);
  }

  void add(List<AuditEvent> events) {
    for (AuditEvent event : events) {
      put(event);
      while (size > MAX_EVENTS && tryToEvict(event)) {
        size--;
      }
    }
  }

  private void put(AuditEvent event) {
    byAuthor.computeIfAbsent(authorOf(event), _ -> new ArrayDeque<>()).add(event);
    size++;
  }

  private static Author authorOf(AuditEvent event) {
    return new Author(
        requireNonNullElse(event.user(), ""), event.outcome().equals(AuditEvent.DONE));
  }

  private boolean tryToEvict(AuditEvent newest) {
    Deque<AuditEvent> most = longestOf(byAuthor.values());
    if (mustStay(most.getFirst(), newest)) {
      // The others' events must not fill the room that recent changes have beyond the usual size.
      List<Deque<AuditEvent>> others =
          byAuthor.values().stream().filter(each -> !mustStay(each.getFirst(), newest)).toList();
      if (others.stream().mapToInt(Deque::size).sum() > MAX_EVENTS) {
        most = longestOf(others);
      } else if (size <= MAX_WITH_RECENT) {
        return false;
      }
    }
    AuditEvent evicted = most.remove();
    if (most.isEmpty()) {
      byAuthor.remove(authorOf(evicted));
    }
    return true;
  }

  private static Deque<AuditEvent> longestOf(Collection<Deque<AuditEvent>> queues) {
    return Collections.max(queues, Comparator.comparingInt(Deque::size));
  }

  private static boolean mustStay(AuditEvent event, AuditEvent newest) {
    return event.outcome().equals(AuditEvent.DONE) && isRecent(event, newest.atMicros());
  }

  private static boolean isRecent(AuditEvent event, long nowMicros) {
    return nowMicros - event.atMicros() < RECENT_MICROS;
  }

  /** Returns whether some DDL leaves its author within what the log keeps of an hour. */
  boolean hasRoom(Command.Define define, Roles roles) {
    Stream<@Nullable Actor> ofSteps =
        define.ddl() instanceof Statement.Steps several
            ? several.steps().stream()
                .map(step -> step.actor() == null ? several.author() : step.actor())
            : Stream.of(define.author());
    List<Actor> actors = ofSteps.flatMap(Stream::ofNullable).toList();
    if (actors.isEmpty()) {
      return true;
    }
    Actor last = actors.getLast();
    return last.origin() == null
        || last.user().isBuiltIn()
        || last.user().isAdministratorIn(roles)
        || hasRoom(last.name(), actors.size(), last.origin().atMicros());
  }

  private boolean hasRoom(String user, int changes, long nowMicros) {
    Deque<AuditEvent> own = byAuthor.get(new Author(user, true));
    long recent = own == null ? 0 : own.stream().filter(each -> isRecent(each, nowMicros)).count();
    return recent + changes <= MAX_EVENTS;
  }

  /** Returns each author's events in the order in which they were logged. */
  List<AuditEvent> events() {
    return byAuthor.values().stream().flatMap(Deque::stream).toList();
  }
}
