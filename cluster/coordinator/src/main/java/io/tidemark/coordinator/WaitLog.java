package io.tidemark.coordinator;

import io.tidemark.runtime.Clock;
import io.tidemark.types.NodeId;
import java.time.Duration;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Logs what a coordinator waits for, once that lasts. It belongs to the coordinator's loop. */
final class WaitLog {
  private static final Logger LOG = LoggerFactory.getLogger(WaitLog.class);

  /** Shorter waits are part of any start. */
  private static final long LOGGED_WAIT_NANOS = Duration.ofSeconds(3).toNanos();

  private final NodeId self;
  private final Clock clock;
  private String logged = "";
  private long sinceNanos;

  WaitLog(NodeId self, Clock clock) {
    this.self = self;
    this.clock = clock;
    sinceNanos = clock.nanos();
  }

  /** Takes the present obstacle, or an empty string. */
  void note(String obstacle) {
    if (obstacle.isEmpty()) {
      sinceNanos = clock.nanos();
      logged = obstacle;
    } else if (clock.nanos() - sinceNanos > LOGGED_WAIT_NANOS && !obstacle.equals(logged)) {
      LOG.warn("{} waits for {}", self, obstacle);
      logged = obstacle;
    }
  }
}
