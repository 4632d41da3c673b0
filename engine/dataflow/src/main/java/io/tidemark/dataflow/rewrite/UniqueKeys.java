package io.tidemark.dataflow.rewrite;

import io.tidemark.dataflow.exchange.Distribution;
import io.tidemark.dataflow.graph.Traits;
import io.tidemark.dataflow.pipeline.Pipeline;
import io.tidemark.plan.Expr;
import io.tidemark.plan.Rel;
import io.tidemark.types.RelationId;
import io.tidemark.types.Widenings;
import java.util.List;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Tells from a plan, before it is compiled, in which columns no two of its rows are equal.
 *
 * @param ofRelation returns such columns of a relation, or null
 * @param throughCasts whether a key is still known once it is cast to a wider type
 */
public record UniqueKeys(
    Function<RelationId, @Nullable List<Integer>> ofRelation, boolean throughCasts) {
  boolean identifies(List<Integer> columns, Rel rel) {
    List<Integer> key = of(rel);
    return key != null && columns.containsAll(key);
  }

  private Expr bare(Expr output) {
    return throughCasts
            && output instanceof Expr.Cast(Expr operand, var type)
            && Widenings.holds(type, operand.type())
        ? operand
        : output;
  }

  private @Nullable List<Integer> of(Rel rel) {
    return switch (rel) {
      case Rel.Aggregate aggregate -> IntStream.range(0, aggregate.keys().size()).boxed().toList();
      case Rel.TopN topN when topN.ranking() == Rel.Ranking.ROW_NUMBER && topN.limit() == 1 ->
          topN.partition();
      case Rel.Scan scan -> ofRelation.apply(scan.relation());
      case Rel.Filter filter -> of(filter.input());
      case Rel.Project(Rel input, List<Expr> outputs) ->
          new Traits(new Distribution.Scattered(), of(input), true)
              .after(Pipeline.identity(input.types()).project(Expr.map(outputs, this::bare)))
              .uniqueKey();
      default -> null;
    };
  }
}
