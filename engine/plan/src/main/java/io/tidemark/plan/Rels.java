package io.tidemark.plan;

import io.tidemark.types.RelationId;
import java.util.ArrayList;
import java.util.List;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/** Walks whole plans. */
public final class Rels {
  private Rels() {}

  public static boolean hasWindow(Rel plan) {
    return plan instanceof Rel.Window || plan.inputs().stream().anyMatch(Rels::hasWindow);
  }

  /** Returns whether a plan gathers rows into arrays. */
  public static boolean collects(Rel plan) {
    return (plan instanceof Rel.Aggregate aggregate
            && aggregate.calls().stream()
                .anyMatch(call -> call.function() == AggregateCall.Function.COLLECT))
        || plan.inputs().stream().anyMatch(Rels::collects);
  }

  public static boolean usesNow(Rel plan) {
    return expressions(plan).stream().anyMatch(Expr::usesNow);
  }

  /** Returns the relations that a plan scans. */
  public static SortedSet<RelationId> scanned(Rel plan) {
    SortedSet<RelationId> found = new TreeSet<>();
    visit(
        plan,
        rel -> {
          if (rel instanceof Rel.Scan scan) {
            found.add(scan.relation());
          }
        });
    return found;
  }

  /** Returns the expressions of all of a plan's operators. */
  public static List<Expr> expressions(Rel plan) {
    List<Expr> found = new ArrayList<>();
    visit(plan, rel -> found.addAll(ownExpressions(rel)));
    return found;
  }

  /** Returns the same plan over other relations with the same columns. */
  public static Rel rescanned(Rel plan, UnaryOperator<RelationId> ids) {
    return map(plan, ids, UnaryOperator.identity());
  }

  /** Returns the same plan with other relations, and other expressions in rows and conditions. */
  public static Rel map(Rel plan, UnaryOperator<RelationId> ids, UnaryOperator<Expr> change) {
    return rebuilt(
        plan, plan.inputs().stream().map(input -> map(input, ids, change)).toList(), ids, change);
  }

  /** Returns the same operator over other inputs with the same types. */
  public static Rel withInputs(Rel operator, List<Rel> inputs) {
    return withInputs(operator, inputs, UnaryOperator.identity());
  }

  /** Returns the same operator over other inputs, with its own expressions fitted to those. */
  public static Rel withInputs(Rel operator, List<Rel> inputs, UnaryOperator<Expr> fit) {
    return rebuilt(operator, inputs, UnaryOperator.identity(), fit);
  }

  private static Rel rebuilt(
      Rel plan, List<Rel> inputs, UnaryOperator<RelationId> ids, UnaryOperator<Expr> change) {
    return switch (plan) {
      case Rel.Scan scan -> new Rel.Scan(ids.apply(scan.relation()), scan.types());
      case Rel.Values(var rows, var types) ->
          new Rel.Values(rows.stream().map(row -> Expr.map(row, change)).toList(), types);
      case Rel.Filter filter -> new Rel.Filter(inputs.getFirst(), change.apply(filter.condition()));
      case Rel.Project project ->
          new Rel.Project(inputs.getFirst(), Expr.map(project.expressions(), change));
      case Rel.Repeat repeat -> new Rel.Repeat(inputs.getFirst(), repeat.times());
      case Rel.Unnest unnest -> new Rel.Unnest(inputs.getFirst(), unnest.arrays(), unnest.outer());
      case Rel.Union _ -> new Rel.Union(inputs);
      case Rel.Window window ->
          new Rel.Window(
              inputs.getFirst(),
              window.partition(),
              window.order(),
              window.peerKeys(),
              window.calls().stream().map(call -> call.map(change)).toList());
      case Rel.Aggregate group -> new Rel.Aggregate(inputs.getFirst(), group.keys(), group.calls());
      case Rel.Join join ->
          new Rel.Join(
              join.kind(),
              inputs.getFirst(),
              inputs.getLast(),
              join.leftKeys(),
              join.rightKeys(),
              join.nullsMatch(),
              join.condition() == null ? null : change.apply(join.condition()));
      case Rel.TopN top ->
          new Rel.TopN(
              inputs.getFirst(),
              top.partition(),
              top.order(),
              top.ranking(),
              top.offset(),
              top.limit(),
              top.emitsPlace());
      case Rel.Sort sort ->
          new Rel.Sort(inputs.getFirst(), sort.order(), sort.offset(), sort.limit());
    };
  }

  private static void visit(Rel rel, Consumer<Rel> visitor) {
    visitor.accept(rel);
    rel.inputs().forEach(input -> visit(input, visitor));
  }

  private static List<Expr> ownExpressions(Rel rel) {
    return switch (rel) {
      case Rel.Values values -> values.rows().stream().flatMap(List::stream).toList();
      case Rel.Filter filter -> List.of(filter.condition());
      case Rel.Project project -> project.expressions();
      case Rel.Window window -> window.calls().stream().flatMap(WindowCall::expressions).toList();
      case Rel.Join join -> Stream.ofNullable(join.condition()).toList();
      case Rel.Sort sort ->
          Stream.concat(Stream.ofNullable(sort.offset()), Stream.ofNullable(sort.limit())).toList();
      case Rel.Scan _, Rel.Union _, Rel.Aggregate _, Rel.TopN _, Rel.Repeat _, Rel.Unnest _ ->
          List.of();
    };
  }
}
