package io.tidemark.gateway.planning;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.gateway.admission.Capacity;
import io.tidemark.plan.catalog.Catalog;
import io.tidemark.sql.Fingerprint;
import io.tidemark.sql.Literals;
import io.tidemark.sql.bind.Outlook;
import io.tidemark.types.MemoryPool;
import io.tidemark.types.text.Zone;
import java.util.List;
import java.util.Random;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class PlanCacheTest {
  private final PlanCache cache = new PlanCache(Runnable::run, 1 << 20);

  @Test
  void theLimitOfARankingStaysWhileItsKeyVaries() {
    String ranked =
        "SELECT * FROM (SELECT rank() OVER (ORDER BY a) FROM t WHERE b = %d) r WHERE rank <= %d";
    cache.parse(ranked.formatted(1700, 3), List.of());
    cache.parse(ranked.formatted(1700, 5), List.of());

    assertThat(cache.parse(ranked.formatted(1800, 5), List.of()).constants())
        .containsExactly("1800");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT c# FROM t# WHERE a = ### AND b > -## AND c = - # LIMIT #",
        "SELECT 1 FROM t WHERE a = 21474836#7 OR a = #.# OR a = #e# -- #",
        "SELECT 1 FROM t WHERE a = 's-##' AND b = date '202#-01-1#' AND c = E'#';",
        "SELECT 1 FROM t WHERE a = E'\\10#' OR a = '#''#' OR a = $t$'#'$t$ OR a = '#'\n'#'",
        "SELECT * FROM (SELECT rank() OVER (ORDER BY a) FROM t) r WHERE rank <= ### AND b = '#'"
      })
  void textsThatDifferInDigitsAreSplitAsTheLexerWould(String pattern) {
    Random random = new Random(1);
    Supplier<String> texts =
        () ->
            Pattern.compile("#")
                .matcher(pattern)
                .replaceAll(_ -> "" + "1111111074".charAt(random.nextInt(10)));
    int matches = 0;
    for (int i = 0; i < 2000; i++) {
      String known = texts.get();
      Literals literals = Literals.of(known).orElseThrow();
      Fingerprint all = literals.liftAll();
      int[] starts =
          IntStream.range(0, all.values().size()).map(literals::startOfPlainValue).toArray();
      String sql = texts.get();
      Fingerprint likewise = new Lookalike(known, all, starts).splitLikewise(sql);
      if (likewise != null) {
        matches++;
        assertThat(likewise).isEqualTo(Literals.of(sql).orElseThrow().liftAll());
      }
    }
    assertThat(matches).isPositive();
  }

  @Test
  void longTextsTakeThePlaceOfMany() {
    Template first = template("SELECT 'first'");
    assertThat(template("SELECT 'first'")).isSameAs(first);
    for (int i = 0; i < 10; i++) {
      template("SELECT " + "a, ".repeat(200) + "a" + i);
    }

    assertThat(template("SELECT 'first'")).isNotSameAs(first);
  }

  @Test
  void plansThatNobodyPaysForAreBoundedInBytes() {
    Template unpaid = template("SELECT 1 AS unpaid");
    Template kept = template("SELECT 1 AS kept");
    Plan unpaidPlan = planOf(unpaid);
    Plan keptPlan = planOf(kept);
    Runnable release = kept.keep(keptPlan, new Capacity(new MemoryPool(1 << 20), 1));
    String wide = "SELECT " + "*, ".repeat(20) + "* FROM (SELECT " + "1, ".repeat(10) + "1) t";
    for (int i = 0; i < 10; i++) {
      planOf(template(wide + i));
    }

    assertThat(planOf(unpaid)).isNotSameAs(unpaidPlan);
    assertThat(planOf(kept)).isSameAs(keptPlan);
    release.run();
    assertThat(planOf(kept)).isNotSameAs(keptPlan);
  }

  @Test
  void plansKeepTheRolesOfFewCatalogsAlive() {
    Template old = template("SELECT 1 AS old");
    Template newest = template("SELECT 1 AS newest");
    Plan oldPlan = planOf(old, 1);
    Plan newestPlan = planOf(newest, 2);

    for (int provisional = -1; provisional > -6; provisional--) {
      planOf(template("SELECT 1 AS other"), provisional);
    }

    assertThat(planOf(newest, 2)).isSameAs(newestPlan);
    assertThat(planOf(old, 1)).isNotSameAs(oldPlan);
  }

  private Template template(String sql) {
    return cache.parseAsWritten(sql, List.of()).statements().resultNow().getFirst();
  }

  private static Plan planOf(Template template) {
    return planOf(template, 0);
  }

  private static Plan planOf(Template template, long catalogVersion) {
    return template
        .planFor(Catalog.EMPTY.asVersion(catalogVersion), Outlook.of(Zone.UTC))
        .resultNow();
  }

  @Test
  void aConstantBecomesAParameterOnceItVaries() {
    List<SqlText> texts =
        List.of(17, 18, 19, 17).stream()
            .map(store ->
                cache.parse("SELECT round(a, 4) FROM t WHERE b = 'store-' || " + store, List.of()))
            .toList();

    assertThat(texts)
        .extracting(SqlText::constants)
        .containsExactly(
            List.of("store-"),
            List.of("store-", "18"),
            List.of("store-", "19"),
            List.of("store-", "17"));
    assertThat(texts.get(3).statements()).isSameAs(texts.get(1).statements());
  }
}
