package io.tidemark.sql.bind.statement;

import io.tidemark.expression.function.Zoning;
import io.tidemark.plan.Expr;
import io.tidemark.plan.catalog.Relation;
import io.tidemark.plan.catalog.Upserts;
import io.tidemark.plan.catalog.Watermark;
import io.tidemark.sql.bind.Binding;
import io.tidemark.sql.bind.Errors;
import io.tidemark.sql.bind.FixedIntervals;
import io.tidemark.sql.bind.Names;
import io.tidemark.sql.bind.Namespace;
import io.tidemark.sql.bind.OutputColumn;
import io.tidemark.sql.bind.Scope;
import io.tidemark.sql.bind.query.QueryBinder;
import io.tidemark.sql.bind.scalar.Clause;
import io.tidemark.sql.grammar.SqlParser.TableElementsContext;
import io.tidemark.sql.grammar.SqlParser.WatermarkContext;
import io.tidemark.types.SqlException;
import io.tidemark.types.SqlState;
import io.tidemark.types.SqlType;
import io.tidemark.types.TypeNames;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** Binds {@code WATERMARK FOR}. */
final class WatermarkBinder {
  private WatermarkBinder() {}

  static List<WatermarkContext> clausesIn(TableElementsContext elements) {
    return elements.tableElement().stream()
        .flatMap(element -> Stream.ofNullable(element.watermark()))
        .toList();
  }

  /** Returns the source with the watermark that its elements have, if any. */
  static Relation.Source bind(
      Relation.Source source, TableElementsContext elements, Binding binding) {
    Watermark.refuseStoredForm(source.options());
    List<WatermarkContext> clauses = clausesIn(elements);
    if (clauses.isEmpty()) {
      return source;
    }
    if (clauses.size() > 1) {
      throw SqlException.unsupported("a source with several watermarks");
    }
    if (Upserts.feed(source) || !source.options().getOrDefault("envelope", "none").equals("none")) {
      throw SqlException.unsupported("a watermark in a source with an envelope");
    }
    int column = Names.position(source, clauses.getFirst().name().getText());
    List<Expr.ColumnRef> columns = binding.ids().next(source.types());
    Expr time = columns.get(column);
    if (time.type().kind() != SqlType.Kind.TIMESTAMPTZ
        && time.type().kind() != SqlType.Kind.TIMESTAMP) {
      throw Errors.of(
          SqlState.DATATYPE_MISMATCH,
          "the column of a watermark must be a timestamp, not type %s",
          TypeNames.of(time.type()));
    }
    Namespace names =
        Namespace.of(source.qualifiedName().name(), OutputColumn.of(source, columns), List.of())
            .inSchema(source.qualifiedName().schema());
    Expr value =
        new QueryBinder(binding)
            .expressions(Scope.ROOT.nest(names), Clause.plain("WATERMARK"))
            .bind(clauses.getFirst().expression());
    binding.inputs().refuseCalls("WATERMARK");
    Map<String, String> options = new LinkedHashMap<>(source.options());
    options.putAll(Watermark.storedForm(column, delayMicros(value, time, binding)));
    return source.with(options, source.paused());
  }

  private static long delayMicros(Expr value, Expr time, Binding binding) {
    if (value.equals(time)) {
      return 0;
    }
    if (value instanceof Expr.Call(String function, List<Expr> operands, SqlType type)
        && (function.equals("-") || function.equals(Zoning.ADD))
        && type.kind() == time.type().kind()
        && operands.getFirst().equals(time)) {
      Expr delay =
          function.equals("-") ? operands.get(1) : binding.typing().call("-", operands.get(1));
      return FixedIntervals.microsOf(delay, "a watermark's delay", binding.typing());
    }
    throw SqlException.unsupported("a watermark that is not its column less an interval");
  }
}
