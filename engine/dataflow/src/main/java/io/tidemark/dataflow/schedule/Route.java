package io.tidemark.dataflow.schedule;

import io.tidemark.dataflow.graph.Edge;
import io.tidemark.dataflow.graph.NodeInput;
import io.tidemark.dataflow.graph.OperatorNode;
import io.tidemark.dataflow.pipeline.RowCost;
import io.tidemark.types.RelationId;
import java.util.stream.Stream;

/**
 * An edge with its place in a schedule.
 *
 * @param number its position among all routes
 * @param channel names the input in parcels
 * @param direct whether its rows reach the task within one run of a stage, with no parcel
 */
public record Route(
    int number, StageSchedule.Task task, NodeInput input, Edge edge, int channel, boolean direct) {
  /** Returns the most that some routes together can make of one row. */
  public static RowCost costOf(Stream<Route> routes) {
    return RowCost.sum(routes.map(route -> RowCost.of(route.edge.pipeline())).toList());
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
