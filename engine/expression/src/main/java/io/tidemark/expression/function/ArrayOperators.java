package io.tidemark.expression.function;

import static io.tidemark.types.SqlType.BOOLEAN;
import static io.tidemark.types.SqlType.INTEGER;
import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import io.tidemark.expression.function.kernel.Arguments;
import io.tidemark.expression.function.kernel.Coercions;
import io.tidemark.expression.function.kernel.FunctionRegistry;
import io.tidemark.expression.function.kernel.Overload;
import io.tidemark.types.SqlType;
import io.tidemark.types.SqlType.Kind;
import io.tidemark.types.Vector;
import io.tidemark.types.codec.RowOrder;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Compares arrays as sets, joins them, and finds or removes an element. */
final class ArrayOperators {
  private ArrayOperators() {}

  static void register(FunctionRegistry registry) {
    addTest(registry, "@>", a -> indexes(a.array(1)).allMatch(isIn(a.array(1), a.array(0))));
    addTest(registry, "<@", a -> indexes(a.array(0)).allMatch(isIn(a.array(0), a.array(1))));
    addTest(registry, "&&", a -> indexes(a.array(0)).anyMatch(isIn(a.array(0), a.array(1))));
    registry.addGeneric("array_cat", types -> joining(types, true, true));
    registry.addGeneric("array_append", types -> joining(types, true, false));
    registry.addGeneric("array_prepend", types -> joining(types, false, true));
    registry.addGeneric("array_position", types -> searching(types, false));
    registry.addGeneric("array_remove", types -> searching(types, true));
  }

  /** Resolves {@code ||} with an array on either side. A quoted literal is an array too. */
  static @Nullable Overload concatenation(List<SqlType> types) {
    return joining(types, mayBeArray(types.getFirst()), mayBeArray(types.getLast()));
  }

  private static boolean mayBeArray(SqlType type) {
    return type.kind() == Kind.ARRAY || type.kind() == Kind.UNKNOWN;
  }

  private static void addTest(FunctionRegistry registry, String operator, Arguments.Formula test) {
    registry.addGeneric(
        operator,
        types -> {
          List<SqlType> parameters = parameters(types, true, true);
          return parameters == null || types.stream().allMatch(SqlType.UNKNOWN::equals)
              ? null
              : Overload.byRow(parameters, BOOLEAN, test);
        });
  }

  /** Returns two types with a common element, or null unless just the wanted ones are arrays. */
  private static @Nullable List<SqlType> parameters(
      List<SqlType> types, boolean leftArray, boolean rightArray) {
    List<Boolean> arrays = List.of(leftArray, rightArray);
    if (types.size() != 2
        || IntStream.range(0, 2)
            .anyMatch(
                i -> arrays.get(i) ? !mayBeArray(types.get(i)) : types.get(i).element() != null)) {
      return null;
    }
    SqlType element =
        Coercions.unconstrained(
            Coercions.commonType(
                "array", types.stream().map(t -> requireNonNullElse(t.element(), t)).toList()));
    return arrays.stream().map(array -> array ? SqlType.arrayOf(element) : element).toList();
  }

  private static @Nullable Overload joining(
      List<SqlType> types, boolean leftArray, boolean rightArray) {
    List<SqlType> parameters = parameters(types, leftArray, rightArray);
    if (parameters == null) {
      return null;
    }
    SqlType result = parameters.get(leftArray ? 0 : 1);
    return Overload.byRow(
            parameters,
            result,
            a -> {
              Vector joined = Vector.of(requireNonNull(result.element()));
              for (int side = 0; side < 2; side++) {
                if (parameters.get(side).element() == null) {
                  joined.addFrom(a.vector(side), a.row());
                } else if (!a.isNull(side)) {
                  Vector array = a.array(side);
                  indexes(array).forEach(i -> joined.addFrom(array, i));
                }
              }
              return leftArray && rightArray && a.isNull(0) && a.isNull(1) ? null : joined;
            })
        .seeingNulls();
  }

  private static @Nullable Overload searching(List<SqlType> types, boolean removes) {
    List<SqlType> parameters = parameters(types, true, false);
    if (parameters == null) {
      return null;
    }
    return Overload.byRow(
            parameters,
            removes ? parameters.getFirst() : INTEGER,
            a -> {
              if (a.isNull(0)) {
                return null;
              }
              Vector array = a.array(0);
              IntPredicate equal =
                  i -> RowOrder.compareNullsLast(array, i, a.vector(1), a.row()) == 0;
              if (!removes) {
                return indexes(array).filter(equal).mapToObj(i -> i + 1).findFirst().orElse(null);
              }
              Vector rest = Vector.of(parameters.getLast());
              indexes(array).filter(equal.negate()).forEach(i -> rest.addFrom(array, i));
              return rest;
            })
        .seeingNulls();
  }

  private static IntStream indexes(Vector array) {
    return IntStream.range(0, array.size);
  }

  /** Returns a test of one array's elements, by a binary search in another. NULL is in none. */
  private static IntPredicate isIn(Vector sought, Vector array) {
    List<Integer> sorted =
        indexes(array)
            .filter(i -> !array.isNull(i))
            .boxed()
            .sorted((i, j) -> RowOrder.compareValues(array, i, array, j))
            .toList();
    return element -> {
      for (int low = 0, high = sought.isNull(element) ? 0 : sorted.size(); low < high; ) {
        int middle = (low + high) >>> 1;
        int order = RowOrder.compareValues(sought, element, array, sorted.get(middle));
        if (order == 0) {
          return true;
        }
        low = order > 0 ? middle + 1 : low;
        high = order > 0 ? high : middle;
      }
      return false;
    };
  }
}
