package io.tidemark.expression;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.expression.function.Functions;
import io.tidemark.expression.function.kernel.CastContext;
import io.tidemark.plan.Expr;
import io.tidemark.types.Batch;
import io.tidemark.types.SqlException;
import io.tidemark.types.SqlType;
import io.tidemark.types.TypeNames;
import io.tidemark.types.Vector;
import io.tidemark.types.text.TextFormat;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/**
 * Checks calls and casts against PostgreSQL 15, from which the expected column of the cases comes.
 * A case has fields split by tabs: the expected type and value or SQLSTATE, a function or {@code
 * cast TYPE}, and arguments as {@code TYPE:TEXT}, or {@code TYPE} alone for NULL.
 */
class PostgresCasesTest {
  @Test
  void constantsAndColumnsGivePostgresResults() throws IOException {
    try (InputStream cases = getClass().getResourceAsStream("postgres-cases.tsv")) {
      assertThat(mismatches(new String(cases.readAllBytes(), StandardCharsets.UTF_8))).isEmpty();
    }
  }

  static List<String> mismatches(String cases) {
    List<String> wrong = new ArrayList<>();
    for (String line : cases.lines().toList()) {
      List<String> fields = List.of(line.split("\t", -1));
      String ofConstants = outcome(fields, false);
      String ofColumns = outcome(fields, true);
      if (!ofConstants.equals(fields.getFirst()) || !ofColumns.equals(fields.getFirst())) {
        wrong.add(
            line
                + "\tgave "
                + ofConstants
                + (ofColumns.equals(ofConstants) ? "" : " and " + ofColumns));
      }
    }
    return wrong;
  }

  private static String outcome(List<String> fields, boolean asColumns) {
    try {
      List<Expr> arguments = new ArrayList<>();
      List<Vector> columns = new ArrayList<>();
      for (String argument : fields.subList(2, fields.size())) {
        String[] parts = argument.split(":", 2);
        Expr.Literal literal = new Expr.Literal(parts.length > 1 ? parts[1] : null, type(parts[0]));
        boolean column = asColumns && !literal.type().equals(SqlType.UNKNOWN);
        arguments.add(column ? new Expr.ColumnRef(columns.size(), literal.type()) : literal);
        columns.add(TextFormat.parse(literal.type(), literal.text()));
      }
      String function = fields.get(1);
      Expr call =
          function.startsWith("cast ")
              ? Functions.cast(
                  arguments.getFirst(),
                  type(function.substring("cast ".length())),
                  CastContext.EXPLICIT)
              : Functions.call(function, arguments);
      Batch result =
          Evaluator.strict(List.of(call)).evaluate(new Batch(columns.toArray(Vector[]::new), 1));
      String text = TextFormat.format(call.type(), result.column(0), 0);
      return TypeNames.of(call.type()) + (text == null ? "" : ":" + text);
    } catch (SqlException error) {
      return error.state().code();
    }
  }

  private static SqlType type(String name) {
    if (name.endsWith("[]")) {
      return SqlType.arrayOf(type(name.replace("[]", "")));
    }
    String[] parts = name.split("[(,)]", 0);
    return new SqlType(
        TypeNames.find(parts[0]).orElse(SqlType.UNKNOWN).kind(),
        parts.length > 1 ? Integer.parseInt(parts[1]) : SqlType.ANY,
        parts.length > 2 ? Integer.parseInt(parts[2]) : SqlType.ANY,
        null);
  }
}
