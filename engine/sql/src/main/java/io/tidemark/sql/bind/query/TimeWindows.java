package io.tidemark.sql.bind.query;

import io.tidemark.plan.Expr;
import io.tidemark.sql.bind.Binding;
import io.tidemark.sql.bind.BoundQuery;
import io.tidemark.sql.bind.Errors;
import io.tidemark.sql.bind.FixedIntervals;
import io.tidemark.sql.bind.OutputColumn;
import io.tidemark.sql.bind.Scope;
import io.tidemark.sql.bind.Typing;
import io.tidemark.sql.bind.scalar.Clause;
import io.tidemark.sql.bind.scalar.ExpressionBinder;
import io.tidemark.sql.grammar.SqlParser.ExpressionContext;
import io.tidemark.sql.grammar.SqlParser.QualifiedNameContext;
import io.tidemark.sql.grammar.SqlParser.TableFunctionContext;
import io.tidemark.sql.logical.Exprs;
import io.tidemark.sql.logical.LogicalNode;
import io.tidemark.sql.logical.LogicalNodes;
import io.tidemark.sql.syntax.StatementLimits;
import io.tidemark.types.SqlException;
import io.tidemark.types.SqlState;
import io.tidemark.types.SqlType;
import io.tidemark.types.TypeNames;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.LongStream;
import org.antlr.v4.runtime.tree.ParseTree;

/**
 * A call of {@code TUMBLE} or {@code HOP}. A row's last window starts at {@code date_bin} of its
 * time, and a cross join with constants gives the earlier ones. Views add such a join up by panes.
 */
record TimeWindows(boolean hops, List<ExpressionContext> arguments) {
  /** A view copies rows for up to this many constants without storing them. */
  private static final int MAX_WINDOWS_PER_ROW = 4096;

  /** Returns nothing for any other function. */
  static Optional<TimeWindows> of(TableFunctionContext call) {
    String function = call.functionName().getText();
    if (!function.equals("tumble") && !function.equals("hop")) {
      return Optional.empty();
    }
    if (call.ordinality != null || !call.columnDefinition().isEmpty()) {
      throw SqlException.unsupported(function + " WITH ORDINALITY or with column types");
    }
    TimeWindows windows =
        new TimeWindows(
            function.equals("hop"),
            call.expressions() == null ? List.of() : call.expressions().expression());
    if (windows.arguments.size() != (windows.hops ? 4 : 3)) {
      throw windows.misuse();
    }
    return Optional.of(windows);
  }

  /** Returns the name of the relation whose rows are put into windows. */
  QualifiedNameContext table() {
    ParseTree part = arguments.getFirst();
    while (!(part instanceof QualifiedNameContext name)) {
      if (part.getChildCount() != 1) {
        throw misuse();
      }
      part = part.getChild(0);
    }
    return name;
  }

  private SqlException misuse() {
    return SqlException.unsupported(
        hops
            ? "a form of HOP other than HOP(relation, time, slide, size)"
            : "a form of TUMBLE other than TUMBLE(relation, time, size)");
  }

  /** Returns the table's rows, once for each of their windows. */
  BoundQuery over(FromBinder.Bound table, QueryBinder queries) {
    Binding binding = queries.binding();
    Typing typing = binding.typing();
    ExpressionBinder binder =
        queries.expressions(Scope.ROOT.nest(table.names()), Clause.plain("functions in FROM"));
    Expr time = binder.bind(arguments.get(1));
    SqlType type =
        SqlType.of(
            time.type().kind() == SqlType.Kind.TIMESTAMP
                ? SqlType.Kind.TIMESTAMP
                : SqlType.Kind.TIMESTAMPTZ);
    if (!(time instanceof Expr.ColumnRef)) {
      throw SqlException.unsupported("anything but a column as the time of a window");
    }
    if (time.type().kind() != type.kind()) {
      throw Errors.of(
          SqlState.DATATYPE_MISMATCH,
          "the time of a window must be a timestamp, not type %s",
          TypeNames.of(time.type()));
    }
    long size = length(binder.bind(arguments.getLast()), "a window's size", typing);
    long slide = hops ? length(binder.bind(arguments.get(2)), "a window's slide", typing) : size;
    long copies = Math.ceilDiv(size, slide);
    if (copies > MAX_WINDOWS_PER_ROW) {
      throw StatementLimits.tooLarge(MAX_WINDOWS_PER_ROW, "slides in one window");
    }
    LogicalNode rows = LogicalNodes.filter(table.node(), List.of(Exprs.isNotNull(time)));
    Expr start =
        typing.call("date_bin", FixedIntervals.of(slide), time, Typing.literal("1970-01-01", type));
    if (copies > 1) {
      binding.countNodes(copies);
      Expr.ColumnRef earlier = binding.ids().next(SqlType.INTERVAL);
      List<List<Expr>> slides =
          LongStream.range(0, copies).mapToObj(i -> List.of(FixedIntervals.of(i * slide))).toList();
      rows = LogicalNodes.cross(rows, new LogicalNode.Values(slides, List.of(earlier), false));
      // The session's zone would count days, and these intervals have none.
      start = new Expr.Call("-", List.of(start, earlier), type);
    }
    Expr end = typing.call("+", start, FixedIntervals.of(size));
    List<OutputColumn> outputs = new ArrayList<>(table.names().columns());
    outputs.add(new OutputColumn("window_start", start));
    outputs.add(new OutputColumn("window_end", end));
    return new BoundQuery(
            size % slide == 0
                ? rows
                : LogicalNodes.filter(rows, List.of(typing.call("<", time, end))),
            outputs)
        .materialized(binding);
  }

  private static long length(Expr interval, String what, Typing typing) {
    long micros = FixedIntervals.microsOf(interval, what, typing);
    if (micros == 0) {
      throw Errors.of(SqlState.INVALID_PARAMETER_VALUE, "%s must be greater than zero", what);
    }
    return micros;
  }
}
