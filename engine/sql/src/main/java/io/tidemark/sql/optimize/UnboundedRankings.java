package io.tidemark.sql.optimize;

import io.tidemark.plan.Rel;
import io.tidemark.plan.Rels;
import io.tidemark.plan.WindowCall;
import io.tidemark.sql.logical.LogicalNode;
import io.tidemark.types.SqlType;
import java.util.List;

/** Makes windows of a view's rankings that number all their rows, which a top-N is not made for. */
final class UnboundedRankings {
  private UnboundedRankings() {}

  static Rel asWindows(Rel plan) {
    Rel rel =
        Rels.withInputs(plan, plan.inputs().stream().map(UnboundedRankings::asWindows).toList());
    if (!(rel instanceof Rel.TopN top)
        || !top.emitsPlace()
        || top.limit() != LogicalNode.Rank.UNBOUNDED
        || isShort(top.input(), top.partition().size())) {
      return rel;
    }
    WindowCall place =
        new WindowCall(
            WindowCall.Function.valueOf(top.ranking().name()),
            List.of(),
            WindowCall.Frame.DEFAULT,
            SqlType.BIGINT);
    return new Rel.Window(
        top.input(), top.partition(), top.order(), top.order().size(), List.of(place));
  }

  /** Tells whether rows are the leaders of a ranking whose partitions are no finer than this. */
  private static boolean isShort(Rel rows, int partitionColumns) {
    return switch (rows) {
      case Rel.TopN top when top.limit() != LogicalNode.Rank.UNBOUNDED ->
          top.offset() + top.limit() != LogicalNode.Rank.UNBOUNDED
              && top.partition().size() <= partitionColumns;
      case Rel.TopN _, Rel.Filter _, Rel.Project _ ->
          isShort(rows.inputs().getFirst(), partitionColumns);
      default -> false;
    };
  }
}
