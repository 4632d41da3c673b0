package io.tidemark.bench.dashboards;

import com.google.common.hash.Hashing;
import com.google.common.primitives.Bytes;
import java.nio.charset.StandardCharsets;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;
import org.postgresql.PGConnection;
import org.postgresql.copy.CopyOut;

/** One subscriber. Of its result it keeps only a checksum. */
final class Dashboard implements Runnable, AutoCloseable {
  final String query;
  volatile long changes;
  volatile long commits;
  volatile long epoch;
  volatile long checksum;
  volatile @Nullable SQLException failure;

  private final Connection connection;
  private final LongConsumer onCommit;

  Dashboard(Connection connection, String query, LongConsumer onCommit) {
    this.connection = connection;
    this.query = query;
    this.onCommit = onCommit;
  }

  /** Returns the checksum of a query's result. */
  static long checksum(Connection connection, String query) throws SQLException {
    CopyOut lines = copy(connection, query);
    long sum = 0;
    for (byte[] line = lines.readFromCopy(); line != null; line = lines.readFromCopy()) {
      sum += hash(line, 0);
    }
    return sum;
  }

  @Override
  public void run() {
    long sum = 0;
    long rows = 0;
    long epochs = 0;
    try {
      CopyOut lines = copy(connection, "SUBSCRIBE (" + query + ")");
      for (byte[] line = lines.readFromCopy(); line != null; line = lines.readFromCopy()) {
        int tab = Bytes.indexOf(line, (byte) '\t');
        byte kind = line[tab + 1];
        if (kind == 'c') {
          checksum = sum;
          changes = rows;
          commits = ++epochs;
          epoch = Long.parseLong(new String(line, 0, tab, StandardCharsets.US_ASCII));
          onCommit.accept(epoch);
        } else {
          rows++;
          sum += (kind == 'i' ? 1 : -1) * hash(line, tab + "\tinsert\t".length());
        }
      }
    } catch (SQLException e) {
      failure = e;
    }
  }

  @Override
  public void close() throws SQLException {
    connection.abort(Runnable::run);
  }

  private static CopyOut copy(Connection connection, String statement) throws SQLException {
    return connection
        .unwrap(PGConnection.class)
        .getCopyAPI()
        .copyOut("COPY (" + statement + ") TO STDOUT");
  }

  private static long hash(byte[] line, int from) {
    return Hashing.farmHashFingerprint64().hashBytes(line, from, line.length - from).asLong();
  }
}
