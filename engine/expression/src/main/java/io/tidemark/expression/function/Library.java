package io.tidemark.expression.function;

import io.tidemark.types.SqlException;
import io.tidemark.types.SqlState;
import io.tidemark.types.SqlType;
import io.tidemark.types.SqlType.Kind;
import io.tidemark.types.TypeNames;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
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
          statement_timestamp tand tanh to_ascii transaction_timestamp trim_scale unistr << >>
          @? @@ jsonb_insert jsonb_pretty jsonb_path_exists jsonb_path_match jsonb_path_query jsonb_path_query_array
          jsonb_path_query_first jsonb_populate_record jsonb_populate_recordset json_populate_record json_object jsonb_object\
          """
              .split("\\s+"));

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

  static boolean isGeneric(String name) {
    return REGISTRY.generic(name) != null && REGISTRY.overloads(name).isEmpty();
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

  /** Follows the steps of the chapter "Type Conversion" in PostgreSQL's manual. */
  private static List<Overload> choose(String name, List<SqlType> arguments) {
    List<Kind> kinds = arguments.stream().map(SqlType::kind).toList();
    List<Kind> known = kinds.stream().filter(kind -> kind != Kind.UNKNOWN).distinct().toList();
    List<Kind> assumed =
        known.size() == 1 ? Collections.nCopies(kinds.size(), known.getFirst()) : kinds;
    List<Kind> exact = isOperator(name) ? assumed : kinds;
    List<Overload> candidates = new ArrayList<>();
    for (Overload overload : REGISTRY.overloads(name)) {
      if (overload.parameters().size() == kinds.size()) {
        if (count(overload, (i, parameter) -> parameter.kind() == exact.get(i)) == kinds.size()) {
          return List.of(overload);
        }
        if (accepts(overload, arguments)) {
          candidates.add(overload);
        }
      }
    }
    candidates = keepMost(candidates, (i, parameter) -> parameter.kind() == kinds.get(i));
    candidates =
        keepMost(
            candidates,
            (i, parameter) ->
                parameter.kind() == kinds.get(i)
                    || (Category.of(kinds.get(i)) == Category.of(parameter.kind())
                        && Category.isPreferred(parameter.kind())));
    candidates = narrowByUnknowns(candidates, kinds);
    if (candidates.size() > 1 && known.size() == 1) {
      List<SqlType> alike = assumed.stream().map(SqlType::of).toList();
      List<Overload> last =
          candidates.stream().filter(overload -> accepts(overload, alike)).toList();
      return last.size() == 1 ? last : candidates;
    }
    return candidates;
  }

  /** An unknown argument is taken for text if it can be, or else for the only category on offer. */
  private static List<Overload> narrowByUnknowns(List<Overload> candidates, List<Kind> kinds) {
    List<Overload> narrowed = new ArrayList<>(candidates);
    for (int i = 0; i < kinds.size(); i++) {
      if (kinds.get(i) != Kind.UNKNOWN) {
        continue;
      }
      int position = i;
      List<Kind> offered =
          candidates.stream().map(overload -> overload.parameters().get(position).kind()).toList();
      if (!offered.contains(Kind.TEXT)
          && offered.stream().map(Category::of).distinct().count() > 1) {
        return candidates;
      }
      Optional<Kind> preferred =
          offered.contains(Kind.TEXT)
              ? Optional.of(Kind.TEXT)
              : offered.stream().filter(Category::isPreferred).findFirst();
      preferred.ifPresent(kind ->
          narrowed.removeIf(overload -> overload.parameters().get(position).kind() != kind));
    }
    return narrowed.isEmpty() ? candidates : narrowed;
  }

  private interface ParameterTest {
    boolean test(int position, SqlType parameter);
  }

  private static boolean accepts(Overload overload, List<SqlType> arguments) {
    return count(
            overload,
            (i, parameter) -> Coercions.allows(arguments.get(i), parameter, CastContext.IMPLICIT))
        == arguments.size();
  }

  private static List<Overload> keepMost(List<Overload> candidates, ParameterTest test) {
    int most = candidates.stream().mapToInt(overload -> count(overload, test)).max().orElse(0);
    return candidates.stream().filter(overload -> count(overload, test) == most).toList();
  }

  private static int count(Overload overload, ParameterTest test) {
    int count = 0;
    for (int i = 0; i < overload.parameters().size(); i++) {
      count += test.test(i, overload.parameters().get(i)) ? 1 : 0;
    }
    return count;
  }
}
