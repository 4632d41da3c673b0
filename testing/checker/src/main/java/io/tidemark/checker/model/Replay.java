package io.tidemark.checker.model;

import io.tidemark.checker.history.Entry.Read;
import io.tidemark.checker.history.History;
import io.tidemark.checker.schema.Lagging;
import io.tidemark.checker.schema.Query;
import io.tidemark.checker.schema.Schema;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.BiPredicate;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * Walks through a history's epochs. Three things fix all answers at an epoch: its offsets, how far
 * each writer has come, and the version of the view that is replaced.
 */
public final class Replay {
  private final NavigableMap<Long, Read> offsets;
  private final NavigableMap<Long, Read> progress;
  private final Map<Long, Long> versions;
  private final Map<Long, Long> swaps;
  private final EventTotals events;
  private final Ledger ledger;

  public Replay(History history) {
    offsets = byEpoch(history, Query.OFFSETS);
    progress = byEpoch(history, Query.WRITERS);
    events = new EventTotals(new KafkaLog(history), history.start().keys());
    ledger = new Ledger(history);
    versions = versionsByEpoch(history, Query.versioned());
    swaps = versionsByEpoch(history, Query.swapped());
  }

  /** Returns the nearest epoch at or before this one whose offsets were seen. */
  public Optional<Long> offsetsKnownBefore(long epoch) {
    return Optional.ofNullable(offsets.floorKey(epoch));
  }

  /** Returns the nearest epoch at or after this one whose offsets were seen. */
  public Optional<Long> offsetsKnownAfter(long epoch) {
    return Optional.ofNullable(offsets.ceilingKey(epoch));
  }

  /** Returns the right answer, if the history fixes it. Epochs must not fall from call to call. */
  public Optional<long[][]> answer(long epoch, Query query, int argument) {
    return rows(epoch, query, argument).map(query::recorded);
  }

  private Optional<List<long[]>> rows(long epoch, Query query, int argument) {
    return switch (query) {
      case KEY -> eventsAt(epoch).map(totals -> totals.key(argument));
      case ALL_KEYS -> eventsAt(epoch).map(EventTotals::keys);
      case GROUPS -> eventsAt(epoch).map(EventTotals::groups);
      case TOP -> eventsAt(epoch).map(EventTotals::top);
      case JOINED -> eventsAt(epoch).flatMap(_ -> ledgerAt(epoch)).map(_ -> joined());
      case ACCOUNTS -> ledgerAt(epoch).map(Ledger::accounts);
      case BRANCHES -> ledgerAt(epoch).map(Ledger::branches);
      case WRITERS, ENTRIES -> ledgerAt(epoch).map(Ledger::writers);
      case WRITER, ENTRIES_OF_WRITER ->
          ledgerAt(epoch)
              .map(at -> at.writers().stream().filter(row -> row[0] == argument).toList());
      case UPSERTS -> eventsAt(epoch).map(totals -> totals.upserts().rows());
      case UPSERT_GROUPS -> eventsAt(epoch).map(totals -> totals.upserts().groups());
      case PRICED -> priced(epoch, versions, EventTotals::keys, (key, _) -> key < Schema.ACCOUNTS);
      case PRICED_BY_INDEX ->
          priced(
              epoch,
              versions,
              EventTotals::keys,
              (key, version) -> (key + version) % Schema.BUCKETS == argument);
      case PRICED_GROUPS -> priced(epoch, versions, EventTotals::groups, (_, _) -> true);
      case CURRENT_GROUPS -> priced(epoch, swaps, EventTotals::groups, (_, _) -> true);
      case CRITICAL, LAGGING -> groupsAndDials(epoch);
      case PAGE_FORWARD,
          PAGE_BACKWARD,
          LABELS_BETWEEN,
          LAST_LABELS,
          LAST_OF_GROUP,
          LEADERS,
          GROUP_LEADERS,
          WINNERS ->
          eventsAt(epoch).map(totals -> Ranked.rows(query, totals));
      case NEW_VIEW -> rows(epoch, Schema.twinOfView(argument), 0);
      case OFFSETS,
          OFFSETS_OF_VIEW,
          COUNTER,
          COUNTERS,
          PIN,
          CLOSED,
          BY_TIME,
          BY_ROWS,
          RESCALED,
          RUNNING,
          PREVIOUS,
          NEIGHBOURS,
          WITH_LATE,
          CLOSING,
          AS_OF_TAG,
          AS_OF_MARKET,
          TWIN,
          BULK,
          BULK_BY_KEYS,
          BULK_BY_INDEX,
          BULK_GROUPS,
          BULK_MARK,
          CURRENT ->
          Optional.empty();
    };
  }

  /** Turns rows of a key, a count and a total into those of the epoch's version. */
  private Optional<List<long[]>> priced(
      long epoch,
      Map<Long, Long> known,
      Function<EventTotals, List<long[]>> rows,
      BiPredicate<Long, Long> wanted) {
    Long version = known.get(epoch);
    if (version == null) {
      return Optional.empty();
    }
    return eventsAt(epoch)
        .map(totals ->
            rows.apply(totals).stream()
                .filter(row -> wanted.test(row[0], version))
                .map(row -> new long[] {version, row[0], row[1], row[2] * version})
                .toList());
  }

  private Optional<List<long[]>> groupsAndDials(long epoch) {
    long[] dials = {Lagging.DIALS_GROUP, 0, 0};
    return eventsAt(epoch)
        .map(totals -> Stream.concat(Stream.of(dials), totals.groups().stream()).toList());
  }

  private List<long[]> joined() {
    return ledger.accounts().stream()
        .map(account -> new long[] {account[0], events.count((int) account[0]), account[1]})
        .filter(row -> row[1] > 0)
        .toList();
  }

  private Optional<EventTotals> eventsAt(long epoch) {
    Read read = offsets.get(epoch);
    return read != null && events.advanceTo(KafkaLog.offsets(read))
        ? Optional.of(events)
        : Optional.empty();
  }

  private Optional<Ledger> ledgerAt(long epoch) {
    Read read = progress.get(epoch);
    return read != null && ledger.advanceTo(read.rows()) ? Optional.of(ledger) : Optional.empty();
  }

  private static Map<Long, Long> versionsByEpoch(History history, Query... queries) {
    Map<Long, Long> versions = new HashMap<>();
    for (Read read : history.answersByEpoch(queries)) {
      if (read.rows().length > 0) {
        versions.putIfAbsent(read.knownEpoch(), read.rows()[0][0]);
      }
    }
    return versions;
  }

  private static NavigableMap<Long, Read> byEpoch(History history, Query query) {
    NavigableMap<Long, Read> reads = new TreeMap<>();
    history.answersByEpoch(query).forEach(read -> reads.putIfAbsent(read.knownEpoch(), read));
    return reads;
  }
}
