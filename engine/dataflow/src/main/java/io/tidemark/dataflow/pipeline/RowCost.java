package io.tidemark.dataflow.pipeline;

import io.tidemark.expression.function.Revisions;
import io.tidemark.plan.Expr;
import io.tidemark.types.SqlType;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * The most memory that pipelines can make of one row. It is known before any row is read, so that
 * the number of rows can be chosen to fit.
 *
 * @param fixedBytes what any row may cost, however short it is
 * @param copies how many times its own bytes a row may cost besides
 */
public record RowCost(long fixedBytes, long copies) {
  public static final RowCost NONE = new RowCost(0, 0);

  private static final RowCost WORD = new RowCost(Long.BYTES, 0);
  private static final RowCost ONE_COPY = new RowCost(0, 1);

  /** A few characters can stand for a number with as many digits as a view allows. */
  private static final RowCost LONGEST_NUMBER = new RowCost(2 << 10, 0);

  /** What a function may make of a row in a view: a constant, and a multiple of its arguments. */
  private static final RowCost LONGEST_STRING = new RowCost(8 << 10, 0);

  /** Time is not counted apart. A row's match may take as long as making so much. */
  private static final RowCost SLOWEST_MATCH = new RowCost(4 << 10, 4);

  private static final int MOST_GROWTH = 8;
  private static final int MAX_CHARACTER_BYTES = 4;

  /** No value is longer, which also keeps the arithmetic here from overflowing. */
  private static final long MAX_BYTES = 16 << 20;

  /** Returns the cost of a pipeline's output, and of the long values that it makes on the way. */
  public static RowCost of(Pipeline pipeline) {
    List<RowCost> columns = pipeline.inputTypes().stream().map(RowCost::ofColumn).toList();
    List<RowCost> made = new ArrayList<>();
    for (Pipeline.Step step : pipeline.steps()) {
      List<RowCost> inputs = columns;
      step.conditions().forEach(condition -> ofValue(condition, inputs, made));
      columns = step.outputs().stream().map(output -> ofValue(output, inputs, made)).toList();
    }
    Set<Integer> copied = new HashSet<>();
    for (int output = 0; output < columns.size(); output++) {
      // Different columns of the input are together no longer than their row.
      int origin = pipeline.originOf(output);
      if (origin < 0 || !columns.get(output).equals(ONE_COPY) || !copied.add(origin)) {
        made.add(columns.get(output));
      }
    }
    return sum(made).plus(WORD).plus(copied.isEmpty() ? NONE : ONE_COPY);
  }

  /** Returns whether a function of the pipeline can make kilobytes of any row. */
  public static boolean inflates(Pipeline pipeline) {
    return ExprTrees.nodes(pipeline.expressions().toList()).stream()
        .anyMatch(expr ->
            expr instanceof Expr.Call call
                && !hasFixedWidth(call.type())
                && ofCall(call, WORD).fixedBytes >= LONGEST_NUMBER.fixedBytes);
  }

  /**
   * Returns the cost of pipelines that get the same rows. Of those that first compare one column
   * with different constants, a row gets into only one.
   */
  public static RowCost ofAll(List<Pipeline> pipelines) {
    RowCost all = NONE;
    Map<Expr, Map<Expr, RowCost>> byColumnAndValue = new HashMap<>();
    for (Pipeline pipeline : pipelines) {
      if (SharedFilter.termsOf(pipeline).stream().findFirst().orElse(null) instanceof Expr.Call call
          && call.function().equals("=")
          && call.arguments().getFirst() instanceof Expr.ColumnRef column
          && call.arguments().getLast() instanceof Expr.Literal value
          // Other types have several spellings of one value.
          && (isInteger(value.type()) || value.type().kind() == SqlType.Kind.TEXT)) {
        byColumnAndValue
            .computeIfAbsent(column, _ -> new HashMap<>())
            .merge(value, of(pipeline), RowCost::plus);
      } else {
        all = all.plus(of(pipeline));
      }
    }
    for (Map<Expr, RowCost> byValue : byColumnAndValue.values()) {
      all = all.plus(byValue.values().stream().reduce(NONE, RowCost::max));
    }
    return all;
  }

  public static RowCost sum(List<RowCost> costs) {
    return costs.stream().reduce(NONE, RowCost::plus);
  }

  /** Returns the cost of some rows that are so long together. */
  public long of(long rows, long bytes) {
    return rows * fixedBytes + bytes * copies;
  }

  /** Returns how many rows fit some room, and at least one. */
  public int rowsIn(long roomBytes) {
    return Math.clamp(roomBytes / Math.max(1, fixedBytes), 1, Integer.MAX_VALUE);
  }

  /** Returns how many bytes of rows fit some room, and at least one. */
  public int bytesIn(long roomBytes) {
    return Math.clamp(roomBytes / Math.max(1, copies), 1, Integer.MAX_VALUE);
  }

  private RowCost plus(RowCost other) {
    return new RowCost(fixedBytes + other.fixedBytes, copies + other.copies);
  }

  private RowCost max(RowCost other) {
    return new RowCost(Math.max(fixedBytes, other.fixedBytes), Math.max(copies, other.copies));
  }

  private RowCost times(long factor) {
    return new RowCost(
        Math.min(MAX_BYTES, fixedBytes * factor), Math.min(MAX_BYTES, copies * factor));
  }

  private static RowCost ofColumn(SqlType type) {
    if (type.kind() == SqlType.Kind.NUMERIC) {
      return type.precision() == SqlType.ANY ? LONGEST_NUMBER : WORD;
    }
    return hasFixedWidth(type) ? WORD : ONE_COPY;
  }

  /** Returns the size of a value, and notes those on its way that outgrow their arguments. */
  private static RowCost ofValue(Expr expr, List<RowCost> columns, List<RowCost> made) {
    List<RowCost> arguments = new ArrayList<>();
    for (Expr child : expr.children()) {
      arguments.add(ofValue(child, columns, made));
    }
    RowCost all = sum(arguments);
    RowCost size =
        switch (expr) {
          case Expr _ when hasFixedWidth(expr.type()) -> WORD;
          case Expr.ColumnRef column -> columns.get(column.index());
          case Expr.Literal _ -> new RowCost(lengthOf(expr), 0);
          case Expr.Cast cast when cast.type().kind() == SqlType.Kind.NUMERIC ->
              cast.operand().type().kind() == SqlType.Kind.NUMERIC
                      || isInteger(cast.operand().type())
                  ? all
                  : LONGEST_NUMBER;
          case Expr.Call call -> ofCall(call, all);
          default -> all;
        };
    if (expr instanceof Expr.Call call && takesAnyPattern(call)) {
      made.add(SLOWEST_MATCH);
    }
    if (size.fixedBytes > all.fixedBytes + WORD.fixedBytes && !arguments.isEmpty()) {
      made.add(size);
    }
    return size;
  }

  private static boolean takesAnyPattern(Expr.Call call) {
    String name = Revisions.plainName(call.function());
    return (name.endsWith("like") || name.startsWith("regexp_") || name.contains("~"))
        && call.arguments().size() > 1
        && !(call.arguments().get(1) instanceof Expr.Literal);
  }

  private static RowCost ofCall(Expr.Call call, RowCost all) {
    List<Expr> arguments = call.arguments();
    return switch (Revisions.plainName(call.function())) {
      case "power", "pow", "^" -> LONGEST_NUMBER;
      case "round", "trunc" ->
          arguments.size() < 2
              ? all
              : all.plus(new RowCost(Math.min(valueOf(arguments.get(1)), 2 << 10), 0));
      case "repeat" -> grown(all, valueOf(arguments.get(1)));
      case "lpad", "rpad" ->
          all.times(MOST_GROWTH)
              .plus(
                  new RowCost(
                      Math.min(
                          LONGEST_STRING.fixedBytes,
                          MAX_CHARACTER_BYTES * valueOf(arguments.get(1))),
                      0));
      case "replace", "regexp_replace" -> grown(all, lengthOf(arguments.get(2)));
      case "array_to_string" -> grown(all, lengthOf(arguments.get(1)));
      case "format", "(series)", "(series) in zone" -> grown(all, MAX_BYTES);
      default -> all;
    };
  }

  /** Returns the size of a result that is at most so many times as long as its arguments. */
  private static RowCost grown(RowCost arguments, long factor) {
    if (factor <= MOST_GROWTH) {
      return arguments.times(Math.max(1, factor));
    }
    RowCost limit = arguments.times(MOST_GROWTH).plus(LONGEST_STRING);
    RowCost multiple = arguments.times(factor);
    return multiple.fixedBytes < LONGEST_STRING.fixedBytes && multiple.copies < 1 << 10
        ? multiple
        : limit;
  }

  /** Returns the greatest value that a count can have. */
  private static long valueOf(Expr count) {
    return count instanceof Expr.Literal(String text, SqlType type)
            && text != null
            && isInteger(type)
        ? Math.clamp(Long.parseLong(text.strip()), 0, MAX_BYTES)
        : MAX_BYTES;
  }

  /** Returns the greatest length that a string can have. */
  private static long lengthOf(Expr string) {
    if (string instanceof Expr.Literal(String text, _)) {
      return text == null ? 0 : text.length();
    }
    return MAX_BYTES;
  }

  private static boolean isInteger(SqlType type) {
    return switch (type.kind()) {
      case SMALLINT, INTEGER, BIGINT -> true;
      default -> false;
    };
  }

  private static boolean hasFixedWidth(SqlType type) {
    return switch (type.kind()) {
      case BOOLEAN, REAL, DOUBLE, UUID, DATE, TIME, TIMESTAMP, TIMESTAMPTZ, INTERVAL -> true;
      case NUMERIC -> type.precision() != SqlType.ANY && type.precision() <= 38;
      default -> isInteger(type);
    };
  }
}
