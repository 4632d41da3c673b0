package io.tidemark.sql.optimize;

import com.google.common.collect.Streams;
import io.tidemark.plan.Expr;
import io.tidemark.plan.Expr.ColumnRef;
import io.tidemark.plan.Rel;
import io.tidemark.sql.logical.ColumnIds;
import io.tidemark.sql.logical.Exprs;
import io.tidemark.sql.logical.LogicalNode;
import io.tidemark.sql.logical.LogicalNodes;
import io.tidemark.sql.logical.Sorts;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Plans several rankings of the same rows for a view, which cannot number all its input. One
 * bounded ranking picks the rows. Another that orders them alike then numbers only those, and one
 * that does not is bounded by itself and joined to them.
 */
final class SharedRankings {
  /** From the top down. */
  private final List<LogicalNode.Rank> rankings = new ArrayList<>();

  private final List<Expr> conditions = new ArrayList<>();
  private final ColumnIds ids;

  /** Each ranking may have a column of its own for the same expression. */
  private final Map<ColumnRef, Expr> definitions = new HashMap<>();

  private SharedRankings(ColumnIds ids) {
    this.ids = ids;
  }

  /** Rewrites a plan whose conditions have been pushed down. */
  static LogicalNode bound(LogicalNode node, ColumnIds ids) {
    SharedRankings shared = new SharedRankings(ids);
    LogicalNode top = node;
    if (node instanceof LogicalNode.Filter filter) {
      shared.conditions.addAll(filter.conditions());
      top = filter.input();
    }
    if (top instanceof LogicalNode.Rank rank) {
      shared.rankings.add(rank);
      LogicalNode rows = shared.collect(rank.input());
      shared.rankings.replaceAll(each -> PlaceBounds.tighten(each, shared.conditions));
      for (LogicalNode.Rank picker : shared.rankings) {
        if (shared.rankings.size() > 1 && shared.canPick(picker)) {
          return shared.plan(picker, bound(rows, ids));
        }
      }
    }
    return LogicalNodes.mapInputs(node, input -> bound(input, ids));
  }

  /** Takes the rankings that keep all rows out of a plan's top, and returns what is left. */
  private LogicalNode collect(LogicalNode node) {
    return switch (node) {
      case LogicalNode.Rank rank when rank.keepsAll() && take(rank) -> collect(rank.input());
      case LogicalNode.Extend extend
          when !readsPlace(extend.input(), Exprs.columns(extend.definitions().values())) -> {
        definitions.putAll(extend.definitions());
        yield new LogicalNode.Extend(collect(extend.input()), extend.definitions());
      }
      case LogicalNode.Filter filter
          when filter.input() instanceof LogicalNode.Rank rank
              && !isBounded(rank)
              && filter.conditions().stream().allMatch(this::keepsWholePartitions) -> {
        conditions.addAll(filter.conditions());
        yield collect(filter.input());
      }
      default -> node;
    };
  }

  private static boolean readsPlace(LogicalNode node, Set<ColumnRef> read) {
    return switch (node) {
      case LogicalNode.Rank rank -> read.contains(rank.place()) || readsPlace(rank.input(), read);
      case LogicalNode.Extend _, LogicalNode.Filter _ ->
          readsPlace(LogicalNodes.inputs(node).getFirst(), read);
      default -> false;
    };
  }

  private boolean keepsWholePartitions(Expr condition) {
    return rankings.stream().allMatch(rank -> Exprs.readsOnly(condition, rank.partition()));
  }

  /** Adds a ranking, unless those above it need its places. */
  private boolean take(LogicalNode.Rank rank) {
    List<LogicalNode.Rank> above = rankings.stream().map(each -> inOrderOf(rank, each)).toList();
    if (above.stream().anyMatch(each -> columnsOf(each).contains(rank.place()))) {
      return false;
    }
    Collections.copy(rankings, above);
    return rankings.add(rank);
  }

  /** Within its partition, to sort by a ranking's place is to sort by its order. */
  private static LogicalNode.Rank inOrderOf(LogicalNode.Rank lower, LogicalNode.Rank upper) {
    if (upper.order().isEmpty()
        || !upper.order().getFirst().column().equals(lower.place())
        || upper.order().getFirst().descending()
        || (lower.ranking() == Rel.Ranking.ROW_NUMBER && upper.ranking() != lower.ranking())
        || !upper.partition().containsAll(lower.partition())) {
      return upper;
    }
    // Row numbers leave no ties for further columns to settle.
    Stream<LogicalNode.Order> further =
        upper.order().stream().skip(1).filter(_ -> lower.ranking() != Rel.Ranking.ROW_NUMBER);
    return upper.sorting(upper.input(), Stream.concat(lower.order().stream(), further).toList());
  }

  private boolean canPick(LogicalNode.Rank picker) {
    return isBounded(picker)
        && rankings.stream()
            .allMatch(other ->
                other.place().equals(picker.place())
                    || follows(other, picker)
                    || (isBounded(other) && other.ranking() != Rel.Ranking.ROW_NUMBER));
  }

  /** Tells whether the picker keeps, with a row, all that come before it in the other ranking. */
  private boolean follows(LogicalNode.Rank other, LogicalNode.Rank picker) {
    return valuesOf(other.partition()).containsAll(valuesOf(picker.partition()))
        && (startsWith(picker.order(), other.order())
            || (picker.ranking() != Rel.Ranking.ROW_NUMBER
                && startsWith(other.order(), picker.order())));
  }

  private boolean startsWith(List<LogicalNode.Order> order, List<LogicalNode.Order> start) {
    return order.size() >= start.size()
        && Streams.zip(order.stream(), start.stream(), this::sortsAlike).allMatch(alike -> alike);
  }

  private boolean sortsAlike(LogicalNode.Order one, LogicalNode.Order other) {
    return valueOf(one.column()).equals(valueOf(other.column()))
        && one.descending() == other.descending()
        && one.nullsFirst() == other.nullsFirst();
  }

  private List<Expr> valuesOf(List<ColumnRef> columns) {
    return columns.stream().map(this::valueOf).toList();
  }

  private Expr valueOf(ColumnRef column) {
    return definitions.getOrDefault(column, column);
  }

  private LogicalNode plan(LogicalNode.Rank picker, LogicalNode input) {
    List<LogicalNode.Rank> others =
        rankings.stream().filter(other -> !other.place().equals(picker.place())).toList();
    // A ranking that is joined computes the rows again, and must see the same.
    LogicalNode rows =
        others.stream().allMatch(other -> follows(other, picker))
            ? input
            : Sorts.withoutAnyTies(input, LogicalNodes.columns(input));
    LogicalNode node = over(rows, picker, picker.last());
    for (LogicalNode.Rank other : others) {
      if (follows(other, picker)) {
        node = over(node, other, LogicalNode.Rank.UNBOUNDED);
      }
    }
    for (LogicalNode.Rank other : others) {
      if (!follows(other, picker)) {
        node = joined(node, over(rows, other, other.last()));
      }
    }
    LogicalNode.Rank top = rankings.getFirst();
    if (top.offset() > 0) {
      conditions.add(Exprs.test(">", top.place(), Exprs.bigint(top.offset())));
    }
    if (others.contains(top) && isBounded(top)) {
      conditions.add(Exprs.test("<=", top.place(), Exprs.bigint(top.last())));
    }
    return LogicalNodes.filter(node, conditions);
  }

  private static LogicalNode.Rank over(LogicalNode rows, LogicalNode.Rank rank, long last) {
    return rank.with(rows, rank.partition()).keeping(0, last);
  }

  /** Rows that tie have one rank, so their partition and order look it up. */
  private LogicalNode joined(LogicalNode rows, LogicalNode.Rank rank) {
    List<ColumnRef> columns = columnsOf(rank);
    List<ColumnRef> copies = ids.next(Exprs.types(columns));
    LogicalNode ranks =
        LogicalNodes.distinct(
            LogicalNodes.extend(rank, Exprs.zip(copies, List.<Expr>copyOf(columns))),
            Exprs.concat(copies, List.of(rank.place())));
    return new LogicalNode.Join(
        Rel.JoinKind.INNER, rows, ranks, Exprs.notDistinct(columns, copies));
  }

  private static List<ColumnRef> columnsOf(LogicalNode.Rank rank) {
    return Stream.concat(
            rank.partition().stream(), rank.order().stream().map(LogicalNode.Order::column))
        .distinct()
        .toList();
  }

  private static boolean isBounded(LogicalNode.Rank rank) {
    return rank.last() != LogicalNode.Rank.UNBOUNDED;
  }
}
