package io.tidemark.sql.logical;

import com.google.common.collect.Comparators;
import com.google.common.collect.HashMultimap;
import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import com.google.common.collect.SetMultimap;
import com.google.common.collect.Sets;
import io.tidemark.plan.Expr.ColumnRef;
import io.tidemark.plan.Rel;
import io.tidemark.plan.WindowCall;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;

/**
 * Makes the copies of a window break ties as the window alone would: by the columns that the query
 * reads, in their relations' order. Left to itself, each copy would go by just those that it
 * carries.
 */
public final class WindowTies {
  private static final Comparator<ColumnRef> AS_IN_RELATIONS =
      Comparator.comparingInt(ColumnRef::index);

  /** A window and its copies are known by the columns of their results. */
  private final SetMultimap<Set<ColumnRef>, ColumnRef> read = HashMultimap.create();

  private final Multiset<Set<ColumnRef>> copies = HashMultiset.create();

  private WindowTies(LogicalNode plan, Set<ColumnRef> outputs) {
    visit(plan, outputs);
  }

  /** Settles the windows that a whole plan has more than once, and what decides their input. */
  public static LogicalNode ofCopies(LogicalNode plan, Set<ColumnRef> outputs) {
    return hasAny(plan) ? new WindowTies(plan, outputs).settled(plan, true) : plan;
  }

  /** Settles all windows of a plan that is about to be copied. */
  static LogicalNode ofAll(LogicalNode plan, Set<ColumnRef> outputs) {
    return hasAny(plan) ? new WindowTies(plan, outputs).settled(plan, false) : plan;
  }

  /** Tells whether an operator is a window whose results depend on how values break its ties. */
  static boolean goByValue(LogicalNode node) {
    return switch (node) {
      case LogicalNode.Window window ->
          window.calls().values().stream().anyMatch(WindowCall::seesTies)
              && (window.mark().isPresent() || Sorts.readsTable(window));
      case LogicalNode.Rank rank ->
          rank.isCall() && rank.ranking() == Rel.Ranking.ROW_NUMBER && Sorts.readsTable(rank);
      default -> false;
    };
  }

  /**
   * Returns a ranking's order with the fewest further keys that give it the ties of a window. Its
   * operator breaks the rest by the order in which it carries the columns.
   */
  public static List<LogicalNode.Order> orderOf(LogicalNode.Rank rank, List<ColumnRef> carried) {
    if (!goByValue(rank)) {
      return rank.order();
    }
    List<ColumnRef> rest = new ArrayList<>(carried);
    rest.removeAll(rank.partition());
    rank.order().forEach(key -> rest.remove(key.column()));
    Set<ColumnRef> keys = new LinkedHashSet<>();
    while (!Comparators.isInOrder(rest, AS_IN_RELATIONS)) {
      ColumnRef first = Collections.min(rest, AS_IN_RELATIONS);
      keys.add(first);
      rest.remove(first);
    }
    return Sorts.complete(rank.order(), List.of(), keys);
  }

  private static boolean hasAny(LogicalNode node) {
    return goByValue(node) || LogicalNodes.inputs(node).stream().anyMatch(WindowTies::hasAny);
  }

  private void visit(LogicalNode node, Set<ColumnRef> wanted) {
    boolean isIdle =
        node instanceof LogicalNode.Rank rank && rank.keepsAll() && !wanted.contains(rank.place());
    Set<ColumnRef> below = isIdle ? wanted : Sorts.inputColumns(node, wanted);
    if (node instanceof LogicalNode.Window window && goByValue(window)) {
      Set<ColumnRef> results = window.calls().keySet();
      Set<ColumnRef> used = Sets.intersection(results, wanted);
      if (!used.isEmpty()) {
        copies.add(results);
        // No row of an as-of join's left side affects another.
        read.putAll(results, window.mark().isPresent() ? Sorts.inputColumns(window, used) : below);
      }
    }
    if (node instanceof LogicalNode.Rank rank && goByValue(rank) && !isIdle) {
      copies.add(Set.of(rank.place()));
      read.putAll(Set.of(rank.place()), below);
    }
    LogicalNodes.inputs(node).forEach(input -> visit(input, below));
  }

  private LogicalNode settled(LogicalNode plan, boolean onlyCopies) {
    LogicalNode node = LogicalNodes.mapInputs(plan, input -> settled(input, onlyCopies));
    int least = onlyCopies ? 2 : 1;
    return switch (node) {
      case LogicalNode.Window(var input, var partition, var order, int peerKeys, var calls)
          when copies.count(calls.keySet()) >= least -> {
        Set<ColumnRef> deciding = deciding(calls.keySet(), input, partition);
        yield new LogicalNode.Window(
            onlyCopies ? Sorts.withoutTies(input, deciding) : input,
            partition,
            Sorts.complete(order, List.of(), deciding),
            peerKeys,
            calls);
      }
      case LogicalNode.Rank rank when copies.count(Set.of(rank.place())) >= least -> {
        Set<ColumnRef> deciding = deciding(Set.of(rank.place()), rank.input(), rank.partition());
        yield rank.sorting(
            onlyCopies ? Sorts.withoutTies(rank.input(), deciding) : rank.input(),
            Sorts.complete(rank.order(), List.of(), deciding));
      }
      default -> node;
    };
  }

  private Set<ColumnRef> deciding(
      Set<ColumnRef> results, LogicalNode input, List<ColumnRef> partition) {
    Set<ColumnRef> deciding = new TreeSet<>(AS_IN_RELATIONS);
    deciding.addAll(Sets.intersection(LogicalNodes.columns(input), read.get(results)));
    partition.forEach(deciding::remove);
    return deciding;
  }
}
