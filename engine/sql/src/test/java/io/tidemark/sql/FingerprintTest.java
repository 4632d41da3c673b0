package io.tidemark.sql;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.types.SqlType;
import java.util.List;
import org.junit.jupiter.api.Test;

class FingerprintTest {
  @Test
  void queriesThatDifferInAKeyShareATemplate() {
    Fingerprint first = of("SELECT n FROM t WHERE id = 42 ORDER BY 1 LIMIT 24");
    Fingerprint second = of("SELECT n FROM t WHERE id = 7 ORDER BY 1 LIMIT 24;");

    assertThat(first.template()).isEqualTo(second.template());
    assertThat(first.template().sql()).endsWith("id =  $1  ORDER BY 1 LIMIT 24");
    assertThat(first.values()).containsExactly("42");
    assertThat(second.values()).containsExactly("7");
  }

  @Test
  void parametersHaveTheTypesOfTheirLiterals() {
    Fingerprint lifted =
        of(
            "select 1 from t where a in (-2147483648, 2147483648, 9223372036854775808, 1.0, 'it''s')");

    assertThat(lifted.template().parameterTypes())
        .containsExactly(
            SqlType.INTEGER, SqlType.BIGINT, SqlType.NUMERIC, SqlType.NUMERIC, SqlType.UNKNOWN);
    assertThat(lifted.values().getLast()).isEqualTo("it's");
  }

  @Test
  void aSubscriptionInACopyIsLiftedToo() {
    Literals found =
        Literals.of("COPY (SUBSCRIBE (SELECT a FROM t WHERE k = 7)) TO STDOUT (DELIMITER ',')")
            .orElseThrow();
    assertThat(found.lift(found.compared()).values()).containsExactly("7");
    assertThat(Literals.of("COPY t FROM STDIN (DELIMITER ',')")).isEmpty();
  }

  @Test
  void constantsInCastsAreLiftedToo() {
    Fingerprint lifted =
        of(
            "select 1 from t where a in (1::int8, '2'::int8, cast(3 as int8), 4) and b = cast('x' as char(2))");

    assertThat(lifted.values()).containsExactly("1", "2", "3", "4", "x");
  }

  @Test
  void constantsThatShapeThePlanStay() {
    String sql =
        "select 1, a::numeric(5, 2), \"= 1\" /* = 2 */ from t where at > date '2026-01-01' group by 2 offset 3";

    assertThat(of(sql).template().sql()).isEqualTo(sql);
  }

  @Test
  void constantsInsideExpressionsCanBeLifted() {
    Fingerprint lifted =
        Literals.of(
                """
                select distinct on (1) 2 from t where a = 'store-' || 3 and b = substr('x', 4 * 5, 6)
                and at > timestamp with time zone '2026-01-01' - interval '7' day
                group by 1 having count(*) + 8 > 9 order by a is distinct from b, (2), 3 limit 10
                """)
            .orElseThrow()
            .liftAll();

    assertThat(lifted.values())
        .containsExactly("store-", "3", "x", "4", "5", "6", "2026-01-01", "8", "9");
    assertThat(lifted.template().sql()).contains("CAST($7 AS timestamp with time zone )");
  }

  @Test
  void aColumnThatIsNamedLikeAClauseOpensNone() {
    String sql = "select a, b from t group by t.having, 1 order by t.from, t . select, 2";
    assertThat(Literals.of(sql).orElseThrow().liftAll().values()).isEmpty();
  }

  @Test
  void anythingButOnePlainSelectHasNone() {
    assertThat(
            List.of(
                "",
                "delete from t where a = 1",
                "select 1; select 2",
                "select a = $1",
                "select rank() over () <= 3",
                "select a = 'open"))
        .allSatisfy(sql -> assertThat(Fingerprint.of(sql)).isEmpty());
  }

  private static Fingerprint of(String sql) {
    return Fingerprint.of(sql).orElseThrow();
  }
}
