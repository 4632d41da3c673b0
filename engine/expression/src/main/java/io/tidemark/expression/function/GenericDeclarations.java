package io.tidemark.expression.function;

import io.tidemark.types.SqlException;
import io.tidemark.types.SqlType;
import java.util.List;
import java.util.stream.IntStream;

/** Tells how PostgreSQL declares the functions whose parameters here follow their arguments. */
final class GenericDeclarations {
  private GenericDeclarations() {}

  /** Returns the declarations that may take some arguments, in the form of {@link Resolution}. */
  static List<List<SqlType>> of(
      String name, FunctionRegistry.Generic function, List<SqlType> arguments) {
    Overload instance;
    try {
      instance = function.resolve(arguments);
    } catch (SqlException _) {
      return List.of();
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

  private static SqlType declared(String name, int position, SqlType actual) {
    return switch (name) {
      case "concat_ws", "format" -> position == 0 ? SqlType.TEXT : SqlType.UNKNOWN;
      case "array_length", "array_to_string" -> position > 0 ? actual : SqlType.UNKNOWN;
      default -> name.contains("_extract_path") ? actual : SqlType.UNKNOWN;
    };
  }
}
