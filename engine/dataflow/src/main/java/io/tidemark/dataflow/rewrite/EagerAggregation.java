package io.tidemark.dataflow.rewrite;

import io.tidemark.dataflow.pipeline.ExprTrees;
import io.tidemark.plan.AggregateCall;
import io.tidemark.plan.Expr;
import io.tidemark.plan.Rel;
import io.tidemark.types.SqlType;
import io.tidemark.types.codec.KeyCodec;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Aggregates facts before they are joined with a dimension, which has one row for each key. The
 * join then holds one row for each key instead of every event, and a change of the dimension moves
 * one partial result instead of all its events.
 *
 * <p>The steps of a wide hopping window count as a dimension too. Each step's events are then added
 * up once, and only the sums that change are copied into all their windows.
 */
public final class EagerAggregation {
  /** These give a value for any arguments, or in the case of periods for any usable time. */
  private static final Set<String> TOTAL =
      Set.of(
          "=",
          "<>",
          "<",
          "<=",
          ">",
          ">=",
          "and",
          "or",
          "not",
          "is null",
          "is not null",
          "coalesce",
          "date_trunc",
          "date_bin");

  private static final Set<String> TOTAL_FOR_NUMERICS = Set.of("+", "-", "*");

  private final Rel.Join join;
  private final boolean factsAreLeft;
  private final boolean defersErrors;
  private final int firstFact;
  private final int factWidth;
  private final int dimensionWidth;

  /** Over the join's columns: the keys of the partial aggregate, and what its calls read. */
  private final List<Expr> keys = new ArrayList<>();

  private final List<Expr> arguments = new ArrayList<>();
  private final List<AggregateCall> partials = new ArrayList<>();

  private EagerAggregation(Rel.Join join, boolean factsAreLeft, boolean defersErrors) {
    this.join = join;
    this.defersErrors = defersErrors;
    this.factsAreLeft = factsAreLeft;
    firstFact = factsAreLeft ? 0 : join.left().types().size();
    factWidth = facts().types().size();
    dimensionWidth = dimension().types().size();
  }

  /** Returns an equal plan that aggregates first, if there is one that is likely to be cheaper. */
  public static Optional<Rel> apply(
      Rel.Aggregate aggregate, UniqueKeys unique, boolean defersErrors) {
    Rel input = aggregate.input();
    if (!((input instanceof Rel.Project project ? project.input() : input) instanceof Rel.Join join)
        || !(join.kind() == Rel.JoinKind.INNER || join.kind() == Rel.JoinKind.LEFT)
        || join.condition() != null) {
      return Optional.empty();
    }
    boolean hops = join.leftKeys().isEmpty();
    if (hops
        && !(WideCrossJoin.of(join).isPresent()
            && aggregate.calls().stream().allMatch(EagerAggregation::addsUp))) {
      return Optional.empty();
    }
    boolean leftIsUnique =
        hops
            ? !ConstantJoin.rowsOf(join.left()).isEmpty()
            : unique.identifies(join.leftKeys(), join.left());
    boolean rightIsUnique =
        hops
            ? !ConstantJoin.rowsOf(join.right()).isEmpty()
            : unique.identifies(join.rightKeys(), join.right());
    if (leftIsUnique == rightIsUnique || (leftIsUnique && join.kind() == Rel.JoinKind.LEFT)) {
      return Optional.empty();
    }
    List<Expr> inputs =
        input instanceof Rel.Project project
            ? project.expressions()
            : ExprTrees.columnsOf(join.types());
    EagerAggregation rewrite = new EagerAggregation(join, rightIsUnique, defersErrors);
    return isAggregate(rewrite.facts()) ? Optional.empty() : rewrite.split(aggregate, inputs);
  }

  /**
   * A partial extreme is retracted at each change, so each window would have to keep all of them.
   */
  private static boolean addsUp(AggregateCall call) {
    return call.function() == AggregateCall.Function.SUM
        || call.function() == AggregateCall.Function.COUNT;
  }

  private static boolean isAggregate(Rel rel) {
    return switch (rel) {
      case Rel.Project _, Rel.Filter _ -> isAggregate(rel.inputs().getFirst());
      default -> rel instanceof Rel.Aggregate;
    };
  }

  private Rel facts() {
    return factsAreLeft ? join.left() : join.right();
  }

  private Rel dimension() {
    return factsAreLeft ? join.right() : join.left();
  }

  /** The new join has the dimension's columns after the partial aggregate's. */
  private Optional<Rel> split(Rel.Aggregate aggregate, List<Expr> inputs) {
    List<Expr> columns = ExprTrees.columnsOf(join.types());
    List<Integer> factKeys = factsAreLeft ? join.leftKeys() : join.rightKeys();
    factKeys.forEach(key -> keys.add(columns.get(firstFact + key)));
    List<Expr> groups = aggregate.keys().stream().map(inputs::get).toList();
    if (!groups.stream().allMatch(this::addKeys)
        || keys.isEmpty()
        || !keys.stream().allMatch(key -> isOfFacts(key) && KeyCodec.isLossless(key.type()))
        || !aggregate.calls().stream().allMatch(call -> addPartial(call, inputs))) {
      return Optional.empty();
    }
    // A fact's errors become keys, so that they wait for a partner. That moves the arguments.
    List<Expr> risky =
        Stream.concat(keys.stream(), arguments.stream()).filter(this::defers).distinct().toList();
    risky.forEach(value -> keys.add(errorOf(value)));
    arguments.clear();
    partials.clear();
    aggregate.calls().forEach(call -> addPartial(call, inputs));
    List<List<Expr>> signCounts =
        aggregate.calls().stream().map(call -> addSignCounts(call, inputs)).toList();

    List<Expr> outputs = new ArrayList<>();
    groups.forEach(key -> outputs.add(keyAfterJoin(key)));
    List<AggregateCall> finals = new ArrayList<>();
    for (int i = 0; i < aggregate.calls().size(); i++) {
      AggregateCall call = aggregate.calls().get(i);
      Expr partial = new Expr.ColumnRef(keys.size() + i, call.type());
      for (int read : new int[] {partials.get(i).argument(), partials.get(i).filter()}) {
        partial =
            read == AggregateCall.NONE
                ? partial
                : raising(arguments.get(read - keys.size()), partial);
      }
      Expr factor =
          call.argument() == AggregateCall.NONE
              ? null
              : factorOf(call, inputs.get(call.argument()));
      AggregateCall.Function function =
          call.function() == AggregateCall.Function.COUNT
              ? AggregateCall.Function.SUM
              : call.function();
      finals.add(
          new AggregateCall(function, outputs.size(), false, AggregateCall.NONE, call.type()));
      outputs.add(
          factor == null ? partial : product(partial, afterJoin(factor), signCounts.get(i)));
    }
    Rel joined =
        new Rel.Join(
            join.kind(),
            partialAggregate(),
            dimension(),
            range(factKeys.size()),
            factsAreLeft ? join.rightKeys() : join.leftKeys(),
            join.nullsMatch(),
            null);
    Rel total =
        new Rel.Aggregate(
            new Rel.Project(joined, List.copyOf(outputs)),
            range(groups.size()),
            List.copyOf(finals));
    return Optional.of(groups.isEmpty() ? withZeroCounts(total, aggregate.calls()) : total);
  }

  private boolean defers(Expr ofFacts) {
    return defersErrors && DeferredErrors.canFail(ofFacts);
  }

  private static Expr errorOf(Expr value) {
    return DeferredErrors.errorOf(List.of(value));
  }

  /** Makes a value after the join fail if what it was computed from has. */
  private Expr raising(Expr ofFacts, Expr value) {
    return defers(ofFacts)
        ? ExprTrees.when(
            DeferredErrors.raise(new Expr.ColumnRef(keys.indexOf(errorOf(ofFacts)), SqlType.TEXT)),
            value)
        : value;
  }

  /**
   * Counts the terms of a sum that are not negative, and those that are not positive, if its factor
   * may be infinite. Returns those counts as they are after the join.
   */
  private List<Expr> addSignCounts(AggregateCall call, List<Expr> inputs) {
    Expr product = call.argument() == AggregateCall.NONE ? null : inputs.get(call.argument());
    Expr factor = product == null ? null : factorOf(call, product);
    if (!defersErrors || product == null || factor == null || DeferredErrors.isBounded(factor)) {
      return List.of();
    }
    List<Expr> counts = new ArrayList<>();
    for (String comparison : List.of(">=", "<=")) {
      Expr test =
          ExprTrees.predicate(
              comparison, termOf(product, factor), new Expr.Literal("0", SqlType.NUMERIC));
      Expr filter =
          call.filter() == AggregateCall.NONE
              ? test
              : ExprTrees.predicate("and", inputs.get(call.filter()), test);
      counts.add(new Expr.ColumnRef(keys.size() + partials.size(), SqlType.BIGINT));
      partials.add(
          new AggregateCall(
              AggregateCall.Function.COUNT,
              AggregateCall.NONE,
              false,
              place(filter),
              SqlType.BIGINT));
    }
    return counts;
  }

  private static Expr termOf(Expr product, Expr factor) {
    List<Expr> two = product.children();
    return two.getFirst().equals(factor) ? two.getLast() : two.getFirst();
  }

  /** With terms of both signs or a zero, an infinite factor gives NaN, as it does less itself. */
  private static Expr product(Expr sum, Expr factor, List<Expr> signCounts) {
    SqlType type = sum.type();
    Expr product = new Expr.Call("*", List.of(sum, factor), type);
    Expr zeroOrNaN = new Expr.Call("-", List.of(factor, factor), type);
    return ExprTrees.and(
            Expr.map(
                signCounts,
                count -> ExprTrees.predicate(">", count, new Expr.Literal("0", SqlType.BIGINT))))
        .map(mixed ->
            DeferredErrors.choose(
                mixed, new Expr.Call("+", List.of(product, zeroOrNaN), type), product))
        .orElse(product);
  }

  /** Groups the facts by their parts of a key, and returns false if nearly each would be alone. */
  private boolean addKeys(Expr key) {
    if (isOfDimension(key) || keys.contains(key)) {
      return true;
    }
    if (ExprTrees.columnsRead(List.of(key)).stream().allMatch(this::isFact)) {
      keys.add(key);
      return true;
    }
    return key.children().stream()
        .allMatch(
            part -> (isOfDimension(part) || !(part instanceof Expr.ColumnRef)) && addKeys(part));
  }

  private Expr keyAfterJoin(Expr key) {
    if (keys.contains(key)) {
      return raising(key, new Expr.ColumnRef(keys.indexOf(key), key.type()));
    }
    return isOfDimension(key) ? afterJoin(key) : key.mapChildren(this::keyAfterJoin);
  }

  private Rel partialAggregate() {
    List<Expr> places = new ArrayList<>(ExprTrees.columnsOf(join.types()));
    Collections.copy(
        places.subList(firstFact, firstFact + factWidth), ExprTrees.columnsOf(facts().types()));
    List<Expr> read =
        ExprTrees.substitute(
            Stream.concat(keys.stream(), arguments.stream())
                .map(value -> defers(value) ? DeferredErrors.caught(value) : value)
                .toList(),
            places);
    return new Rel.Aggregate(
        new Rel.Project(facts(), read), range(keys.size()), List.copyOf(partials));
  }

  /** A sum of no counts is NULL. */
  private static Rel withZeroCounts(Rel total, List<AggregateCall> calls) {
    List<Expr> results = new ArrayList<>(ExprTrees.columnsOf(total.types()));
    for (int i = 0; i < calls.size(); i++) {
      if (calls.get(i).function() == AggregateCall.Function.COUNT) {
        results.set(
            i,
            new Expr.Call(
                "coalesce",
                List.of(results.get(i), new Expr.Literal("0", SqlType.BIGINT)),
                SqlType.BIGINT));
      }
    }
    return new Rel.Project(total, List.copyOf(results));
  }

  private boolean addPartial(AggregateCall call, List<Expr> inputs) {
    Expr argument = call.argument() == AggregateCall.NONE ? null : inputs.get(call.argument());
    Expr factor = argument == null ? null : factorOf(call, argument);
    if (argument != null && factor != null) {
      argument = termOf(argument, factor);
    }
    Expr filter = call.filter() == AggregateCall.NONE ? null : inputs.get(call.filter());
    // Sums of floats would be rounded twice.
    boolean rounds =
        call.function() == AggregateCall.Function.SUM
            && (call.type().kind() == SqlType.Kind.REAL
                || call.type().kind() == SqlType.Kind.DOUBLE);
    if (call.distinct()
        || rounds
        || !(addsUp(call)
            || call.function() == AggregateCall.Function.MIN
            || call.function() == AggregateCall.Function.MAX)
        || !Stream.of(argument, filter).filter(Objects::nonNull).allMatch(this::isOfFacts)) {
      return false;
    }
    partials.add(
        new AggregateCall(call.function(), place(argument), false, place(filter), call.type()));
    return true;
  }

  private int place(@Nullable Expr argument) {
    if (argument != null && !arguments.contains(argument)) {
      arguments.add(argument);
    }
    return argument == null ? AggregateCall.NONE : keys.size() + arguments.indexOf(argument);
  }

  /** Returns the dimension's part of an exact product that is summed, such as a price. */
  private @Nullable Expr factorOf(AggregateCall call, Expr argument) {
    if (call.function() != AggregateCall.Function.SUM
        || !(argument instanceof Expr.Call(String name, List<Expr> two, SqlType type))
        || !name.equals("*")
        || !two.stream().allMatch(part -> part.type().kind() == SqlType.Kind.NUMERIC)
        || type.kind() != SqlType.Kind.NUMERIC
        || isOfFacts(argument)) {
      return null;
    }
    return two.stream()
        .filter(part -> isOfDimension(part) && isTotal(part))
        .findFirst()
        .orElse(null);
  }

  private Expr afterJoin(Expr ofDimension) {
    List<Expr> places = new ArrayList<>(ExprTrees.columnsOf(join.types()));
    for (int column = 0; column < dimensionWidth; column++) {
      places.set(
          (factsAreLeft ? factWidth : 0) + column,
          new Expr.ColumnRef(
              keys.size() + partials.size() + column, dimension().types().get(column)));
    }
    return ofDimension.substitute(places);
  }

  /** A fact that has no partner must not fail, so only what rarely can is computed early. */
  private boolean isOfFacts(Expr expr) {
    return ExprTrees.columnsRead(List.of(expr)).stream().allMatch(this::isFact) && isTotal(expr);
  }

  private boolean isOfDimension(Expr expr) {
    return ExprTrees.columnsRead(List.of(expr)).stream().noneMatch(this::isFact);
  }

  private boolean isFact(int column) {
    return column >= firstFact && column < firstFact + factWidth;
  }

  /** Returns whether no ordinary row can make an expression fail. */
  public static boolean isTotal(Expr expr) {
    boolean own =
        switch (expr) {
          case Expr.Call call ->
              TOTAL.contains(call.function())
                  || (TOTAL_FOR_NUMERICS.contains(call.function())
                      && call.type().kind() == SqlType.Kind.NUMERIC);
          case Expr.Cast(Expr operand, SqlType type) -> widens(operand.type().kind(), type);
          default -> true;
        };
    return own && expr.children().stream().allMatch(EagerAggregation::isTotal);
  }

  static boolean widens(SqlType.Kind from, SqlType to) {
    return switch (from) {
      case SMALLINT, INTEGER, BIGINT -> to.equals(SqlType.BIGINT) || to.equals(SqlType.NUMERIC);
      case NUMERIC -> to.equals(SqlType.NUMERIC);
      case TIMESTAMP, TIMESTAMPTZ -> to.kind() == SqlType.Kind.DATE;
      default -> false;
    };
  }

  private static List<Integer> range(int size) {
    return IntStream.range(0, size).boxed().toList();
  }
}
