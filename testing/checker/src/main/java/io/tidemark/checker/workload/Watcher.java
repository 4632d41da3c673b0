package io.tidemark.checker.workload;

import io.tidemark.checker.history.Clock;
import io.tidemark.checker.history.Entry;
import io.tidemark.checker.schema.Query;
import java.util.List;
import java.util.function.Consumer;

/** Reads the critical view with a staleness limit, and the one that lags without. */
final class Watcher extends Client {
  private final List<Session> sessions = sessions();
  private final List<Session> freshSessions = sessions();

  Watcher(List<String> gateways, Consumer<Entry> history) {
    super(gateways, history);
  }

  @Override
  void step() {
    anyOf(freshSessions).readFresh(Query.CRITICAL);
    anyOf(sessions).read(Query.LAGGING, 0);
    Clock.sleepMillis(50);
  }
}
