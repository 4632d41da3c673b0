package io.tidemark.dataflow.schedule;

import io.tidemark.dataflow.exchange.Distribution;
import io.tidemark.dataflow.graph.Edge;
import io.tidemark.dataflow.graph.NodeInput;
import io.tidemark.dataflow.graph.OperatorNode;
import io.tidemark.dataflow.pipeline.RowCost;
import io.tidemark.types.RelationId;
import java.util.Map;
import java.util.stream.Stream;

/**
 * An edge with its place in a schedule.
 *
 * @param number its position among all routes
 * @param position that of the edge among those of its node
 * @param channel names the input in parcels
 * @param direct whether its rows reach the task within one run of a stage, with no parcel
 * @param intake whether its rows may be stored before they take the edge
 */
public record Route(
    int number,
    StageSchedule.Task task,
    int position,
    NodeInput input,
    Edge edge,
    int channel,
    boolean direct,
    Intake intake) {

  /**
   * What becomes of rows that a view has no time for. See {@link io.tidemark.plan.state.CatchUp}.
   */
  public enum Intake {
    /** None is stored. */
    AT_ONCE,

    /** They are stored. */
    STORING,

    /** Some may have been stored. New ones wait only if they must not pass those. */
    DRAINING;

    /** Returns that of an edge, given for each paced view whether it stores new input. */
    static Intake of(
        Map<RelationId, Boolean> paced, RelationId view, OperatorNode node, Edge edge) {
      Boolean stores = paced.get(view);
      if (stores == null || !canWait(node, edge)) {
        return AT_ONCE;
      }
      return stores ? STORING : DRAINING;
    }

    /**
     * A node that reads another view's table in place would see rows from its own future. Rows that
     * have waited are sent by their key, so those that must stay in their shard cannot wait either.
     */
    private static boolean canWait(OperatorNode node, Edge edge) {
      if (!(edge.origin() instanceof Edge.Stored)) {
        return edge.origin() instanceof Edge.Events;
      }
      return switch (node) {
        case OperatorNode.Joining join ->
            join.sharedSide() < 0 || !join.inputs().get(join.sharedSide()).edges().contains(edge);
        case OperatorNode.Unary unary ->
            !(unary.input().placement() instanceof Distribution.Unmoved);
        case OperatorNode.Bounding _ -> true;
      };
    }
  }

  /** Returns the most that some routes together can make of one row. */
  public static RowCost costOf(Stream<Route> routes) {
    return RowCost.ofAll(routes.map(route -> route.edge.pipeline()).toList());
  }

  /** Returns the view that the edge belongs to. */
  public RelationId view() {
    return task.view();
  }

  /** Returns whether it brings a sink the rows of the version that is being replaced. */
  public boolean carriesReplacedRows() {
    return task.node() instanceof OperatorNode.Sinking && channel != task.firstChannel();
  }
}
