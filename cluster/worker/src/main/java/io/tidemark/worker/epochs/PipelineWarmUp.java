package io.tidemark.worker.epochs;

import static java.util.Objects.requireNonNull;

import io.tidemark.connectors.Connectors;
import io.tidemark.dataflow.Dataflow;
import io.tidemark.dataflow.budget.WorkClock;
import io.tidemark.dataflow.heap.HeapShard;
import io.tidemark.protocol.EpochPlan;
import io.tidemark.runtime.Clock;
import io.tidemark.runtime.Loop;
import io.tidemark.types.HeapGuard;
import io.tidemark.types.NodeMemory;
import io.tidemark.worker.sources.WorkerSources;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs the live pipelines on real events for a moment and throws the result away. A new process
 * takes seconds to load and compile that code, and as a member it would hold up every epoch
 * meanwhile.
 */
public final class PipelineWarmUp {
  private static final Logger LOG = LoggerFactory.getLogger(PipelineWarmUp.class);
  private static final long LONGEST_NANOS = Duration.ofSeconds(8).toNanos();
  private static final Duration PAUSE = Duration.ofMillis(20);
  private static final int ENOUGH_EVENTS = 500_000;
  private static final int EVENTS_PER_STEP = 8192;
  private static final int BYTES_PER_STEP = 4 << 20;

  /** Once its readers have been open this long, sources that give nothing are taken to be idle. */
  private static final int IDLE_STEPS = 50;

  private final Loop loop;
  private final Clock clock;
  private final Connectors connectors;
  private final WorkerSources workerSources;
  private final Runnable whenDone;
  private final long startedNanos;
  private int events;
  private int idleSteps;
  private volatile boolean stopped;

  /** Prepares to warm up on a loop that has nothing urgent to do, with readers of its own. */
  public PipelineWarmUp(Loop loop, Clock clock, Connectors connectors, Runnable whenDone) {
    this.loop = loop;
    this.clock = clock;
    this.connectors = connectors;
    this.workerSources = new WorkerSources(connectors, clock);
    this.whenDone = whenDone;
    this.startedNanos = clock.nanos();
  }

  /** Ends it after the step that is under way, because real work has come. Safe from any thread. */
  public void stop() {
    stopped = true;
  }

  /** Starts on a plan that has its catalog. */
  public void start(EpochPlan plan, NodeMemory memory) {
    loop.execute(() -> HeapGuard.guardThisThread(memory));
    loop.execute(() ->
        attempt(() -> {
          CompiledCatalog program =
              new CompiledCatalog(
                  requireNonNull(plan.catalog()), Map.of(), 1, 1, WorkClock.STILL, null);
          List<EpochPlan.Feed> feeds =
              plan.feeds().stream()
                  .filter(feed ->
                      !connectors.hasOneReader(program.catalog().stream(feed.source()).source()))
                  .toList();
          workerSources.open(
              plan.withFeeds(feeds), program.catalog(), program.plan()::wanted, _ -> true);
          step(
              program,
              new Dataflow.EpochContext(clock.wallMillis() * 1000, program.backfill(plan)));
        }));
  }

  private void step(CompiledCatalog program, Dataflow.EpochContext epoch) {
    int read = workerSources.poll(program.forSources(0), EVENTS_PER_STEP, BYTES_PER_STEP);
    events += read;
    idleSteps = read == 0 ? idleSteps + 1 : 0;
    List<Dataflow.Parcel> parcels = new ArrayList<>(program.forSources(0).flush().parcels());
    HeapShard scratch = new HeapShard();
    for (int stage = 1; read > 0 && stage <= program.plan().lastStage(); stage++) {
      int due = stage;
      List<byte[]> input =
          parcels.stream()
              .filter(parcel -> parcel.stage() == due)
              .map(Dataflow.Parcel::rows)
              .toList();
      program.forStages(0).runStage(stage, 0, input, scratch, epoch);
      parcels.addAll(program.forStages(0).flush().parcels());
    }
    scratch.freeLeaderMemory();
    if (stopped
        || events >= ENOUGH_EVENTS
        || idleSteps >= IDLE_STEPS
        || clock.nanos() - startedNanos > LONGEST_NANOS) {
      finish();
    } else {
      loop.schedule(read > 0 ? Duration.ZERO : PAUSE, () -> attempt(() -> step(program, epoch)));
    }
  }

  private void attempt(Runnable task) {
    try {
      task.run();
    } catch (RuntimeException e) {
      LOG.warn("The rehearsal ended early", e);
      finish();
    }
  }

  private void finish() {
    workerSources.clear();
    whenDone.run();
  }
}
