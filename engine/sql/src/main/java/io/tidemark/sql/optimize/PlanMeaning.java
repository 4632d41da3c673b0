package io.tidemark.sql.optimize;

import com.google.common.collect.Streams;
import com.google.common.graph.GraphBuilder;
import com.google.common.graph.Graphs;
import com.google.common.graph.MutableGraph;
import com.google.common.hash.HashCode;
import io.tidemark.plan.AggregateCall;
import io.tidemark.plan.Catalog;
import io.tidemark.plan.Expr;
import io.tidemark.plan.Rel;
import io.tidemark.plan.Relation;
import io.tidemark.plan.Rels;
import io.tidemark.plan.SortKey;
import io.tidemark.plan.WindowCall;
import io.tidemark.sql.logical.Exprs;
import java.util.ArrayList;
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
    Reader first = new Reader(catalog, new Formulas(Map.of()));
    var _ = first.read(plan);
    // Either side of a join's key may stand for the other.
    Map<HashCode, HashCode> equal = new HashMap<>();
    for (HashCode key : first.keys.nodes()) {
      equal.put(key, first.formulas.ofSet("keys", Graphs.reachableNodes(first.keys, key)));
    }
    Reader second = new Reader(catalog, new Formulas(equal));
    second.choices.addAll(equal.values());
    return new PlanMeaning(second.read(plan).columns, second.choices);
  }

  /** Rows, with columns in which no two are equal if any are known. */
  private record Rows(List<HashCode> columns, @Nullable List<HashCode> key) {
    Rows plus(List<HashCode> more) {
      return new Rows(Stream.concat(columns.stream(), more.stream()).toList(), key);
    }

    List<HashCode> at(List<Integer> positions) {
      return positions.stream().map(columns::get).toList();
    }
  }

  private static final class Reader {
    private final Catalog catalog;
    private final Formulas formulas;
    private final Set<HashCode> choices = new HashSet<>();
    private final MutableGraph<HashCode> keys =
        GraphBuilder.undirected().allowsSelfLoops(true).build();

    Reader(Catalog catalog, Formulas formulas) {
      this.catalog = catalog;
      this.formulas = formulas;
    }

    Rows read(Rel rel) {
      return switch (rel) {
        case Rel.Scan scan -> scan(scan);
        case Rel.Values values ->
            union(
                values,
                values.rows().stream()
                    .map(row -> new Rows(formulas.of(row, List.of()), null))
                    .toList());
        case Rel.Union union -> union(union, union.inputs().stream().map(this::read).toList());
        case Rel.Filter filter -> filter(read(filter.input()), filter.condition());
        case Rel.Project project -> {
          Rows rows = read(project.input());
          yield new Rows(formulas.of(project.expressions(), rows.columns), rows.key);
        }
        case Rel.Aggregate aggregate -> aggregate(aggregate, read(aggregate.input()));
        case Rel.Join join -> join(join, read(join.left()), read(join.right()));
        case Rel.TopN top -> ranking(top, read(top.input()));
        case Rel.Window window -> window(window, read(window.input()));
        case Rel.Unnest unnest -> unnest(unnest, read(unnest.input()));
        case Rel.Repeat repeat -> {
          Rows rows = read(repeat.input());
          choices.add(formulas.of("repeat", rows.at(List.of(repeat.times()))));
          yield new Rows(rows.columns, null);
        }
        case Rel.Sort sort -> read(sort.input());
      };
    }

    private Rows scan(Rel.Scan scan) {
      List<HashCode> columns =
          IntStream.range(0, scan.types().size())
              .mapToObj(column -> formulas.of(scan.relation() + "." + column, List.of()))
              .toList();
      List<Integer> key =
          switch (catalog.find(scan.relation()).orElse(null)) {
            case Relation.Table table -> table.primaryKey();
            case Relation.Source source -> source.primaryKey();
            case null, default -> List.of();
          };
      return new Rows(columns, key.isEmpty() ? null : key.stream().map(columns::get).toList());
    }

    private Rows union(Rel rel, List<Rows> branches) {
      return new Rows(
          IntStream.range(0, rel.types().size())
              .mapToObj(column ->
                  formulas.ofSet(
                      "union", branches.stream().map(rows -> rows.columns.get(column)).toList()))
              .toList(),
          null);
    }

    private Rows filter(Rows rows, @Nullable Expr condition) {
      for (Expr term : condition == null ? List.<Expr>of() : Formulas.termsOf(condition)) {
        // One planner's condition is another's key.
        if (term instanceof Expr.Call call
            && Set.of("=", Exprs.NOT_DISTINCT).contains(call.function())
            && call.arguments().stream().noneMatch(Exprs::isConstant)) {
          List<HashCode> sides = formulas.of(call.arguments(), rows.columns);
          keys.putEdge(sides.getFirst(), sides.getLast());
        } else {
          choices.addAll(formulas.of(List.of(term), rows.columns));
        }
      }
      return rows;
    }

    private Rows aggregate(Rel.Aggregate aggregate, Rows rows) {
      List<HashCode> groups = rows.at(aggregate.keys());
      choices.add(formulas.ofSet("groups", groups));
      List<HashCode> results = new ArrayList<>();
      for (AggregateCall call : aggregate.calls()) {
        List<Integer> read =
            Stream.of(call.argument(), call.filter())
                .filter(column -> column != AggregateCall.NONE)
                .toList();
        results.add(formulas.of(call.function() + " " + call.distinct(), rows.at(read)));
      }
      return new Rows(groups, groups).plus(results);
    }

    private Rows join(Rel.Join join, Rows left, Rows right) {
      Streams.forEachPair(
          left.at(join.leftKeys()).stream(), right.at(join.rightKeys()).stream(), keys::putEdge);
      Rows pairs = filter(left.plus(right.columns), join.condition());
      return new Rows(pairs.columns.subList(0, join.types().size()), null);
    }

    private Rows ranking(Rel.TopN top, Rows rows) {
      HashCode place =
          formulas.of(top.ranking().name(), List.of(order(rows, top.partition(), top.order())));
      choices.add(formulas.of(top.offset() + " " + top.limit(), List.of(place)));
      return top.emitsPlace() ? rows.plus(List.of(place)) : rows;
    }

    private Rows window(Rel.Window window, Rows rows) {
      List<HashCode> results = new ArrayList<>();
      // Only the order of its right side matters to an as-of join.
      boolean isAsOf = window.calls().stream().anyMatch(call -> call.mark().isPresent());
      Rows ordered = isAsOf ? rightSide(window.input()).map(this::read).orElse(rows) : rows;
      for (WindowCall call : window.calls()) {
        List<HashCode> parts =
            new ArrayList<>(formulas.of(call.expressions().toList(), rows.columns));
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
    private HashCode order(Rows rows, List<Integer> partition, List<SortKey> order) {
      Set<HashCode> settled = new HashSet<>(rows.at(partition));
      List<HashCode> parts = new ArrayList<>(List.of(formulas.ofSet("partition", settled)));
      for (SortKey key : order) {
        HashCode value = rows.columns.get(key.column());
        if ((rows.key == null || !settled.containsAll(rows.key))
            && !formulas.isLiteral(value)
            && settled.add(value)) {
          parts.add(formulas.of(key.descending() + " " + key.nullsFirst(), List.of(value)));
        }
      }
      return formulas.of("order", parts);
    }

    private Rows unnest(Rel.Unnest unnest, Rows rows) {
      HashCode position = formulas.ofSet("position " + unnest.outer(), rows.at(unnest.arrays()));
      choices.add(position);
      List<HashCode> columns = new ArrayList<>(rows.columns);
      unnest
          .arrays()
          .forEach(
              array -> columns.set(array, formulas.of("element", List.of(columns.get(array)))));
      return new Rows(columns, null).plus(List.of(position));
    }
  }
}
