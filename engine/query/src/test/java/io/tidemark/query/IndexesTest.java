package io.tidemark.query;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.plan.catalog.Relation;
import io.tidemark.plan.state.ViewError;
import io.tidemark.types.SqlState;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class IndexesTest {
  private static final String SCHEMA =
      """
      CREATE TABLE t (id int PRIMARY KEY, a int, b numeric, c text, d float8, e date);
      CREATE MATERIALIZED VIEW v AS SELECT id, min(a) AS a, min(b) AS b, min(c) AS c, min(d) AS d, min(e) AS e FROM t GROUP BY id;
      """;
  private static final List<String> COLUMNS = List.of("id", "a", "b", "c", "d", "e");

  private final Client indexed = new Client(Database.onHeap(4).create(SCHEMA));
  private final Client plain = new Client(Database.onHeap(4).create(SCHEMA));

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5, 6})
  void randomReadsGiveWhatFullScansGive(long seed) {
    Random random = new Random(seed);
    List<FakeAccess.Copy> copies = List.of(FakeAccess.Copy.values());
    indexed.access.copies = _ -> copies.get(random.nextInt(copies.size()));
    ReadCache cache = indexed.access.cache;
    List<List<String>> keys = new ArrayList<>();
    for (int round = 0; round < 6; round++) {
      for (String write : writes(random, round)) {
        assertThat(indexed.write(write)).isEqualTo(plain.write(write));
      }
      List<String> columns = new ArrayList<>(COLUMNS.subList(1, COLUMNS.size()));
      Collections.shuffle(columns, random);
      keys.add(
          Stream.of(columns.get(0), columns.get(1), "id")
              .map(column ->
                  column + pick(random, "", "", "", " DESC", " NULLS FIRST", " DESC NULLS LAST"))
              .toList());
      indexed.database.create(
          "CREATE INDEX ON t (%s); CREATE INDEX ON v (%1$s)"
              .formatted(String.join(", ", keys.getLast())));
      for (int i = 0; i < 60; i++) {
        String query = query(random, keys.get(random.nextInt(keys.size())));
        indexed.access.cache = i % 2 == 0 ? cache : null;
        String relation = pick(random, "t", "v");

        assertThat(indexed.query(query.replace("@", relation)))
            .as("%s on %s with %s", query, relation, keys)
            .isEqualTo(plain.query(query.replace("@", "v")));
      }
    }
  }

  @Test
  void anOrderedReadOfAPrefixFetchesOnlyItsLimit() {
    fill();
    indexed.database.create("CREATE INDEX ON v (a, b DESC)");

    assertThat(
            indexed.query(
                "SELECT id FROM v WHERE a = 1 AND b < $1 ORDER BY b DESC LIMIT 2", "1000"))
        .containsExactly("999", "997");
    assertThat(indexed.access.pointRequests).isOne();
    assertThat(indexed.access.bulkRequests).isZero();
    assertThat(indexed.access.answerBytes).isLessThan(200);
  }

  @Test
  void anOrderedScanStopsEarlyInEachShard() {
    fill();
    indexed.database.create("CREATE INDEX ON v (b DESC)");

    assertThat(indexed.query("SELECT id FROM v ORDER BY b DESC LIMIT 2 OFFSET 1"))
        .containsExactly("2998", "2997");
    assertThat(indexed.access.pointRequests).isEqualTo(4);
    assertThat(indexed.access.bulkRequests).isZero();
    assertThat(indexed.access.answerBytes).isLessThan(300);
  }

  @Test
  void theLastRowsOfAPrefixAreReadBackwards() {
    fill();
    indexed.database.create("CREATE INDEX ON v (a, b)");
    assertThat(indexed.query("SELECT id FROM v WHERE a = 1 ORDER BY b DESC LIMIT 2"))
        .containsExactly("2999", "2997");
    assertThat(indexed.access.pointRequests).isOne();
    assertThat(indexed.access.answerBytes).isLessThan(200);
  }

  @Test
  void aReadGoesAroundAnIndexThatLacksAFailedRow() {
    fill();
    Relation index = indexed.database.create("CREATE INDEX i ON v (a)").relation("i");
    indexed.errors =
        List.of(new ViewError(index.id(), SqlState.DIVISION_BY_ZERO, "division by zero", "(7)", 1));

    assertThat(indexed.query("SELECT count(*) FROM v WHERE a = 1")).containsExactly("1500");
    assertThat(indexed.query("SELECT a FROM v WHERE id = 3")).containsExactly("1");
  }

  private void fill() {
    indexed.write(
        IntStream.range(0, 3000)
            .mapToObj(i -> "(%d, %d, %d)".formatted(i, i % 2, i))
            .collect(Collectors.joining(", ", "INSERT INTO t VALUES ", "")));
    indexed.access.copies = _ -> FakeAccess.Copy.NONE;
  }

  private static List<String> writes(Random random, int round) {
    String insert =
        IntStream.range(round * 300, round * 300 + 300)
            .mapToObj(id ->
                COLUMNS.stream()
                    .skip(1)
                    .map(column -> value(random, column))
                    .collect(Collectors.joining(", ", "(" + id + ", ", ")")))
            .collect(Collectors.joining(", ", "INSERT INTO t VALUES ", ""));
    return List.of(
        insert,
        "UPDATE t SET a = a + 1, b = -b WHERE id % 7 = " + round,
        "DELETE FROM t WHERE id % 11 = " + round);
  }

  private static String query(Random random, List<String> key) {
    List<String> columns = key.stream().map(part -> part.split(" ", 2)[0]).toList();
    List<String> conditions = new ArrayList<>(List.of(pick(random, "true", "true", "id % 5 = 0")));
    int fixed = random.nextInt(3);
    for (String column : columns.subList(0, fixed)) {
      conditions.add(
          pick(random, "%s = %s", "%s = %s", "%s IN (%s, %s)", "%s IS NULL")
              .formatted(column, value(random, column), value(random, column)));
    }
    for (int bounds = random.nextInt(3); bounds > 0; bounds--) {
      String column = columns.get(fixed);
      conditions.add(
          pick(random, "%s %s %s", "%3$s %2$s %1$s", "(%s %s %s OR (%1$s = %s AND id > 900))")
              .formatted(
                  column,
                  pick(random, "<", "<=", ">", ">="),
                  value(random, column),
                  value(random, column)));
    }
    String where = " WHERE " + String.join(" AND ", conditions);
    boolean backward = random.nextBoolean();
    String order =
        key.stream()
            .skip(random.nextInt(fixed + 1))
            .map(part -> backward ? reversed(part) : part)
            .collect(Collectors.joining(", "));
    return switch (random.nextInt(6)) {
      case 0 -> "SELECT count(*), sum(id) FROM @ x" + where;
      case 1 ->
          "SELECT count(*), sum(id) FROM (SELECT %s AS k FROM v WHERE id < 9) o JOIN @ x ON k = %1$s%2$s"
              .formatted(columns.getFirst(), where);
      default ->
          "SELECT * FROM @ x%s ORDER BY %s%s"
              .formatted(
                  where,
                  order,
                  pick(random, "", " LIMIT 0", " LIMIT 3", " LIMIT 200 OFFSET 5", " OFFSET 2"));
    };
  }

  private static String reversed(String key) {
    boolean descending = key.contains("DESC");
    boolean nullsFirst = key.contains("FIRST") || key.endsWith("DESC");
    return key.split(" ", 2)[0]
        + (descending ? "" : " DESC")
        + (nullsFirst ? " NULLS LAST" : " NULLS FIRST");
  }

  private static String value(Random random, String column) {
    return random.nextInt(12) == 0
        ? "NULL"
        : switch (column) {
          case "id" -> Integer.toString(random.nextInt(2000));
          case "a" -> pick(random, "-1", "0", "1", "255", "1.5", "1.0", "1::bigint");
          case "b" -> pick(random, "-2.5", "0", "1", "1.00", "1.5", "1e20");
          case "c" -> pick(random, "''", "'a'", "'ab'", "'b'", "'é'");
          case "d" -> pick(random, "'-0'", "0", "1.5", "'NaN'", "'-Infinity'");
          default ->
              pick(
                  random,
                  "'2026-01-01'",
                  "'2026-01-02'",
                  "'1969-12-31'",
                  "timestamp '2026-01-01 12:00'");
        };
  }

  private static String pick(Random random, String... choices) {
    return choices[random.nextInt(choices.length)];
  }
}
