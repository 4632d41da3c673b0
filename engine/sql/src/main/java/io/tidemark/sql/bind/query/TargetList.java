package io.tidemark.sql.bind.query;

import com.google.common.primitives.Ints;
import io.tidemark.plan.Expr;
import io.tidemark.sql.bind.Binding;
import io.tidemark.sql.bind.Errors;
import io.tidemark.sql.bind.Namespace;
import io.tidemark.sql.bind.OutputColumn;
import io.tidemark.sql.bind.References;
import io.tidemark.sql.bind.Scope;
import io.tidemark.sql.bind.Typing;
import io.tidemark.sql.bind.scalar.Clause;
import io.tidemark.sql.bind.scalar.ExpressionBinder;
import io.tidemark.sql.bind.scalar.OutputNames;
import io.tidemark.sql.bind.scalar.Shapes;
import io.tidemark.sql.grammar.SqlParser.ExpressionContext;
import io.tidemark.sql.grammar.SqlParser.TargetContext;
import io.tidemark.sql.syntax.StatementLimits;
import io.tidemark.types.SqlState;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.antlr.v4.runtime.ParserRuleContext;

/** A query's outputs, to which ORDER BY, DISTINCT ON and GROUP BY can refer by name or position. */
final class TargetList {
  private final List<OutputColumn> outputs;
  private final ExpressionBinder expressions;
  private final Typing typing;

  TargetList(List<OutputColumn> outputs, ExpressionBinder expressions, Typing typing) {
    this.outputs = outputs;
    this.expressions = expressions;
    this.typing = typing;
  }

  /** Binds a list of outputs, in which a {@code *} needs tables. */
  static List<OutputColumn> bind(
      List<TargetContext> targets,
      boolean hasTables,
      Scope scope,
      ExpressionBinder expressions,
      Binding binding) {
    List<OutputColumn> outputs = new ArrayList<>();
    for (TargetContext target : targets) {
      if (target.expression() != null) {
        Expr value = expressions.bind(target.expression());
        ParserRuleContext alias = target.label() != null ? target.label() : target.bareLabel();
        String name =
            alias != null ? alias.getText() : OutputNames.of(target.expression(), binding);
        outputs.add(new OutputColumn(name, value));
      } else if (target.qualifiedName() != null) {
        outputs.addAll(
            binding
                .catalogTerms()
                .ordinary(new References(binding, scope).columns(target.qualifiedName())));
      } else if (!hasTables) {
        throw Errors.syntax("SELECT * with no tables specified is not valid");
      } else {
        outputs.addAll(binding.catalogTerms().ordinary(scope.names().columns()));
      }
      if (outputs.size() > StatementLimits.COLUMNS) {
        throw StatementLimits.tooLarge(StatementLimits.COLUMNS, "columns");
      }
    }
    return outputs;
  }

  /** An output's name comes before an input column's. */
  Expr sortValue(ExpressionContext written, String clause) {
    return typing.settle(
        byPosition(written, clause)
            .or(() -> Shapes.bareName(written).flatMap(name -> byName(name, clause)))
            .orElseGet(() -> expressions.bind(written)));
  }

  /** An input column's name comes before an output's. */
  Expr groupValue(ExpressionContext written, Namespace input) {
    String clause = "GROUP BY";
    Optional<String> name =
        Shapes.bareName(written).filter(n -> Namespace.find(input.columns(), n).isEmpty());
    return typing.settle(
        byPosition(written, clause)
            .or(() -> name.flatMap(n -> byName(n, clause)))
            .orElseGet(() -> expressions.in(Clause.plain(clause)).bind(written)));
  }

  private Optional<Expr> byPosition(ExpressionContext written, String clause) {
    if (!Shapes.isConstant(written)) {
      return Optional.empty();
    }
    int position =
        Shapes.signedNumber(written)
            .map(Ints::tryParse)
            .orElseThrow(() -> Errors.syntax("non-integer constant in " + clause));
    if (position < 1 || position > outputs.size()) {
      throw Errors.of(
          SqlState.INVALID_COLUMN_REFERENCE,
          "%s position %d is not in select list",
          clause,
          position);
    }
    return Optional.of(outputs.get(position - 1).value());
  }

  private Optional<Expr> byName(String name, String clause) {
    List<Expr> values =
        outputs.stream()
            .filter(o -> o.name().equals(name))
            .map(OutputColumn::value)
            .distinct()
            .toList();
    if (values.size() > 1) {
      throw Errors.of(SqlState.AMBIGUOUS_COLUMN, "%s \"%s\" is ambiguous", clause, name);
    }
    return values.stream().findFirst();
  }
}
