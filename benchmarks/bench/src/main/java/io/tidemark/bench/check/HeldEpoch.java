package io.tidemark.bench.check;

import io.tidemark.bench.check.ExpectedTable.Heading;
import io.tidemark.bench.load.Scripts;
import io.tidemark.bench.watch.Offsets;
import io.tidemark.bench.wire.Gateway;
import java.nio.charset.StandardCharsets;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.postgresql.PGConnection;
import org.postgresql.copy.CopyOut;

/** An open transaction, which keeps one epoch readable until its tables have been checked. */
public final class HeldEpoch implements AutoCloseable {
  private static final Duration PATIENCE = Duration.ofMinutes(5);

  private final Connection connection;
  private final Offsets offsets;

  private HeldEpoch(Connection connection, Offsets offsets) {
    this.connection = connection;
    this.offsets = offsets;
  }

  /** Holds the latest epoch. */
  public static HeldEpoch open(Gateway gateway, int partitions) throws SQLException {
    Connection connection = gateway.connect(PATIENCE);
    try (Statement statement = connection.createStatement()) {
      // The driver asks for the zone of this machine.
      statement.execute("SET TIME ZONE 'UTC'");
      connection.setAutoCommit(false);
      return new HeldEpoch(
          connection,
          Offsets.read(connection, partitions)
              .orElseThrow(() -> new SQLException("tidemark.source_offsets is empty")));
    } catch (SQLException e) {
      connection.close();
      throw e;
    }
  }

  public Offsets offsets() {
    return offsets;
  }

  /** Returns the first value of a query's result at this epoch. */
  public String value(String sql) throws SQLException {
    return Scripts.value(connection, sql);
  }

  @Override
  public void close() throws SQLException {
    connection.close();
  }

  /** Finds each row that is wrong, repeated, missing or not meant to be there. */
  public void compare(ExpectedTable table, Verdict verdict) throws SQLException {
    List<Heading> headings = table.headings();
    String names = headings.stream().map(Heading::name).collect(Collectors.joining(", "));
    String place = "epoch %d, %s (%s): ".formatted(offsets.epoch(), table.name(), names);
    BitSet seen = new BitSet(table.slots());
    long[] row = new long[headings.size()];
    CopyRows parser = new CopyRows(headings);
    CopyOut copy =
        connection
            .unwrap(PGConnection.class)
            .getCopyAPI()
            .copyOut("COPY (SELECT " + names + " FROM " + table.name() + ") TO STDOUT");
    for (byte[] line; (line = copy.readFromCopy()) != null; verdict.rows++) {
      String fault = parser.parse(line, row) ? faultOf(table, row, seen) : " is malformed";
      if (fault != null) {
        verdict.addWrong(place + new String(line, StandardCharsets.UTF_8).strip() + fault);
      }
    }
    for (int slot = seen.nextClearBit(0);
        slot < table.slots();
        slot = seen.nextClearBit(slot + 1)) {
      long[] missing = table.row(slot);
      if (missing != null) {
        verdict.addWrong(place + Arrays.toString(missing) + " is missing");
      }
    }
  }

  private static @Nullable String faultOf(ExpectedTable table, long[] row, BitSet seen) {
    long slot = table.slotOf(row);
    long[] expected = slot >= 0 && slot < table.slots() ? table.row((int) slot) : null;
    if (expected == null) {
      return " should not be there";
    } else if (seen.get((int) slot)) {
      return " repeats a key";
    }
    seen.set((int) slot);
    return Arrays.equals(row, expected) ? null : " should be " + Arrays.toString(expected);
  }
}
