package io.tidemark.dataflow.lane;

import io.tidemark.dataflow.exchange.Destination;
import io.tidemark.dataflow.exchange.Inbox;
import io.tidemark.dataflow.exchange.Outbox;
import io.tidemark.dataflow.exchange.Partitioner;
import io.tidemark.dataflow.graph.Edge;
import io.tidemark.dataflow.graph.Input;
import io.tidemark.dataflow.graph.Node;
import io.tidemark.dataflow.graph.Placement;
import io.tidemark.dataflow.graph.Schedule;
import io.tidemark.types.RelationId;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.IntStream;

/** The parts of one lane, connected as a schedule says. */
final class Wiring {
  final Inbox inbox;
  final List<Outbox> outboxes;
  final ErrorLog errors = new ErrorLog();
  final List<Station> stations = new ArrayList<>();

  /** The combiners whose groups go into parcels. */
  final List<Combiner> combiners = new ArrayList<>();

  final SortedMap<RelationId, Audience> sources = new TreeMap<>();
  final SortedMap<RelationId, Audience> tables = new TreeMap<>();
  final Audience constants = new Audience();

  private final Schedule schedule;
  private final int shardCount;

  Wiring(Schedule schedule, int shardCount) {
    this.schedule = schedule;
    this.shardCount = shardCount;
    inbox = new Inbox(schedule.channelCount());
    outboxes =
        IntStream.rangeClosed(Schedule.FIRST_SHARD_STAGE, schedule.lastStage())
            .mapToObj(stage -> new Outbox(stage, shardCount))
            .toList();
    NodeRunners runners = new NodeRunners(schedule, errors);
    for (Schedule.Task task : schedule.tasks()) {
      Station station = new Station(task, runners.of(task));
      stations.add(station);
      for (int input = 0; input < task.node().inputs().size(); input++) {
        connect(station, input, true);
        connect(station, input, false);
      }
    }
  }

  /** Connects those edges of an input that are direct, or the others. */
  private void connect(Station station, int inputIndex, boolean direct) {
    Schedule.Task task = station.task;
    Input input = task.node().inputs().get(inputIndex);
    List<Edge> edges =
        input.edges().stream().filter(e -> schedule.isDirect(task, input, e) == direct).toList();
    if (edges.isEmpty()) {
      return;
    }
    int channel = task.firstChannel() + inputIndex;
    Destination destination =
        direct
            ? inbox.destination(channel)
            : outboxes
                .get(task.stage() - Schedule.FIRST_SHARD_STAGE)
                .destination(channel, partitioner(task.node(), input));
    Function<Edge, Sender> senders =
        edge -> new RowSender(task.view(), edge, input, destination, errors);
    if (task.node() instanceof Node.Grouping grouping) {
      Combiner combiner = new Combiner(grouping.spec(), destination);
      if (direct) {
        station.drainBeforeRuns(combiner);
      } else {
        combiners.add(combiner);
      }
      senders = edge -> new GroupSender(task.view(), edge, grouping.spec(), combiner, errors);
    }
    for (Edge edge : edges) {
      audienceOf(task, edge).add(senders.apply(edge));
    }
  }

  private Partitioner partitioner(Node node, Input input) {
    List<Integer> columns = input.placement().shardColumns();
    if (node instanceof Node.Grouping grouping) {
      return Partitioner.of(grouping.spec().keyTypes(), columns.size(), shardCount);
    }
    return input.placement() instanceof Placement.Scattered
        ? Partitioner.byWholeKey(shardCount)
        : Partitioner.byPrefix(columns.stream().map(input.types()::get).toList(), shardCount);
  }

  private Audience audienceOf(Schedule.Task task, Edge edge) {
    Optional<Schedule.Task> producer = schedule.producer(task.view(), edge);
    if (producer.isPresent()) {
      return stations.get(producer.get().number()).audience;
    }
    return switch (edge.origin()) {
      case Edge.Events(RelationId source) -> sources.computeIfAbsent(source, _ -> new Audience());
      case Edge.Stored(RelationId table) -> tables.computeIfAbsent(table, _ -> new Audience());
      default -> constants;
    };
  }
}
