package io.tidemark.sql;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Lists;
import com.google.common.collect.Streams;
import io.tidemark.plan.catalog.Relation;
import io.tidemark.plan.catalog.Statement;
import io.tidemark.sql.bind.BoundStatement;
import io.tidemark.testkit.PostgresServer;
import io.tidemark.testkit.RandomQueries;
import io.tidemark.types.Column;
import io.tidemark.types.SqlException;
import io.tidemark.types.SqlType;
import io.tidemark.types.TypeNames;
import io.tidemark.types.Vector;
import io.tidemark.types.text.TextFormat;
import java.io.IOException;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Runs the same statements in PostgreSQL and through the front end and a plain interpreter. */
@Tag("slow")
class PostgresAgreementTest {
  private static final FakeDatabase DATABASE = new FakeDatabase(Resources.text("tables.sql"));
  private static PostgresServer server;
  private static Connection postgres;

  @BeforeAll
  static void startPostgres() throws IOException, SQLException {
    server = PostgresServer.start();
    postgres = server.connect();
    assertThat(expected(Resources.text("tables.sql"))).isEmpty();
  }

  @AfterAll
  static void stopPostgres() throws SQLException {
    postgres.close();
    server.close();
  }

  static Stream<String> written() {
    return Stream.of("agreeing.sql", "nested.sql", "non-finite.sql").flatMap(Resources::lines);
  }

  static Stream<String> generated() {
    List<String> tables = List.of("t", "t", "u", "u", "v", "v", "v", "nothing");
    return IntStream.range(0, 1000).mapToObj(seed -> new RandomQueries(seed, tables).query());
  }

  @ParameterizedTest
  @MethodSource({"written", "generated", "io.tidemark.sql.UntypedValues#withLiterals"})
  void answersAsAQueryAsAViewAndAsATemplate(String sql) {
    List<String> expected = expected(sql);
    assertThat(actual(sql, () -> answer(sql, DATABASE.statement(sql)))).as(sql).isEqualTo(expected);
    asView(sql)
        .ifPresent(view ->
            assertThat(actual(sql, () -> answer(sql, view)))
                .as("as a view: %s", sql)
                .containsExactlyInAnyOrderElementsOf(expected));
    Fingerprint.of(sql).ifPresent(compared -> checkTemplate(sql, compared, expected));
    Literals.of(sql).ifPresent(all -> checkTemplate(sql, all.liftAll(), expected));
  }

  @ParameterizedTest
  @MethodSource("io.tidemark.sql.UntypedValues#withParameters")
  void parametersGetTheSameTypes(String sql) {
    List<String> refusal = expected("deallocate all; prepare p as " + sql);
    List<String> types =
        actual(sql, () -> Lists.transform(DATABASE.bind(sql).parameterTypes(), TypeNames::of));
    if (refusal.isEmpty()) {
      // Both string types read a value alike.
      assertThat(types.toString().replace("character varying", "text"))
          .as(sql)
          .isEqualTo(
              expected(
                      "select replace(parameter_types[1]::text, 'character varying', 'text') from pg_prepared_statements where name = 'p'")
                  .getLast());
    } else if (!sql.matches("select \\$1 (not )?in .*")) {
      // An operand of IN is accepted here if one type does for all items.
      assertThat(types).as(sql).isEqualTo(refusal);
    }
  }

  private static void checkTemplate(String sql, Fingerprint fingerprint, List<String> expected) {
    bindTemplate(fingerprint)
        .ifPresent(bound ->
            assertThat(
                    actual(sql, () -> answer(sql, bound.statement(), values(fingerprint, bound))))
                .as("as the template %s", fingerprint)
                .isEqualTo(expected));
  }

  @Test
  void writesLeaveTheSameRows() {
    String contents = "select * from w";
    for (String sql : Resources.lines("agreeing-writes.sql").toList()) {
      List<String> outcome =
          actual(
              sql,
              () -> {
                DATABASE.apply(DATABASE.statement(sql));
                return List.of();
              });
      assertThat(outcome).as(sql).isEqualTo(expected(sql));
      assertThat(answer(contents, DATABASE.statement(contents)))
          .as(sql)
          .isEqualTo(expected(contents));
    }
  }

  /** Returns nothing for a query that cannot be a view, as with two columns of one name. */
  private static Optional<Statement> asView(String sql) {
    try {
      var create = (Statement.Create) DATABASE.statement("create materialized view x as " + sql);
      var view = (Relation.View) create.relation();
      return Optional.of(new Statement.Query(view.plan(), view.columns()));
    } catch (SqlException e) {
      return Optional.empty();
    }
  }

  private static Optional<BoundStatement> bindTemplate(Fingerprint fingerprint) {
    Fingerprint.Template template = fingerprint.template();
    try {
      return Optional.of(
          DATABASE.bind(template.sql(), template.parameterTypes().toArray(SqlType[]::new)));
    } catch (SqlException e) {
      return Optional.empty();
    }
  }

  private static Vector[] values(Fingerprint fingerprint, BoundStatement bound) {
    return Streams.zip(
            bound.parameterTypes().stream(), fingerprint.values().stream(), TextFormat::parse)
        .toArray(Vector[]::new);
  }

  private static List<String> actual(String sql, Supplier<List<String>> run) {
    try {
      return run.get();
    } catch (SqlException e) {
      return List.of(e.state().code());
    } catch (RuntimeException e) {
      throw new AssertionError(sql, e);
    }
  }

  private static List<String> answer(String sql, Statement statement, Vector... parameters) {
    Statement.Query query = (Statement.Query) statement;
    assertThat(query.plan().types()).isEqualTo(Lists.transform(query.columns(), Column::type));
    return table(
        sql,
        Lists.transform(query.columns(), c -> c.name() + " " + TypeNames.of(c.type())),
        DATABASE.rows(query, parameters));
  }

  private static List<String> expected(String sql) {
    try (var statement = postgres.createStatement()) {
      statement.setEscapeProcessing(false);
      return statement.execute(sql) ? read(sql, statement.getResultSet()) : List.of();
    } catch (SQLException e) {
      return List.of(e.getSQLState());
    }
  }

  private static List<String> read(String sql, ResultSet result) throws SQLException {
    var description = result.getMetaData();
    List<String> columns = new ArrayList<>();
    for (int i = 1; i <= description.getColumnCount(); i++) {
      String type = description.getColumnTypeName(i);
      String element = TypeNames.of(TypeNames.find(type.replace("_", "")).orElseThrow());
      columns.add(
          description.getColumnLabel(i) + " " + element + (type.startsWith("_") ? "[]" : ""));
    }
    List<List<String>> rows = new ArrayList<>();
    while (result.next()) {
      rows.add(new ArrayList<>());
      for (int i = 1; i <= columns.size(); i++) {
        rows.getLast().add(result.getString(i));
      }
    }
    return table(sql, columns, rows);
  }

  private static List<String> table(String sql, List<String> columns, List<List<String>> rows) {
    boolean ordered = sql.lastIndexOf("order by") > sql.lastIndexOf(')');
    Stream<String> lines = rows.stream().map(List::toString);
    return Stream.concat(Stream.of(columns.toString()), ordered ? lines : lines.sorted()).toList();
  }
}
