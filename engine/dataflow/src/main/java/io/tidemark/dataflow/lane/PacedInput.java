package io.tidemark.dataflow.lane;

import static java.util.Objects.requireNonNull;

import io.tidemark.dataflow.Dataflow;
import io.tidemark.dataflow.budget.EpochScheduler;
import io.tidemark.dataflow.budget.Priority;
import io.tidemark.dataflow.budget.TurnBudget;
import io.tidemark.dataflow.exchange.Records;
import io.tidemark.dataflow.graph.Edge;
import io.tidemark.dataflow.pipeline.Pipeline;
import io.tidemark.dataflow.pipeline.RowCost;
import io.tidemark.dataflow.pipeline.RowPicker;
import io.tidemark.dataflow.schedule.Route;
import io.tidemark.dataflow.schedule.StageSchedule;
import io.tidemark.dataflow.waiting.InputChunks;
import io.tidemark.dataflow.waiting.InputLog;
import io.tidemark.plan.catalog.Catalog;
import io.tidemark.plan.catalog.ViewPriority;
import io.tidemark.plan.state.CatchUp;
import io.tidemark.storage.ShardWriter;
import io.tidemark.storage.format.Counts;
import io.tidemark.types.Batch;
import io.tidemark.types.BytesVector;
import io.tidemark.types.RelationId;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Gives one lane's {@linkplain CatchUp paced} views the input that they have time for, and stores
 * the rest. Rows wait before their edge, so they have cost the view nothing yet. Changes of a
 * relation wait in their own shard and keep their order. Events have no order, and are dealt over
 * all shards, so that every core can work them off. The shards do so at the same pace, since a
 * window pays for each event that comes after later ones.
 */
final class PacedInput {
  /** The time is looked at only between steps. */
  private static final long STEP_NANOS = EpochScheduler.SLICE_NANOS / 16;

  private static final int GROWTH = 4;

  private final Catalog catalog;
  private final Wiring wiring;
  private final EpochScheduler scheduler;
  private final Map<RelationId, List<Route>> routesByView;

  /** By route. */
  private final Map<Integer, Gate> gates = new HashMap<>();

  private final Map<RelationId, Turn> turns = new HashMap<>();
  private List<CatchUp> paced = List.of();
  private @Nullable ShardWriter shard;
  private int runs;

  /** What the lane keeps for one route. */
  private static final class Gate {
    final InputChunks chunks;
    final RowPicker picker;
    final RowCost cost;
    int stepRows = 1;

    Gate(Pipeline edge) {
      chunks = new InputChunks(edge);
      picker = new RowPicker(edge.inputTypes(), edge.columnsRead());
      cost = RowCost.of(edge);
    }
  }

  /** One view's time in one run of a shard. */
  private record Turn(CatchUp view, TurnBudget budget, long startNanos) {}

  PacedInput(Catalog catalog, StageSchedule schedule, Wiring wiring, EpochScheduler scheduler) {
    this.catalog = catalog;
    this.wiring = wiring;
    this.scheduler = scheduler;
    routesByView =
        schedule.routes().stream()
            .filter(route -> route.intake() != Route.Intake.AT_ONCE)
            .collect(Collectors.groupingBy(Route::view));
  }

  void enterShard(ShardWriter state, Dataflow.EpochContext epoch) {
    shard = state;
    paced = epoch.caution().paced();
    turns.clear();
  }

  void releaseMemory() {
    gates.clear();
  }

  /** Takes new rows for a route that may have to wait. */
  void offer(Route route, Batch rows) {
    boolean stores = route.intake() == Route.Intake.STORING;
    if (route.edge().origin() instanceof Edge.Events) {
      if (stores) {
        deal(route, rows);
      } else {
        wiring.sendAtOnce(route, rows);
      }
      return;
    }
    InputLog log = new InputLog(route, requireNonNull(shard));
    if (log.isEmpty() && !stores) {
      wiring.sendAtOnce(route, rows);
      return;
    }
    int taken = log.isEmpty() ? sendInSteps(route, rows, 0, rows.size()) : 0;
    if (taken < rows.size()) {
      Gate gate = gateOf(route);
      int[] rest = IntStream.range(taken, rows.size()).toArray();
      BytesVector chunks = gate.chunks.encode(gate.picker.pick(rows, rest, rest.length), _ -> "");
      IntStream.range(0, chunks.size).mapToObj(chunks::bytes).forEach(log::add);
      log.save(wiring.errors);
    }
  }

  /** Sends events to the first stage. A record's key is a chunk, and its value names the route. */
  private void deal(Route route, Batch events) {
    BytesVector chunks = gateOf(route).chunks.encode(events, wiring.errors::nameOfEvent);
    BytesVector routes = new BytesVector();
    IntStream.range(0, chunks.size).forEach(_ -> Counts.append(routes, route.number() + 1L));
    wiring.toAnyShard(route.task().logChannel()).send(chunks, routes);
  }

  /** Ends a shard's first stage: stores the events that have come, and works off what waits. */
  void catchUp() {
    runs++;
    for (CatchUp view : paced) {
      List<Route> routes = new ArrayList<>(routesByView.getOrDefault(view.view(), List.of()));
      // An input that has more than the view can take must not shut out the others.
      Collections.rotate(routes, runs);
      for (Route route : routes) {
        wiring.workFor(route.task(), () -> catchUp(route));
      }
    }
  }

  private void catchUp(Route route) {
    InputLog log = new InputLog(route, requireNonNull(shard));
    boolean hasOldEvents = !log.isEmpty() && route.edge().origin() instanceof Edge.Events;
    int rowsLeft =
        hasOldEvents ? scheduler.shareOfLog(turnOf(route.view()).view) : Integer.MAX_VALUE;
    Records arrived = wiring.inbox.take(route.task().logChannel());
    for (int i = 0; i < arrived.size(); i++) {
      if (Counts.read(arrived.values, i) == route.number() + 1L) {
        log.add(arrived.keys.bytes(i));
      }
    }
    while (!log.isEmpty() && rowsLeft > 0 && hasTime(route)) {
      BytesVector chunk = log.peek();
      InputChunks.Decoded waiting = gateOf(route).chunks.decode(chunk);
      wiring.errors.nameEventsBy(waiting.eventNames()::text);
      int from = log.takenRows();
      int taken =
          sendInSteps(
              route, waiting.rows(), from, from + Math.min(rowsLeft, waiting.rows().size() - from));
      rowsLeft -= taken - from;
      wiring.errors.nameEventsBy(null);
      if (taken < waiting.rows().size()) {
        log.pause(taken);
        break;
      }
      log.remove(chunk);
    }
    log.save(wiring.errors);
  }

  /** Sends a range of rows while the view has time, and returns the first that is left. */
  private int sendInSteps(Route route, Batch rows, int from, int to) {
    Gate gate = gateOf(route);
    Turn turn = turnOf(route.view());
    int at = from;
    while (at < to && hasTime(route)) {
      int wanted = Math.min(gate.stepRows, gate.cost.rowsIn(turn.budget.available()));
      int count = scheduler.admit(turn.view, Math.min(wanted, to - at));
      if (count == 0) {
        break;
      }
      int[] step = IntStream.range(at, at + count).toArray();
      long madeBefore = wiring.madeBytes();
      long nanosBefore = scheduler.nanos();
      wiring.errors.amongEvents(
          step, () -> wiring.sendAtOnce(route, gate.picker.pick(rows, step, count)));
      long fitting = count * STEP_NANOS / (scheduler.nanos() - nanosBefore + 1);
      gate.stepRows = Math.clamp(fitting, 1, Math.max(gate.stepRows, GROWTH * count));
      turn.budget.pay(Math.max(count, wiring.madeBytes() - madeBefore));
      wiring.settle();
      at += count;
    }
    return at;
  }

  private boolean hasTime(Route route) {
    Turn turn = turnOf(route.view());
    return turn.view.rows() > 0
        && turn.view.feeds(route.task().index() + 1)
        && turn.budget.isLeft()
        && scheduler.nanos() - turn.startNanos < EpochScheduler.SLICE_NANOS;
  }

  private Gate gateOf(Route route) {
    return gates.computeIfAbsent(route.number(), _ -> new Gate(route.edge().pipeline()));
  }

  private Turn turnOf(RelationId view) {
    return turns.computeIfAbsent(
        view,
        _ -> {
          boolean isLast = catalog.hasPriority(view, ViewPriority.BACKGROUND);
          TurnBudget budget =
              new TurnBudget(scheduler, view, isLast ? Priority.PACED_LAST : Priority.PACED);
          budget.beginTurn();
          // However full the heap is, it takes one step.
          budget.countInput(1);
          return new Turn(
              paced.stream().filter(each -> each.view().equals(view)).findAny().orElseThrow(),
              budget,
              scheduler.nanos());
        });
  }
}
