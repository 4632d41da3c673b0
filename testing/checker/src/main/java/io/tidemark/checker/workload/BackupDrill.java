package io.tidemark.checker.workload;

import io.tidemark.checker.history.Call;
import io.tidemark.checker.history.Clock;
import io.tidemark.checker.history.Entry;
import io.tidemark.checker.history.Entry.Read;
import io.tidemark.checker.schema.Query;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/** Keeps a continuous backup during the faults, and reads the cluster that is restored from it. */
public record BackupDrill(String gateway, String url, Consumer<Entry> history) {
  private static final Duration LIMIT = Duration.ofSeconds(60);
  private static final String NEWEST_POINT =
      "SELECT coalesce(max(newest_epoch), 0) FROM tidemark.backups WHERE state = 'running'";

  /** Ends the backup under load, once it has a point from after the faults. */
  public void backUpDuring(Runnable faults) {
    define("CREATE BACKUP check_backup WITH (url = '" + url + "')");
    faults.run();
    try (Session session = new Session(0, gateway, history)) {
      long wanted = session.number("SELECT current_epoch()").orElse(Long.MAX_VALUE);
      if (!Clock.await(LIMIT, () -> hasPointFrom(wanted, session))) {
        history.accept(
            new Entry.Breakdown(Clock.now(), "the backup did not reach epoch " + wanted));
      }
    }
    define("ALTER BACKUP check_backup PAUSE");
  }

  /** Reads all under a pin: as soon as one is granted, and again once all events are in. */
  public void readCopy(long restoredEpoch, Load load) {
    List<Read> reads = new ArrayList<>(readAll(load));
    try (Session session = new Session(0, gateway, _ -> {})) {
      Clock.await(LIMIT, () -> session.readFresh(Query.OFFSETS_OF_VIEW).call().succeeded());
    }
    Clock.sleepMillis(Workload.DRAIN_MILLIS);
    reads.addAll(readAll(load));
    history.accept(new Entry.Restored(restoredEpoch, reads));
  }

  private boolean hasPointFrom(long wanted, Session session) {
    long time = Clock.now();
    long newest = session.number(NEWEST_POINT).orElse(0);
    if (newest > 0) {
      history.accept(new Entry.BackupPoint(time, newest));
    }
    return newest >= wanted;
  }

  private List<Read> readAll(Load load) {
    List<Read> reads = new ArrayList<>();
    try (Session session = new Session(0, gateway, entry -> reads.add((Read) entry))) {
      Clock.await(
          LIMIT,
          () -> {
            reads.clear();
            return !session.read(Query.PIN, 0).call().failedWith("57P03");
          });
      Read pin = reads.getFirst();
      if (pin.call().succeeded()) {
        var _ = Pinner.readAll(session, pin, load.furtherViews());
      }
    }
    return reads;
  }

  private void define(String sql) {
    try (Session session = new Session(0, gateway, history)) {
      Call call = session.call(sql);
      history.accept(new Entry.Define(call, sql));
    }
  }
}
