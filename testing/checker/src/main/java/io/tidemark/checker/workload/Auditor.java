package io.tidemark.checker.workload;

import io.tidemark.checker.history.Clock;
import io.tidemark.checker.history.Entry;
import io.tidemark.checker.history.Entry.Read;
import io.tidemark.checker.schema.Query;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Stream;

/** Reads all tables in transactions, some of which stay open across a fault. */
final class Auditor extends Client {
  private static final List<Query> SCANS =
      List.of(
          Query.ALL_KEYS,
          Query.GROUPS,
          Query.TOP,
          Query.JOINED,
          Query.ACCOUNTS,
          Query.BRANCHES,
          Query.ENTRIES,
          Query.COUNTERS,
          Query.UPSERTS,
          Query.UPSERT_GROUPS,
          Query.PRICED,
          Query.PRICED_BY_INDEX,
          Query.PRICED_GROUPS);

  private final Session session;
  private final AtomicInteger newestView;

  Auditor(List<String> gateways, Consumer<Entry> history, int gateway, AtomicInteger newestView) {
    super(gateways, history);
    this.newestView = newestView;
    session = session(gateway);
  }

  /**
   * Reads the tables at an epoch that is held, and returns whether all answered. The writers come
   * first, because they and the offsets fix what the rest must be.
   */
  static boolean readAll(Function<Query, Read> reader, long pauseMillis) {
    for (Query query : Stream.concat(Stream.of(Query.WRITERS), SCANS.stream()).toList()) {
      if (!reader.apply(query).call().succeeded()) {
        return false;
      }
      Clock.sleepMillis(pauseMillis);
    }
    return true;
  }

  @Override
  void step() {
    audit(below(6) == 0 ? 500 : 20);
    session.read(anyOf(SCANS), 0);
    Clock.sleepMillis(300);
  }

  void audit(long pauseMillis) {
    Read first = session.begin();
    if (first.call().succeeded()
        && readAll(query -> session.readWithin(first, query, 0), pauseMillis)) {
      session.readWithin(first, Query.NEW_VIEW, newestView.get());
    }
    session.rollBack();
  }
}
