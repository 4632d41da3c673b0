package io.tidemark.coordinator.state;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.plan.access.AuditEvent;
import io.tidemark.plan.catalog.Actor;
import io.tidemark.plan.catalog.Catalog;
import io.tidemark.plan.catalog.Statement;
import io.tidemark.protocol.Command;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class AuditLogTest {
  @Test
  void aFloodPushesOutOnlyItsOwnEvents() {
    List<AuditEvent> kept =
        List.of(event(0, "ann", AuditEvent.DONE), event(1, "cy", AuditEvent.DONE));
    AuditLog log = new AuditLog(kept);
    log.add(
        IntStream.range(0, 2 * AuditLog.MAX_EVENTS)
            .mapToObj(i -> event(i, "ann", "28P01"))
            .toList());
    log.add(
        IntStream.range(0, 2 * AuditLog.MAX_EVENTS)
            .mapToObj(i -> event(i, "bob", AuditEvent.DONE))
            .toList());

    assertThat(log.events())
        .hasSize(AuditLog.MAX_EVENTS)
        .containsAll(kept)
        .contains(event(2 * AuditLog.MAX_EVENTS - 1, "bob", AuditEvent.DONE));
    assertThat(new AuditLog(log.events()).events()).isEqualTo(log.events());
  }

  @Test
  void aUserCannotPushOutHerOwnChangesOfTheLastHour() {
    AuditEvent evidence = event(0, "ann", AuditEvent.DONE);
    AuditLog log = new AuditLog(Collections.nCopies(100, event(-9999, "cy", AuditEvent.DONE)));
    log.add(List.of(evidence));
    int made = 1;
    for (; made < 2 * AuditLog.MAX_EVENTS && hasRoom(log, 1, "ann", 101); made += 101) {
      log.add(Collections.nCopies(101, event(1, "ann", AuditEvent.DONE)));
    }

    assertThat(made).isEqualTo(AuditLog.MAX_EVENTS);
    assertThat(log.events()).hasSize(made + 100).contains(evidence);
    assertThat(new AuditLog(log.events()).events()).isEqualTo(log.events());
    assertThat(hasRoom(log, 1, "cy", 1)).isTrue();
    assertThat(hasRoom(log, 1, "cy", AuditLog.MAX_EVENTS + 1)).isFalse();
    assertThat(hasRoom(log, 3602, "ann", 1)).isTrue();
    log.add(List.of(event(3602, "ann", AuditEvent.DONE)));
    assertThat(log.events()).hasSize(AuditLog.MAX_EVENTS);
  }

  @Test
  void failuresPushOutNoChangeOfTheLastHour() {
    AuditEvent evidence = event(0, "ann", AuditEvent.DONE);
    AuditEvent old = event(-9999, "cy", AuditEvent.DONE);
    AuditLog log = new AuditLog(List.of(old, evidence));
    log.add(Collections.nCopies(AuditLog.MAX_EVENTS - 1, event(1, "ann", AuditEvent.DONE)));
    for (String user : List.of("ann", "", "team", "other")) {
      log.add(Collections.nCopies(AuditLog.MAX_EVENTS - 1, event(2, user, "28P01")));
    }
    assertThat(log.events()).contains(evidence, old).hasSize(2 * AuditLog.MAX_EVENTS);
  }

  @Test
  void anAdministratorIsNeverRefusedAndLosesOnlyItsOwnEvents() {
    AuditEvent kept = event(0, "ann", AuditEvent.DONE);
    AuditLog log = new AuditLog(List.of(kept));
    log.add(Collections.nCopies(4 * AuditLog.MAX_EVENTS, event(1, "tidemark", AuditEvent.DONE)));
    assertThat(hasRoom(log, 1, "tidemark", 1)).isTrue();
    assertThat(log.events()).hasSize(3 * AuditLog.MAX_EVENTS).contains(kept);
  }

  private static boolean hasRoom(AuditLog log, long at, String user, int changes) {
    Actor actor = new Actor(user, 1, null, new Actor.Origin("", TimeUnit.SECONDS.toMicros(at)));
    Statement.Step step = Statement.Steps.around(new Statement.AcceptAllState()).steps().getFirst();
    Statement.Steps steps = new Statement.Steps(0, Collections.nCopies(changes, step), false);
    return log.hasRoom(new Command.Define(steps.by(actor), null), Catalog.EMPTY.roles());
  }

  private static AuditEvent event(long at, String user, String outcome) {
    return new AuditEvent(
        TimeUnit.SECONDS.toMicros(at), user, "127.0.0.1", "DROP TABLE", "t", outcome);
  }
}
