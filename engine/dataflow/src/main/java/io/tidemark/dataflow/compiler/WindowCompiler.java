package io.tidemark.dataflow.compiler;

import com.google.common.math.LongMath;
import io.tidemark.dataflow.graph.Edge;
import io.tidemark.dataflow.graph.Finality;
import io.tidemark.dataflow.graph.NodeInput;
import io.tidemark.dataflow.graph.OperatorNode;
import io.tidemark.dataflow.graph.Optimization;
import io.tidemark.dataflow.graph.Traits;
import io.tidemark.dataflow.logged.LoggedPlan;
import io.tidemark.dataflow.pipeline.ExprTrees;
import io.tidemark.dataflow.time.TimeCondition;
import io.tidemark.dataflow.window.WindowOperator;
import io.tidemark.expression.Evaluator;
import io.tidemark.expression.function.Zoning;
import io.tidemark.plan.Expr;
import io.tidemark.plan.Rel;
import io.tidemark.plan.SortKey;
import io.tidemark.plan.WindowCall;
import io.tidemark.plan.WindowCall.Bound;
import io.tidemark.plan.WindowCall.Frame;
import io.tidemark.types.Interval;
import io.tidemark.types.LongVector;
import io.tidemark.types.ObjectVector;
import io.tidemark.types.SqlException;
import io.tidemark.types.SqlState;
import io.tidemark.types.SqlType;
import io.tidemark.types.Timestamps;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.OptionalLong;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Makes the node of one window, for a {@link ViewCompiler}. */
final class WindowCompiler {
  private final ViewCompiler compiler;
  private final Rel.Window window;

  /** The input's columns, and then the constants that calls read as columns. */
  private final List<Expr> columns;

  WindowCompiler(ViewCompiler compiler, Rel.Window window) {
    this.compiler = compiler;
    this.window = window;
    columns = new ArrayList<>(ExprTrees.columnsOf(window.input().types()));
  }

  Edge compile() {
    int width = columns.size();
    List<WindowCall> calls = window.calls().stream().map(this::prepared).toList();
    Rel rows =
        columns.size() == width
            ? window.input()
            : new Rel.Project(window.input(), List.copyOf(columns));
    Rel.Window plan =
        new Rel.Window(rows, window.partition(), orderFor(calls), window.peerKeys(), calls);
    NodeInput gathered = compiler.gathered(compiler.edges(rows), plan.partition());
    NodeInput input =
        new NodeInput(
            gathered.edges(),
            gathered.placement(),
            SortKey.total(plan.partition(), plan.order(), columns.size()));
    Finality time = timeOf(plan, input.edges());
    LoggedPlan logged = time == null || input.traits().retractable() ? null : loggedPlanOf(plan);
    DerivedLimits limits =
        logged != null && window.input() instanceof Rel.Project project
            ? DerivedLimits.of(plan, logged, project.expressions())
            : DerivedLimits.none(plan);
    OperatorNode node =
        new OperatorNode.Windowing(
            limits.leftOutOf(input),
            limits.window(),
            rangeOffsets(window.calls()).allMatch(this::rises),
            time,
            new WindowOperator.Tables(
                compiler.newTable(false),
                compiler.newTable(true),
                compiler.newTable(true),
                compiler.newTable(true)),
            logged);
    List<Integer> outputs =
        IntStream.range(0, plan.types().size())
            .filter(column -> column < width || column >= columns.size())
            .boxed()
            .toList();
    return compiler
        .add(node, plan.types(), new Traits(input.placement(), input.traits().uniqueKey(), true))
        .with(all -> limits.restoredIn(all).select(outputs));
  }

  /**
   * Returns the finality of the order's first key, unless whole partitions can be freed instead. A
   * key with a finality is never NULL.
   */
  private @Nullable Finality timeOf(Rel.Window plan, List<Edge> rows) {
    if (plan.peerKeys() == 0 || compiler.finalityOf(rows, plan.partition()) != null) {
      return null;
    }
    SortKey key = plan.order().getFirst();
    return isTimestamp(plan.types().get(key.column())) && !key.descending()
        ? compiler.finalityOf(rows, List.of(key.column()))
        : null;
  }

  private @Nullable LoggedPlan loggedPlanOf(Rel.Window plan) {
    return compiler.uses(Optimization.LOGGED_WINDOWS) && plan.order().equals(window.order())
        ? LoggedPlan.of(plan, this::microsOf).orElse(null)
        : null;
  }

  private static boolean isTimestamp(SqlType type) {
    return type.kind() == SqlType.Kind.TIMESTAMP || type.kind() == SqlType.Kind.TIMESTAMPTZ;
  }

  /** Refuses a call, or returns it with columns for its values and literals for its counts. */
  private WindowCall prepared(WindowCall call) {
    List<Expr> given = call.arguments();
    List<Expr> arguments =
        switch (call.function()) {
          case ROW_NUMBER, RANK, DENSE_RANK, PERCENT_RANK, CUME_DIST -> given;
          case NTILE -> List.of(positive(call, SqlState.INVALID_ARGUMENT_FOR_NTILE));
          case LAG, LEAD ->
              List.of(
                  column(given.getFirst()),
                  count(given.get(1)),
                  given.getLast() instanceof Expr.Literal
                      ? given.getLast()
                      : column(given.getLast()));
          case FIRST_VALUE, LAST_VALUE -> List.of(picked(call));
          case NTH_VALUE ->
              List.of(picked(call), positive(call, SqlState.INVALID_ARGUMENT_FOR_NTH_VALUE));
          case COUNT ->
              given.getFirst() instanceof Expr.Literal literal && literal.text() != null
                  ? given
                  : Expr.map(given, this::column);
          case SUM, MIN, MAX, PREVIOUS_MARKED, NEXT_MARKED -> Expr.map(given, this::column);
          case COLLECT, PERCENTILE_CONT, PERCENTILE_DISC, MODE ->
              throw refusal("a window function that collects its frame's values");
        };
    Frame frame = call.frame();
    return new WindowCall(
        call.function(),
        arguments,
        new Frame(
            frame.unit(),
            prepared(frame.start(), frame.unit()),
            prepared(frame.end(), frame.unit()),
            frame.exclusion()),
        call.type());
  }

  private Bound prepared(Bound bound, WindowCall.Unit unit) {
    if (unit == WindowCall.Unit.GROUPS && !bound.values().isEmpty()) {
      throw refusal("a frame of GROUPS with an offset");
    }
    return new Bound(
        bound.side(),
        Expr.map(
            bound.values(), unit == WindowCall.Unit.ROWS ? WindowCompiler::count : this::column));
  }

  private Expr picked(WindowCall call) {
    if (call.frame().exclusion() != WindowCall.Exclusion.NO_OTHERS) {
      throw refusal(nameOf(call) + " with EXCLUDE");
    }
    return column(call.arguments().getFirst());
  }

  private Expr column(Expr value) {
    if (value instanceof Expr.ColumnRef) {
      return value;
    }
    if (!columns.contains(value)) {
      columns.add(value);
    }
    return new Expr.ColumnRef(columns.indexOf(value), value.type());
  }

  private static Expr.Literal count(Expr count) {
    if (count instanceof Expr.ColumnRef || TimeCondition.mentionsNow(count)) {
      throw refusal("a window function whose offset or count is not a constant");
    }
    LongVector value = (LongVector) Evaluator.valueOf(count);
    return new Expr.Literal(value.isNull(0) ? null : Long.toString(value.values[0]), count.type());
  }

  private static Expr positive(WindowCall call, SqlState otherwise) {
    Expr.Literal count = count(call.arguments().getLast());
    if (count.text() != null && Long.parseLong(count.text()) <= 0) {
      throw new SqlException(
          otherwise, "argument of " + nameOf(call) + " must be greater than zero");
    }
    return count;
  }

  /** A limit is looked up among the rows' keys, so these start with the key in the limit's type. */
  private List<SortKey> orderFor(List<WindowCall> calls) {
    Stream<SortKey> widened =
        rangeOffsets(calls)
            .limit(1)
            .map(bound -> ((Expr.ColumnRef) bound.values().getLast()).index())
            .filter(column -> column != window.order().getFirst().column())
            .map(column -> {
              SortKey key = window.order().getFirst();
              return new SortKey(column, key.descending(), key.nullsFirst());
            });
    return Stream.concat(widened, window.order().stream()).toList();
  }

  private static Stream<Bound> rangeOffsets(List<WindowCall> calls) {
    return calls.stream()
        .map(WindowCall::frame)
        .filter(frame -> frame.unit() == WindowCall.Unit.RANGE)
        .flatMap(frame -> Stream.of(frame.start(), frame.end()))
        .filter(bound -> !bound.values().isEmpty());
  }

  /** Returns whether a limit is known to lie at the same distance from every key. */
  private boolean rises(Bound bound) {
    return !isTimestamp(bound.values().getFirst().type()) || shiftOf(bound).isPresent();
  }

  /** Returns how far a limit of time lies after every key, or less than zero if before. */
  private OptionalLong microsOf(Bound bound) {
    return formulaOf(bound.values().getFirst()) instanceof Expr.Call shift
            && shift.arguments().getFirst().equals(formulaOf(bound.values().getLast()))
        ? shiftOf(bound)
        : OptionalLong.empty();
  }

  /** Outside UTC a preceding limit adds a negative interval, so its side gives no sign. */
  private OptionalLong shiftOf(Bound bound) {
    if (!(formulaOf(bound.values().getFirst()) instanceof Expr.Call shift
        && shift.arguments().get(1) instanceof Expr.Literal offset
        && ((ObjectVector) Evaluator.valueOf(offset)).values[0] instanceof Interval interval
        && interval.months() == 0)) {
      return OptionalLong.empty();
    }
    long micros =
        LongMath.saturatedAdd(
            LongMath.saturatedMultiply(interval.days(), Timestamps.MICROS_PER_DAY),
            interval.micros());
    return switch (shift.function()) {
      case "+" -> OptionalLong.of(micros);
      case "-" -> OptionalLong.of(LongMath.saturatedSubtract(0, micros));
      case Zoning.ADD -> interval.days() == 0 ? OptionalLong.of(micros) : OptionalLong.empty();
      default -> OptionalLong.empty();
    };
  }

  private @Nullable Expr formulaOf(Expr value) {
    return value instanceof Expr.ColumnRef column
            && window.input() instanceof Rel.Project project
            && column.index() < project.expressions().size()
        ? project.expressions().get(column.index())
        : null;
  }

  private static String nameOf(WindowCall call) {
    return call.function().name().toLowerCase(Locale.ROOT);
  }

  private static SqlException refusal(String what) {
    return SqlException.unsupported(what + ", in a materialized view,");
  }
}
