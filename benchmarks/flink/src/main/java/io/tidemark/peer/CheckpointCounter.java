package io.tidemark.peer;

import ch.qos.logback.classic.spi.ILoggingEvent;
import ch.qos.logback.core.AppenderBase;
import java.util.concurrent.atomic.AtomicLong;

/** Counts completed checkpoints from Flink's log, since a job's client cannot ask for them. */
public final class CheckpointCounter extends AppenderBase<ILoggingEvent> {
  private static final AtomicLong COMPLETED = new AtomicLong();

  static long completed() {
    return COMPLETED.get();
  }

  @Override
  protected void append(ILoggingEvent event) {
    if (event.getMessage().startsWith("Completed checkpoint")) {
      COMPLETED.incrementAndGet();
    }
  }
}
