package io.tidemark.connectors.marketplace;

import static java.util.Objects.requireNonNull;

import io.tidemark.connectors.SourceReader;
import io.tidemark.runtime.Clock;
import io.tidemark.types.Batch;
import io.tidemark.types.BytesVector;
import io.tidemark.types.DecimalVector;
import io.tidemark.types.LongVector;
import io.tidemark.types.Vector;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;

/** Generates the events that are due by the wall clock, straight into vectors. */
final class MarketplaceReader implements SourceReader {
  private static final class Progress {
    long position;
    long limit = UNLIMITED;
  }

  private final MarketplaceSource source;
  private final Clock clock;
  private final int[] wanted;
  private final byte[][][] words;
  private final Vector[] vectors;
  private final NavigableMap<Integer, Progress> partitions = new TreeMap<>();
  private final List<Event> events = new ArrayList<>();
  private int lastPartition = -1;
  private Optional<String> failure = Optional.empty();

  MarketplaceReader(MarketplaceSource source, BitSet columns, Clock clock) {
    this.source = source;
    this.clock = clock;
    wanted = columns.stream().toArray();
    words = source.fields().stream().map(Field::words).toArray(byte[][][]::new);
    vectors = Batch.vectorsOf(source.types());
  }

  @Override
  public void seek(String identity, int partition, long offset) {
    if (!identity.equals(source.identity())) {
      failure = Optional.of("the offsets belong to another generator, " + identity);
    }
    partitions.computeIfAbsent(partition, _ -> new Progress()).position = offset;
  }

  @Override
  public void unassign(int partition) {
    partitions.remove(partition);
  }

  @Override
  public void limit(int partition, long endOffset) {
    progress(partition).limit = endOffset;
  }

  @Override
  public int poll(int maxEvents, long horizonMillis, Sink sink) {
    if (failure.isPresent() || partitions.isEmpty()) {
      return 0;
    }
    long untilMillis = Math.min(horizonMillis, clock.wallMillis());
    int share = Math.ceilDiv(maxEvents, partitions.size());
    int count = 0;
    for (int turn = 0; turn < partitions.size() && count < maxEvents; turn++) {
      int partition =
          Objects.requireNonNullElse(partitions.higherKey(lastPartition), partitions.firstKey());
      lastPartition = partition;
      Progress progress = progress(partition);
      long available = Math.min(progress.limit, source.endOffset(partition, untilMillis));
      long end = Math.min(available, progress.position + share);
      while (progress.position < end) {
        if (count == events.size()) {
          events.add(new Event());
        }
        Event event = events.get(count++);
        source.marketplace().generate(source.stream(), partition, progress.position++, event);
      }
    }
    if (count > 0) {
      for (Vector vector : vectors) {
        vector.reset(count);
      }
      for (int column : wanted) {
        fill(column, count);
      }
      sink.events(new Batch(vectors, count));
    }
    return count;
  }

  @Override
  public long position(int partition) {
    return progress(partition).position;
  }

  @Override
  public Backlog backlog() {
    long nowMillis = clock.wallMillis();
    Schedule schedule = source.marketplace().schedule();
    long waiting = 0;
    long oldestMillis = UNLIMITED;
    for (int partition : partitions.keySet()) {
      long position = position(partition);
      long behind = source.endOffset(partition, nowMillis) - position;
      if (behind > 0) {
        waiting += behind;
        oldestMillis =
            Math.min(oldestMillis, schedule.dueMillis(source.stream(), partition, position));
      }
    }
    return new Backlog(waiting, oldestMillis);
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

  private void fill(int column, int count) {
    Field field = source.fields().get(column);
    Vector vector = vectors[column];
    for (int row = 0; row < count; row++) {
      long value = events.get(row).get(field);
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
          text.reserveBytes(Field.HEX_DIGITS);
          Field.writeHex(value, text.data, text.used);
          text.take(row, Field.HEX_DIGITS);
        }
      }
    }
  }
}
