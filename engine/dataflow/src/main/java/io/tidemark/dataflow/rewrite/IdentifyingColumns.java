package io.tidemark.dataflow.rewrite;

import io.tidemark.dataflow.graph.Traits;
import io.tidemark.dataflow.pipeline.KeyCasts;
import io.tidemark.plan.Expr;
import io.tidemark.plan.Rel;
import io.tidemark.plan.Rels;
import io.tidemark.types.RelationId;
import io.tidemark.types.SqlType;
import io.tidemark.types.codec.KeyCodec;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Finds the columns by which users will look a view's rows up: those that carry the key of a group,
 * a join or an input, also through casts, {@code coalesce} and unions. They only place the rows, so
 * they need not be unique.
 *
 * @param ofRelation tells what is known of a relation's rows
 */
public record IdentifyingColumns(Function<RelationId, Traits> ofRelation) {
  /**
   * The columns that carry one value of a key.
   *
   * @param sometimes those that an outer join may have left NULL
   */
  private record Carriers(Set<Integer> always, Set<Integer> sometimes) {
    Carriers shifted(int by) {
      UnaryOperator<Set<Integer>> shift =
          columns -> columns.stream().map(column -> column + by).collect(Collectors.toSet());
      return new Carriers(shift.apply(always), shift.apply(sometimes));
    }

    Carriers optional() {
      return new Carriers(Set.of(), union(always, sometimes));
    }

    Carriers with(Carriers other) {
      return new Carriers(union(always, other.always), union(sometimes, other.sometimes));
    }

    Carriers after(List<Expr> outputs) {
      Function<Predicate<Expr>, Set<Integer>> matching =
          test ->
              IntStream.range(0, outputs.size())
                  .filter(column -> test.test(outputs.get(column)))
                  .boxed()
                  .collect(Collectors.toSet());
      return new Carriers(matching.apply(this::isAlwaysIn), matching.apply(this::isSometimesIn));
    }

    private boolean isAlwaysIn(Expr value) {
      return switch (value) {
        case Expr.ColumnRef column -> always.contains(column.index());
        case Expr.Cast cast -> KeyCasts.keepsValuesApart(cast) && isAlwaysIn(cast.operand());
        case Expr.Call call when call.function().equals("coalesce") ->
            call.arguments().stream().anyMatch(this::isAlwaysIn)
                || call.arguments().stream().filter(this::isSometimesIn).count() > 1;
        default -> false;
      };
    }

    private boolean isSometimesIn(Expr value) {
      return switch (value) {
        case Expr.ColumnRef column -> sometimes.contains(column.index());
        case Expr.Cast cast -> KeyCasts.keepsValuesApart(cast) && isSometimesIn(cast.operand());
        default -> false;
      };
    }

    private static Set<Integer> union(Set<Integer> some, Set<Integer> others) {
      return Stream.concat(some.stream(), others.stream()).collect(Collectors.toSet());
    }
  }

  private record Key(List<Carriers> values) {
    static Key of(List<Integer> columns) {
      return new Key(columns.stream().map(each -> new Carriers(Set.of(each), Set.of())).toList());
    }

    Key map(UnaryOperator<Carriers> change) {
      return new Key(values.stream().map(change).toList());
    }

    boolean isWithin(List<Integer> columns) {
      return values.stream().noneMatch(value -> Collections.disjoint(value.always, columns));
    }

    boolean isComplete() {
      return values.stream().noneMatch(value -> value.always.isEmpty());
    }

    List<Integer> columns() {
      return values.stream().map(value -> Collections.min(value.always)).distinct().toList();
    }
  }

  /** Returns the best such columns of a plan, or none. */
  public List<Integer> of(Rel plan) {
    List<SqlType> types = plan.types();
    return completeKeysOf(plan).stream()
        .map(Key::columns)
        .filter(columns -> !columns.isEmpty())
        // A failed row is stored under its key, and does not know one that has lost its form.
        .filter(columns -> columns.stream().map(types::get).allMatch(KeyCodec::isLossless))
        .findFirst()
        .orElse(List.of());
  }

  /** A full join's key is in no one column, until a {@code coalesce} puts it there. */
  private List<Key> completeKeysOf(Rel rel) {
    return keysOf(rel).stream().filter(Key::isComplete).toList();
  }

  /** Returns the keys that a plan's rows have, the best first. */
  private List<Key> keysOf(Rel rel) {
    return switch (rel) {
      case Rel.Scan scan -> {
        Traits traits = ofRelation.apply(scan.relation());
        yield Stream.concat(
                Stream.ofNullable(traits.uniqueKey()).map(Key::of),
                unlessEmpty(Key.of(traits.placement().shardColumns())))
            .toList();
      }
      case Rel.Aggregate groups ->
          List.of(Key.of(IntStream.range(0, groups.keys().size()).boxed().toList()));
      case Rel.TopN top ->
          Stream.concat(unlessEmpty(Key.of(top.partition())), keysOf(top.input()).stream())
              .toList();
      case Rel.Filter filter -> keysOf(filter.input());
      case Rel.Window window -> keysOf(window.input());
      case Rel.Project(Rel input, List<Expr> outputs) ->
          keysOf(input).stream()
              .map(key -> key.map(value -> value.after(outputs)))
              .filter(Key::isComplete)
              .toList();
      case Rel.Join join -> ofJoin(join, keysOf(join.left()), keysOf(join.right()));
      case Rel.Union union -> ofUnion(union);
      default -> List.of();
    };
  }

  private static Stream<Key> unlessEmpty(Key key) {
    return key.values.isEmpty() ? Stream.empty() : Stream.of(key);
  }

  /** One side's key identifies the pairs if each of its rows has at most one partner. */
  private static List<Key> ofJoin(Rel.Join join, List<Key> left, List<Key> right) {
    Rel.JoinKind kind = join.kind();
    if (kind == Rel.JoinKind.SEMI || kind == Rel.JoinKind.ANTI) {
      return preferring(join.leftKeys(), left);
    }
    int width = join.left().types().size();
    List<Key> keys = new ArrayList<>();
    if (kind != Rel.JoinKind.FULL
        && right.stream().anyMatch(key -> key.isWithin(join.rightKeys()))) {
      keys.addAll(left);
    }
    if (kind == Rel.JoinKind.INNER
        && left.stream().anyMatch(key -> key.isWithin(join.leftKeys()))) {
      right.forEach(key -> keys.add(key.map(value -> value.shifted(width))));
    }
    List<Carriers> joined = new ArrayList<>();
    for (int i = 0; i < join.leftKeys().size(); i++) {
      Carriers ofLeft = carriersOf(join.leftKeys().get(i), left);
      Carriers ofRight = carriersOf(join.rightKeys().get(i), right).shifted(width);
      joined.add(
          (kind == Rel.JoinKind.FULL ? ofLeft.optional() : ofLeft)
              .with(kind == Rel.JoinKind.INNER ? ofRight : ofRight.optional()));
    }
    List<Integer> columns = joined.stream().flatMap(value -> value.always.stream()).toList();
    boolean keepsPlace = keys.stream().anyMatch(key -> key.isWithin(columns));
    unlessEmpty(new Key(joined)).forEach(keys::add);
    return keepsPlace ? preferring(columns, keys) : keys;
  }

  /** Rows that are joined by one of their keys, such as a ranking's partition, keep that one. */
  private static List<Key> preferring(List<Integer> joined, List<Key> keys) {
    return keys.stream().sorted(Comparator.comparing(key -> !key.isWithin(joined))).toList();
  }

  /** Returns a column together with the others that are known to carry its value. */
  private static Carriers carriersOf(int column, List<Key> keys) {
    return keys.stream()
        .flatMap(key -> key.values.stream())
        .filter(value -> value.always.contains(column))
        .reduce(new Carriers(Set.of(column), Set.of()), Carriers::with);
  }

  private List<Key> ofUnion(Rel.Union union) {
    SortedSet<Integer> columns = new TreeSet<>();
    for (Rel branch : union.inputs()) {
      List<Key> keys = completeKeysOf(branch);
      if (!keys.isEmpty()) {
        columns.addAll(keys.getFirst().columns());
      } else if (!Rels.scanned(branch).isEmpty()) {
        return List.of();
      }
    }
    return unlessEmpty(Key.of(List.copyOf(columns))).toList();
  }
}
