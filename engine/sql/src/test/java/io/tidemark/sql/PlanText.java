package io.tidemark.sql;

import io.tidemark.plan.AggregateCall;
import io.tidemark.plan.Expr;
import io.tidemark.plan.Rel;
import io.tidemark.plan.SortKey;
import io.tidemark.plan.catalog.Catalog;
import io.tidemark.types.TypeNames;
import java.util.List;
import java.util.stream.Collectors;

/** Writes plans as text, with {@code #n} for the input's columns. */
final class PlanText {
  private PlanText() {}

  static String of(Rel rel, Catalog catalog) {
    return describe(rel, catalog)
        + "\n"
        + rel.inputs().stream().map(in -> of(in, catalog).indent(2)).collect(Collectors.joining());
  }

  private static String describe(Rel rel, Catalog catalog) {
    return switch (rel) {
      case Rel.Scan scan -> "scan " + catalog.get(scan.relation()).name();
      case Rel.Values values -> "values " + values.rows().stream().map(PlanText::of).toList();
      case Rel.Filter filter -> "filter " + of(filter.condition());
      case Rel.Project project -> "project " + of(project.expressions());
      case Rel.Union _ -> "union";
      case Rel.Aggregate aggregate ->
          "aggregate "
              + aggregate.keys()
              + " "
              + aggregate.calls().stream().map(PlanText::of).toList();
      case Rel.Join join ->
          "%s join %s %s %s%s"
              .formatted(
                  join.kind(),
                  join.leftKeys(),
                  join.nullsMatch() ? "same" : "=",
                  join.rightKeys(),
                  join.condition() == null ? "" : " and " + of(join.condition()));
      case Rel.Unnest unnest -> "unnest " + unnest.arrays();
      case Rel.Repeat repeat -> "repeat by " + repeat.times();
      case Rel.Window window -> "window by " + window.partition();
      case Rel.TopN top ->
          "top %d after %d per %s by %s"
              .formatted(top.limit(), top.offset(), top.partition(), order(top.order()));
      case Rel.Sort sort ->
          "sort "
              + order(sort.order())
              + (sort.limit() == null ? "" : " limit " + of(sort.limit()));
    };
  }

  private static List<String> order(List<SortKey> keys) {
    return keys.stream().map(key -> key.column() + (key.descending() ? " desc" : "")).toList();
  }

  private static String of(AggregateCall call) {
    return "%s(%s%s)%s"
        .formatted(
            call.function(),
            call.distinct() ? "distinct " : "",
            call.argument() < 0 ? "*" : "#" + call.argument(),
            call.filter() < 0 ? "" : " if #" + call.filter());
  }

  static String of(List<Expr> exprs) {
    return exprs.stream().map(PlanText::of).collect(Collectors.joining(", "));
  }

  static String of(Expr expr) {
    return switch (expr) {
      case Expr.ColumnRef column -> "#" + column.index();
      case Expr.Parameter parameter -> "$" + (parameter.index() + 1);
      case Expr.Literal literal -> String.valueOf(literal.text());
      case Expr.Cast cast -> of(cast.operand()) + "::" + TypeNames.declared(cast.type());
      case Expr.Call call -> call.function() + "(" + of(call.arguments()) + ")";
      case Expr.Case choice ->
          "case(%s; %s; %s)"
              .formatted(of(choice.conditions()), of(choice.results()), of(choice.otherwise()));
    };
  }
}
