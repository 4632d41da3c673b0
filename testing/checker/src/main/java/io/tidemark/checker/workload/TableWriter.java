package io.tidemark.checker.workload;

import io.tidemark.checker.history.Call;
import io.tidemark.checker.history.Clock;
import io.tidemark.checker.history.Entry;
import io.tidemark.checker.schema.Change;
import io.tidemark.checker.schema.Query;
import io.tidemark.checker.schema.Schema;
import java.io.IOException;
import java.io.StringReader;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.postgresql.PGConnection;

/** Writes through one gateway, and looks for the write through any. */
final class TableWriter extends Client {
  private final Session session;
  private final List<Session> readers = sessions();
  private final AtomicInteger writerIds;
  private int writer;
  private long seq;
  private long lastConfirmed;

  TableWriter(
      List<String> gateways, Consumer<Entry> history, int gateway, AtomicInteger writerIds) {
    super(gateways, history);
    this.writerIds = writerIds;
    session = session(gateway);
    writer = writerIds.incrementAndGet();
  }

  @Override
  void step() {
    if (below(4) == 0) {
      increment(below(Schema.COUNTERS));
    } else {
      write(anyChange(), 1 + below(1000));
    }
    Clock.sleepMillis(below(100));
  }

  private void increment(int counter) {
    String sql = "UPDATE check_counters SET n = n + 1 WHERE id = " + counter;
    history.accept(
        new Entry.Increment(session.call(open -> Session.change(open, sql, 1)), counter));
  }

  private Change anyChange() {
    int from = below(Schema.ACCOUNTS);
    return switch (below(6)) {
      case 0 -> new Change.Insert();
      case 1 -> new Change.Copy();
      case 2 -> lastConfirmed == 0 ? new Change.Insert() : new Change.Delete(lastConfirmed);
      default ->
          new Change.Transfer(from, (from + 1 + below(Schema.ACCOUNTS - 1)) % Schema.ACCOUNTS);
    };
  }

  private void write(Change change, long amount) {
    seq++;
    Call call = session.call(open -> send(open, change, amount));
    history.accept(new Entry.Write(call, writer, seq, amount, change));
    if (call.succeeded()) {
      lastConfirmed = seq;
      // Not every time, or all writers would soon be waiting for a paused gateway.
      (below(8) == 0 ? anyOf(readers) : session).read(Query.WRITER, writer);
    } else if (call.outcomeUnknown()) {
      // The write may still land after later ones. Under a new name, every writer's effects stay a
      // prefix of its writes, and its highest visible number tells which.
      writer = writerIds.incrementAndGet();
      lastConfirmed = 0;
    }
  }

  private void send(Connection open, Change change, long amount) throws SQLException, IOException {
    switch (change) {
      case Change.Insert() -> insertEntries(open, amount);
      case Change.Copy() ->
          open.unwrap(PGConnection.class)
              .getCopyAPI()
              .copyIn(
                  "COPY check_entries FROM STDIN WITH (FORMAT csv)",
                  new StringReader(entries(amount, "\n") + "\n"));
      case Change.Transfer(int from, int to) ->
          transact(open, amount, credit(from, -amount), credit(to, amount));
      case Change.Delete(long earlier) ->
          transact(
              open,
              amount,
              "DELETE FROM check_entries WHERE writer = %d AND seq = %d AND part = 0"
                  .formatted(writer, earlier));
    }
  }

  private void transact(Connection open, long amount, String... changes) throws SQLException {
    open.setAutoCommit(false);
    for (String sql : changes) {
      Session.change(open, sql, 1);
    }
    insertEntries(open, amount);
    open.commit();
    open.setAutoCommit(true);
  }

  private static String credit(int account, long amount) {
    return "UPDATE check_accounts SET balance = balance + (%d) WHERE id = %d"
        .formatted(amount, account);
  }

  private void insertEntries(Connection open, long amount) throws SQLException {
    String sql = "INSERT INTO check_entries VALUES (" + entries(amount, "), (") + ")";
    Session.change(open, sql, Schema.ROWS_PER_WRITE);
  }

  private String entries(long amount, String separator) {
    return IntStream.range(0, Schema.ROWS_PER_WRITE)
        .mapToObj(part -> writer + "," + seq + "," + part + "," + amount)
        .collect(Collectors.joining(separator));
  }
}
