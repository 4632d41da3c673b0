package io.tidemark.router;

import io.tidemark.plan.access.AuditEvent;
import io.tidemark.protocol.Command;
import io.tidemark.runtime.Loop;
import io.tidemark.types.SqlState;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/**
 * Sends what a gateway has refused to the audit log. One batch is under way at a time, and a flood
 * is only counted, so that no client can keep the coordinators busy. Thread-safe.
 */
final class Refusals {
  private static final int MAX_WAITING = 100;
  private static final Duration PAUSE = Duration.ofMillis(200);

  private final CoordinatorCommands commands;
  private final Loop loop;
  private final List<AuditEvent> waiting = new ArrayList<>();
  private long leftOut;
  private boolean isSending;

  Refusals(CoordinatorCommands commands, Loop loop) {
    this.commands = commands;
    this.loop = loop;
  }

  synchronized void add(AuditEvent event) {
    if (waiting.size() < MAX_WAITING) {
      waiting.add(event);
    } else {
      leftOut++;
    }
    if (!isSending) {
      send();
    }
  }

  private synchronized void send() {
    isSending = !waiting.isEmpty();
    if (!isSending) {
      return;
    }
    if (leftOut > 0) {
      waiting.add(
          new AuditEvent(
              waiting.getLast().atMicros(),
              null,
              "",
              "REFUSALS",
              leftOut + " more",
              SqlState.INSUFFICIENT_RESOURCES.code()));
    }
    Command batch = new Command.Audit(List.copyOf(waiting));
    waiting.clear();
    leftOut = 0;
    var _ =
        commands
            .run(batch, Long.class, Outcomes.UNKNOWN)
            .whenComplete((_, _) -> loop.execute(() -> loop.schedule(PAUSE, this::send)));
  }
}
