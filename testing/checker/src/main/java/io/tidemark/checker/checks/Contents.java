package io.tidemark.checker.checks;

import io.tidemark.checker.history.Entry;
import io.tidemark.checker.history.Entry.Mode;
import io.tidemark.checker.history.Entry.Read;
import io.tidemark.checker.history.History;
import io.tidemark.checker.model.Replay;
import io.tidemark.checker.schema.Query;
import io.tidemark.checker.schema.Schema;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/** Compares answers with an independent computation. */
final class Contents {
  private Contents() {}

  /** Each view equals its query over exactly the events before its epoch's offsets. */
  static void exactlyOnce(History history, Finding finding) {
    compare(history, finding, Query.KEY, Query.ALL_KEYS, Query.GROUPS, Query.TOP, Query.JOINED);
    boundPointReads(history, finding, false);
    boundPointReads(history, finding, true);
    for (Read read : history.answers(Query.OFFSETS)) {
      finding.expect(read.rows().length == Schema.LOGS, "a partition has no offset", read);
    }
  }

  /** Tables, and views on them, hold all of each write or none of it, and no refused write. */
  static void atomicWrites(History history, Finding finding) {
    compare(
        history,
        finding,
        Query.ACCOUNTS,
        Query.BRANCHES,
        Query.WRITER,
        Query.WRITERS,
        Query.ENTRIES,
        Query.ENTRIES_OF_WRITER);
    for (Read read : history.answers(Query.ACCOUNTS, Query.BRANCHES)) {
      long money = Arrays.stream(read.rows()).mapToLong(row -> row[row.length - 1]).sum();
      finding.expect(
          money == Schema.ACCOUNTS * Schema.OPENING_BALANCE,
          () -> "the accounts add up to " + money,
          read);
    }
  }

  /** An upsert source holds each key's last record before its epoch's offsets. */
  static void upserts(History history, Finding finding) {
    compare(history, finding, Query.UPSERTS, Query.UPSERT_GROUPS);
  }

  /** An index gives the rows of its relation at the same epoch, in either direction. */
  static void indexes(History history, Finding finding) {
    compare(history, finding, Query.indexed());
  }

  /** A leaderboard has the best rows, also after its own have fallen or gone. */
  static void leaderboards(History history, Finding finding) {
    compare(history, finding, Query.leaderboards());
  }

  /** From the first epoch that shows it, a new view is complete. */
  static void newViews(History history, Finding finding) {
    compare(history, finding, Query.NEW_VIEW);
  }

  static void compare(History history, Finding finding, Query... queries) {
    compare(history, finding, read -> read.mode() != Mode.SUBSCRIBED, queries);
  }

  static void compare(History history, Finding finding, Predicate<Read> wanted, Query... queries) {
    Replay replay = new Replay(history);
    for (Read read : history.answersByEpoch(queries).stream().filter(wanted).toList()) {
      replay
          .answer(read.knownEpoch(), read.query(), read.argument())
          .ifPresent(right ->
              finding.expect(
                  Arrays.deepEquals(right, read.rows()),
                  () -> difference(right, read.rows()),
                  read));
    }
  }

  static String difference(long[][] right, long[][] actual) {
    return "expected " + onlyIn(right, actual) + " but read " + onlyIn(actual, right);
  }

  private static List<String> onlyIn(long[][] these, long[][] others) {
    return Arrays.stream(these)
        .filter(row -> Arrays.stream(others).noneMatch(other -> Arrays.equals(row, other)))
        .limit(4)
        .map(Arrays::toString)
        .toList();
  }

  /**
   * Nobody may have seen the offsets of a point read's epoch, and an empty answer names no epoch. A
   * key's figures only rise, so the epochs around it still bound it.
   */
  private static void boundPointReads(History history, Finding finding, boolean fromAbove) {
    record Bound(long epoch, Read read) {}
    Replay replay = new Replay(history);
    List<Bound> bounds = new ArrayList<>();
    for (Read read : history.answers(Query.KEY)) {
      Optional<Long> epoch;
      if (read.epoch() == Entry.NO_EPOCH) {
        epoch =
            history
                .newestBefore(read.since())
                .filter(_ -> !fromAbove)
                .flatMap(seen -> replay.offsetsKnownBefore(seen.epoch()));
      } else {
        epoch =
            fromAbove
                ? replay.offsetsKnownAfter(read.epoch())
                : replay.offsetsKnownBefore(read.epoch());
      }
      epoch
          .filter(other -> other != read.epoch())
          .ifPresent(other -> bounds.add(new Bound(other, read)));
    }
    bounds.sort(Comparator.comparingLong(Bound::epoch));
    for (Bound bound : bounds) {
      Read read = bound.read();
      replay
          .answer(bound.epoch(), Query.KEY, read.argument())
          .ifPresent(limit ->
              finding.expect(
                  fromAbove ? atMost(read.rows(), limit) : atMost(limit, read.rows()),
                  () -> "epoch " + bound.epoch() + " should hold " + Arrays.deepToString(limit),
                  read));
    }
  }

  private static boolean atMost(long[][] lower, long[][] upper) {
    return lower.length == 0
        || (upper.length == 1
            && IntStream.range(0, lower[0].length).allMatch(i -> lower[0][i] <= upper[0][i]));
  }
}
