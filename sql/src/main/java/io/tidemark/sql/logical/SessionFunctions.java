package io.tidemark.sql.logical;

import io.tidemark.expression.CastContext;
import io.tidemark.expression.Functions;
import io.tidemark.expression.Signature;
import io.tidemark.types.SqlType;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;

/** The functions whose results only a session knows. Gateways replace their calls. */
public final class SessionFunctions {
  private static final Signature TEXT = new Signature(List.of(), SqlType.TEXT);

  private static final Map<String, Signature> SIGNATURES =
      Map.of(
          "version",
          TEXT,
          "current_database",
          TEXT,
          "current_schema",
          TEXT,
          "current_user",
          TEXT,
          "current_setting",
          new Signature(List.of(SqlType.TEXT), SqlType.TEXT),
          "set_config",
          new Signature(List.of(SqlType.TEXT, SqlType.TEXT, SqlType.BOOLEAN), SqlType.TEXT),
          "pin_epoch",
          new Signature(List.of(), SqlType.BIGINT),
          "release_epoch",
          new Signature(List.of(SqlType.BIGINT), SqlType.BOOLEAN),
          "wait_for_offset",
          new Signature(List.of(SqlType.TEXT, SqlType.INTEGER, SqlType.BIGINT), SqlType.BOOLEAN));

  private SessionFunctions() {}

  /** Finds one of the functions, if it accepts these arguments. */
  public static Optional<Signature> resolve(String name, List<SqlType> arguments) {
    return Optional.ofNullable(SIGNATURES.get(name))
        .filter(signature -> accepts(signature.parameters(), arguments));
  }

  /** Returns whether a function's result depends on its arguments alone. */
  public static boolean isImmutable(String name) {
    return !SIGNATURES.containsKey(name) && !Functions.isVolatile(name);
  }

  private static boolean accepts(List<SqlType> parameters, List<SqlType> arguments) {
    return parameters.size() == arguments.size()
        && IntStream.range(0, arguments.size())
            .allMatch(
                i -> Functions.canCast(arguments.get(i), parameters.get(i), CastContext.IMPLICIT));
  }
}
