package io.tidemark.sql.optimize;

import com.google.common.collect.Sets;
import io.tidemark.plan.Expr;
import io.tidemark.plan.Expr.ColumnRef;
import io.tidemark.plan.Rel;
import io.tidemark.sql.logical.Exprs;
import io.tidemark.sql.logical.LogicalNode;
import io.tidemark.sql.logical.LogicalNodes;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;

/**
 * Orders a tree of inner joins. There are no statistics: it starts at the first input that is
 * compared with a constant, and otherwise keeps the written order as far as it can without a cross
 * product.
 */
final class JoinOrder {
  private final List<Input> remaining = new ArrayList<>();
  private final List<Expr> conditions = new ArrayList<>();
  private final Set<ColumnRef> joined = new HashSet<>();

  private JoinOrder() {}

  static LogicalNode plan(LogicalNode.Join join, List<Expr> conditionsAbove) {
    JoinOrder order = new JoinOrder();
    order.gather(new LogicalNode.Filter(join, conditionsAbove));
    order.addImpliedConditions();
    return order.build();
  }

  private void gather(LogicalNode node) {
    if (node instanceof LogicalNode.Filter filter) {
      gather(filter.input());
      conditions.addAll(Exprs.conjuncts(filter.conditions()));
    } else if (node instanceof LogicalNode.Join join && join.kind() == Rel.JoinKind.INNER) {
      gather(join.left());
      gather(join.right());
      conditions.addAll(Exprs.conjuncts(join.conditions()));
    } else {
      remaining.add(new Input(node, LogicalNodes.columns(node)));
    }
  }

  private void addImpliedConditions() {
    List<Expr> known = new ArrayList<>(conditions);
    remaining.forEach(input -> known.addAll(Implications.known(input.node())));
    conditions.addAll(Implications.acrossEqualities(known));
  }

  private LogicalNode build() {
    LogicalNode plan = take(firstThat(this::isRestricted).orElse(remaining.getFirst()));
    while (!remaining.isEmpty()) {
      Input next =
          firstThat(this::hasKey)
              .or(() -> firstThat(this::hasCondition))
              .orElse(remaining.getFirst());
      LogicalNode right = take(next);
      List<Expr> on = Exprs.take(conditions, c -> Exprs.readsOnly(c, joined));
      plan =
          plan.equals(LogicalNodes.ONE_ROW)
              ? right
              : new LogicalNode.Join(Rel.JoinKind.INNER, plan, right, on);
    }
    return plan;
  }

  private Optional<Input> firstThat(Predicate<Input> test) {
    return remaining.stream().filter(test).findFirst();
  }

  private LogicalNode take(Input input) {
    remaining.remove(input);
    joined.addAll(input.columns());
    return PredicatePushdown.push(
        input.node(), Exprs.take(conditions, c -> Exprs.readsOnly(c, input.columns())));
  }

  private boolean isRestricted(Input input) {
    return conditions.stream()
        .flatMap(c -> Implications.restrictedColumn(c).stream())
        .anyMatch(input.columns()::contains);
  }

  private boolean hasKey(Input input) {
    return conditions.stream().anyMatch(c -> KeyPair.of(c, joined, input.columns()).isPresent());
  }

  private boolean hasCondition(Input input) {
    Set<ColumnRef> both = Sets.union(joined, input.columns());
    return conditions.stream()
        .anyMatch(c -> Exprs.readsOnly(c, both) && !Exprs.readsOnly(c, input.columns()));
  }

  private record Input(LogicalNode node, Set<ColumnRef> columns) {}
}
