package io.tidemark.coordinator.sources;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import io.tidemark.connectors.SourceMonitor;
import io.tidemark.plan.catalog.Watermark;
import io.tidemark.protocol.CommittedEpoch;
import io.tidemark.protocol.EpochPlan;
import io.tidemark.protocol.EpochResult;
import io.tidemark.protocol.Lookback;
import io.tidemark.protocol.TimedVerdicts;
import io.tidemark.protocol.WatermarkPlan;
import io.tidemark.protocol.WatermarkProgress;
import io.tidemark.types.RelationId;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Works out a source's watermark at the end of an epoch.
 *
 * @param previous the commit before
 * @param log the leader's latest look at the source's log, if it can be reached
 * @param sighting the latest word on its partitions, which needs only one broker
 * @param isFinished see {@link SourceMonitor.Listing#isFinished}
 */
public record WatermarkSummary(
    EpochPlan.Feed feed,
    WatermarkPlan plan,
    Watermark rule,
    CommittedEpoch previous,
    SourceMonitor.@Nullable Found log,
    SourceMonitor.@Nullable Sighting sighting,
    WatermarkCeiling ceiling,
    boolean isFinished) {
  private static final long END_MICROS =
      Instant.parse("9999-01-01T00:00:00Z").toEpochMilli() * 1000;

  /**
   * A leap of the time is a step of the clocks or a freeze, so no partition has been quiet for it.
   */
  public WatermarkProgress after(
      List<EpochResult.Reading> readings,
      long[] offsets,
      long timeMicros,
      long leapMicros,
      long wallMillis) {
    WatermarkProgress before = previous.watermarkOf(feed.source());
    SortedMap<RelationId, long[]> cursors = new TreeMap<>();
    Stream.concat(Stream.of(feed.source()), feed.replays().stream().map(EpochPlan.Replay::view))
        .forEach(cursor ->
            cursors.put(
                cursor,
                IntStream.range(0, offsets.length).mapToLong(p -> before.at(cursor, p)).toArray()));
    List<TimedVerdicts.Verdict> verdicts = new ArrayList<>();
    Map<Integer, Lookback.Seen> lookbacks = new HashMap<>();
    long lateEvents = before.lateEvents();
    for (EpochResult.Reading reading : readings) {
      WatermarkProgress.Report report = requireNonNull(reading.watermark());
      long[] own = requireNonNull(cursors.get(requireNonNullElse(reading.view(), feed.source())));
      report
          .partitions()
          .forEach((partition, micros) -> own[partition] = Math.max(own[partition], micros));
      verdicts.addAll(report.verdicts());
      lookbacks.putAll(report.lookbacks());
      lateEvents += report.lateEvents();
    }
    long[] live = requireNonNull(cursors.get(feed.source()));
    long[] quietSince =
        IntStream.range(0, offsets.length)
            .mapToLong(p ->
                p < before.quietSinceMicros().length && isQuiet(p, offsets[p])
                    ? Math.min(timeMicros, before.quietSinceMicros()[p] + leapMicros)
                    : timeMicros)
            .toArray();
    // A look at the log proves nothing about the time since.
    long seenMicros =
        timeMicros - (log == null ? 0 : 1000 * Math.max(0, wallMillis - log.askedMillis()));
    long reached =
        IntStream.range(0, live.length)
            .filter(p -> seenMicros - quietSince[p] <= rule.idleAfterMicros())
            .mapToLong(p -> live[p])
            .min()
            .orElseGet(() -> LongStream.of(live).max().orElse(Watermark.NONE));
    if (isFinished && IntStream.range(0, offsets.length).allMatch(p -> isQuiet(p, offsets[p]))) {
      reached = END_MICROS;
    }
    return new WatermarkProgress(
        Math.max(before.dueMicros(), ceiling.limit(reached, offsets.length, sighting, wallMillis)),
        reached,
        plan.floorMicros(),
        plan.committed().floorMicros(),
        quietSince,
        cursors,
        plan.views(),
        before
            .verdicts()
            .plus(
                verdicts,
                p -> live[p] + rule.delayMicros(),
                feed.replays().isEmpty()
                    ? History.of(log).ofLog(feed.identity()).starts()
                    : new long[0]),
        before.lookback().after(lookbacks, plan.replayableFrom(), offsets),
        lateEvents);
  }

  /** Returns whether a partition had nothing new in the epoch, although it would have been read. */
  private boolean isQuiet(int partition, long offset) {
    return feed.reading()
        && log != null
        && isOwnLog(log)
        && partition < log.writtenEnds().length
        && offset >= log.writtenEnds()[partition]
        && offset == requireNonNull(previous.sources().get(feed.source())).offsets()[partition];
  }

  private boolean isOwnLog(SourceMonitor.Found found) {
    return found.identity().equals(feed.identity());
  }
}
