package io.tidemark.worker.sources;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.connectors.Connectors;
import io.tidemark.connectors.SourceMonitor;
import io.tidemark.connectors.SourceReader;
import io.tidemark.connectors.topic.TopicReader;
import io.tidemark.dataflow.Dataflow;
import io.tidemark.dataflow.budget.EpochScheduler;
import io.tidemark.dataflow.pipeline.RowCost;
import io.tidemark.fakes.ManualClock;
import io.tidemark.plan.Rel;
import io.tidemark.plan.catalog.Catalog;
import io.tidemark.plan.catalog.Relation;
import io.tidemark.plan.catalog.RelationHeader;
import io.tidemark.plan.progress.TopicOrders;
import io.tidemark.plan.progress.TopicReport;
import io.tidemark.plan.source.LogHoles;
import io.tidemark.plan.source.NeededRecords;
import io.tidemark.plan.source.SourceGaps;
import io.tidemark.plan.source.WantedColumns;
import io.tidemark.protocol.EpochPlan;
import io.tidemark.types.Batch;
import io.tidemark.types.RelationId;
import io.tidemark.types.Stamp;
import io.tidemark.types.Vector;
import java.lang.reflect.Proxy;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.IntSupplier;
import java.util.function.Predicate;
import java.util.function.ToIntFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Counts what a worker reads of a log with one partition, and which views get it. */
class WorkerSourcesTest {
  private static final RelationId SOURCE = new RelationId(Catalog.FIRST_USER_ID);
  private static final int HISTORY = 100;

  private final List<Reader> readers = new ArrayList<>();
  private final Map<RelationId, Integer> delivered = new TreeMap<>();
  private final ManualClock clock = new ManualClock();
  private final WorkerSources sources = new WorkerSources(new Log(), clock);
  private Duration openingTime = Duration.ZERO;
  private Catalog catalog =
      Catalog.EMPTY.adding(
          new Relation.Source(
              SOURCE, RelationHeader.inPublic("s"), List.of(), List.of(), Map.of(), false));
  private long end = HISTORY;
  private long epoch;
  private int polls;
  private RowCost costOfAllViews = RowCost.NONE;
  private IntSupplier duringDecoding;
  private int decoded;
  private boolean isCostly;

  @SuppressWarnings("unchecked")
  private final Dataflow dataflow =
      (Dataflow)
          Proxy.newProxyInstance(
              getClass().getClassLoader(),
              new Class<?>[] {Dataflow.class},
              (_, method, arguments) ->
                  switch (method.getName()) {
                    case "costOf" -> arguments.length == 1 ? costOfAllViews : RowCost.NONE;
                    case "read" -> ((IntSupplier) arguments[1]).getAsInt();
                    default -> {
                      views()
                          .filter((Predicate<RelationId>) arguments[2])
                          .forEach(view ->
                              delivered.merge(view, ((Batch) arguments[1]).size(), Integer::sum));
                      yield null;
                    }
                  });

  @Test
  void theViewsOfOneBuildReadTheirHistoryOnce() {
    build(3);
    build(1);

    runEpoch(1, _ -> 60);
    runEpoch(1, _ -> 60);

    assertThat(delivered.values()).hasSize(4).containsOnly(HISTORY);
    assertThat(decoded).isEqualTo(2 * HISTORY);
  }

  @Test
  void aCostlyReplayGetsNothingForLiveEvents() {
    build(1);
    end += 20;
    runEpoch(1, _ -> 5);
    assertThat(delivered.values()).containsExactly(45);

    isCostly = true;
    end += 20;
    runEpoch(1, _ -> 5);
    assertThat(delivered.values()).containsExactly(50);
  }

  @Test
  void aReplaysBatchesDoNotShrinkForOtherViews() {
    costOfAllViews = new RowCost(1 << 20, 0);
    build(1);

    runEpoch(1, _ -> HISTORY);

    assertThat(delivered.values()).containsExactly(HISTORY);
    assertThat(polls).isLessThan(HISTORY / 10);
  }

  @Test
  void aViewThatHasToWaitGoesOnWhereItsGroupLeftIt() {
    build(3);
    RelationId first = views().findFirst().orElseThrow();

    runEpoch(1, _ -> 30);
    runEpoch(1, view -> view.equals(first) ? 0 : HISTORY);
    assertThat(delivered.values()).containsExactly(30, HISTORY, HISTORY);
    assertThat(sources.readings())
        .extracting(reading -> reading.offsets().get(0))
        .containsExactlyInAnyOrder(100L, 30L, 100L);

    end += 10;
    runEpoch(1, _ -> HISTORY);
    assertThat(delivered.values()).containsOnly(HISTORY + 10);
  }

  @Test
  void aNewGenerationTakesTheGroupBackToItsCommit() {
    build(2);
    runEpoch(1, _ -> 30);
    delivered.clear();

    runEpoch(2, _ -> HISTORY);

    assertThat(delivered.values()).containsExactly(HISTORY, HISTORY);
  }

  @Test
  void aFailureIsNotReportedAgainAfterAResumeThatNoEpochLayBefore() {
    runEpoch(1, _ -> 0);
    readers.getLast().failure = Optional.of("a gap");
    runEpoch(1, _ -> 0);
    assertThat(sources.readings().getFirst().failure()).isNotNull();

    SourceGaps waived = new SourceGaps(List.of(), 1, List.of(new SourceGaps.Gap(0, HISTORY, 200)));
    catalog = catalog.updating(catalog.sources().getFirst().skipping(waived));
    runEpoch(1, _ -> 0);

    assertThat(sources.readings().getFirst().failure()).isNull();
  }

  @Test
  void whatAReplayNotesAfterAnotherLaneHasSeenItLevelIsReported() {
    build(1);
    duringDecoding = () -> sources.pollReplays(dataflow, HISTORY);

    runEpoch(1, _ -> HISTORY);

    assertThat(sources.readings())
        .anyMatch(reading -> TopicReport.of(reading.report()).holes().droppedLargeValues());
  }

  @Test
  void aQuietSourceIsPolledOnlyOnceItsReaderHasNews() {
    runEpoch(1, _ -> 0);
    int before = polls;
    drain();
    assertThat(polls).isEqualTo(before);

    end += 50;
    readers.getFirst().listener.run();
    drain();
    assertThat(decoded).isEqualTo(50);
  }

  @Test
  void manyNewSourcesAreOpenedOverSeveralEpochs() {
    openingTime = Duration.ofNanos(EpochScheduler.SLICE_NANOS / 2);
    for (int i = 0; i < 4; i++) {
      catalog =
          catalog.adding(
              new Relation.Source(
                  SOURCE, RelationHeader.inPublic("s" + i), List.of(), List.of(), Map.of(), false));
    }

    for (int opened : List.of(2, 4, 5)) {
      runEpoch(1, _ -> 0);
      assertThat(readers).hasSize(opened);
    }
  }

  private void build(int views) {
    catalog =
        catalog.adding(
            IntStream.range(catalog.nextId(), catalog.nextId() + views)
                .<Relation>mapToObj(id ->
                    new Relation.View(
                        new RelationId(id),
                        RelationHeader.inPublic("v" + id),
                        List.of(),
                        "",
                        new Rel.Scan(SOURCE, List.of()),
                        Map.of(),
                        false))
                .toList(),
            List.of());
  }

  private Stream<RelationId> views() {
    return catalog.builds().stream().flatMap(build -> build.adds().stream());
  }

  /** Nothing commits, so each plan names the same starts. */
  private void runEpoch(long generation, ToIntFunction<RelationId> budgets) {
    List<EpochPlan.Replay> replays =
        views()
            .map(view ->
                new EpochPlan.Replay(
                    view,
                    new long[1],
                    budgets.applyAsInt(view),
                    new long[0],
                    EpochPlan.Judging.NONE))
            .map(replay -> isCostly ? replay.limitedTo(replay.budget(), false) : replay)
            .toList();
    List<EpochPlan.Feed> feeds =
        catalog.sources().stream()
            .map(source ->
                new EpochPlan.Feed(
                    source.id(),
                    "log",
                    new int[1],
                    new long[] {HISTORY},
                    null,
                    true,
                    0,
                    EpochPlan.Pace.FREE,
                    false,
                    new TopicOrders(new int[1], NeededRecords.NONE, null),
                    false,
                    replays))
            .toList();
    sources.open(
        new EpochPlan(new Stamp(generation, ++epoch), catalog, HISTORY, feeds, List.of()),
        catalog,
        _ -> new WantedColumns(new BitSet()),
        _ -> true);
    drain();
  }

  private void drain() {
    int events;
    do {
      events = sources.poll(dataflow, HISTORY, HISTORY) + sources.pollReplays(dataflow, HISTORY);
    } while (events > 0);
  }

  private final class Log implements Connectors {
    @Override
    public SourceMonitor monitor(Relation.Source source) {
      throw new AssertionError("workers watch no logs");
    }

    @Override
    public SourceReader reader(Relation.Source source, BitSet columns) {
      clock.advance(openingTime);
      readers.add(new Reader());
      return readers.getLast();
    }
  }

  private final class Reader implements TopicReader {
    private Runnable listener = () -> {};
    private Optional<String> failure = Optional.empty();
    private long position;
    private LogHoles holes = LogHoles.NONE;
    private long limit = UNLIMITED;

    @Override
    public int poll(int maxEvents, SourceReader.Sink sink) {
      int count = Math.clamp(Math.min(limit, end) - position, 0, maxEvents);
      polls++;
      decoded += count;
      position += count;
      if (count > 0 && duringDecoding != null) {
        var _ = duringDecoding.getAsInt();
        holes = LogHoles.OF_LARGE_VALUES;
      }
      sink.events(new Batch(new Vector[0], count));
      return count;
    }

    @Override
    public boolean onArrival(Runnable news) {
      listener = news;
      return true;
    }

    @Override
    public void seek(String identity, int partition, long offset) {
      position = offset;
    }

    @Override
    public void limit(int partition, long endOffset) {
      limit = endOffset;
    }

    @Override
    public long position(int partition) {
      return position;
    }

    @Override
    public long eventsLeft() {
      return end - position;
    }

    @Override
    public Optional<String> failure() {
      return failure;
    }

    @Override
    public LogHoles holes() {
      return holes;
    }

    @Override
    public void unassign(int partition) {}

    @Override
    public void close() {}
  }
}
