package io.tidemark.connectors.kafka;

import io.tidemark.connectors.MirrorCheck;
import io.tidemark.connectors.SourceMonitor;
import io.tidemark.connectors.SourceReader;
import io.tidemark.connectors.kafka.MirroredTail.Objection;
import io.tidemark.connectors.records.LastRecord;
import io.tidemark.connectors.records.RawRecords;
import io.tidemark.connectors.records.TailPrint;
import io.tidemark.plan.progress.StreamProgress;
import io.tidemark.plan.progress.TopicState;
import io.tidemark.plan.source.Mirrors;
import io.tidemark.runtime.Clock;
import io.tidemark.types.Batch;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Reads from a topic the records that a source has committed {@link TailPrint}s of. */
final class TailComparison implements MirrorCheck, SourceReader.Sink {
  static final String NOT_COMPARED =
      "the mirror cannot be compared with what the source has counted: ";

  private static final long FIRST_ANSWER_NANOS = Duration.ofSeconds(5).toNanos();
  private static final long PATIENCE_NANOS = Duration.ofSeconds(20).toNanos();
  private static final int EVENTS_PER_STEP = 10_000;

  /** So many offsets after the source's, of all partitions together, are searched for repeats. */
  private static final int LOOK_AHEAD = 250_000;

  private final StreamProgress read;
  private final boolean readsTimes;
  private final Mirrors mirrors;
  private final SourceMonitor monitor;
  private final SourceReader reader;
  private final Clock clock;
  private final long beganNanos;
  private final List<MirroredTail> tails = new ArrayList<>();

  /** For the partitions that are read, where that ends. */
  private final SortedMap<Integer, Long> limits = new TreeMap<>();

  private @Nullable String topicId;

  TailComparison(
      StreamProgress read,
      boolean readsTimes,
      Mirrors mirrors,
      SourceMonitor monitor,
      Function<RawRecords, SourceReader> readers,
      Clock clock) {
    this.read = read;
    this.mirrors = mirrors;
    this.monitor = monitor;
    this.clock = clock;
    this.readsTimes = readsTimes;
    reader = readers.apply((partition, record) -> tails.get(partition).add(record));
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
    TopicState state = TopicState.of(read.connector());
    long[] prints = Arrays.copyOf(state.tailPrints(), offsets.length);
    long[] lasts = Arrays.copyOf(state.lastRecords(), offsets.length);
    for (int p = 0; p < offsets.length; p++) {
      long end = found.ends()[p];
      if (end < offsets[p]) {
        return new Doubted(
            "the mirror has not reached offset %d of partition %d, but ends at %d; try again later, or restore an earlier point"
                .formatted(offsets[p], p, end));
      }
      var counted =
          new MirroredTail.Counted(
              p, read.origins()[p], offsets[p], prints[p], new LastRecord(lasts[p]));
      MirroredTail tail =
          new MirroredTail(counted, found.starts()[p], end, found.cleanup().compacts());
      tails.add(tail);
      if (tail.from() < offsets[p]) {
        long limit = Math.min(end, offsets[p] + LOOK_AHEAD / offsets.length);
        limits.put(p, limit);
        reader.seek(found.identity(), p, tail.from());
        reader.limit(p, limit);
      }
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
    boolean isLate = clock.nanos() - beganNanos > PATIENCE_NANOS;
    if (!limits.keySet().stream().allMatch(p -> tails.get(p).isJudgedAt(reader.position(p)))) {
      return isLate ? notCompared("its brokers give no records") : null;
    }
    List<Objection> objections =
        Stream.concat(tails.stream().map(MirroredTail::objection), Stream.ofNullable(aboutTimes()))
            .filter(Objects::nonNull)
            .sorted(Comparator.comparing(each -> !each.isCertain()))
            .toList();
    String option = mirrors.then(read.identity(), id, read.offsets());
    if (!objections.isEmpty()) {
      Objection worst = objections.getFirst();
      return worst.isCertain() ? new Doubted(worst.reason()) : new Unproven(option, worst.reason());
    }
    return isLate
            || limits.entrySet().stream()
                .allMatch(each -> reader.position(each.getKey()) >= each.getValue())
        ? new Follows(option)
        : null;
  }

  /** Other times would move the events that are yet to be read, and all those of a backfill. */
  private @Nullable Objection aboutTimes() {
    if (!readsTimes || Arrays.equals(read.origins(), read.offsets())) {
      return null;
    } else if (tails.stream().anyMatch(MirroredTail::hasOtherTime)) {
      return new Objection(
          "the mirror's records have other times than the original's, and the source reads those; mirror the topic with its times, or create a new source",
          true);
    }
    return tails.stream().anyMatch(MirroredTail::showsTime)
        ? null
        : MirroredTail.unproven(
            "no record shows whether it keeps the times, which the source reads");
  }

  private static Finding notCompared(String reason) {
    return new Doubted(NOT_COMPARED + reason);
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
