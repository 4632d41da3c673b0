package io.tidemark.sql.bind.statement;

import io.tidemark.plan.Expr;
import io.tidemark.plan.catalog.Catalog;
import io.tidemark.plan.catalog.ObjectKind;
import io.tidemark.plan.catalog.QualifiedName;
import io.tidemark.plan.catalog.Relation;
import io.tidemark.plan.catalog.Relation.SqlFunction;
import io.tidemark.plan.catalog.Statement;
import io.tidemark.sql.bind.Binding;
import io.tidemark.sql.bind.Errors;
import io.tidemark.sql.bind.Names;
import io.tidemark.sql.bind.TypeBinder;
import io.tidemark.sql.bind.scalar.FunctionBody;
import io.tidemark.sql.bind.scalar.FunctionCalls;
import io.tidemark.sql.grammar.SqlParser.CreateFunctionContext;
import io.tidemark.sql.grammar.SqlParser.DropFunctionsContext;
import io.tidemark.sql.grammar.SqlParser.FunctionDefinitionContext;
import io.tidemark.sql.grammar.SqlParser.ParametersContext;
import io.tidemark.sql.grammar.SqlParser.SignatureContext;
import io.tidemark.types.CatalogType;
import io.tidemark.types.Column;
import io.tidemark.types.SqlException;
import io.tidemark.types.SqlState;
import io.tidemark.types.SqlType;
import io.tidemark.types.TypeNames;
import java.util.List;
import java.util.function.Supplier;

/** Binds CREATE FUNCTION and DROP FUNCTION. */
final class FunctionBinder {
  private FunctionBinder() {}

  static SqlFunction bind(CreateFunctionContext create, String sql, Binding binding) {
    ViewBinder.allowOnlyDiscard(create.withOptions(), "function");
    QualifiedName name = binding.names().toCreate(create.qualifiedName());
    FunctionCalls.requireCallable(name.name());
    FunctionDefinitionContext definition = create.functionDefinition();
    FunctionBody body = FunctionBody.of(definition);
    List<Column> parameters = parametersOf(definition.parameters());
    List<String> names =
        parameters.stream().map(Column::name).filter(each -> !each.isEmpty()).toList();
    if (names.stream().distinct().count() < names.size()) {
      throw Errors.of(
          SqlState.INVALID_FUNCTION_DEFINITION, "a parameter's name is used more than once");
    }
    Supplier<SqlFunction> withInputsSoFar =
        () ->
            new SqlFunction(
                DefinitionBinder.UNASSIGNED,
                binding.headerFor(SqlFunction.signature(name, parameters)),
                parameters,
                withoutLimits(TypeBinder.bind(definition.type())),
                binding.inputs().definition(sql),
                false);
    // This checks the body, and finds the functions that it calls.
    List<Expr> anything =
        parameters.stream().<Expr>map(each -> binding.ids().next(each.type())).toList();
    var _ = body.bind(withInputsSoFar.get(), anything, binding);
    return withInputsSoFar.get();
  }

  private static List<Column> parametersOf(ParametersContext list) {
    return list.parameter().stream()
        .map(each -> {
          if (each.expression() != null) {
            throw SqlException.unsupported("a parameter with a default");
          }
          return new Column(
              each.name() == null ? "" : each.name().getText(),
              withoutLimits(TypeBinder.bind(each.type())));
        })
        .toList();
  }

  /** PostgreSQL ignores the lengths and precisions of a function's types. */
  private static SqlType withoutLimits(SqlType type) {
    if (type.isPadded() || CatalogType.occursIn(type)) {
      throw SqlException.unsupported("a function with the type " + TypeNames.of(type));
    }
    return type.element() == null
        ? SqlType.of(type.kind())
        : SqlType.arrayOf(withoutLimits(type.element()));
  }

  static Statement drop(DropFunctionsContext drop, Binding binding) {
    List<QualifiedName> names =
        drop.signature().stream().map(each -> nameOf(each, binding)).distinct().toList();
    return new Statement.Drop(
        ObjectKind.FUNCTION, names, drop.exists != null, drop.cascade != null);
  }

  static QualifiedName nameOf(SignatureContext written, Binding binding) {
    Catalog catalog = binding.catalog();
    if (written.parameters() != null) {
      List<Column> parameters = parametersOf(written.parameters());
      return SqlFunction.signature(
          binding
              .names()
              .along(
                  written.qualifiedName(),
                  each -> catalog.holderOf(SqlFunction.signature(each, parameters)).isPresent()),
          parameters);
    }
    List<QualifiedName> all =
        catalog
            .functionsNamed(Names.parts(written.qualifiedName()).getLast())
            .map(Relation::qualifiedName)
            .toList();
    QualifiedName name =
        binding
            .names()
            .along(
                written.qualifiedName(),
                each -> all.stream().anyMatch(known -> known.schema().equals(each.schema())));
    List<QualifiedName> found =
        all.stream().filter(each -> each.schema().equals(name.schema())).toList();
    if (found.size() > 1) {
      throw Errors.of(SqlState.AMBIGUOUS_FUNCTION, "function name \"%s\" is not unique", name);
    }
    return found.isEmpty() ? SqlFunction.signature(name, List.of()) : found.getFirst();
  }
}
