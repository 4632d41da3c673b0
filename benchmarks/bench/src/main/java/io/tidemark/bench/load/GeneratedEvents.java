package io.tidemark.bench.load;

import io.tidemark.bench.wire.Gateway;
import io.tidemark.connectors.marketplace.Schedule;
import java.sql.SQLException;

/** The events of sources that use the built-in generator. A backlog is left unread at the end. */
public record GeneratedEvents(Gateway gateway, Schedule schedule) implements EventSupply {
  @Override
  public long behindMillis() {
    return 0;
  }

  @Override
  public long finish() throws SQLException {
    Scripts.alterSources(gateway, "PAUSE");
    return schedule.startMillis() - 1;
  }

  @Override
  public void close() {}
}
