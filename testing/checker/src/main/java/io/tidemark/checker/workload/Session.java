package io.tidemark.checker.workload;

import io.tidemark.checker.history.Call;
import io.tidemark.checker.history.Clock;
import io.tidemark.checker.history.Entry;
import io.tidemark.checker.history.Entry.Mode;
import io.tidemark.checker.history.Entry.Read;
import io.tidemark.checker.schema.Query;
import io.tidemark.testkit.Logins;
import java.io.IOException;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One client's connection to one gateway. It reconnects when needed, and never retries. */
final class Session implements AutoCloseable {

  /** Has the driver send what is not prepared in a Query message, as psql does. */
  static final String PLAIN_TEXT = "&preferQueryMode=extendedForPrepared";

  static final String ADMINISTRATOR = "tidemark";

  private static final int TIMEOUT_SECONDS = 60;
  private static final long PAUSE_AFTER_FAILURE_MILLIS = 100;

  interface Work {
    void run(Connection connection) throws SQLException, IOException;
  }

  private final int gateway;
  private final String url;
  private final Consumer<Entry> history;
  private @Nullable Connection connection;

  Session(int gateway, String address, Consumer<Entry> history) {
    this(gateway, address, history, ADMINISTRATOR, "");
  }

  Session(int gateway, String address, Consumer<Entry> history, String user, String options) {
    this.gateway = gateway;
    this.history = history;
    url =
        "jdbc:postgresql://%s/tidemark?user=%s&tcpKeepAlive=true&socketTimeout=%d%s"
            .formatted(address, user, TIMEOUT_SECONDS, options);
  }

  static void execute(Connection connection, String sql) throws SQLException {
    try (Statement statement = connection.createStatement()) {
      statement.execute(sql);
    }
  }

  static void change(Connection connection, String sql, int expectedRows) throws SQLException {
    try (Statement statement = connection.createStatement()) {
      int rows = statement.executeUpdate(sql);
      if (rows != expectedRows) {
        throw new SQLException(sql + " changed " + rows + " rows", Call.MALFORMED);
      }
    }
  }

  Call call(String sql) {
    return call(open -> execute(open, sql));
  }

  /** A failure ends any transaction that is open. */
  Call call(Work work) {
    long start = Clock.now();
    try {
      work.run(connect());
      return new Call(gateway, start, Clock.now(), "", "");
    } catch (SQLException | IOException e) {
      String code = e instanceof SQLException sql ? String.valueOf(sql.getSQLState()) : "08006";
      if (connection == null && code.startsWith("08")) {
        code = Call.NOT_CONNECTED;
      }
      Call failed = new Call(gateway, start, Clock.now(), code, String.valueOf(e.getMessage()));
      if (failed.failedWith(Call.SHUT_DOWN)) {
        close();
      }
      rollBack();
      Clock.sleepMillis(PAUSE_AFTER_FAILURE_MILLIS);
      return failed;
    }
  }

  /** Returns the number that a query gives, if it gives one. Nothing is recorded. */
  OptionalLong number(String sql) {
    List<long[]> rows = new ArrayList<>();
    var _ = call(open -> rows.addAll(fetchText(open, sql, 0)));
    return rows.stream().mapToLong(row -> row[0]).findFirst();
  }

  /** Returns what EXPLAIN says, or the error. Nothing is recorded. */
  String plan(Query query) {
    StringBuilder plan = new StringBuilder();
    Call call =
        call(open -> {
          try (Statement statement = open.createStatement();
              ResultSet lines = statement.executeQuery("EXPLAIN " + query.sql(0))) {
            while (lines.next()) {
              plan.append(lines.getString(1)).append('\n');
            }
          }
        });
    return plan + call.message();
  }

  Read read(Query query, int argument) {
    return read(query, argument, Mode.LATEST, null, _ -> {});
  }

  /** The limit stays set, so a session that calls this makes no other reads. */
  Read readFresh(Query query) {
    return read(query, 0, Mode.FRESH, null, open -> execute(open, "SET max_staleness = '2s'"));
  }

  /** The pin stays set, so a session that calls this makes no other reads. */
  Read readPinned(Read pin, Query query, int argument) {
    return read(
        query,
        argument,
        Mode.PINNED,
        pin,
        open -> execute(open, "SET read_epoch = " + pin.epoch()));
  }

  /** Opens a transaction by reading its offsets. */
  Read begin() {
    return read(Query.OFFSETS, 0, Mode.LATEST, null, open -> open.setAutoCommit(false));
  }

  Read readWithin(Read first, Query query, int argument) {
    return read(query, argument, Mode.TRANSACTION, first, _ -> {});
  }

  /**
   * Reads rows that do not name their epoch, within a transaction if its first read is given. The
   * caller records the result.
   */
  Read readWithoutEpoch(@Nullable Read first, Query query, int argument, boolean asText) {
    String sql = query.sqlWithoutEpoch();
    List<long[]> rows = new ArrayList<>();
    Call call =
        call(open ->
            rows.addAll(
                asText
                    ? fetchText(open, sql, argument)
                    : fetchPrepared(open, sql, query, argument)));
    return new Read(
        call,
        query,
        argument,
        first == null ? Mode.LATEST : Mode.TRANSACTION,
        (first == null ? call : first.call()).start(),
        first == null ? Entry.NO_EPOCH : first.epoch(),
        Entry.NO_EPOCH,
        query.recorded(rows));
  }

  void release(long epoch) {
    history.accept(new Entry.Release(call("SELECT release_epoch(" + epoch + ")"), epoch));
  }

  void rollBack() {
    try {
      if (connection != null && !connection.getAutoCommit()) {
        connection.rollback();
        connection.setAutoCommit(true);
      }
    } catch (SQLException broken) {
      close();
    }
  }

  @Override
  public void close() {
    try {
      if (connection != null) {
        connection.close();
      }
    } catch (SQLException broken) {
      // It is of no further use either way.
    }
    connection = null;
  }

  private Connection connect() throws SQLException {
    if (connection == null) {
      connection = Logins.connect(url);
    }
    return connection;
  }

  private Read read(Query query, int argument, Mode mode, @Nullable Read holder, Work before) {
    List<long[]> fetched = new ArrayList<>();
    Call call =
        call(open -> {
          before.run(open);
          fetched.addAll(fetch(open, query, argument));
        });
    Read read =
        new Read(
            call,
            query,
            argument,
            mode,
            (holder == null ? call : holder.call()).start(),
            holder == null ? Entry.NO_EPOCH : holder.epoch(),
            fetched.isEmpty() ? Entry.NO_EPOCH : fetched.getFirst()[0],
            query.recorded(fetched.stream().map(r -> Arrays.copyOfRange(r, 1, r.length)).toList()));
    history.accept(read);
    return read;
  }

  private static List<long[]> fetch(Connection open, Query query, int argument)
      throws SQLException {
    List<long[]> rows = fetchPrepared(open, query.sql(argument), query, argument);
    if (rows.stream().anyMatch(row -> row[0] != rows.getFirst()[0])) {
      throw new SQLException("rows of different epochs", Call.MALFORMED);
    }
    return rows;
  }

  private static List<long[]> fetchPrepared(Connection open, String sql, Query query, int argument)
      throws SQLException {
    try (PreparedStatement statement = open.prepareStatement(sql)) {
      if (query.hasParameter()) {
        statement.setLong(1, argument);
      }
      return rowsOf(statement.executeQuery());
    }
  }

  private static List<long[]> fetchText(Connection open, String sql, int argument)
      throws SQLException {
    try (Statement statement = open.createStatement()) {
      return rowsOf(statement.executeQuery(sql.replace("?", Integer.toString(argument))));
    }
  }

  private static List<long[]> rowsOf(ResultSet result) throws SQLException {
    try (result) {
      List<long[]> rows = new ArrayList<>();
      int width = result.getMetaData().getColumnCount();
      while (result.next()) {
        long[] row = new long[width];
        for (int column = 0; column < width; column++) {
          row[column] = result.getLong(column + 1);
          if (result.wasNull()) {
            throw new SQLException("a NULL in column " + (column + 1), Call.MALFORMED);
          }
        }
        rows.add(row);
      }
      return rows;
    }
  }
}
