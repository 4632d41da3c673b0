package io.tidemark.bench.check;

import io.tidemark.bench.check.ExpectedTable.Heading;
import io.tidemark.bench.watch.Offsets;
import io.tidemark.bench.wire.Gateway;
import java.math.BigDecimal;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.time.Duration;
import java.time.OffsetDateTime;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** An open transaction, which keeps one epoch readable until its tables have been checked. */
public final class HeldEpoch implements AutoCloseable {
  private static final Duration PATIENCE = Duration.ofMinutes(5);
  private static final int FETCH_ROWS = 50_000;

  /** Stands for a NULL, or for a value with other digits than the column's unit has. */
  private static final long MALFORMED = Long.MIN_VALUE;

  private final Connection connection;
  private final Offsets offsets;

  private HeldEpoch(Connection connection, Offsets offsets) {
    this.connection = connection;
    this.offsets = offsets;
  }

  /** Holds the latest epoch. */
  public static HeldEpoch open(Gateway gateway, int partitions) throws SQLException {
    Connection connection = gateway.connect(PATIENCE);
    try {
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

  @Override
  public void close() throws SQLException {
    connection.close();
  }

  /** Finds each row that is wrong, repeated, missing or not meant to be there. */
  void compare(ExpectedTable table, Verdict verdict) throws SQLException {
    List<Heading> headings = table.headings();
    String names = headings.stream().map(Heading::name).collect(Collectors.joining(", "));
    String place = "epoch %d, %s (%s): ".formatted(offsets.epoch(), table.name(), names);
    BitSet seen = new BitSet(table.slots());
    long[] row = new long[headings.size()];
    try (PreparedStatement scan =
        connection.prepareStatement("SELECT " + names + " FROM " + table.name())) {
      scan.setFetchSize(FETCH_ROWS);
      try (ResultSet rows = scan.executeQuery()) {
        while (rows.next()) {
          verdict.rows++;
          for (int i = 0; i < row.length; i++) {
            row[i] = read(rows, i + 1, headings.get(i).unit());
          }
          String fault = faultOf(table, row, seen);
          if (fault != null) {
            verdict.addWrong(place + Arrays.toString(row) + fault);
          }
        }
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

  private static long read(ResultSet rows, int column, ExpectedTable.Unit unit)
      throws SQLException {
    return switch (unit) {
      case COUNT -> unscaled(rows.getBigDecimal(column), 0);
      case CENTS -> unscaled(rows.getBigDecimal(column), 2);
      case MILLIS -> {
        OffsetDateTime time = rows.getObject(column, OffsetDateTime.class);
        yield time == null || time.getNano() % 1_000_000 != 0
            ? MALFORMED
            : time.toInstant().toEpochMilli();
      }
    };
  }

  private static long unscaled(@Nullable BigDecimal value, int scale) {
    return value == null || value.scale() != scale || value.precision() > 18
        ? MALFORMED
        : value.movePointRight(scale).longValue();
  }
}
