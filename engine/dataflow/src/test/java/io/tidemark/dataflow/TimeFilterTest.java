package io.tidemark.dataflow;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.plan.catalog.Relation;
import io.tidemark.types.SqlException;
import io.tidemark.types.SqlState;
import io.tidemark.types.text.Zone;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class TimeFilterTest {
  private static final Instant START = Instant.parse("2027-02-26T00:00:00Z");

  private final Engine engine =
      new Engine(3, 1)
          .create(Sql.source("events", "k bigint, ts timestamptz, note text"))
          .create("CREATE TABLE bag (k bigint, ts timestamptz, note text)")
          .at(START);

  private void view(String name, String query) {
    engine.create("CREATE MATERIALIZED VIEW %s AS %s".formatted(name, query));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "ts > now() - INTERVAL '30 hours'",
        "ts >= now() AND k > 0",
        "now() > ts",
        "ts <= INTERVAL '1 day' + current_timestamp",
        "ts = now()",
        "ts BETWEEN now() - INTERVAL '2 days' AND now()",
        "ts + INTERVAL '1 month' > now() + INTERVAL '28 days'",
        "now() - ts < INTERVAL '1 day 6 hours'",
        "INTERVAL '1 month -29 days' >= ts - now()",
        "ts::date = current_date",
        "ts >= current_date - 1",
        "ts::timestamp > localtimestamp",
        "ts >= date_trunc('month', now())",
        "ts < date_trunc('day', now() + INTERVAL '6 hours') - INTERVAL '1 month -28 days'",
        "ts >= date_bin('18 hours', now(), '2001-01-01')",
        "now() > '2027-03-01'",
        "ts IS NULL OR ts > now()",
        "ts > now() OR k = 1",
        "ts <> now()",
        "NOT (ts > now() AND k > 0)",
        "ts NOT BETWEEN now() - INTERVAL '1 day' AND now()",
        "(ts < now()) IS NOT TRUE AND ts < now() + INTERVAL '2 days'",
        "coalesce(ts > now(), k = 2)",
        "ts::date IN (current_date, current_date - 2)",
        "k = 0 OR ts + 6 / k * INTERVAL '6 hours' > now()",
        "CASE WHEN k = 0 THEN ts > now() WHEN ts < now() THEN 4 / k = 2 ELSE NULL END",
        "(k = 1 AND ts > now() - INTERVAL '1 day') OR (k = 2 AND ts <= now()) OR ts IS NULL"
      })
  void aViewEqualsItsQueryAtEachEpochsTime(String condition) {
    Random random = new Random(condition.hashCode());
    Instant now = START;
    for (int epoch = 0; epoch < 30; epoch++) {
      if (epoch % 10 == 0) {
        view(
            "e" + epoch,
            "SELECT k, count(*), max(ts) FROM events WHERE " + condition + " GROUP BY k");
        view("b" + epoch, "SELECT ts FROM bag WHERE " + condition);
        view(
            "f" + epoch, "SELECT k, count(*) FILTER (WHERE " + condition + ") FROM bag GROUP BY k");
      }
      for (int row = 0; row < 6; row++) {
        Instant ts = nearby(now.plus(Duration.ofHours(6L * random.nextInt(-8, 12))), random);
        String values = random.nextInt(3) + "," + (random.nextInt(12) == 0 ? "NULL" : ts) + ",";
        engine.insert("events", values).insert("bag", values);
      }
      Relation bag = engine.relation("bag");
      engine.change(bag, List.of(engine.contents(bag.id()).get(random.nextInt(5))), -1);
      now = now.plus(Duration.ofHours(random.nextInt(15) == 0 ? 96 : 6));
      for (int micros = -1; micros <= 1; micros++) {
        engine.at(now.plusNanos(1000L * micros)).step();
        compareBuiltViews();
      }
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"2027-03-13T00:00:00Z", "2027-11-06T00:00:00Z"})
  void localTimeIsFollowedWhenTheClocksChange(String start) {
    List<String> conditions =
        List.of(
            "ts::date = current_date",
            "ts >= current_date - 1",
            "ts >= date_trunc('day', now()) - INTERVAL '1 day'",
            "ts < date_trunc('day', now()) - INTERVAL '1 month -29 days'",
            "ts >= date_trunc('hour', now())",
            "ts > now() - INTERVAL '1 day'",
            "ts <= now() + INTERVAL '1 day 10 minutes'",
            "ts::timestamp BETWEEN localtimestamp - INTERVAL '40 minutes' AND localtimestamp",
            "ts::timestamp NOT BETWEEN localtimestamp - INTERVAL '40 minutes' AND localtimestamp",
            "ts::date = (localtimestamp - INTERVAL '89 minutes')::date",
            "ts >= date_trunc('day', now() AT TIME ZONE 'Cuba') AT TIME ZONE 'Cuba'");
    Instant first = Instant.parse(start);
    engine.at(first);
    for (int i = 0; i < conditions.size(); i++) {
      viewInNewYork("v" + i, conditions.get(i));
    }
    for (int step = -120; step < 150; step++) {
      engine.insert("bag", "0," + first.plus(Duration.ofMinutes(30L * step)) + ",");
    }
    engine.commit();
    for (int step = 0; step < 150; step++) {
      engine.at(first.plus(Duration.ofMinutes(30L * step))).step();
      compareBuiltViews();
    }
  }

  private void viewInNewYork(String name, String condition) {
    engine.create(
        "CREATE MATERIALIZED VIEW %s AS SELECT ts FROM bag WHERE %s".formatted(name, condition),
        Zone.named("America/New_York"));
  }

  private static Instant nearby(Instant time, Random random) {
    return time.plusNanos(1000L * random.nextInt(-1, 2));
  }

  private void compareBuiltViews() {
    for (Relation.View view :
        engine.catalog().views().filter(v -> engine.isBuilt(v.id())).toList()) {
      assertThat(Rows.print(engine.rows(view)))
          .isEqualTo(Rows.print(new NaiveRel(engine).rows(view.plan())));
    }
  }

  @Test
  void expiredRowsLeaveNoStateAndTheAggregateNeedsNoSecondExchange() {
    view(
        "v",
        "SELECT k, count(*), max(note) FROM events WHERE ts > now() - INTERVAL '1 minute' GROUP BY k");
    engine.commit();
    engine.insert(
        "events",
        IntStream.range(0, 120_000)
            .mapToObj(i -> i % 7 + "," + START.plusMillis(i % 2000) + ",n")
            .toArray(String[]::new));
    assertThat(engine.commit().storedRows()).isLessThan(400);
    assertThat(engine.lastStage()).isEqualTo(1);
    view("total", "SELECT sum(count) FROM v");
    assertThat(engine.at(START.plusMillis(60_499)).commit().read("total")).containsExactly("90000");
    assertThat(engine.at(START.plus(Duration.ofDays(9))).commit().read("v")).isEmpty();
    assertThat(engine.storedRows()).isEqualTo(1);
  }

  @Test
  void aDeletedRowIsForgottenBeforeItsTime() {
    view("v", "SELECT k FROM bag WHERE ts BETWEEN now() - INTERVAL '1 day' AND now()");
    engine.insert("bag", "1,2030-01-01,").commit().delete("bag", "1,2030-01-01,");
    assertThat(engine.commit().storedRows()).isZero();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT now()",
        "SELECT k, now() - ts AS age FROM events",
        "SELECT count(*), current_date FROM events",
        "SELECT count(*) FILTER (WHERE ts > least(now(), ts)) FROM events",
        "SELECT k FROM events WHERE CASE WHEN ts > now() THEN k ELSE 0 END = 1",
        "SELECT k FROM events WHERE ts > now() - INTERVAL '1 month'",
        "SELECT k FROM events WHERE ts > now() - k * INTERVAL '1 day'",
        "SELECT k FROM events WHERE ts > least(now(), ts)",
        "SELECT k FROM events WHERE extract(hour FROM now()) = k",
        "SELECT k FROM events WHERE now() - ts < ts - now()",
        "SELECT a.k FROM events a FULL JOIN bag b ON a.k = b.k AND b.ts > now()",
        "SELECT k FROM events, (VALUES (now())) v (t) ORDER BY t LIMIT 1"
      })
  void otherUsesOfNowAreRefused(String query) {
    assertThatThrownBy(() -> view("v", query))
        .isInstanceOfSatisfying(
            SqlException.class,
            e -> assertThat(e.state()).isEqualTo(SqlState.FEATURE_NOT_SUPPORTED))
        .hasMessageContaining("now()");
  }

  @Test
  void rowsThatAllExpireAtMidnightGoOverSeveralEpochs() {
    Engine busy =
        new Engine(1, 1)
            .limitFanOut(20_000)
            .at(Instant.parse("2027-01-01T23:59:59Z"))
            .create(Sql.source("e", "ts timestamptz, n bigint"))
            .create(
                "CREATE MATERIALIZED VIEW v AS SELECT count(*), sum(n) FROM e WHERE ts >= current_date");
    busy.insert(
            "e",
            IntStream.range(0, 40_000)
                .mapToObj(i -> "2027-01-01 12:00," + i)
                .toArray(String[]::new))
        .commit();
    busy.at(Instant.parse("2027-01-02T00:00:01Z")).step();
    assertThatThrownBy(() -> busy.read("v")).hasMessageContaining("a burst of");
    assertThat(busy.insert("e", "2027-01-02 00:00,7").commit().read("v")).containsExactly("1,7");
    assertThat(busy.storedRows()).isLessThan(5);
  }
}
