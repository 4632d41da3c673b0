package io.tidemark.checker.workload;

import io.tidemark.checker.history.Call;
import io.tidemark.checker.history.Clock;
import io.tidemark.checker.history.Entry;
import io.tidemark.checker.history.Entry.Mode;
import io.tidemark.checker.history.Entry.Read;
import io.tidemark.checker.schema.Query;
import io.tidemark.checker.schema.Schema;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Follows one query after another, on any gateway, and records its copy at each commit as a read.
 * Half of the queries are followed through several streams, each resuming from the last pin.
 */
final class Subscriber extends Client {
  static final List<Query> QUERIES =
      List.of(
          Query.ALL_KEYS,
          Query.KEY,
          Query.GROUPS,
          Query.TOP,
          Query.JOINED,
          Query.ACCOUNTS,
          Query.WRITERS,
          Query.ENTRIES,
          Query.UPSERTS,
          Query.UPSERT_GROUPS,
          Query.PRICED,
          Query.PRICED_BY_INDEX,
          Query.PRICED_GROUPS);
  private static final int RESUMED_STREAMS = 4;

  /** A copy at a pinned epoch, and a time before the pin was granted. */
  private record Saved(Mirror mirror, long since) {}

  private final List<Session> streams = sessions();
  private final List<Session> releasers = sessions();
  private final List<Query> queries;
  private final BooleanSupplier running;
  private final List<Long> sparePins = new ArrayList<>();
  private @Nullable Saved saved;

  Subscriber(
      List<String> gateways,
      Consumer<Entry> history,
      List<Query> queries,
      BooleanSupplier running) {
    super(gateways, history);
    this.queries = queries;
    this.running = running;
  }

  @Override
  void step() {
    Query query = anyOf(queries);
    int argument = query.hasParameter() ? below(Schema.ACCOUNTS) : 0;
    boolean resumes = below(2) == 0;
    for (int left = resumes ? RESUMED_STREAMS : 1; left > 0 && running.getAsBoolean(); left--) {
      new Following(query, argument, resumes).run();
      releaseSparePins();
    }
    save(null);
    releaseSparePins();
  }

  private void save(@Nullable Saved next) {
    if (saved != null && (next == null || next.mirror().epoch() != saved.mirror().epoch())) {
      sparePins.add(saved.mirror().epoch());
    }
    saved = next;
  }

  private void releaseSparePins() {
    sparePins.forEach(epoch -> anyOf(releasers).release(epoch));
    sparePins.clear();
  }

  /** One stream, from its statement to its end. */
  private final class Following {
    private final Query query;
    private final int argument;
    private final boolean pins;
    private final @Nullable Saved from = saved;
    private final Mirror mirror = from == null ? new Mirror() : from.mirror().copy();
    private final int gateway = below(streams.size());
    private final long since = Clock.now();
    private final long until = since + (3 + below(12)) * Clock.SECOND;
    private long waitingSince = since;

    Following(Query query, int argument, boolean pins) {
      this.query = query;
      this.argument = argument;
      this.pins = pins;
    }

    void run() {
      Session session = streams.get(gateway);
      Call whole = session.call(this::follow);
      session.close();
      if (whole.succeeded()) {
        return;
      }
      Call last = new Call(gateway, waitingSince, whole.end(), whole.code(), whole.message());
      if (from != null && last.failedWith(Call.NOT_PINNED)) {
        history.accept(
            new Read(
                last,
                query,
                argument,
                Mode.PINNED,
                from.since(),
                from.mirror().epoch(),
                Entry.NO_EPOCH,
                new long[0][]));
        saved = null;
      } else {
        record(last, Entry.NO_EPOCH, List.of());
      }
    }

    private void follow(Connection open) throws SQLException {
      String sql =
          query.subscription(argument)
              + (from == null ? "" : " AFTER " + from.mirror().epoch())
              + (pins ? " PIN EVERY '4s'" : "");
      open.setAutoCommit(false);
      try (Statement statement = open.createStatement()) {
        statement.setFetchSize(1000);
        try (ResultSet rows = statement.executeQuery(sql)) {
          boolean more = true;
          while (more) {
            if (!rows.next()) {
              throw new SQLException("the stream ended without an error", Call.MALFORMED);
            }
            more = take(rows);
          }
        }
      }
    }

    /** Returns whether to go on. */
    private boolean take(ResultSet row) throws SQLException {
      long[] values = new long[row.getMetaData().getColumnCount() - 2];
      for (int column = 0; column < values.length; column++) {
        values[column] = row.getLong(column + 3);
      }
      String change = row.getString(2);
      mirror.apply(row.getLong(1), change, values);
      if (change.equals("pin")) {
        save(new Saved(mirror.copy(), since));
      } else if (change.equals("commit")) {
        long now = Clock.now();
        record(new Call(gateway, waitingSince, now, "", ""), mirror.epoch(), mirror.rows());
        waitingSince = now;
        return now < until && running.getAsBoolean();
      }
      return true;
    }

    private void record(Call call, long epoch, List<long[]> rows) {
      history.accept(
          new Read(
              call,
              query,
              argument,
              Mode.SUBSCRIBED,
              since,
              Entry.NO_EPOCH,
              epoch,
              query.recorded(rows)));
    }
  }
}
