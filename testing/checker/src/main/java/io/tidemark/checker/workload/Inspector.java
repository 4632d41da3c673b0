package io.tidemark.checker.workload;

import io.tidemark.checker.history.Clock;
import io.tidemark.checker.history.Entry;
import io.tidemark.checker.history.Entry.Read;
import io.tidemark.checker.schema.Query;
import java.util.List;
import java.util.function.Consumer;

/** Reads what an option adds to the load: in lone queries, in a transaction and under a pin. */
final class Inspector extends Client {
  private final Session session;
  private final List<Session> pinnedSessions = sessions();
  private final List<Query> queries;

  Inspector(List<String> gateways, Consumer<Entry> history, int gateway, Query... queries) {
    super(gateways, history);
    this.queries = List.of(queries);
    session = session(gateway);
  }

  @Override
  void step() {
    switch (below(20)) {
      case 0 -> readUnderPin();
      case 1, 2, 3, 4 -> readInTransaction();
      case 5, 6, 7, 8 ->
          history.accept(session.readWithoutEpoch(null, anyOf(queries), 0, below(2) == 0));
      default -> session.read(anyOf(queries), 0);
    }
    Clock.sleepMillis(100);
  }

  private void readInTransaction() {
    Read first = session.begin();
    boolean open = first.call().succeeded();
    for (int next = 0; open && next < queries.size(); next++) {
      open = session.readWithin(first, queries.get(next), 0).call().succeeded();
      Clock.sleepMillis(below(200));
    }
    session.rollBack();
  }

  private void readUnderPin() {
    Read pin = session.read(Query.PIN, 0);
    if (pin.call().succeeded()) {
      Clock.sleepMillis(below(2000));
      Session pinned = anyOf(pinnedSessions);
      pinned.readPinned(pin, Query.OFFSETS, 0);
      queries.forEach(query -> pinned.readPinned(pin, query, 0));
      session.release(pin.epoch());
    }
  }
}
