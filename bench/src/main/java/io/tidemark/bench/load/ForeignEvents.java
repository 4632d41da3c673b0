package io.tidemark.bench.load;

import io.tidemark.connectors.marketplace.Schedule;

/** Events that another run supplies, and whose end it waits for. */
public record ForeignEvents(Schedule schedule) implements EventSupply {
  @Override
  public long behindMillis() {
    return 0;
  }

  @Override
  public long finish() {
    return schedule.startMillis() - 1;
  }

  @Override
  public void close() {}
}
