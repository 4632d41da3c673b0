package io.tidemark.checker.workload;

import io.tidemark.checker.history.Clock;
import io.tidemark.checker.history.Entry;
import io.tidemark.checker.history.Entry.Read;
import io.tidemark.checker.schema.Query;
import io.tidemark.checker.schema.Schema;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Asks the same few questions again and again, as applications do: without {@code current_epoch()},
 * which would keep a gateway from using a result in a later epoch, and half of them as plain text.
 */
final class Dashboard extends Client {
  private static final List<Query> QUERIES =
      List.of(
          Query.KEY,
          Query.GROUPS,
          Query.TOP,
          Query.JOINED,
          Query.ACCOUNTS,
          Query.BRANCHES,
          Query.WRITER,
          Query.ENTRIES_OF_WRITER,
          Query.COUNTER,
          Query.COUNTERS,
          Query.UPSERT_GROUPS,
          Query.PRICED,
          Query.PRICED_BY_INDEX,
          Query.PRICED_GROUPS);
  private static final int QUERIES_PER_STEP = 3;

  private final Session session;

  Dashboard(List<String> gateways, Consumer<Entry> history, int gateway) {
    super(gateways, history);
    session = sessionWithPlainText(gateway);
  }

  @Override
  void step() {
    if (below(16) == 0) {
      readOlderEpoch();
    } else {
      readLatestEpoch();
    }
    Clock.sleepMillis(50);
  }

  /** Epochs only rise, so what is read between two reads of one epoch is of that epoch too. */
  private void readLatestEpoch() {
    Read before = session.read(Query.OFFSETS, 0);
    List<Read> reads = Stream.generate(() -> readAny(null)).limit(QUERIES_PER_STEP).toList();
    Read after = session.read(Query.WRITERS, 0);
    long epoch = before.epoch() == after.epoch() ? before.epoch() : Entry.NO_EPOCH;
    reads.forEach(read -> history.accept(read.call().succeeded() ? read.at(epoch) : read));
  }

  /** Meanwhile others leave newer results on the gateway. */
  private void readOlderEpoch() {
    Read first = session.begin();
    boolean open =
        first.call().succeeded() && session.readWithin(first, Query.WRITERS, 0).call().succeeded();
    for (int left = QUERIES_PER_STEP; open && left > 0; left--) {
      Clock.sleepMillis(100);
      Read read = readAny(first);
      history.accept(read);
      open = read.call().succeeded();
    }
    session.rollBack();
  }

  private Read readAny(@Nullable Read first) {
    Query query = anyOf(QUERIES);
    int argument = query.hasParameter() ? below(Schema.COUNTERS) : 0;
    return session.readWithoutEpoch(first, query, argument, below(2) == 0);
  }
}
