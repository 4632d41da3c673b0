package io.tidemark.connectors.kafka;

import static java.util.Objects.requireNonNull;

import io.tidemark.connectors.MirrorCheck;
import io.tidemark.connectors.SourceMonitor;
import io.tidemark.connectors.SourceReader;
import io.tidemark.connectors.records.RawRecords;
import io.tidemark.connectors.records.TailPrint;
import io.tidemark.plan.progress.StreamProgress;
import io.tidemark.plan.progress.TopicState;
import io.tidemark.plan.source.Mirrors;
import io.tidemark.runtime.Clock;
import io.tidemark.types.Batch;
import java.time.Duration;
import java.util.Arrays;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Reads from a topic the records that a source has committed {@link TailPrint}s of. */
final class TailComparison implements MirrorCheck, SourceReader.Sink {
  private static final long FIRST_ANSWER_NANOS = Duration.ofSeconds(5).toNanos();
  private static final long PATIENCE_NANOS = Duration.ofSeconds(20).toNanos();
  private static final int EVENTS_PER_STEP = 10_000;

  private final StreamProgress read;
  private final long[] committed;
  private final Mirrors mirrors;
  private final SourceMonitor monitor;
  private final SourceReader reader;
  private final Clock clock;
  private final long beganNanos;
  private final SortedMap<Integer, TailPrint> prints = new TreeMap<>();
  private @Nullable String topicId;

  TailComparison(
      StreamProgress read,
      Mirrors mirrors,
      SourceMonitor monitor,
      Function<RawRecords, SourceReader> readers,
      Clock clock) {
    this.read = read;
    this.mirrors = mirrors;
    this.monitor = monitor;
    this.clock = clock;
    committed = Arrays.copyOf(TopicState.of(read.connector()).tailPrints(), read.offsets().length);
    reader =
        readers.apply((partition, record) -> requireNonNull(prints.get(partition)).add(record));
    beganNanos = clock.nanos();
  }

  @Override
  public @Nullable Finding step() {
    if (topicId != null) {
      return compare(topicId);
    }
    return switch (monitor.latest()) {
      case SourceMonitor.Found found -> begin(found);
      case SourceMonitor.Unreachable(String reason, _) ->
          clock.nanos() - beganNanos > FIRST_ANSWER_NANOS ? notCompared(reason) : null;
    };
  }

  private @Nullable Finding begin(SourceMonitor.Found found) {
    if (mirrors.identityOf(found.identity()).equals(read.identity())) {
      return new SameTopic();
    }
    long[] offsets = read.offsets();
    if (found.ends().length < offsets.length) {
      return new Doubted(
          "the mirror has %d of the %d partitions".formatted(found.ends().length, offsets.length));
    }
    for (int p = 0; p < offsets.length; p++) {
      if (found.ends()[p] < offsets[p]) {
        return new Doubted(
            "the mirror has not reached offset %d of partition %d, but ends at %d; try again later, or restore an earlier point"
                .formatted(offsets[p], p, found.ends()[p]));
      }
      // Without a print, the source must have counted nothing.
      long first =
          committed[p] == 0 ? read.origins()[p] : TailPrint.firstOffsetOf(committed[p], offsets[p]);
      if (first == offsets[p]) {
        continue;
      } else if (first < found.starts()[p]) {
        return notCompared("it no longer has offset %d of partition %d".formatted(first, p));
      }
      prints.put(p, new TailPrint());
      reader.seek(found.identity(), p, first);
      reader.limit(p, offsets[p]);
    }
    topicId = found.identity();
    return null;
  }

  private @Nullable Finding compare(String id) {
    int events = 0;
    for (int more = 1; more > 0 && events < EVENTS_PER_STEP; events += more) {
      more = reader.poll(EVENTS_PER_STEP, this);
    }
    String trouble = reader.failure().or(reader::obstacle).orElse(null);
    if (trouble != null) {
      return notCompared(trouble);
    }
    boolean isOver = true;
    for (Map.Entry<Integer, TailPrint> each : prints.entrySet()) {
      int p = each.getKey();
      boolean hasEnded = reader.position(p) >= read.offsets()[p];
      isOver &= hasEnded;
      if (committed[p] == 0 && each.getValue().packed() != 0) {
        return notCompared(
            "the source has no checksum of partition %d, since it has counted nothing there under this release"
                .formatted(p));
      } else if (hasEnded && each.getValue().packed() != committed[p]) {
        return new Doubted(
            "the mirror's records before offset %d of partition %d differ from those that the source has counted"
                .formatted(read.offsets()[p], p));
      }
    }
    if (isOver) {
      return new Follows(mirrors.then(read.identity(), id, read.offsets()));
    }
    return clock.nanos() - beganNanos > PATIENCE_NANOS
        ? notCompared("its brokers give no records")
        : null;
  }

  private static Finding notCompared(String reason) {
    return new Doubted("the mirror cannot be compared with what the source has counted: " + reason);
  }

  @Override
  public void events(Batch events) {}

  /** No print covers a record that is too large. */
  @Override
  public void rejected(int partition, long offset, String reason, byte[] payload) {}

  @Override
  public void close() {
    reader.close();
    monitor.close();
  }
}
