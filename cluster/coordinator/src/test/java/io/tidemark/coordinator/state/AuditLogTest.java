package io.tidemark.coordinator.state;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.plan.access.AuditEvent;
import java.util.List;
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

  private static AuditEvent event(long at, String user, String outcome) {
    return new AuditEvent(at, user, "127.0.0.1", "DROP TABLE", "t", outcome);
  }
}
