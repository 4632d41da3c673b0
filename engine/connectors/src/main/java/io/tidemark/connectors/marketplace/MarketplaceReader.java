package io.tidemark.connectors.marketplace;

import static java.util.Objects.requireNonNull;

import io.tidemark.connectors.SourceReader;
import io.tidemark.runtime.Clock;
import io.tidemark.types.Batch;
import io.tidemark.types.BytesVector;
import io.tidemark.types.DecimalVector;
import io.tidemark.types.InvariantViolation;
import io.tidemark.types.LongVector;
import io.tidemark.types.Vector;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;

/** Generates the events that are due by the wall clock, straight into vectors. */
final class MarketplaceReader implements SourceReader {
  private static final class Progress {
    long position;
    long limit = UNLIMITED;
  }

  /** Offsets that one poll has taken. */
  private record Claim(int partition, long from, long to) {}

  private final MarketplaceSource source;
  private final Clock clock;
  private final int[] wanted;
  private final byte[][][] words;
  private final NavigableMap<Integer, Progress> partitions = new TreeMap<>();
  private final Map<Thread, Rows> rowsByLane = new ConcurrentHashMap<>();
  private int lastPartition = -1;
  private volatile Optional<String> failure = Optional.empty();

  /** One lane's scratch memory. */
  private record Rows(List<Event> events, Vector[] vectors) {}

  MarketplaceReader(MarketplaceSource source, BitSet columns, Clock clock) {
    this.source = source;
    this.clock = clock;
    wanted = columns.stream().toArray();
    words = source.fields().stream().map(EventField::words).toArray(byte[][][]::new);
  }

  @Override
  public synchronized void seek(String identity, int partition, long offset) {
    if (!identity.equals(source.identity())) {
      failure = Optional.of("the offsets belong to another generator, " + identity);
    }
    partitions.computeIfAbsent(partition, _ -> new Progress()).position = offset;
  }

  @Override
  public synchronized void unassign(int partition) {
    partitions.remove(partition);
  }

  @Override
  public synchronized void limit(int partition, long endOffset) {
    progress(partition).limit = endOffset;
  }

  @Override
  public boolean isSteady() {
    return true;
  }

  @Override
  public int poll(int maxEvents, Sink sink) {
    Rows rows =
        rowsByLane.computeIfAbsent(
            Thread.currentThread(),
            _ -> new Rows(new ArrayList<>(), Batch.vectorsOf(source.types())));
    int count = 0;
    List<Claim> claims = claim(maxEvents, clock.wallMillis(), sink);
    for (Claim claim : claims) {
      for (long offset = claim.from; offset < claim.to; offset++) {
        if (count == rows.events.size()) {
          rows.events.add(new Event());
        }
        Event event = rows.events.get(count++);
        source.marketplace().generate(source.stream(), claim.partition, offset, event);
      }
    }
    if (count > 0) {
      for (Vector vector : rows.vectors) {
        vector.reset(count);
      }
      for (int column : wanted) {
        fill(rows, column, count);
      }
      sink.into(source.relation())
          .events(new Batch(rows.vectors, count), row -> positionOf(row, claims));
    }
    return count;
  }

  private Position positionOf(int row, List<Claim> claims) {
    long left = row;
    for (Claim claim : claims) {
      if (left < claim.to - claim.from) {
        long offset = claim.from + left;
        return new Position(
            claim.partition,
            offset,
            source.marketplace().schedule().dueMillis(source.stream(), claim.partition, offset));
      }
      left -= claim.to - claim.from;
    }
    throw new InvariantViolation("row " + row + " is of no claim");
  }

  private synchronized List<Claim> claim(int maxEvents, long untilMillis, Sink sink) {
    if (failure.isPresent() || partitions.isEmpty()) {
      return List.of();
    }
    int share = Math.ceilDiv(maxEvents, partitions.size());
    List<Claim> waiting = new ArrayList<>();
    long spare = maxEvents;
    for (int turn = 0; turn < partitions.size() && spare > 0; turn++) {
      int partition =
          Objects.requireNonNullElse(partitions.higherKey(lastPartition), partitions.firstKey());
      lastPartition = partition;
      Progress progress = progress(partition);
      long available = Math.min(progress.limit, source.endOffset(partition, untilMillis));
      if (progress.position < available) {
        waiting.add(new Claim(partition, progress.position, available));
        spare -= Math.min(share, available - progress.position);
      }
    }
    // A short poll says that nothing more is due, so partitions that trail get what others leave.
    List<Claim> claims = new ArrayList<>();
    for (Claim all : waiting) {
      long extra = Math.max(0, Math.min(spare, all.to - all.from - share));
      long end = Math.min(all.to, all.from + share + extra);
      spare -= extra;
      claims.add(new Claim(all.partition, all.from, end));
      sink.claimed(all.partition, end - 1);
      progress(all.partition).position = end;
    }
    return claims;
  }

  @Override
  public synchronized long position(int partition) {
    return progress(partition).position;
  }

  @Override
  public synchronized long eventsLeft() {
    long nowMillis = clock.wallMillis();
    return partitions.keySet().stream()
        .mapToLong(
            partition -> Math.max(0, source.endOffset(partition, nowMillis) - position(partition)))
        .sum();
  }

  @Override
  public Optional<String> failure() {
    return failure;
  }

  @Override
  public void close() {}

  private Progress progress(int partition) {
    return requireNonNull(partitions.get(partition), "the partition is not assigned");
  }

  private void fill(Rows rows, int column, int count) {
    EventField field = source.fields().get(column);
    Vector vector = rows.vectors[column];
    for (int row = 0; row < count; row++) {
      long value = rows.events.get(row).get(field);
      switch (field.form()) {
        case NUMBER, LARGE_NUMBER -> ((LongVector) vector).values[row] = value;
        case MILLIS -> ((LongVector) vector).values[row] = value * 1000;
        case CENTS -> ((DecimalVector) vector).set(row, value, 2);
        case WORD -> {
          byte[] word = words[column][(int) value];
          ((BytesVector) vector).set(row, word, 0, word.length);
        }
        case HEX -> {
          BytesVector text = (BytesVector) vector;
          text.reserveBytes(EventField.HEX_DIGITS);
          EventField.writeHex(value, text.data, text.used);
          text.take(row, EventField.HEX_DIGITS);
        }
      }
    }
  }
}
