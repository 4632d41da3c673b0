package io.tidemark.expression;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.expression.function.Functions;
import io.tidemark.plan.Expr;
import io.tidemark.types.Batch;
import io.tidemark.types.SqlType;
import io.tidemark.types.Vector;
import io.tidemark.types.text.TextFormat;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** What kernels make of patterns takes several times the heap of the process that runs them. */
class ManyPatternsTest {
  private static final String COUNTED = "(?:x|a{1,999}b{1,999})";

  @Test
  void theyRunInASmallHeap() throws IOException, InterruptedException {
    Process small =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-Xmx32m",
                "-XX:+UseSerialGC",
                "-cp",
                System.getProperty("java.class.path"),
                ManyPatternsTest.class.getName())
            .redirectErrorStream(true)
            .start();
    String output = new String(small.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
    assertThat(small.waitFor()).as(output).isZero();
  }

  public static void main(String[] unused) {
    runMany("t", "~", text("x"), text(COUNTED));
    runMany("x", "substring", text("axb"), text(COUNTED));
    runMany("ayb", "regexp_replace", text("axb"), text(COUNTED), text("y"));
    runMany("t", "like", text("x"), text("%".repeat(40_000)));
    runMany("x", "format", text("%2$s".repeat(3000) + "%1$s"), text("x"), text(""));
    runMany("2027-01-02", "to_date", text("2027-01-02"), text("YYYY-MM-DD" + " ".repeat(6000)));
    Expr.Literal time = new Expr.Literal("2027-01-02", SqlType.TIMESTAMP);
    runMany("-".repeat(3000), "to_char", time, text("-".repeat(3000)));
  }

  private static Expr.Literal text(String value) {
    return new Expr.Literal(value, SqlType.TEXT);
  }

  /** Gives one row to many evaluators twice, which stay alive as those of views do. */
  private static void runMany(String expected, String function, Expr.Literal... arguments) {
    Vector[] columns = new Vector[arguments.length];
    Expr[] references = new Expr[arguments.length];
    for (int i = 0; i < arguments.length; i++) {
      columns[i] = TextFormat.parse(arguments[i].type(), arguments[i].text());
      references[i] = new Expr.ColumnRef(i, arguments[i].type());
    }
    Expr call = Functions.call(function, List.of(references));
    List<Evaluator> all =
        Stream.generate(() -> Evaluator.tolerant(List.of(call))).limit(300).toList();
    for (int round = 0; round < 2; round++) {
      for (Evaluator each : all) {
        Vector result = each.evaluate(new Batch(columns, 1)).column(0);
        assertThat(TextFormat.format(call.type(), result, 0)).isEqualTo(expected);
      }
    }
  }
}
