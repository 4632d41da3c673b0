package io.tidemark.worker;

import static java.util.Objects.requireNonNull;

import io.tidemark.dataflow.compiler.ViewGraphs;
import io.tidemark.dataflow.graph.OperatorNode;
import io.tidemark.dataflow.graph.ViewGraph;
import io.tidemark.dataflow.logged.IndexAhead;
import io.tidemark.plan.catalog.Catalog;
import io.tidemark.plan.catalog.LateEvents;
import io.tidemark.protocol.ToCoordinator;
import io.tidemark.protocol.ToWorker;
import io.tidemark.runtime.Channel;
import io.tidemark.runtime.Loop;
import io.tidemark.storage.EpochGone;
import io.tidemark.storage.Shard;
import io.tidemark.storage.ShardReader;
import io.tidemark.storage.TableId;
import io.tidemark.storage.memory.LeaderMemory;
import io.tidemark.types.NodeId;
import io.tidemark.types.Stamp;
import io.tidemark.worker.context.WorkerContext;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Builds the windows' indexes of the shards that a worker is about to lead, in short slices between
 * the lanes' other work. The epochs go on meanwhile, and no read is refused after the move. It
 * belongs to the control loop.
 */
final class ComingLeads {
  private static final long SLICE_NANOS = Duration.ofMillis(5).toNanos();

  /** A move that is neither asked for nor made for so long has been given up. */
  private static final long FORGOTTEN_NANOS = Duration.ofSeconds(5).toNanos();

  private final WorkerContext context;
  private final Map<Integer, Lead> leads = new TreeMap<>();
  private final Deque<Job> waiting = new ArrayDeque<>();
  private final Deque<Loop> freeLanes;
  private volatile @Nullable Stamp committed;
  private @Nullable NodeId asker;

  private static final class Lead {
    final List<Job> jobs = new ArrayList<>();
    long wantedNanos;

    boolean isPrepared() {
      return jobs.stream().allMatch(job -> job.isOver);
    }
  }

  ComingLeads(WorkerContext context) {
    this.context = context;
    freeLanes = new ArrayDeque<>(context.laneLoops());
  }

  void committed(Stamp stamp) {
    committed = stamp;
  }

  void receive(NodeId from, ToWorker.PrepareLeads order) {
    asker = from;
    List<OperatorNode.Windowing> windows =
        leads.keySet().containsAll(order.shards()) ? List.of() : loggedWindows(order.catalog());
    for (int number : order.shards()) {
      Lead lead = leads.computeIfAbsent(number, _ -> begin(number, windows));
      lead.wantedNanos = context.clock().nanos();
    }
    proceed();
  }

  private Lead begin(int number, List<OperatorNode.Windowing> windows) {
    Lead lead = new Lead();
    Shard shard = context.store().shard(number);
    if (shard != null) {
      windows.forEach(window -> lead.jobs.add(new Job(shard, window)));
      waiting.addAll(lead.jobs);
    }
    return lead;
  }

  /** A replacement that keeps a window has the same table. */
  private static List<OperatorNode.Windowing> loggedWindows(Catalog catalog) {
    ViewGraphs graphs = new ViewGraphs(catalog);
    Map<TableId, OperatorNode.Windowing> byTable = new LinkedHashMap<>();
    catalog
        .views()
        .filter(view -> LateEvents.areSkippedBy(view) && catalog.runsOperatorsOf(view.id()))
        .flatMap(view -> graphs.of(view).nodes().stream())
        .forEach(node -> {
          if (node instanceof OperatorNode.Windowing window && window.logged() != null) {
            byTable.putIfAbsent(window.table(), window);
          }
        });
    return List.copyOf(byTable.values());
  }

  private void proceed() {
    while (!waiting.isEmpty() && !freeLanes.isEmpty()) {
      runSlice(waiting.remove(), freeLanes.remove());
    }
    if (waiting.isEmpty() && freeLanes.size() == context.lanes().size() && asker != null) {
      List<Integer> prepared =
          leads.keySet().stream()
              .filter(shard -> requireNonNull(leads.get(shard)).isPrepared())
              .toList();
      context.network().send(asker, Channel.COORDINATOR, new ToCoordinator.LeadsPrepared(prepared));
    }
  }

  private void runSlice(Job job, Loop lane) {
    Runnable slice =
        () -> {
          if (job.work()) {
            runSlice(job, lane);
            return;
          }
          context
              .scope()
              .onControlLoop(() -> {
                job.isOver = true;
                freeLanes.add(lane);
                proceed();
              });
        };
    context.scope().run(lane, context.scope().contained(slice));
  }

  /** Frees what was built for moves that have not come, or have been undone. */
  void tick(IntPredicate isLed) {
    long nowNanos = context.clock().nanos();
    forget(shard ->
        nowNanos - requireNonNull(leads.get(shard)).wantedNanos > FORGOTTEN_NANOS
            && !isLed.test(shard));
  }

  /** A shard that has been led here needs new indexes for another move. */
  void lost(IntPredicate isLost) {
    forget(isLost);
  }

  void close() {
    forget(_ -> true);
  }

  private void forget(IntPredicate shards) {
    for (int shard : leads.keySet().stream().filter(shards::test).toList()) {
      for (Job job : requireNonNull(leads.remove(shard)).jobs) {
        job.isWithdrawn = true;
        job.memory.withdraw();
      }
    }
  }

  /** One window of one shard. Its work belongs to one lane. */
  private final class Job {
    final Shard shard;
    final OperatorNode.Windowing window;
    final TableId table;
    final LeaderMemory memory;
    volatile boolean isWithdrawn;
    boolean isOver;
    private @Nullable IndexAhead index;

    Job(Shard shard, OperatorNode.Windowing window) {
      this.shard = shard;
      this.window = window;
      table = ViewGraph.windowLogTable(window.table());
      memory = shard.newLeaderMemory();
    }

    /** Works for one slice, and returns whether more is left. */
    boolean work() {
      long startNanos = context.clock().nanos();
      boolean goesOn;
      try (var _ = memory.open()) {
        IndexAhead building = isWithdrawn ? null : index == null ? begin() : index;
        do {
          goesOn = building != null && building.step();
        } while (goesOn && context.clock().nanos() - startNanos < SLICE_NANOS);
        index = goesOn ? building : null;
      }
      if (!goesOn) {
        shard.offerLeaderMemory(table, memory);
      }
      return goesOn;
    }

    /** Returns null if the replica is behind. The index is then built after the move. */
    private @Nullable IndexAhead begin() {
      Stamp stamp = committed;
      ShardReader reader = stamp == null ? null : shard.snapshot(stamp);
      if (reader == null) {
        return null;
      }
      try {
        return new IndexAhead(
            window.window(),
            window.input().key(),
            requireNonNull(window.logged()),
            table,
            reader,
            memory);
      } catch (EpochGone _) {
        memory.clear();
        return null;
      }
    }
  }
}
