package io.tidemark.sql.optimize;

import com.google.common.collect.Streams;
import com.google.common.graph.GraphBuilder;
import com.google.common.graph.Graphs;
import com.google.common.graph.MutableGraph;
import com.google.common.hash.HashCode;
import io.tidemark.plan.AggregateCall;
import io.tidemark.plan.Expr;
import io.tidemark.plan.Rel;
import io.tidemark.plan.Rels;
import io.tidemark.plan.SortKey;
import io.tidemark.plan.WindowCall;
import io.tidemark.plan.catalog.Catalog;
import io.tidemark.plan.catalog.Relation;
import io.tidemark.sql.logical.Exprs;
import io.tidemark.types.RelationId;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What a view's plan computes, apart from how: a formula for each output over the relations'
 * columns, and one for each condition, grouping and ranking that chooses its rows. Two planners'
 * plans for one query have equal meanings, wherever they have put those steps.
 *
 * <p>It does not say in which order rows are chosen, so it tells only plans for one text apart.
 */
public record PlanMeaning(List<HashCode> outputs, Set<HashCode> choices) {
  public static PlanMeaning of(Rel plan, Catalog catalog) {
    Reader first = new Reader(catalog, new Formulas(Map.of()), new HashMap<>());
    var _ = first.read(plan);
    // Either side of a join's key may stand for the other.
    Map<HashCode, HashCode> equal = new HashMap<>();
    for (HashCode key : first.keys.nodes()) {
      equal.put(key, first.formulas.ofSet("keys", Graphs.reachableNodes(first.keys, key)));
    }
    Reader second = new Reader(catalog, new Formulas(equal), first.viewKeys);
    second.choices.addAll(equal.values());
    return new PlanMeaning(second.read(plan).columns(), second.choices);
  }

  private static final class Reader {
    private final Catalog catalog;
    private final Formulas formulas;
    private final Map<RelationId, List<Integer>> viewKeys;
    private final Set<HashCode> choices = new HashSet<>();
    private final MutableGraph<HashCode> keys =
        GraphBuilder.undirected().allowsSelfLoops(true).build();

    Reader(Catalog catalog, Formulas formulas, Map<RelationId, List<Integer>> viewKeys) {
      this.viewKeys = viewKeys;
      this.catalog = catalog;
      this.formulas = formulas;
    }

    FormulaRows read(Rel rel) {
      return switch (rel) {
        case Rel.Scan scan -> scan(scan);
        case Rel.Values values -> values(values);
        case Rel.Union union -> union(union, union.inputs().stream().map(this::read).toList());
        case Rel.Filter filter -> filter(read(filter.input()), filter.condition());
        case Rel.Project project -> {
          FormulaRows rows = read(project.input());
          yield rows.with(formulas.of(project.expressions(), rows.columns()));
        }
        case Rel.Aggregate aggregate -> aggregate(aggregate, read(aggregate.input()));
        case Rel.Join join -> join(join, read(join.left()), read(join.right()));
        case Rel.TopN top -> ranking(top, read(top.input()));
        case Rel.Window window -> window(window, read(window.input()));
        case Rel.Unnest unnest -> unnest(unnest, read(unnest.input()));
        case Rel.Repeat repeat -> {
          FormulaRows rows = read(repeat.input());
          choices.add(formulas.of("repeat", rows.at(List.of(repeat.times()))));
          yield rows.multiplied();
        }
        case Rel.Sort sort -> read(sort.input());
      };
    }

    private FormulaRows scan(Rel.Scan scan) {
      List<HashCode> columns =
          IntStream.range(0, scan.types().size())
              .mapToObj(column -> formulas.of(scan.relation() + "." + column, List.of()))
              .toList();
      List<Integer> key =
          switch (catalog.find(scan.relation()).orElse(null)) {
            case Relation.Table table -> table.primaryKey();
            case Relation.Source source -> source.primaryKey();
            case Relation.SourceTable table -> table.primaryKey();
            case Relation.View view -> keyOf(view);
            case null, default -> List.of();
          };
      return new FormulaRows(
          columns,
          (key.isEmpty() || Collections.max(key) >= columns.size())
              ? null
              : key.stream().map(columns::get).toList());
    }

    private List<Integer> keyOf(Relation.View view) {
      List<Integer> key = viewKeys.get(view.id());
      if (key == null) {
        key =
            readsEachOnce(view.plan())
                ? new Reader(catalog, new Formulas(Map.of()), viewKeys)
                    .read(view.plan())
                    .keyPositions()
                : List.of();
        viewKeys.put(view.id(), key);
      }
      return key;
    }

    /** Two scans of one relation have the same formulas, though their rows differ. */
    private static boolean readsEachOnce(Rel rel) {
      return !(rel instanceof Rel.Join join
              && !Collections.disjoint(Rels.scanned(join.left()), Rels.scanned(join.right())))
          && rel.inputs().stream().allMatch(Reader::readsEachOnce);
    }

    private FormulaRows values(Rel.Values values) {
      FormulaRows rows =
          union(
              values,
              values.rows().stream()
                  .map(row -> new FormulaRows(formulas.of(row, List.of()), null))
                  .toList());
      long leading =
          values.rows().stream()
              .flatMap(row -> row.stream().limit(1))
              .filter(Expr.Literal.class::isInstance)
              .distinct()
              .count();
      return leading > 0 && leading == values.rows().size()
          ? rows.keyedBy(rows.at(List.of(0)))
          : rows;
    }

    private FormulaRows union(Rel rel, List<FormulaRows> branches) {
      return new FormulaRows(
          IntStream.range(0, rel.types().size())
              .mapToObj(column ->
                  formulas.ofSet(
                      "union", branches.stream().map(rows -> rows.columns().get(column)).toList()))
              .toList(),
          null);
    }

    private FormulaRows filter(FormulaRows rows, @Nullable Expr condition) {
      for (Expr term : condition == null ? List.<Expr>of() : Formulas.termsOf(condition)) {
        // One planner's condition is another's key.
        if (term instanceof Expr.Call call
            && Set.of("=", Exprs.NOT_DISTINCT).contains(call.function())
            && call.arguments().stream().noneMatch(Exprs::isConstant)) {
          List<HashCode> sides = formulas.of(call.arguments(), rows.columns());
          keys.putEdge(sides.getFirst(), sides.getLast());
        } else {
          choices.addAll(formulas.of(List.of(term), rows.columns()));
        }
      }
      return rows;
    }

    private FormulaRows aggregate(Rel.Aggregate aggregate, FormulaRows rows) {
      List<HashCode> groups = rows.at(aggregate.keys());
      choices.add(formulas.ofSet("groups", formulas.withCopiesMerged(groups)));
      List<HashCode> results = new ArrayList<>();
      for (AggregateCall call : aggregate.calls()) {
        List<Integer> read =
            Stream.of(call.argument(), call.filter())
                .filter(column -> column != AggregateCall.NONE)
                .toList();
        List<HashCode> values = new ArrayList<>(rows.at(read));
        if (readsEachOnce(aggregate)) {
          values.replaceAll(value -> withoutIdleKeys(value, rows, groups));
        }
        results.add(formulas.of(call.function() + " " + call.distinct(), values));
      }
      return new FormulaRows(groups, groups).plus(results);
    }

    /** Once a collection's keys have settled the element, it is no matter which row gives it. */
    private HashCode withoutIdleKeys(HashCode item, FormulaRows rows, List<HashCode> groups) {
      List<HashCode> parts = formulas.partsOfItem(item);
      if (parts.isEmpty()) {
        return item;
      }
      Set<HashCode> settled = new HashSet<>(groups);
      List<HashCode> deciding = new ArrayList<>(List.of(parts.getLast()));
      for (HashCode key : parts.subList(0, parts.size() - 1)) {
        HashCode value = formulas.valueOfSortKey(key);
        if (!rows.agreeIn(parts.getLast(), settled, formulas)
            && !rows.agreeIn(value, settled, formulas)) {
          settled.add(value);
          deciding.add(key);
        }
      }
      return formulas.of("item", deciding);
    }

    private FormulaRows join(Rel.Join join, FormulaRows left, FormulaRows right) {
      Streams.forEachPair(
          left.at(join.leftKeys()).stream(), right.at(join.rightKeys()).stream(), keys::putEdge);
      List<HashCode> columns =
          filter(left.plus(right.columns()), join.condition())
              .columns()
              .subList(0, join.types().size());
      return readsEachOnce(join)
          ? left.joined(right).with(columns)
          : new FormulaRows(columns, null);
    }

    private FormulaRows ranking(Rel.TopN top, FormulaRows rows) {
      HashCode place =
          formulas.of(top.ranking().name(), List.of(order(rows, top.partition(), top.order())));
      choices.add(formulas.of(top.offset() + " " + top.limit(), List.of(place)));
      FormulaRows kept =
          top.ranking() == Rel.Ranking.ROW_NUMBER && top.limit() == 1
              ? rows.keyedBy(rows.at(top.partition()))
              : rows;
      return top.emitsPlace() ? kept.plus(List.of(place)) : kept;
    }

    private FormulaRows window(Rel.Window window, FormulaRows rows) {
      List<HashCode> results = new ArrayList<>();
      // Only the order of its right side matters to an as-of join.
      boolean isAsOf = window.calls().stream().anyMatch(call -> call.mark().isPresent());
      FormulaRows ordered = isAsOf ? rightSide(window.input()).map(this::read).orElse(rows) : rows;
      for (WindowCall call : window.calls()) {
        List<HashCode> parts =
            new ArrayList<>(formulas.of(call.expressions().toList(), rows.columns()));
        parts.add(
            order(
                ordered,
                window.partition(),
                call.seesTies() ? window.order() : window.order().subList(0, window.peerKeys())));
        results.add(formulas.of(call.function().name(), parts));
      }
      return rows.plus(results);
    }

    /** Returns an as-of join's input without the left side, if that is plain to see. */
    private static Optional<Rel> rightSide(Rel rows) {
      return switch (rows) {
        case Rel.Union(List<Rel> sides) when sides.size() == 2 -> Optional.of(sides.getLast());
        case Rel.Filter _, Rel.Project _ ->
            rightSide(rows.inputs().getFirst()).map(right -> Rels.withInputs(rows, List.of(right)));
        default -> Optional.empty();
      };
    }

    /** Leaves out the keys that can decide nothing. */
    private HashCode order(FormulaRows rows, List<Integer> partition, List<SortKey> order) {
      Set<HashCode> settled = new HashSet<>(rows.at(partition));
      List<HashCode> parts = new ArrayList<>(List.of(formulas.ofSet("partition", settled)));
      for (SortKey key : order) {
        HashCode value = rows.columns().get(key.column());
        if (!rows.agreeIn(value, settled, formulas)) {
          settled.add(value);
          parts.add(formulas.of(key.descending() + " " + key.nullsFirst(), List.of(value)));
        }
      }
      return formulas.of("order", parts);
    }

    private FormulaRows unnest(Rel.Unnest unnest, FormulaRows rows) {
      HashCode position = formulas.ofSet("position " + unnest.outer(), rows.at(unnest.arrays()));
      choices.add(position);
      List<HashCode> columns = new ArrayList<>(rows.columns());
      unnest
          .arrays()
          .forEach(
              array -> columns.set(array, formulas.of("element", List.of(columns.get(array)))));
      return rows.multiplied().with(columns).plus(List.of(position));
    }
  }
}
