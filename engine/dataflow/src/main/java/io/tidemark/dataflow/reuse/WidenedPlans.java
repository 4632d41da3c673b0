package io.tidemark.dataflow.reuse;

import io.tidemark.dataflow.pipeline.ExprTrees;
import io.tidemark.plan.AggregateCall;
import io.tidemark.plan.Expr;
import io.tidemark.plan.Rel;
import io.tidemark.plan.Rels;
import io.tidemark.plan.catalog.Catalog;
import io.tidemark.types.SqlType;
import io.tidemark.types.Widenings;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Guesses what a stored plan would be if its sources had always had their wider types. A wrong
 * guess only fits no new plan, or is like no stored operator.
 */
final class WidenedPlans {
  /** Each is cast to the later ones without being asked. */
  private static final List<SqlType> NUMBERS =
      List.of(SqlType.SMALLINT, SqlType.INTEGER, SqlType.BIGINT, SqlType.NUMERIC);

  private WidenedPlans() {}

  static Rel of(Rel rel, Catalog catalog) {
    if (rel instanceof Rel.Scan(var id, var types)) {
      return new Rel.Scan(id, catalog.get(id).types().subList(0, types.size()));
    }
    List<Rel> inputs = rel.inputs().stream().map(input -> of(input, catalog)).toList();
    List<SqlType> types = typesOf(inputs);
    if (types.equals(typesOf(rel.inputs()))) {
      return Rels.withInputs(rel, inputs);
    }
    return switch (rel) {
      case Rel.Filter _, Rel.Project _, Rel.Join _, Rel.TopN _ ->
          Rels.withInputs(rel, inputs, expr -> over(types, expr));
      case Rel.Aggregate(_, var keys, var calls) ->
          new Rel.Aggregate(
              inputs.getFirst(), keys, calls.stream().map(call -> over(types, call)).toList());
      case Rel.Union _ -> {
        List<SqlType> common =
            IntStream.range(0, rel.types().size())
                .mapToObj(i -> widestOf(inputs.stream().map(each -> each.types().get(i)).toList()))
                .toList();
        yield new Rel.Union(inputs.stream().map(input -> cast(input, common)).toList());
      }
      default ->
          Rels.withInputs(
              rel,
              IntStream.range(0, inputs.size())
                  .mapToObj(i -> cast(inputs.get(i), rel.inputs().get(i).types()))
                  .toList());
    };
  }

  private static List<SqlType> typesOf(List<Rel> inputs) {
    return inputs.stream().flatMap(input -> input.types().stream()).toList();
  }

  private static AggregateCall over(List<SqlType> columns, AggregateCall call) {
    SqlType type =
        switch (call.function()) {
          case MIN, MAX -> wider(call.type(), columns.get(call.argument()));
          case SUM ->
              columns.get(call.argument()).equals(SqlType.BIGINT) ? SqlType.NUMERIC : call.type();
          default -> call.type();
        };
    return new AggregateCall(
        call.function(), call.argument(), call.distinct(), call.filter(), type);
  }

  private static Expr over(List<SqlType> columns, Expr expr) {
    if (expr instanceof Expr.ColumnRef(int index, _)) {
      return new Expr.ColumnRef(index, columns.get(index));
    }
    List<Expr> old = expr.children();
    List<Expr> children = Expr.map(old, child -> over(columns, child));
    if (children.equals(old)) {
      return expr;
    }
    if (expr instanceof Expr.Cast(Expr operand, SqlType type)) {
      Expr widened = children.getFirst();
      return wider(operand.type(), type).equals(type)
          ? cast(widened, wider(widened.type(), type))
          : new Expr.Cast(widened, type);
    }
    // Numbers of one type widen together, and the result with them. Others are cast back.
    boolean follows = !(expr instanceof Expr.Call call) || WidthErasure.ignoresWidths(call);
    SqlType number = widestOf(children.stream().map(Expr::type).filter(NUMBERS::contains).toList());
    var fitted =
        IntStream.range(0, old.size())
            .mapToObj(i ->
                NUMBERS.contains(old.get(i).type())
                    ? cast(children.get(i), follows ? number : old.get(i).type())
                    : follows ? withElements(children.get(i), number) : children.get(i))
            .iterator();
    Expr changed = expr.mapChildren(_ -> fitted.next());
    return follows && NUMBERS.contains(expr.type())
        ? changed.withType(wider(expr.type(), number))
        : changed;
  }

  /** Widens the list of an IN. */
  private static Expr withElements(Expr list, SqlType number) {
    SqlType element = list.type().element();
    return element == null ? list : cast(list, SqlType.arrayOf(wider(element, number)));
  }

  private static SqlType widestOf(List<SqlType> types) {
    return types.stream().reduce(WidenedPlans::wider).orElse(NUMBERS.getFirst());
  }

  /** Returns the second type if it takes all values of the first, and otherwise the first. */
  private static SqlType wider(SqlType first, SqlType second) {
    return Widenings.holds(second, first)
            || (NUMBERS.contains(first) && NUMBERS.indexOf(second) > NUMBERS.indexOf(first))
        ? second
        : first;
  }

  private static Expr cast(Expr expr, SqlType type) {
    return expr.type().equals(type) || expr instanceof Expr.Literal
        ? expr.withType(type)
        : new Expr.Cast(expr, type);
  }

  private static Rel cast(Rel rel, List<SqlType> types) {
    if (rel.types().equals(types)) {
      return rel;
    }
    Rel.Project project =
        rel instanceof Rel.Project same
            ? same
            : new Rel.Project(rel, ExprTrees.columnsOf(rel.types()));
    return new Rel.Project(
        project.input(),
        IntStream.range(0, types.size())
            .mapToObj(i -> cast(project.expressions().get(i), types.get(i)))
            .toList());
  }
}
