package io.tidemark.checker.checks;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.checker.history.Call;
import io.tidemark.checker.history.Clock;
import io.tidemark.checker.history.Entry;
import io.tidemark.checker.history.Entry.Mode;
import io.tidemark.checker.history.Entry.Read;
import io.tidemark.checker.history.History;
import io.tidemark.checker.schema.Events;
import io.tidemark.checker.schema.Query;
import io.tidemark.checker.schema.Schema;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** Writes a history by hand. Each request takes a millisecond, and follows the one before. */
final class Story {
  static final int KEYS = 64;
  static final long SERIAL = 8;
  static final int KEY = Events.key(SERIAL, KEYS);
  static final long AMOUNT = Events.amount(SERIAL);

  private final List<Entry> entries = new ArrayList<>(List.of(new Entry.Start(0, 1, KEYS)));
  private long now = 20 * Clock.SECOND;

  long now() {
    return now;
  }

  void passSeconds(int seconds) {
    now += seconds * Clock.SECOND;
  }

  void add(Entry entry) {
    entries.add(entry);
  }

  Call call(String code) {
    now += 2000;
    return new Call(0, now - 1500, now - 500, code, "");
  }

  Read read(Query query, int argument, long epoch, long[]... rows) {
    Call call = call("");
    Read read =
        new Read(
            call,
            query,
            argument,
            Mode.LATEST,
            call.start(),
            Entry.NO_EPOCH,
            rows.length == 0 ? Entry.NO_EPOCH : epoch,
            rows);
    add(read);
    return read;
  }

  void readHeld(Read holder, Mode mode, String code, Query query, long epoch, long[]... rows) {
    add(new Read(call(code), query, 0, mode, holder.call().start(), holder.epoch(), epoch, rows));
  }

  /** Adds a stream's commit, or its end with an error, that came after this wait. */
  void streamed(int seconds, String code, Query query, long epoch, long[]... rows) {
    long start = now;
    passSeconds(seconds);
    Call call = new Call(0, start, call(code).end(), code, "");
    add(new Read(call, query, 0, Mode.SUBSCRIBED, 1, Entry.NO_EPOCH, epoch, rows));
  }

  Read offsets(long epoch, long next) {
    return offsets(epoch, 0, next);
  }

  /** Reads offsets of which only one log's has moved. */
  Read offsets(long epoch, int moved, long next) {
    long[][] rows = new long[Schema.LOGS][];
    Arrays.setAll(rows, log -> row(log, log == moved ? next : 0));
    return read(Query.OFFSETS, 0, epoch, rows);
  }

  History history() {
    return new History(entries);
  }

  /** These stories end without the last reads that the recovery check asks for. */
  List<String> broken() {
    return Verdict.of(history()).broken().stream()
        .filter(promise -> !promise.equals("Recovery"))
        .toList();
  }

  /** Checks that all promises were kept so far, and that the last step breaks just this one. */
  void breaks(String promise, Runnable lastStep) {
    assertThat(broken()).isEmpty();
    lastStep.run();
    assertThat(broken()).containsExactly(promise);
  }

  /** Starts a fault of five seconds. */
  void fault(String name, Integer... gateways) {
    add(
        new Entry.Fault(
            name, List.of(gateways), now, now + 4 * Clock.SECOND, now + 5 * Clock.SECOND, ""));
  }

  void ingestOneEvent() {
    add(new Entry.Ingest(now, 0, 0, SERIAL, 1));
  }

  static long[] row(long... values) {
    return values;
  }
}
