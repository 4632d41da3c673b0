package io.tidemark.sql.bind.scalar;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Streams;
import io.tidemark.expression.function.Functions;
import io.tidemark.expression.function.Resolution;
import io.tidemark.plan.Expr;
import io.tidemark.plan.catalog.Relation.SqlFunction;
import io.tidemark.sql.bind.Binding;
import io.tidemark.sql.bind.Errors;
import io.tidemark.sql.bind.Inputs;
import io.tidemark.sql.bind.Names;
import io.tidemark.sql.grammar.SqlParser.FunctionNameContext;
import io.tidemark.sql.grammar.SqlParser.QualifiedNameContext;
import io.tidemark.sql.logical.Exprs;
import io.tidemark.sql.logical.SessionFunctions;
import io.tidemark.sql.syntax.StatementLimits;
import io.tidemark.types.SqlException;
import io.tidemark.types.SqlState;
import io.tidemark.types.SqlType;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;

/**
 * Chooses between users' functions and the built-in one of a name, and writes a user's out.
 *
 * @param name the last part of what is written
 */
public record FunctionCalls(
    Binding binding, FunctionNameContext written, String name, List<Expr> arguments) {
  public FunctionCalls(Binding binding, FunctionNameContext written, List<Expr> arguments) {
    this(binding, written, CallBinder.nameOf(written), arguments);
  }

  /** Fails for a name by which no call would reach a user's function. */
  public static void requireCallable(String name) {
    if (CallBinder.isReserved(name)) {
      throw SqlException.unsupported("another function named " + name);
    }
  }

  /** Binds a call in the schema that it names, or else in the path. */
  public Expr bind(Supplier<Expr> builtIn) {
    QualifiedNameContext full = written.qualifiedName();
    if (full != null && !full.label().isEmpty()) {
      return Names.relation(full).isInSystemSchema()
          ? builtIn.get()
          : bindIn(binding.names().meanings(full).getFirst().schema());
    }
    return bindInPath(() -> {
      binding.typing().watchedCalls().ifPresent(calls -> calls.noteBuiltIn(written));
      return builtIn.get();
    });
  }

  private Expr bindInPath(Supplier<Expr> builtIn) {
    Map<List<SqlType>, Supplier<Expr>> candidates = usersFunctions(binding.inputs().path());
    if (candidates.isEmpty()) {
      return builtIn.get();
    }
    // A built-in function hides a user's with the same parameters, unless the path has that first.
    List<SqlType> types = Exprs.types(arguments);
    Functions.declarations(name, types).forEach(parameters -> candidates.put(parameters, builtIn));
    // A user may supply what is absent, but a call that means that form gets no other instead.
    Functions.absentDeclarations(name)
        .forEach(parameters -> candidates.putIfAbsent(parameters, builtIn));
    SessionFunctions.resolve(name, types)
        .ifPresent(own -> candidates.put(own.parameters(), builtIn));
    usersFunctions(Names.beforeCatalog(binding.inputs().path()))
        .forEach((parameters, users) ->
            candidates.computeIfPresent(
                parameters, (_, other) -> other.equals(builtIn) ? hiding(users) : other));
    return callOfBest(candidates);
  }

  private Supplier<Expr> hiding(Supplier<Expr> users) {
    return () -> {
      binding.inputs().noteMisreadName();
      return users.get();
    };
  }

  /** Binds a call that names a user's schema. */
  Expr bindIn(String schema) {
    Map<List<SqlType>, Supplier<Expr>> candidates = usersFunctions(List.of(schema));
    if (candidates.isEmpty()) {
      var _ = binding.catalog().access().schema(schema);
      throw Aggregates.undefined(name, arguments);
    }
    return callOfBest(candidates);
  }

  /** Returns what binds each of the users' functions that fit, by its parameters. */
  private Map<List<SqlType>, Supplier<Expr>> usersFunctions(List<String> schemas) {
    Map<List<SqlType>, Supplier<Expr>> fitting = new LinkedHashMap<>();
    schemas.stream()
        .flatMap(schema ->
            binding
                .catalog()
                .functionsNamed(name)
                .filter(function -> binding.inputs().nameOf(function).schema().equals(schema)))
        .filter(function ->
            binding.inputs().mayCall(function, new Inputs.CallShape(name, Exprs.types(arguments))))
        .filter(function -> resolution().fits(function.types()))
        .forEach(function -> fitting.putIfAbsent(function.types(), () -> writtenOut(function)));
    return fitting;
  }

  private Resolution<List<SqlType>> resolution() {
    return new Resolution<>(Exprs.types(arguments), parameters -> parameters);
  }

  private Expr callOfBest(Map<List<SqlType>, Supplier<Expr>> candidates) {
    List<List<SqlType>> best = resolution().best(List.copyOf(candidates.keySet()));
    if (best.size() > 1) {
      throw Errors.of(
          SqlState.AMBIGUOUS_FUNCTION, "function %s is not unique; cast its arguments", name);
    }
    return requireNonNull(candidates.get(best.getFirst())).get();
  }

  private Expr writtenOut(SqlFunction function) {
    List<Expr> converted =
        Streams.zip(arguments.stream(), function.types().stream(), binding.typing()::implicit)
            .toList();
    binding
        .typing()
        .watchedCalls()
        .ifPresent(calls -> calls.note(written, function, Exprs.types(arguments)));
    int depth = written.getParent().depth();
    FunctionBody body = FunctionBody.of(function);
    binding.noteUsed(function);
    binding.countNodes(function.definition().sql().length());
    Expr result =
        binding
            .inputs()
            .calling(
                function, body.isQuoted(), depth, () -> body.bind(function, converted, binding));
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
