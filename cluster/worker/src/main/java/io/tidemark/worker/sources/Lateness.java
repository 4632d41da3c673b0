package io.tidemark.worker.sources;

import static java.util.Objects.requireNonNull;

import io.tidemark.connectors.SourceReader;
import io.tidemark.dataflow.pipeline.RowPicker;
import io.tidemark.plan.catalog.LateEvents;
import io.tidemark.plan.catalog.Relation;
import io.tidemark.plan.catalog.Watermark;
import io.tidemark.plan.source.RejectedOffsets;
import io.tidemark.plan.source.WantedColumns;
import io.tidemark.protocol.EpochPlan;
import io.tidemark.protocol.Lookback;
import io.tidemark.protocol.TimedVerdicts;
import io.tidemark.protocol.WatermarkPlan;
import io.tidemark.protocol.WatermarkProgress;
import io.tidemark.types.Batch;
import io.tidemark.types.InvariantViolation;
import io.tidemark.types.LongVector;
import io.tidemark.types.RelationId;
import io.tidemark.types.SqlType;
import java.util.ArrayDeque;
import java.util.BitSet;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.SequencedCollection;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.IntFunction;
import java.util.function.Predicate;
import java.util.function.ToIntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Finds the late events in one worker's partitions of a source with a watermark, lists them, and
 * keeps them from the views that skip them. Lanes may poll at once, but not during {@link #open}.
 */
final class Lateness {
  private final RelationId source;
  private final RelationId list;
  private final Watermark rule;
  private final SortedMap<Integer, PartitionJudge> judges = new TreeMap<>();
  private Set<RelationId> skippers = Set.of();
  private Map<RelationId, long[]> firstOffsets = Map.of();
  private List<SqlType> types = List.of();
  private BitSet decoded = new BitSet();

  Lateness(RelationId source, Watermark rule) {
    this.source = source;
    this.rule = rule;
    list = LateEvents.of(source).id();
  }

  /** Prepares for an epoch. */
  void open(
      EpochPlan.Feed feed,
      WatermarkPlan plan,
      Relation.Source current,
      WantedColumns columns,
      int[] partitions) {
    skippers = plan.views().keySet();
    firstOffsets = plan.firstOffsets();
    types =
        Stream.concat(
                current.types().stream(), columns.paths().stream().map(WantedColumns.Path::type))
            .toList();
    decoded = (BitSet) columns.columns().clone();
    decoded.set(current.columns().size(), types.size());
    judges.keySet().retainAll(IntStream.of(partitions).boxed().collect(Collectors.toSet()));
    List<RelationId> cursors =
        Stream.concat(Stream.of(source), feed.replays().stream().map(EpochPlan.Replay::view))
            .toList();
    Map<Integer, List<TimedVerdicts.Verdict>> verdicts =
        plan.committed().verdicts().all().stream()
            .collect(Collectors.groupingBy(TimedVerdicts.Verdict::partition));
    for (int partition : partitions) {
      judges
          .computeIfAbsent(partition, _ -> new PartitionJudge(partition, source, rule))
          .open(
              plan, verdicts.getOrDefault(partition, List.of()), feed.starts()[partition], cursors);
    }
  }

  /** Runs a poll for the live reader or a replay, and returns the poll's result. */
  int poll(Ingestion target, ToIntFunction<SourceReader.Sink> poll) {
    SequencedCollection<RelationId> cursors =
        target.role() instanceof Ingestion.Replaying replay ? replay.readers() : List.of(source);
    if (!cursors.contains(source) && !skippers.contains(cursors.getFirst())) {
      return poll.applyAsInt(target);
    }
    JudgingSink sink = new JudgingSink(cursors, target);
    try {
      return poll.applyAsInt(sink);
    } finally {
      // The claims are left if the poll has failed, or has rejected all its records.
      var _ = sink.judge(new LongVector(), 0, row -> new SourceReader.Position(0, row));
    }
  }

  /** Returns what the live reader has found in the epoch. */
  WatermarkProgress.Report reportLive() {
    SortedMap<Integer, Lookback.Seen> lookbacks = new TreeMap<>();
    judges.forEach((partition, judge) -> lookbacks.put(partition, judge.lookback()));
    return new WatermarkProgress.Report(
        watermarksOf(source),
        judges.values().stream().flatMap(judge -> judge.verdictsOfEpoch().stream()).toList(),
        lookbacks,
        judges.values().stream().mapToLong(PartitionJudge::lateEventsOfEpoch).sum());
  }

  /** Gives new views the live reader's watermarks where the two stand at the same offset. */
  void level(Set<RelationId> views, Map<Integer, Long> offsets, Map<Integer, Long> liveOffsets) {
    judges.forEach((partition, judge) -> {
      if (Objects.equals(offsets.get(partition), liveOffsets.get(partition))) {
        views.forEach(judge::level);
      }
    });
  }

  /** Returns the watermarks by which a replay judges for a view, if that skips late events. */
  Optional<Map<Integer, Long>> watermarksOfSkipper(RelationId view) {
    return Optional.of(view).filter(skippers::contains).map(this::watermarksOf);
  }

  WatermarkProgress.Report reportReplay(RelationId view) {
    return new WatermarkProgress.Report(watermarksOf(view), List.of(), new TreeMap<>(), 0);
  }

  private SortedMap<Integer, Long> watermarksOf(RelationId cursor) {
    SortedMap<Integer, Long> watermarks = new TreeMap<>();
    judges.forEach((partition, judge) -> watermarks.put(partition, judge.watermarkOf(cursor)));
    return watermarks;
  }

  /** Stands between one poll and its views. */
  private final class JudgingSink implements SourceReader.Sink {
    private final SequencedCollection<RelationId> cursors;
    private final Ingestion target;
    private final Deque<Claim> claims = new ArrayDeque<>();

    private record Claim(int partition, long lastOffset, PartitionJudge judge, long ticket) {}

    JudgingSink(SequencedCollection<RelationId> cursors, Ingestion target) {
      this.cursors = cursors;
      this.target = target;
    }

    @Override
    public boolean judgesTimes() {
      return true;
    }

    @Override
    public void claimed(int partition, long lastOffset) {
      PartitionJudge judge = requireNonNull(judges.get(partition));
      claims.add(new Claim(partition, lastOffset, judge, judge.drawTicket()));
    }

    @Override
    public void events(Batch events) {
      throw new InvariantViolation("the events of source %s have no positions".formatted(source));
    }

    @Override
    public void events(Batch events, IntFunction<SourceReader.Position> positions) {
      EventTimes times = judge((LongVector) events.column(rule.column()), events.size(), positions);
      Set<RelationId> served = new HashSet<>();
      firstOffsets.forEach((view, first) -> {
        BitSet omitted =
            target.views().test(view) ? times.before(first, events.size()) : new BitSet();
        if (!omitted.isEmpty()) {
          omitted.or(times.late());
          deliver(view::equals, events, positions, omitted);
          served.add(view);
        }
      });
      if (times.late().isEmpty()) {
        target.only(view -> !served.contains(view)).events(events, positions);
        return;
      }
      if (cursors.contains(source)) {
        target.dataflow().ingest(list, times.listed(), _ -> true);
      }
      target.only(view -> !skippers.contains(view)).events(events, positions);
      if (!skippers.isEmpty()) {
        deliver(
            view -> skippers.contains(view) && !served.contains(view),
            events,
            positions,
            times.late());
      }
    }

    private void deliver(
        Predicate<RelationId> views,
        Batch events,
        IntFunction<SourceReader.Position> positions,
        BitSet omitted) {
      int[] rows = IntStream.range(0, events.size()).filter(row -> !omitted.get(row)).toArray();
      target
          .only(views)
          .events(
              new RowPicker(types, decoded).pick(events, rows, rows.length),
              row -> positions.apply(rows[row]));
    }

    EventTimes judge(LongVector times, int size, IntFunction<SourceReader.Position> positions) {
      EventTimes events = new EventTimes(times, positions, new BitSet());
      int end = 0;
      for (Claim claim = claims.poll(); claim != null; claim = claims.poll()) {
        int start = end;
        while (end < size
            && events.partition(end) == claim.partition
            && events.offset(end) <= claim.lastOffset) {
          end++;
        }
        claim.judge.judge(claim.ticket, cursors, events, start, end);
      }
      if (end < size) {
        throw new InvariantViolation("source %s has events that nobody claimed".formatted(source));
      }
      return events;
    }

    @Override
    public int maxBytes() {
      return target.maxBytes();
    }

    @Override
    public RejectedOffsets.Verdict verdictOn(int partition, long offset) {
      return target.verdictOn(partition, offset);
    }

    @Override
    public boolean hasAccepted(int partition, long from, long to) {
      return target.hasAccepted(partition, from, to);
    }

    @Override
    public boolean isReplay() {
      return target.isReplay();
    }

    @Override
    public void rejected(int partition, long offset, String reason, byte[] payload) {
      target.rejected(partition, offset, reason, payload);
    }
  }
}
