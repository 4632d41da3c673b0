package io.tidemark.expression.function;

import static io.tidemark.types.SqlType.BOOLEAN;
import static io.tidemark.types.SqlType.INTEGER;
import static io.tidemark.types.SqlType.TEXT;

import io.tidemark.expression.function.kernel.Arguments;
import io.tidemark.expression.function.kernel.ByteSlice;
import io.tidemark.expression.function.kernel.CastContext;
import io.tidemark.expression.function.kernel.Coercions;
import io.tidemark.expression.function.kernel.FunctionRegistry;
import io.tidemark.expression.function.kernel.Overload;
import io.tidemark.types.BytesVector;
import io.tidemark.types.LongVector;
import io.tidemark.types.ObjectVector;
import io.tidemark.types.SqlException;
import io.tidemark.types.SqlState;
import io.tidemark.types.SqlType;
import io.tidemark.types.Vector;
import io.tidemark.types.text.TextFormat;
import java.nio.charset.StandardCharsets;
import java.util.Collections;
import java.util.List;
import java.util.function.BiFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Builds, measures and searches arrays. */
final class ArrayFunctions {
  private ArrayFunctions() {}

  static void register(FunctionRegistry registry) {
    for (Comparison comparison : Comparison.values()) {
      registry.addGeneric(
          comparison.symbol + " any", arguments -> quantified(comparison, true, arguments));
      registry.addGeneric(
          comparison.symbol + " all", arguments -> quantified(comparison, false, arguments));
    }
    registry.addGeneric("array", ArrayFunctions::constructor);
    add(registry, "[]", List.of(INTEGER), ArrayFunctions::subscript);
    add(
        registry,
        "cardinality",
        List.of(),
        (types, _) -> Overload.byRow(types, INTEGER, a -> a.array(0).size));
    for (String name : List.of("array_length", "array_upper")) {
      add(
          registry,
          name,
          List.of(INTEGER),
          (types, _) ->
              Overload.byRow(
                  types,
                  INTEGER,
                  a -> (a.integer(1) == 1 && a.array(0).size > 0) ? a.array(0).size : null));
    }
    add(
        registry,
        "left of each",
        List.of(INTEGER),
        (types, _) -> Overload.byRow(types, types.getFirst(), ArrayFunctions::leftOfEach));
    add(
        registry,
        "array_lower",
        List.of(INTEGER),
        (types, _) ->
            Overload.byRow(
                types, INTEGER, a -> (a.integer(1) == 1 && a.array(0).size > 0) ? 1 : null));
    add(
        registry,
        "array_to_string",
        List.of(TEXT),
        (types, element) ->
            Overload.of(types, TEXT, Arguments.textKernel((a, out) -> join(element, a, out))));
  }

  /** Adds a function of any array and further parameters, given all parameters and the element. */
  private static void add(
      FunctionRegistry registry,
      String name,
      List<SqlType> further,
      BiFunction<List<SqlType>, SqlType, Overload> overload) {
    registry.addGeneric(
        name,
        arguments -> {
          SqlType element =
              arguments.size() == 1 + further.size() ? arguments.getFirst().element() : null;
          if (element == null
              || !IntStream.range(0, further.size())
                  .allMatch(i ->
                      Coercions.allows(
                          arguments.get(i + 1), further.get(i), CastContext.IMPLICIT))) {
            return null;
          }
          return overload.apply(
              Stream.concat(Stream.of(arguments.getFirst()), further.stream()).toList(), element);
        });
  }

  private static Overload quantified(Comparison comparison, boolean any, List<SqlType> arguments) {
    SqlType array = arguments.getLast();
    SqlType element = array.kind() == SqlType.Kind.UNKNOWN ? array : array.element();
    if (element == null) {
      throw new SqlException(
          SqlState.WRONG_OBJECT_TYPE, "op ANY/ALL (array) requires array on right side");
    }
    List<SqlType> operands = Comparisons.operands(List.of(arguments.getFirst(), element));
    return new Overload(
        List.of(operands.getFirst(), SqlType.arrayOf(operands.getLast())),
        BOOLEAN,
        false,
        () -> Arguments.kernel(new ArraySearch(comparison, any)));
  }

  private static Overload constructor(List<SqlType> arguments) {
    SqlType element = Coercions.commonType("ARRAY", arguments);
    if (element.element() != null) {
      throw SqlException.unsupported("a multidimensional array");
    }
    return Overload.byRow(
            Collections.nCopies(arguments.size(), element),
            SqlType.arrayOf(element),
            a -> {
              Vector array = Vector.of(element);
              for (int i = 0; i < a.count(); i++) {
                array.addFrom(a.vector(i), a.row());
              }
              return array;
            })
        .seeingNulls();
  }

  private static Overload subscript(List<SqlType> parameters, SqlType element) {
    return Overload.of(
        parameters,
        element,
        (arguments, rows, count, result) -> {
          for (int i = 0; i < count; i++) {
            Vector array = (Vector) ((ObjectVector) arguments[0]).values[rows[i]];
            long position = ((LongVector) arguments[1]).values[rows[i]];
            if (position < 1 || position > array.size) {
              result.setNull(rows[i]);
            } else {
              result.setFrom(rows[i], array, (int) position - 1);
            }
          }
        });
  }

  /** Cuts each text of an array to a number of characters. */
  private static Vector leftOfEach(Arguments row) {
    BytesVector texts = (BytesVector) row.array(0);
    BytesVector cut = new BytesVector();
    for (int i = 0; i < texts.size; i++) {
      if (texts.isNull(i)) {
        cut.addNull();
      } else {
        int[] kept = texts.text(i).codePoints().limit(row.integer(1)).toArray();
        cut.add(new String(kept, 0, kept.length));
      }
    }
    return cut;
  }

  /** Writes the elements one by one, since their texts may be far larger than the array. */
  private static int join(SqlType element, Arguments row, BytesVector out) {
    Vector array = row.array(0);
    ByteSlice separator = row.slice(1);
    row.checkLength((long) row.text(1).length() * array.size);
    int length = 0;
    boolean first = true;
    for (int i = 0; i < array.size; i++) {
      String text = TextFormat.format(element, array, i);
      if (text != null) {
        byte[] bytes = text.getBytes(StandardCharsets.UTF_8);
        length = first ? 0 : separator.appendTo(out, length);
        length = out.append(length, bytes, 0, bytes.length);
        first = false;
      }
    }
    return length;
  }
}
