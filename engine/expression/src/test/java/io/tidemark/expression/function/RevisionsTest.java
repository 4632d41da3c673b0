package io.tidemark.expression.function;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.expression.Evaluator;
import io.tidemark.plan.Expr;
import io.tidemark.types.SqlType;
import io.tidemark.types.text.TextFormat;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** A stored plan computes what it did, so that it takes back each row as it got it. */
class RevisionsTest {
  @Test
  void onlyNewPlansGetAFunctionsNewMeaning() {
    assertMeanings(call("~*", "É", "é"), "t", "f");
    assertMeanings(call("~*", "\u212a", "k"), "t", "f");
    assertMeanings(call("~*", "\u212a", "[a-z]"), "t", "f");
    assertMeanings(call("regexp_replace", "a😀", "\\s*", "-", "g"), "-a-?-?-", "-a-😀-");
    assertMeanings(call("substring", "ÉaéA", "(?i)éa"), "Éa", "éA");
    assertMeanings(call("substring", "xÉay xéAY xéAy", "x(?i:éa)y"), "xÉay", "xéAy");
    assertMeanings(call("substring", "xÉa XéA xéA", "x(?si)éa"), "xÉa", "xéA");
    assertMeanings(call("substring", "Éab éAB éAb", "(?i)éa(?-i)b"), "Éab", "éAb");
    assertMeanings(call("substring", "Éab éAB éAb", "((?i)éa)b"), "Éa", "éA");
    assertMeanings(call("~", "xÉ", "[()x](?i)é"), "t", "f");
    assertMeanings(call("to_date", "0044 B.C.", "YYYY B.C."), "0044-01-01", "0044-01-01 BC");
  }

  @Test
  void aCallThatMeansTheSameStaysTheSame() {
    assertThat(
            Stream.of(
                call("~", "a", "b*"),
                call("!~*", "a", "bot|crawler\\d"),
                call("regexp_replace", "a", "^www\\.", "", "i"),
                call("substring", "a", "(?:b)*"),
                call("regexp_replace", "a", "\\s+", "-", "g"),
                call("to_date", "0044 BC", "YYYY BC")))
        .allSatisfy(call -> assertThat(Revisions.latest(call)).isEqualTo(call));
  }

  private static void assertMeanings(Expr.Call call, String stored, String latest) {
    assertThat(Stream.of(call, Revisions.latest(call)))
        .map(each -> TextFormat.format(each.type(), Evaluator.valueOf(each), 0))
        .containsExactly(stored, latest);
  }

  private static Expr.Call call(String function, String... texts) {
    return (Expr.Call)
        Functions.call(
            function, Stream.of(texts).<Expr>map(t -> new Expr.Literal(t, SqlType.TEXT)).toList());
  }
}
