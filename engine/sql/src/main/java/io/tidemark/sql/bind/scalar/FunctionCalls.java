package io.tidemark.sql.bind.scalar;

import com.google.common.collect.Streams;
import io.tidemark.expression.function.CastContext;
import io.tidemark.expression.function.Functions;
import io.tidemark.plan.Expr;
import io.tidemark.plan.Relation.SqlFunction;
import io.tidemark.sql.bind.Binding;
import io.tidemark.sql.bind.Errors;
import io.tidemark.sql.bind.Typing;
import io.tidemark.sql.grammar.SqlParser.CreateFunctionContext;
import io.tidemark.sql.logical.Exprs;
import io.tidemark.sql.syntax.ScriptParser;
import io.tidemark.sql.syntax.StatementLimits;
import io.tidemark.types.SqlException;
import io.tidemark.types.SqlState;
import io.tidemark.types.SqlType;
import io.tidemark.types.TypeNames;
import java.util.List;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;

/**
 * Chooses between users' functions and the built-in one of a name, and writes a user's out.
 *
 * @param depth how deep the call lies in its own text
 */
public record FunctionCalls(Binding binding, String name, List<Expr> arguments, int depth) {
  /** Fails for a name by which no call would reach a user's function. */
  public static void requireCallable(String name) {
    if (CallBinder.isReserved(name)) {
      throw SqlException.unsupported("another function named " + name);
    }
  }

  /** Binds a call that names no schema. */
  public Expr bind(Supplier<Expr> builtIn) {
    List<SqlFunction> best = closest();
    return best.isEmpty() || yieldsToBuiltIn(best.getFirst()) ? builtIn.get() : callOfOnly(best);
  }

  /** Binds a call that names the users' schema. */
  Expr bindInPublic() {
    List<SqlFunction> best = closest();
    if (best.isEmpty()) {
      throw Aggregates.undefined(name, arguments);
    }
    return callOfOnly(best);
  }

  private List<SqlFunction> closest() {
    List<SqlFunction> fitting =
        binding
            .catalog()
            .functionsNamed(name)
            .filter(binding.inputs()::mayCall)
            .filter(this::fits)
            .toList();
    return fitting.isEmpty()
        ? fitting
        : withMost(withMost(fitting, this::matches), this::preferences);
  }

  /** As in PostgreSQL's path, the built-in functions come first, if they fit as closely. */
  private boolean yieldsToBuiltIn(SqlFunction function) {
    long exact = matches(function.types());
    if (exact == arguments.size() && Functions.isGeneric(name)) {
      return false;
    }
    try {
      List<SqlType> builtIn = Typing.signatureOf(name, arguments).parameters();
      return matches(builtIn) == exact
          ? preferences(builtIn) >= preferences(function.types())
          : matches(builtIn) > exact;
    } catch (SqlException _) {
      // No built-in function takes these arguments.
      return false;
    }
  }

  private Expr callOfOnly(List<SqlFunction> best) {
    if (best.size() > 1) {
      throw Errors.of(
          SqlState.AMBIGUOUS_FUNCTION, "function %s is not unique; cast its arguments", name);
    }
    return writtenOut(best.getFirst());
  }

  private boolean fits(SqlFunction function) {
    List<SqlType> types = function.types();
    return types.size() == arguments.size()
        && IntStream.range(0, types.size())
            .allMatch(i ->
                Functions.canCast(arguments.get(i).type(), types.get(i), CastContext.IMPLICIT));
  }

  /** Counts the arguments that need no conversion. A quoted literal prefers to be text. */
  private long matches(List<SqlType> parameters) {
    return IntStream.range(0, parameters.size())
        .filter(i -> {
          Expr given = arguments.get(i);
          return TypeNames.of(parameters.get(i))
              .equals(TypeNames.of(Typing.isOpen(given) ? SqlType.TEXT : given.type()));
        })
        .count();
  }

  /** Counts the arguments that are converted to the type which PostgreSQL prefers for them. */
  private long preferences(List<SqlType> parameters) {
    return IntStream.range(0, parameters.size())
        .filter(i -> Functions.prefersCast(arguments.get(i).type(), parameters.get(i)))
        .count();
  }

  private static List<SqlFunction> withMost(
      List<SqlFunction> functions, ToLongFunction<List<SqlType>> count) {
    long most = functions.stream().map(SqlFunction::types).mapToLong(count).max().orElseThrow();
    return functions.stream().filter(each -> count.applyAsLong(each.types()) == most).toList();
  }

  private Expr writtenOut(SqlFunction function) {
    List<Expr> converted =
        Streams.zip(arguments.stream(), function.types().stream(), binding.typing()::implicit)
            .toList();
    CreateFunctionContext create =
        (CreateFunctionContext)
            ScriptParser.parse(function.definition().sql()).getFirst().definition();
    FunctionBody body = FunctionBody.of(create.functionDefinition());
    binding.countNodes(function.definition().sql().length());
    Expr result =
        binding.inputs().calling(function, depth, () -> body.bind(function, converted, binding));
    // Each mention of a parameter copies its argument.
    if (result.exceeds(StatementLimits.EXPRESSION_NODES)) {
      binding.countNodes(StatementLimits.EXPRESSION_NODES);
    }
    binding.countCopies(result, 1);
    checkDepth(result, 0);
    // The condition tells this call from other grouping keys, and is folded away afterwards.
    Expr own = new Expr.Literal(function.name(), SqlType.TEXT);
    return binding.inputs().hasGroupingSets() && !Exprs.isConstant(result)
        ? Exprs.when(Exprs.isNotNull(own), result)
        : result;
  }

  private static void checkDepth(Expr value, int depth) {
    StatementLimits.checkTreeDepth(depth);
    value.children().forEach(child -> checkDepth(child, depth + 1));
  }
}
