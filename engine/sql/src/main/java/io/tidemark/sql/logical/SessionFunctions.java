package io.tidemark.sql.logical;

import io.tidemark.expression.function.Functions;
import io.tidemark.expression.function.Signature;
import io.tidemark.expression.function.kernel.CastContext;
import io.tidemark.types.SqlType;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;

/** The functions whose results only a session knows. Gateways replace their calls. */
public final class SessionFunctions {
  private static final Signature TEXT = new Signature(List.of(), SqlType.TEXT);

  private static final Signature ON_KEY = new Signature(List.of(SqlType.BIGINT), SqlType.TEXT);
  private static final Signature TEST_OF_KEY =
      new Signature(List.of(SqlType.BIGINT), SqlType.BOOLEAN);
  private static final Signature ON_NODES = new Signature(List.of(SqlType.TEXT), SqlType.BOOLEAN);
  private static final Map<String, Signature> SIGNATURES =
      Map.ofEntries(
          Map.entry("version", TEXT),
          Map.entry("current_database", TEXT),
          Map.entry("current_schema", TEXT),
          Map.entry("current_user", TEXT),
          Map.entry("session_user", TEXT),
          Map.entry("current_setting", new Signature(List.of(SqlType.TEXT), SqlType.TEXT)),
          Map.entry(
              "set_config",
              new Signature(List.of(SqlType.TEXT, SqlType.TEXT, SqlType.BOOLEAN), SqlType.TEXT)),
          Map.entry("pg_backend_pid", new Signature(List.of(), SqlType.INTEGER)),
          Map.entry("pg_cancel_backend", new Signature(List.of(SqlType.INTEGER), SqlType.BOOLEAN)),
          Map.entry(
              "pg_terminate_backend", new Signature(List.of(SqlType.INTEGER), SqlType.BOOLEAN)),
          Map.entry("pg_advisory_lock", ON_KEY),
          Map.entry("pg_advisory_xact_lock", ON_KEY),
          Map.entry("pg_try_advisory_lock", TEST_OF_KEY),
          Map.entry("pg_try_advisory_xact_lock", TEST_OF_KEY),
          Map.entry("pg_advisory_unlock", TEST_OF_KEY),
          Map.entry("pg_advisory_unlock_all", TEXT),
          Map.entry("pin_epoch", new Signature(List.of(), SqlType.BIGINT)),
          Map.entry("release_epoch", new Signature(List.of(SqlType.BIGINT), SqlType.BOOLEAN)),
          Map.entry(
              "wait_for_offset",
              new Signature(
                  List.of(SqlType.TEXT, SqlType.INTEGER, SqlType.BIGINT), SqlType.BOOLEAN)),
          Map.entry(
              "wait_for_lsn", new Signature(List.of(SqlType.TEXT, SqlType.TEXT), SqlType.BOOLEAN)),
          Map.entry("backup_origin", new Signature(List.of(), SqlType.BYTEA)),
          Map.entry(
              "backup_page", new Signature(List.of(SqlType.INTEGER, SqlType.BYTEA), SqlType.BYTEA)),
          Map.entry("add_nodes", ON_NODES),
          Map.entry("drain_nodes", ON_NODES),
          Map.entry("remove_nodes", ON_NODES),
          Map.entry("set_coordinators", ON_NODES),
          Map.entry(
              "replace_node", new Signature(List.of(SqlType.TEXT, SqlType.TEXT), SqlType.BOOLEAN)));

  private static final Set<String> PASSING_EFFECTS =
      Set.of("set_config", "wait_for_offset", "wait_for_lsn");

  private static final Set<String> LASTING_EFFECTS =
      Set.of(
          "pg_cancel_backend",
          "pg_terminate_backend",
          "pg_advisory_lock",
          "pg_advisory_xact_lock",
          "pg_try_advisory_lock",
          "pg_try_advisory_xact_lock",
          "pg_advisory_unlock",
          "pg_advisory_unlock_all",
          "pin_epoch",
          "release_epoch",
          "add_nodes",
          "drain_nodes",
          "remove_nodes",
          "set_coordinators",
          "replace_node");

  private SessionFunctions() {}

  /** Returns whether a function is called for what it does, and not only for its result. */
  public static boolean hasEffect(String name) {
    return PASSING_EFFECTS.contains(name) || hasLastingEffect(name);
  }

  /** Returns whether what a function does may outlast its session. */
  public static boolean hasLastingEffect(String name) {
    return LASTING_EFFECTS.contains(name);
  }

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
