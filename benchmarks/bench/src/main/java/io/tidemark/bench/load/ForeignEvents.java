package io.tidemark.bench.load;

import io.tidemark.connectors.marketplace.Schedule;

/** Events that another run supplies. */
public record ForeignEvents(Schedule schedule) implements EventSupply {
  /** Events that have not been shown by the end of a run would count as never shown. */
  private static final long LAST_EVENTS_MILLIS = 4000;

  @Override
  public long behindMillis() {
    return 0;
  }

  @Override
  public long finish() throws InterruptedException {
    Thread.sleep(LAST_EVENTS_MILLIS);
    return schedule.startMillis() - 1;
  }

  @Override
  public void close() {}
}
