package io.tidemark.checker.workload;

import io.tidemark.checker.history.Clock;
import io.tidemark.checker.history.Entry;
import io.tidemark.checker.schema.Query;
import io.tidemark.checker.schema.Schema;
import java.util.List;
import java.util.function.Consumer;

/** Stays on one gateway and asks small questions all the time, so that every outage is timed. */
final class Prober extends Client {
  private final Session session;
  private final Session fresh;
  private final int keys;
  private int steps;

  Prober(List<String> gateways, Consumer<Entry> history, int gateway, int keys) {
    super(gateways, history);
    this.keys = keys;
    session = session(gateway);
    fresh = session(gateway);
  }

  @Override
  void wake() {
    fresh.readFresh(Query.OFFSETS_OF_VIEW);
  }

  @Override
  void step() {
    session.read(Query.OFFSETS, 0);
    session.read(Query.KEY, below(Schema.ACCOUNTS));
    session.read(Query.KEY, below(keys));
    session.read(Query.COUNTER, below(Schema.COUNTERS));
    if (steps % 4 == 0) {
      // Often enough to meet the epoch of each switch.
      session.read(Query.PRICED_BY_INDEX, below(Schema.BUCKETS));
      session.read(Query.PRICED_GROUPS, 0);
    }
    if (steps++ % 8 == 0) {
      fresh.readFresh(Query.OFFSETS_OF_VIEW);
    }
    Clock.sleepMillis(25);
  }
}
