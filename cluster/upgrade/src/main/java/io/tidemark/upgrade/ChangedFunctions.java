package io.tidemark.upgrade;

import io.tidemark.dataflow.compiler.ViewGraphs;
import io.tidemark.dataflow.graph.Edge;
import io.tidemark.dataflow.graph.OperatorNode;
import io.tidemark.dataflow.pipeline.ExprTrees;
import io.tidemark.plan.Expr;
import io.tidemark.plan.catalog.Catalog;
import io.tidemark.plan.catalog.Defect;
import io.tidemark.plan.catalog.Relation;
import io.tidemark.types.RelationId;
import io.tidemark.types.SqlType.Kind;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Finds the operators that may retract a row otherwise than 0.1.0 added it, because a function
 * failed for the row then and does not now, or the reverse. The rows themselves cannot tell: one
 * that went under 0.2.0 has done its harm and left no trace.
 */
final class ChangedFunctions {
  private static final Set<Kind> ONCE_FINITE =
      Set.of(Kind.NUMERIC, Kind.DATE, Kind.TIMESTAMP, Kind.TIMESTAMPTZ);
  private static final Set<Kind> FLOATS = Set.of(Kind.REAL, Kind.DOUBLE);
  static final Set<Kind> TEXTS = Set.of(Kind.TEXT, Kind.VARCHAR);

  private static final Pattern NOT_FINITE = Pattern.compile("(?i)nan|inf");

  /** These make finite values of finite values, or fail. */
  private static final Set<String> STAYING_FINITE =
      Set.of(
          "+",
          "-",
          "*",
          "/",
          "abs",
          "round",
          "floor",
          "ceil",
          "trunc",
          "sqrt",
          "nullif",
          "coalesce",
          "greatest",
          "least",
          "sign",
          "cbrt",
          "power",
          "pow",
          "^",
          "exp",
          "ln",
          "log",
          "log10",
          "date_part",
          "to_char");

  private ChangedFunctions() {}

  /** Returns what an operator's inputs and its join compute once more when a row is retracted. */
  static List<Expr> recomputed(OperatorNode node, Catalog catalog, ViewGraphs graphs) {
    return computed(node, catalog, graphs, /* retractable= */ true);
  }

  /** Returns what they compute of the rows that can be retracted, or else of the others. */
  static List<Expr> computed(
      OperatorNode node, Catalog catalog, ViewGraphs graphs, boolean retractable) {
    return partsOf(node, catalog, graphs).stream()
        .filter(part -> part.isRetractable == retractable)
        .flatMap(part -> part.expressions.stream())
        .toList();
  }

  /** What is computed on one of an operator's edges, or in its join's condition. */
  record Part(boolean isRetractable, List<Expr> expressions) {}

  static List<Part> partsOf(OperatorNode node, Catalog catalog, ViewGraphs graphs) {
    List<Part> parts = new ArrayList<>();
    for (Edge edge : node.edges()) {
      Stream<Expr> computed = edge.pipeline().expressions();
      // Another view's last formulas are computed on the way, and a failure in any held the row
      // back.
      if (edge.origin() instanceof Edge.Stored(RelationId id)
          && catalog.get(id) instanceof Relation.View input) {
        computed = Stream.concat(computed, graphs.of(input).output().expressions());
      }
      parts.add(new Part(edge.atOrigin().retractable(), computed.toList()));
    }
    if (node instanceof OperatorNode.Joining joining) {
      List<Expr> condition = Optional.ofNullable(joining.join().condition()).stream().toList();
      parts.add(new Part(joining.retracts().contains(true), condition));
    }
    return parts;
  }

  /** Judges an operator that 0.1.0 may have filled. */
  static Optional<Defect> at(int operator, List<Expr> recomputed) {
    return ExprTrees.nodes(recomputed).stream()
        .flatMap(expr -> Stream.ofNullable(changedValues(expr)))
        .findFirst()
        .map(values ->
            new Defect(
                "release 0.1.0 computed rows with %s in another way, so they cannot be taken back"
                    .formatted(values),
                operator,
                null));
  }

  /** Names the values for which the top of an expression has changed, if it can meet any. */
  private static @Nullable String changedValues(Expr expr) {
    boolean converts =
        ONCE_FINITE.contains(kindOf(expr))
            && !(expr instanceof Expr.Case)
            && expr.children().stream()
                .anyMatch(part ->
                    mayBeInfinite(part)
                        && (FLOATS.contains(kindOf(part)) || expr instanceof Expr.Cast));
    if (converts) {
      return "NaN or an infinity";
    }
    if (!(expr instanceof Expr.Call call)) {
      return null;
    }
    return switch (call.function()) {
      case "timezone" ->
          varies(call, 0) && TEXTS.contains(kindOf(call.arguments().getFirst()))
              ? "some names of time zones"
              : null;
      case "to_char" -> varies(call, 1) ? "some formats of to_char" : null;
      default ->
          CostlyCalls.mayBeTooLong(call)
              ? "very long results"
              : CostlyCalls.mayBeTooSlow(call) ? "very slow patterns" : null;
    };
  }

  /** Returns whether a float or a text may stand for NaN or an infinity in some rows. */
  private static boolean mayBeInfinite(Expr expr) {
    if (!FLOATS.contains(kindOf(expr)) && !TEXTS.contains(kindOf(expr))) {
      return false;
    }
    return switch (expr) {
      case Expr.Literal(String text, _) -> text != null && NOT_FINITE.matcher(text).find();
      case Expr.Case choice ->
          mayBeInfinite(choice.otherwise())
              || choice.results().stream().anyMatch(ChangedFunctions::mayBeInfinite);
      case Expr.Cast cast -> mayBeInfinite(cast.operand());
      case Expr.Call call when STAYING_FINITE.contains(call.function()) ->
          call.arguments().stream().anyMatch(ChangedFunctions::mayBeInfinite);
      default -> true;
    };
  }

  private static boolean varies(Expr.Call call, int argument) {
    return !(call.arguments().get(argument) instanceof Expr.Literal);
  }

  static Kind kindOf(Expr expr) {
    return Objects.requireNonNullElse(expr.type().element(), expr.type()).kind();
  }
}
