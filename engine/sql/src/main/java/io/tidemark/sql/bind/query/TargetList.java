package io.tidemark.sql.bind.query;

import com.google.common.primitives.Ints;
import io.tidemark.plan.Expr;
import io.tidemark.sql.bind.Errors;
import io.tidemark.sql.bind.Namespace;
import io.tidemark.sql.bind.OutputColumn;
import io.tidemark.sql.bind.Typing;
import io.tidemark.sql.bind.scalar.Clause;
import io.tidemark.sql.bind.scalar.ExpressionBinder;
import io.tidemark.sql.bind.scalar.Shapes;
import io.tidemark.sql.grammar.SqlParser.ExpressionContext;
import io.tidemark.types.SqlState;
import java.util.List;
import java.util.Optional;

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
