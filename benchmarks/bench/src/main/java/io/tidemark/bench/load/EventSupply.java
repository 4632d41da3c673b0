package io.tidemark.bench.load;

import java.sql.SQLException;

/** Where a run's events come from. */
public interface EventSupply extends AutoCloseable {
  /** Returns how long the oldest unwritten event has been due. Throws if writing has failed. */
  long behindMillis();

  /** Ends the supply, and returns an instant such that the tables will get all events due by it. */
  long finish() throws InterruptedException, SQLException;

  @Override
  void close();
}
