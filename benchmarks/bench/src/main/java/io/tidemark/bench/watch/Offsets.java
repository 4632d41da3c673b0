package io.tidemark.bench.watch;

import static java.util.Objects.requireNonNull;

import io.tidemark.connectors.marketplace.EventStream;
import io.tidemark.connectors.marketplace.Schedule;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.Map;
import java.util.Optional;
import java.util.stream.LongStream;

/** An epoch, and the offsets up to which its tables hold the marketplace's events. */
public record Offsets(long epoch, Map<EventStream, long[]> next) {
  private static final String SQL =
      "SELECT current_epoch(), source, partition_id, next_offset FROM tidemark.source_offsets";

  /** Returns the offsets after all the events that are due by an instant. */
  public static Offsets dueBy(Schedule schedule, long millis) {
    Map<EventStream, long[]> next = new EnumMap<>(EventStream.class);
    for (EventStream stream : EventStream.values()) {
      long[] ends = new long[schedule.partitions()];
      Arrays.setAll(ends, partition -> schedule.endOffset(stream, partition, millis));
      next.put(stream, ends);
    }
    return new Offsets(0, next);
  }

  /** Reads them, unless no source has a partition yet. */
  public static Optional<Offsets> read(Connection connection, int partitions) throws SQLException {
    Map<EventStream, long[]> next = new EnumMap<>(EventStream.class);
    for (EventStream stream : EventStream.values()) {
      next.put(stream, new long[partitions]);
    }
    Offsets offsets = null;
    try (PreparedStatement statement = connection.prepareStatement(SQL);
        ResultSet rows = statement.executeQuery()) {
      while (rows.next()) {
        offsets = offsets != null ? offsets : new Offsets(rows.getLong(1), next);
        Optional<EventStream> stream = EventStream.named(rows.getString(2));
        if (stream.isPresent()) {
          offsets.of(stream.get())[rows.getInt(3)] = rows.getLong(4);
        }
      }
    }
    return Optional.ofNullable(offsets);
  }

  public long[] of(EventStream stream) {
    return requireNonNull(next.get(stream));
  }

  public long events() {
    return next.values().stream().flatMapToLong(LongStream::of).sum();
  }

  /** Returns whether these offsets hold every event that the others hold. */
  public boolean includes(Offsets other) {
    for (EventStream stream : EventStream.values()) {
      for (int partition = 0; partition < of(stream).length; partition++) {
        if (of(stream)[partition] < other.of(stream)[partition]) {
          return false;
        }
      }
    }
    return true;
  }

  /** Returns when the oldest event that the tables lack is due. */
  public long completeUntilMillis(Schedule schedule) {
    long oldest = Long.MAX_VALUE;
    for (EventStream stream : EventStream.values()) {
      for (int partition = 0; partition < schedule.partitions(); partition++) {
        oldest = Math.min(oldest, schedule.dueMillis(stream, partition, of(stream)[partition]));
      }
    }
    return oldest;
  }
}
