package io.tidemark.expression.function;

import static io.tidemark.types.SqlType.BIGINT;
import static io.tidemark.types.SqlType.INTEGER;
import static io.tidemark.types.SqlType.INTERVAL;
import static io.tidemark.types.SqlType.REAL;
import static io.tidemark.types.SqlType.TEXT;

import io.tidemark.expression.function.kernel.FunctionRegistry;
import io.tidemark.expression.function.kernel.Overload;
import io.tidemark.expression.function.number.FloatArithmetic;
import io.tidemark.expression.function.number.IntegerArithmetic;
import io.tidemark.expression.function.number.MathFunctions;
import io.tidemark.expression.function.number.NumericArithmetic;
import io.tidemark.expression.function.number.Reporting;
import io.tidemark.expression.function.text.Like;
import io.tidemark.expression.function.text.Quoting;
import io.tidemark.expression.function.text.RegularExpressions;
import io.tidemark.expression.function.text.TextFunctions;
import io.tidemark.expression.function.text.TextSlices;
import io.tidemark.expression.function.time.DateTrunc;
import io.tidemark.expression.function.time.Extract;
import io.tidemark.expression.function.time.TimeArithmetic;
import io.tidemark.expression.function.time.TimeFunctions;
import io.tidemark.expression.function.time.TimeOfDayFunctions;
import io.tidemark.expression.function.time.TimePatterns;
import io.tidemark.expression.function.time.TimeReader;
import io.tidemark.types.SqlException;
import io.tidemark.types.SqlState;
import io.tidemark.types.SqlType;
import io.tidemark.types.SqlType.Kind;
import io.tidemark.types.TypeNames;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** All functions and operators, and PostgreSQL's rules for choosing among their overloads. */
public final class Library {
  private static final FunctionRegistry REGISTRY = new FunctionRegistry();

  /** Functions that PostgreSQL has, for which "does not exist" would mislead. */
  private static final Set<String> NOT_IMPLEMENTED =
      Set.of(
          """
          array_agg clock_timestamp
          convert_from convert_to decode encode gen_random_uuid generate_series
          justify_days justify_hours justify_interval make_interval
          make_timestamp make_timestamptz nextval overlay pg_sleep random
          regexp_match regexp_matches regexp_split_to_array row_to_json string_agg
          timeofday to_number
          acosd acosh array_dims array_fill array_ndims array_positions array_replace asind asinh atand atanh
          bit_count bit_length cosd cosh cot factorial gcd get_bit get_byte lcm min_scale normalize num_nonnulls
          num_nulls regexp_count regexp_instr regexp_like regexp_substr sha224 sha256 sha384 sha512 sind sinh
          tand tanh to_ascii trim_scale unistr << >>
          @? @@ jsonb_insert jsonb_pretty jsonb_path_exists jsonb_path_match jsonb_path_query jsonb_path_query_array
          jsonb_path_query_first jsonb_populate_record jsonb_populate_recordset json_populate_record json_object jsonb_object\
          """
              .split("\\s+"));

  /** Further forms that PostgreSQL has of functions that are here, over types that are here. */
  static final Map<String, List<List<SqlType>>> ABSENT_FORMS =
      Map.of(
          "isfinite",
          List.of(List.of(INTERVAL)),
          "regexp_replace",
          List.of(
              List.of(TEXT, TEXT, TEXT, INTEGER),
              List.of(TEXT, TEXT, TEXT, INTEGER, INTEGER),
              List.of(TEXT, TEXT, TEXT, INTEGER, INTEGER, TEXT)),
          "to_char",
          List.of(List.of(INTEGER, TEXT), List.of(BIGINT, TEXT), List.of(REAL, TEXT)));

  static {
    Comparisons.register(REGISTRY);
    Conditionals.register(REGISTRY);
    ArrayFunctions.register(REGISTRY);
    ArrayOperators.register(REGISTRY);
    JsonAccess.register(REGISTRY);
    JsonContainment.register(REGISTRY);
    JsonEdits.register(REGISTRY);
    JsonValues.register(REGISTRY);
    IntegerArithmetic.register(REGISTRY);
    NumericArithmetic.register(REGISTRY);
    FloatArithmetic.register(REGISTRY);
    TimeArithmetic.register(REGISTRY);
    TimeOfDayFunctions.register(REGISTRY);
    DateTrunc.register(REGISTRY);
    Extract.register(REGISTRY);
    TimeFunctions.register(REGISTRY);
    TimePatterns.register(REGISTRY);
    ZoneFunctions.register(REGISTRY);
    MathFunctions.register(REGISTRY);
    TextSlices.register(REGISTRY);
    TextFunctions.register(REGISTRY);
    Concatenation.register(REGISTRY);
    Like.register(REGISTRY);
    RegularExpressions.register(REGISTRY);
    CatalogFunctions.register(REGISTRY);
    TimeReader.register(REGISTRY);
    Quoting.register(REGISTRY);
    Reporting.register(REGISTRY);
    Sequences.register(REGISTRY);
  }

  private Library() {}

  static Set<String> names() {
    return REGISTRY.names();
  }

  static List<List<SqlType>> declarations(String name, List<SqlType> arguments) {
    List<List<SqlType>> all =
        new ArrayList<>(REGISTRY.overloads(name).stream().map(Overload::parameters).toList());
    FunctionRegistry.Generic generic = REGISTRY.generic(name);
    if (generic != null) {
      all.addAll(GenericDeclarations.of(name, generic, arguments));
    }
    return all;
  }

  public static Overload resolve(String name, List<SqlType> arguments) {
    FunctionRegistry.Generic generic = REGISTRY.generic(name);
    Overload instance = generic == null ? null : generic.resolve(arguments);
    if (instance != null) {
      return instance;
    }
    if (NOT_IMPLEMENTED.contains(name)) {
      throw SqlException.unsupported((isOperator(name) ? "the operator " : "the function ") + name);
    }
    List<Overload> best = choose(name, arguments);
    if (best.size() != 1) {
      throw noMatch(name, arguments, !best.isEmpty());
    }
    Overload chosen = best.getFirst();
    if (chosen.refusal() != null) {
      throw SqlException.unsupported(chosen.refusal());
    }
    return chosen;
  }

  /** Returns the error for a call that fits no overload, or several. */
  public static SqlException noMatch(String name, List<SqlType> arguments, boolean ambiguous) {
    SqlState state = ambiguous ? SqlState.AMBIGUOUS_FUNCTION : SqlState.UNDEFINED_FUNCTION;
    String problem = ambiguous ? "is not unique" : "does not exist";
    List<String> types = arguments.stream().map(TypeNames::of).toList();
    if (!isOperator(name) || types.isEmpty()) {
      return new SqlException(
          state, "function %s(%s) %s".formatted(name, String.join(", ", types), problem));
    }
    String left = types.size() > 1 ? types.getFirst() + " " : "";
    return new SqlException(
        state, "operator %s: %s%s %s".formatted(problem, left, name, types.getLast()));
  }

  private static boolean isOperator(String name) {
    return !Character.isUnicodeIdentifierStart(name.charAt(0)) && name.charAt(0) != '_';
  }

  private static List<Overload> choose(String name, List<SqlType> arguments) {
    List<Kind> kinds = arguments.stream().map(SqlType::kind).toList();
    List<Kind> known = kinds.stream().filter(kind -> kind != Kind.UNKNOWN).distinct().toList();
    // An operator's unknown operand is first taken for the type of the other.
    List<Kind> exact =
        known.size() == 1 && isOperator(name)
            ? Collections.nCopies(kinds.size(), known.getFirst())
            : kinds;
    for (Overload overload : REGISTRY.overloads(name)) {
      if (hasKinds(overload.parameters(), exact)) {
        return List.of(overload);
      }
    }
    return new Resolution<>(arguments, Overload::parameters).best(REGISTRY.overloads(name));
  }

  private static boolean hasKinds(List<SqlType> types, List<Kind> kinds) {
    boolean same = types.size() == kinds.size();
    for (int i = 0; same && i < kinds.size(); i++) {
      same = types.get(i).kind() == kinds.get(i);
    }
    return same;
  }
}
