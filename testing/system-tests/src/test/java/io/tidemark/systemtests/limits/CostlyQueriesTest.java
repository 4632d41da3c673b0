package io.tidemark.systemtests.limits;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import java.sql.SQLException;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** One statement gets its answer or a clear refusal, and no node runs out of memory over it. */
@Timeout(180)
class CostlyQueriesTest extends SmallClusterTest {
  @BeforeAll
  static void fill() throws SQLException {
    small.run("CREATE TABLE short (id int PRIMARY KEY, v text)");
    small.run("INSERT INTO short SELECT g, 'v' || g FROM generate_series(1, 5000) g");
  }

  @Test
  void longStringsOfManyCallsAreAddedUp() throws SQLException {
    String sum = terms(60, " + ", i -> "length(lpad(v, %d))".formatted(4000 + i));
    assertAnsweredOrTooLarge("SELECT count(*) FROM short WHERE %s = 0".formatted(sum), "0");
    assertAnsweredOrTooLarge("UPDATE short SET v = 'x' WHERE %s = 0".formatted(sum), "0");
    assertThat(small.run("SELECT max(length(lpad(v, 2000))) FROM short")).isEqualTo("2000");
  }

  @Test
  void theVectorsOfManyTermsAreAddedUp() throws SQLException {
    IntFunction<String> term = i -> "id <> " + -i;
    String query = "SELECT count(*) FROM short WHERE ";
    assertAnsweredOrTooLarge(query + terms(15_000, " AND ", term), "5000");
    assertThat(small.run(query + terms(200, " AND ", term))).isEqualTo("5000");
  }

  @Test
  void theElementsOfArraysAreCounted() {
    assertAnsweredOrTooLarge(
        "SELECT cardinality(array_agg(g)) FROM generate_series(1, 4000000) g", "4000000");
    assertAnsweredOrTooLarge(
        "SELECT cardinality(string_to_array(repeat('x', 7000000), NULL))", "7000000");
    assertAnsweredOrTooLarge(
        "SELECT max(cardinality(string_to_array(repeat('x', 7000 + id), NULL))) FROM short",
        "12000");
  }

  @Test
  void theCopiesThatManyOperatorsKeepAreAddedUp() throws SQLException {
    small.run("CREATE TABLE long_text (id int PRIMARY KEY, s text)");
    small.run("INSERT INTO long_text VALUES (1, repeat('x', 4000000))");
    String branches = terms(100, " UNION ALL ", _ -> "SELECT s FROM long_text WHERE id = 1");
    String copies = terms(100, ", ", _ -> "s");

    assertAnsweredOrTooLarge(
        "SELECT min(length(s)) FROM (%s OFFSET 1) x".formatted(branches), "4000000");
    assertAnsweredOrTooLarge(
        "SELECT cardinality(ARRAY[%s]) FROM long_text".formatted(copies), "100");
    assertAnsweredOrTooLarge(
        "SELECT json_array_length(json_build_array(%s)) FROM long_text".formatted(copies), "100");
  }

  @Test
  void whatIsMadeOfEachPartOfATextIsCounted() {
    assertAnsweredOrTooLarge("SELECT length(to_char(now(), repeat('D', 8000000)))", "8000000");
    assertAnsweredOrTooLarge(
        "SELECT cardinality(parse_ident(repeat('a.', 8000000) || 'a'))", "8000001");
    assertAnsweredOrTooLarge("SELECT ('{' || repeat('1e-16000,', 50000) || '1}')::numeric[]", "");
  }

  @Test
  void aCastOfAnArrayIsCountedAsItGoes() {
    assertAnsweredOrTooLarge(
        "SELECT cardinality(string_to_array(repeat('1e1999,', 500000) || '1', ',')::numeric[])",
        "500001");
  }

  @Test
  void aRowThatAnUpdateFillsWithOneLongValueIsCountedFirst() throws SQLException {
    small.run("CREATE TABLE wide (id int, %s)".formatted(terms(100, ", ", i -> "c" + i + " text")));
    small.run("INSERT INTO wide (id) VALUES (1)");

    assertAnsweredOrTooLarge(
        "UPDATE wide SET " + terms(100, ", ", i -> "c" + i + " = repeat(id::text, 4000000)"), "1");
  }

  @Test
  void theBatchesOfWideRowsInManyOperatorsAreAddedUp() throws SQLException {
    String columns = terms(1000, ", ", i -> "id AS c" + i);
    String nested =
        "(SELECT * FROM ".repeat(30)
            + "(SELECT %s FROM short OFFSET 1) x".formatted(columns)
            + " OFFSET 1) x".repeat(30);

    assertAnsweredOrTooLarge("SELECT * FROM " + nested + " OFFSET 5000", "");
  }

  @Test
  void aChainOfProjectionsIsNotExpanded() throws SQLException {
    String chain =
        terms(
            24,
            ", ",
            i -> "c%d AS (SELECT greatest(x, x, x, x) AS x FROM c%d)".formatted(i + 1, i));
    assertThat(
            small.run(
                "WITH c0 AS (SELECT id AS x FROM short), %s SELECT count(*) FROM c24 JOIN short ON id = x"
                    .formatted(chain)))
        .isEqualTo("5000");
  }

  private static String terms(int count, String separator, IntFunction<String> term) {
    return IntStream.range(0, count).mapToObj(term).collect(joining(separator));
  }

  private static void assertAnsweredOrTooLarge(String sql, String answer) {
    try {
      assertThat(small.run(sql)).isEqualTo(answer);
    } catch (SQLException e) {
      assertThat(e.getSQLState()).as(e.getMessage()).isIn("54000", "53000");
    }
  }
}
