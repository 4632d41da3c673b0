package io.tidemark.dataflow.graph;

import static java.util.Objects.requireNonNull;

import io.tidemark.plan.Catalog;
import io.tidemark.plan.Relation;
import io.tidemark.types.RelationId;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * The stage in which each node of a catalog's views runs, and the channel of each of its inputs.
 * Unlike a view's graph, these numbers hold only for this catalog.
 */
public final class Schedule {
  /** Users' tables are written just before this stage, and constant rows come in it. */
  public static final int FIRST_SHARD_STAGE = 1;

  /**
   * A node with its place in the epoch.
   *
   * @param number its position among all tasks
   * @param index its position among its view's nodes
   * @param firstChannel the channel of its first input; the others follow
   */
  public record Task(int number, ViewGraph graph, int index, int stage, int firstChannel) {
    public Node node() {
      return graph.nodes().get(index);
    }

    public RelationId view() {
      return graph.view().id();
    }

    /** Returns whether the node's table is the view's. */
    public boolean isStored() {
      return index == graph.nodes().size() - 1;
    }
  }

  private final List<Task> tasks = new ArrayList<>();
  private final Map<RelationId, List<Task>> tasksByView = new HashMap<>();
  private int channelCount;

  public Schedule(Catalog catalog) {
    ViewGraphs graphs = new ViewGraphs(catalog);
    catalog.views().map(graphs::of).forEach(this::add);
  }

  private void add(ViewGraph graph) {
    Relation.View view = graph.view();
    List<Task> own = new ArrayList<>();
    tasksByView.put(view.id(), own);
    for (Node node : graph.nodes()) {
      int stage = FIRST_SHARD_STAGE;
      for (Input input : node.inputs()) {
        for (Edge edge : input.edges()) {
          stage = Math.max(stage, stageOf(view.id(), edge) + (canStay(edge, input) ? 0 : 1));
        }
      }
      own.add(new Task(tasks.size() + own.size(), graph, own.size(), stage, channelCount));
      channelCount += node.inputs().size();
    }
    tasks.addAll(own);
  }

  /** Returns all nodes, each after those that it reads. */
  public List<Task> tasks() {
    return Collections.unmodifiableList(tasks);
  }

  public int channelCount() {
    return channelCount;
  }

  public int lastStage() {
    return tasks.stream().mapToInt(Task::stage).max().orElse(FIRST_SHARD_STAGE);
  }

  /** Returns the columns of a source that some view reads. */
  public BitSet columnsRead(RelationId source) {
    BitSet read = new BitSet();
    tasks.stream()
        .flatMap(task -> task.node().inputs().stream())
        .flatMap(input -> input.edges().stream())
        .filter(edge -> edge.origin().equals(new Edge.Events(source)))
        .forEach(edge -> read.or(edge.pipeline().columnsRead()));
    return read;
  }

  /** Returns whether an edge's rows reach their node within one run of a stage, with no parcel. */
  public boolean isDirect(Task task, Input input, Edge edge) {
    return canStay(edge, input) && stageOf(task.view(), edge) == task.stage();
  }

  /** Returns the node whose rows an edge of a view carries, if a node makes them. */
  public Optional<Task> producer(RelationId view, Edge edge) {
    return switch (edge.origin()) {
      case Edge.Upstream(int node) -> Optional.of(requireNonNull(tasksByView.get(view)).get(node));
      case Edge.Stored(RelationId id) ->
          Optional.ofNullable(tasksByView.get(id)).map(List::getLast);
      case Edge.Events _, Edge.Once _ -> Optional.empty();
    };
  }

  private int stageOf(RelationId view, Edge edge) {
    return edge.origin() instanceof Edge.Events
        ? 0
        : producer(view, edge).map(Task::stage).orElse(FIRST_SHARD_STAGE);
  }

  /** A table's changes come outside any run of a stage, so they always travel in parcels. */
  private boolean canStay(Edge edge, Input input) {
    boolean fromTable =
        edge.origin() instanceof Edge.Stored(RelationId id) && !tasksByView.containsKey(id);
    return !fromTable && edge.satisfies(input.placement());
  }
}
