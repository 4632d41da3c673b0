package io.tidemark.sql.optimize;

import io.tidemark.expression.function.WrittenForm;
import io.tidemark.plan.Expr;
import io.tidemark.plan.Expr.ColumnRef;
import io.tidemark.plan.Rel;
import io.tidemark.plan.Rels;
import io.tidemark.plan.SortKey;
import io.tidemark.plan.WindowCall;
import io.tidemark.sql.logical.Exprs;
import io.tidemark.types.codec.KeyCodec;
import java.util.List;
import java.util.function.BiFunction;

/**
 * Has a query's windows and row numbers break their last ties as a view's do: by how equal values
 * are written.
 */
final class WrittenFormTies {
  private WrittenFormTies() {}

  static Rel apply(Rel plan) {
    Rel rel = Rels.withInputs(plan, plan.inputs().stream().map(WrittenFormTies::apply).toList());
    return switch (rel) {
      case Rel.Window window
          when window.calls().stream().anyMatch(WindowCall::seesTies)
              && !Rels.scanned(window).isEmpty() ->
          settled(
              window,
              window.partition(),
              window.order(),
              (rows, order) ->
                  new Rel.Window(
                      rows, window.partition(), order, window.peerKeys(), window.calls()));
      case Rel.TopN top
          when top.ranking() == Rel.Ranking.ROW_NUMBER && !Rels.scanned(top).isEmpty() ->
          settled(
              top,
              top.partition(),
              top.order(),
              (rows, order) ->
                  new Rel.TopN(
                      rows,
                      top.partition(),
                      order,
                      top.ranking(),
                      top.offset(),
                      top.limit(),
                      top.emitsPlace()));
      default -> rel;
    };
  }

  /** {@code rebuild} makes the operator over wider rows, with a longer order. */
  private static Rel settled(
      Rel.Unary operator,
      List<Integer> partition,
      List<SortKey> order,
      BiFunction<Rel, List<SortKey>, Rel> rebuild) {
    List<ColumnRef> columns = Exprs.positions(operator.input().types());
    List<Expr> forms =
        columns.stream()
            .filter(column -> !KeyCodec.isLossless(column.type()))
            .map(WrittenForm::of)
            .toList();
    if (forms.isEmpty()) {
      return operator;
    }
    List<Expr> wider = Exprs.concat(columns, forms);
    Rel rebuilt =
        rebuild.apply(
            new Rel.Project(operator.input(), wider),
            SortKey.total(partition, order, wider.size()).stream().skip(partition.size()).toList());
    List<ColumnRef> all = Exprs.positions(rebuilt.types());
    return new Rel.Project(rebuilt, Exprs.concat(columns, all.subList(wider.size(), all.size())));
  }
}
