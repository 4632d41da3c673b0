package io.tidemark.expression.function;

import io.tidemark.expression.function.kernel.FunctionRegistry;
import io.tidemark.expression.function.kernel.Overload;
import io.tidemark.types.SqlException;
import io.tidemark.types.SqlType;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Tells how PostgreSQL declares the functions whose parameters here follow their arguments. */
final class GenericDeclarations {
  private GenericDeclarations() {}

  /** Returns the declarations that may take some arguments, in the form of {@link Resolution}. */
  static List<List<SqlType>> of(
      String name, FunctionRegistry.Generic function, List<SqlType> arguments) {
    Overload instance = instance(function, arguments);
    if (instance == null && !arguments.isEmpty() && arguments.getFirst().equals(SqlType.UNKNOWN)) {
      // An untyped argument fits any array, although the call then fails for want of a type.
      List<SqlType> typed = new ArrayList<>(arguments);
      typed.set(0, SqlType.arrayOf(SqlType.TEXT));
      instance = instance(function, typed);
    }
    if (instance == null) {
      return List.of();
    }
    List<SqlType> parameters = instance.parameters();
    List<SqlType> declared =
        IntStream.range(0, parameters.size())
            .mapToObj(i -> declared(name, i, parameters.get(i)))
            .toList();
    return name.startsWith("quote_") ? List.of(declared, List.of(SqlType.TEXT)) : List.of(declared);
  }

  private static @Nullable Overload instance(
      FunctionRegistry.Generic function, List<SqlType> arguments) {
    try {
      return function.resolve(arguments);
    } catch (SqlException _) {
      return null;
    }
  }

  private static SqlType declared(String name, int position, SqlType actual) {
    return switch (name) {
      case "concat_ws", "format" -> position == 0 ? SqlType.TEXT : SqlType.UNKNOWN;
      case "array_length", "array_to_string" -> position > 0 ? actual : SqlType.UNKNOWN;
      default -> name.contains("_extract_path") ? actual : SqlType.UNKNOWN;
    };
  }
}
