package io.tidemark.sql.optimize;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Sets;
import com.google.common.collect.Streams;
import com.google.common.hash.HashCode;
import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import io.tidemark.expression.function.Functions;
import io.tidemark.plan.Expr;
import io.tidemark.sql.logical.Exprs;
import io.tidemark.sql.logical.Sorts;
import io.tidemark.types.SqlType;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Gives each formula of a {@link PlanMeaning} a hash, since written out it could be huge. */
final class Formulas {
  private static final List<List<SqlType>> EXACT_WIDENINGS =
      List.of(
          List.of(SqlType.SMALLINT, SqlType.INTEGER, SqlType.BIGINT, SqlType.NUMERIC),
          List.of(SqlType.REAL, SqlType.DOUBLE));

  private static final Set<SqlType.Kind> TIMES =
      Set.of(SqlType.Kind.TIMESTAMP, SqlType.Kind.TIMESTAMPTZ);

  private final Map<HashCode, HashCode> synonyms;

  /** The operands of each formula that an expression computes from one row. */
  private final Map<HashCode, List<HashCode>> operands = new HashMap<>();

  private final Set<HashCode> sortKeys = new HashSet<>();

  /** The formulas that take an interval from a time, as the start of a window of HOP does. */
  private final Set<HashCode> shiftedTimes = new HashSet<>();

  /** For each formula that gives one value or else NULL, that value. */
  private final Map<HashCode, HashCode> masked = new HashMap<>();

  /** Takes what some formulas are to count as. */
  Formulas(Map<HashCode, HashCode> synonyms) {
    this.synonyms = synonyms;
  }

  HashCode of(String name, List<HashCode> parts) {
    Hasher hasher = Hashing.murmur3_128().newHasher().putInt(parts.size()).putUnencodedChars(name);
    parts.forEach(part -> hasher.putBytes(part.asBytes()));
    HashCode formula = hasher.hash();
    return synonyms.getOrDefault(formula, formula);
  }

  List<HashCode> of(List<Expr> values, List<HashCode> columns) {
    return values.stream().map(value -> hash(plain(value), columns)).toList();
  }

  HashCode ofSet(String name, Collection<HashCode> parts) {
    return of(
        name,
        parts.stream().distinct().sorted(Comparator.comparingLong(HashCode::asLong)).toList());
  }

  /** Returns the terms that AND joins in a condition, without those that choose no rows. */
  static List<Expr> termsOf(Expr condition) {
    return Exprs.conjuncts(List.of(plain(condition)));
  }

  /** Tells whether rows that agree in some formulas agree in another. */
  boolean follows(HashCode formula, Set<HashCode> agreed) {
    Set<HashCode> reached = new HashSet<>(agreed);
    Deque<HashCode> open = new ArrayDeque<>(List.of(formula));
    while (!open.isEmpty()) {
      HashCode next = open.pop();
      if (reached.add(next)) {
        List<HashCode> parts = operands.get(next);
        if (parts == null) {
          return false;
        }
        open.addAll(parts);
      }
    }
    return true;
  }

  /**
   * Takes a grouping's keys. Release 0.4.0 had one for each copy of a subquery in grouping sets,
   * which was NULL in the other sets. Those count as the subquery itself.
   */
  List<HashCode> withCopiesMerged(List<HashCode> keys) {
    List<HashCode> values = keys.stream().map(key -> masked.getOrDefault(key, key)).toList();
    return Streams.zip(
            keys.stream(),
            values.stream(),
            (key, value) -> Collections.frequency(values, value) > 1 ? value : key)
        .toList();
  }

  /** Returns the intervals that lie between two times in which rows agree. */
  List<HashCode> shiftsWithin(Set<HashCode> agreed) {
    return Sets.intersection(shiftedTimes, agreed).stream()
        .map(time -> operands.getOrDefault(time, List.of()))
        .filter(parts -> !parts.isEmpty() && follows(parts.getFirst(), agreed))
        .map(List::getLast)
        .toList();
  }

  /** Returns the sort keys of a collection's item and then its element, or nothing for others. */
  List<HashCode> partsOfItem(HashCode formula) {
    List<HashCode> parts = operands.getOrDefault(formula, List.of());
    return parts.stream().anyMatch(sortKeys::contains) ? parts : List.of();
  }

  HashCode valueOfSortKey(HashCode key) {
    return sortKeys.contains(key) ? requireNonNull(operands.get(key)).getFirst() : key;
  }

  private HashCode hash(Expr value, List<HashCode> columns) {
    List<HashCode> parts = new ArrayList<>();
    for (Expr child : value.children()) {
      parts.add(hash(child, columns));
    }
    return switch (value) {
      case Expr.ColumnRef column -> columns.get(column.index());
      case Expr.Literal literal ->
          computed(literal.text() == null ? "null" : "'" + literal.text(), parts);
      case Expr.Call call -> {
        HashCode formula = computed(call.function(), parts);
        if (call.function().equals(Sorts.SORT_KEY)) {
          sortKeys.add(formula);
        } else if (call.function().equals("-") && TIMES.contains(call.type().kind())) {
          shiftedTimes.add(formula);
        }
        yield formula;
      }
      case Expr.Cast cast -> computed("::" + cast.type(), parts);
      case Expr.Case choice -> {
        HashCode formula = computed("case", parts);
        if (choice.results().size() == 1
            && choice.otherwise() instanceof Expr.Literal(String text, _)
            && text == null) {
          masked.put(formula, parts.get(1));
        }
        yield formula;
      }
      case Expr.Parameter _ -> of("parameter", parts);
    };
  }

  private HashCode computed(String name, List<HashCode> parts) {
    HashCode formula = of(name, parts);
    // A join's key stands for several formulas, and could follow from itself.
    if (!synonyms.containsValue(formula)) {
      operands.put(formula, parts);
    }
    return formula;
  }

  /** Leaves out what only decides where errors show, and casts that change no value. */
  private static Expr plain(Expr written) {
    Expr value = written.mapChildren(Formulas::plain);
    return switch (value) {
      case Expr.Call(String name, List<Expr> arguments, _) ->
          switch (name) {
            case Functions.VALUE_OR_NULL, "is true" -> arguments.getFirst();
            case Functions.RAISE, Functions.IS_NEEDED -> Exprs.TRUE;
            case "in" ->
                Exprs.or(
                    arguments.stream()
                        .skip(1)
                        .map(item -> compared(Exprs.test("=", arguments.getFirst(), item)))
                        .toList());
            case Exprs.AND, Exprs.OR -> Exprs.test(name, value.operands(name).toArray(Expr[]::new));
            case Exprs.NOT_DISTINCT -> compared(value);
            default -> Exprs.isComparison((Expr.Call) value) ? compared(value) : value;
          };
      case Expr.Case choice when choice.conditions().equals(List.of(Exprs.TRUE)) ->
          choice.results().getFirst();
      case Expr.Case choice when choice.results().equals(List.of(choice.otherwise())) ->
          choice.otherwise();
      // A numeric divides otherwise than an integer, so only a comparison can do without that cast.
      case Expr.Cast(Expr operand, SqlType type)
          when !type.equals(SqlType.NUMERIC) && keepsValue(operand.type(), type) ->
          operand;
      default -> value;
    };
  }

  private static Expr compared(Expr comparison) {
    return Exprs.columnFirst(
        comparison.mapChildren(side ->
            (side instanceof Expr.Cast(Expr operand, SqlType type)
                    && keepsValue(operand.type(), type))
                ? operand
                : side));
  }

  private static boolean keepsValue(SqlType from, SqlType to) {
    return EXACT_WIDENINGS.stream()
        .anyMatch(types -> types.contains(from) && types.indexOf(from) < types.indexOf(to));
  }
}
