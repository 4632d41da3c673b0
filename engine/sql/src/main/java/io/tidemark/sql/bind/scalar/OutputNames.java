package io.tidemark.sql.bind.scalar;

import io.tidemark.sql.bind.Binding;
import io.tidemark.sql.bind.Names;
import io.tidemark.sql.bind.TypeBinder;
import io.tidemark.sql.grammar.SqlParser.ArrayContext;
import io.tidemark.sql.grammar.SqlParser.ArraySubqueryContext;
import io.tidemark.sql.grammar.SqlParser.AtTimeZoneContext;
import io.tidemark.sql.grammar.SqlParser.CallContext;
import io.tidemark.sql.grammar.SqlParser.CaseContext;
import io.tidemark.sql.grammar.SqlParser.CastCallContext;
import io.tidemark.sql.grammar.SqlParser.CollateContext;
import io.tidemark.sql.grammar.SqlParser.ColumnContext;
import io.tidemark.sql.grammar.SqlParser.ExistsContext;
import io.tidemark.sql.grammar.SqlParser.ExpressionContext;
import io.tidemark.sql.grammar.SqlParser.ExtractContext;
import io.tidemark.sql.grammar.SqlParser.IntervalLiteralContext;
import io.tidemark.sql.grammar.SqlParser.PositionContext;
import io.tidemark.sql.grammar.SqlParser.ScalarSubqueryContext;
import io.tidemark.sql.grammar.SqlParser.SessionValueContext;
import io.tidemark.sql.grammar.SqlParser.SubscriptContext;
import io.tidemark.sql.grammar.SqlParser.SubstringContext;
import io.tidemark.sql.grammar.SqlParser.TrimContext;
import io.tidemark.sql.grammar.SqlParser.TypeContext;
import io.tidemark.sql.grammar.SqlParser.TypecastContext;
import io.tidemark.sql.grammar.SqlParser.TypedLiteralContext;
import io.tidemark.types.CatalogType;
import io.tidemark.types.SqlType;
import io.tidemark.types.WireType;
import java.util.Objects;
import java.util.Optional;
import org.antlr.v4.runtime.ParserRuleContext;

/** Names an output column that has no alias, as PostgreSQL does. */
public final class OutputNames {
  private OutputNames() {}

  /** The expression must have been bound, since a subquery lends its column's name. */
  public static String of(ExpressionContext expression, Binding binding) {
    return ownName(expression, binding).orElseGet(() -> kindName(expression, binding));
  }

  /** Returns a name that survives a cast. */
  private static Optional<String> ownName(ParserRuleContext rule, Binding binding) {
    return switch (Shapes.core(rule)) {
      case ColumnContext column -> Optional.of(Names.parts(column.qualifiedName()).getLast());
      case CallContext call -> Optional.of(CallBinder.nameOf(call.functionName()));
      case TrimContext trim -> Optional.of(CallBinder.nameOf(trim));
      case ScalarSubqueryContext scalar -> Optional.of(binding.nameOf(scalar.query()));
      case AtTimeZoneContext _ -> Optional.of("timezone");
      case TypecastContext cast -> ownName(cast.value(), binding);
      case CastCallContext cast -> ownName(cast.expression(), binding);
      case SubscriptContext subscript -> ownName(subscript.primary(), binding);
      case CollateContext collate -> ownName(collate.value(), binding);
      case CaseContext choice when choice.otherwise != null -> ownName(choice.otherwise, binding);
      case SessionValueContext _,
          ExistsContext _,
          ArrayContext _,
          ArraySubqueryContext _,
          ExtractContext _,
          PositionContext _,
          SubstringContext _ ->
          Optional.of(Shapes.core(rule).getStart().getText());
      default -> Optional.empty();
    };
  }

  private static String kindName(ExpressionContext expression, Binding binding) {
    return switch (Shapes.core(expression)) {
      case TypecastContext cast -> castName(cast.type(), binding);
      case CastCallContext cast -> castName(cast.type(), binding);
      case TypedLiteralContext typed -> internalName(TypeBinder.bind(typed.typeName()));
      case IntervalLiteralContext _ -> "interval";
      case CaseContext _ -> "case";
      default -> "?column?";
    };
  }

  private static String castName(TypeContext written, Binding binding) {
    return internalName(
        binding.catalogTerms().type(written).orElseGet(() -> TypeBinder.bind(written)));
  }

  private static String internalName(SqlType type) {
    SqlType scalar = Objects.requireNonNullElse(type.element(), type);
    return CatalogType.of(scalar)
        .map(CatalogType::sqlName)
        .orElse(WireType.of(scalar).internalName());
  }
}
