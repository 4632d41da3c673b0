package io.tidemark.sql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import io.tidemark.plan.catalog.ObjectKind;
import io.tidemark.plan.catalog.QualifiedName;
import io.tidemark.plan.catalog.Relation;
import io.tidemark.plan.catalog.SessionStatement;
import io.tidemark.plan.catalog.Statement;
import io.tidemark.types.Column;
import io.tidemark.types.RelationId;
import io.tidemark.types.SqlException;
import io.tidemark.types.SqlState;
import io.tidemark.types.SqlType;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class StatementTest {
  private final FakeDatabase database =
      new FakeDatabase(Resources.text("tables.sql") + "create source s (a int) with (topic = 's')");

  @Test
  void aScriptSplitsOnlyAtItsOwnSemicolons() {
    assertThat(ParsedStatement.parseAll("; select ';' -- ;\n;; select 'a'\n'b' /* ; */"))
        .extracting(ParsedStatement::text)
        .containsExactly("select ';'", "select 'a'\n'b'");
    assertThat(ParsedStatement.parseAll(" -- nothing")).isEmpty();
    assertThat(database.plan("select 'a' -- goes on\n'b'")).isEqualTo("values [ab]\n");
  }

  @Test
  void aLaterSyntaxErrorFailsTheWholeScript() {
    assertThat(
            catchThrowableOfType(
                SqlException.class, () -> ParsedStatement.parseAll("select 1; select 2 FORM t")))
        .hasMessage("syntax error at or near \"t\"");
  }

  @Test
  void aSourceKeepsItsKeyAndOptions() {
    var create =
        (Statement.Create)
            database.statement(
                "CREATE SOURCE IF NOT EXISTS public.Feed (a int, b text, PRIMARY KEY (b, a))"
                    + " WITH (Connector = 'Kafka', fetch.bytes = 10, envelope = upsert)");
    var source = (Relation.Source) create.relation();

    assertThat(create.ifNotExists()).isTrue();
    assertThat(source.name()).isEqualTo("feed");
    assertThat(source.primaryKey()).containsExactly(1, 0);
    assertThat(source.options())
        .isEqualTo(Map.of("connector", "Kafka", "fetch.bytes", "10", "envelope", "upsert"));
  }

  @Test
  void aViewKeepsItsStatementAsWritten() {
    var create =
        (Statement.Create)
            database.statement("create or replace materialized view x (n) as SELECT  a FROM s;");

    assertThat(create.orReplace()).isTrue();
    assertThat(((Relation.View) create.relation()).definition().sql())
        .isEqualTo("create or replace materialized view x (n) as SELECT  a FROM s");
    assertThat(create.relation().columns()).containsExactly(new Column("n", SqlType.INTEGER));
  }

  @Test
  void onlyViewsReadSourcesAndOnlyTablesAreWritten() {
    assertThat(error("select * from s")).hasMessageContaining("create a materialized view");
    assertThat(error("insert into s values (1)").state()).isEqualTo(SqlState.WRONG_OBJECT_TYPE);
    assertThat(error("drop table tidemark.nodes").state())
        .isEqualTo(SqlState.INSUFFICIENT_PRIVILEGE);
    assertThat(error("create table x.y (a int)").state()).isEqualTo(SqlState.INVALID_SCHEMA_NAME);
    assertThat(database.plan("select nodes.name from tidemark.nodes"))
        .contains("scan tidemark.nodes");
  }

  @Test
  void copyTakesOldAndNewOptions() {
    RelationId table = database.relation("t").id();

    assertThat(database.statement("COPY  t (c, a) FROM STDIN with csv header delimiter as ';'"))
        .isEqualTo(
            new Statement.CopyIn(
                table, List.of(2, 0), Map.of("format", "csv", "header", "true", "delimiter", ";")));
    assertThat(database.statement("COPY t FROM STDIN (FORMAT CSV, NULL '', FREEZE ON)"))
        .isEqualTo(
            new Statement.CopyIn(
                table, List.of(0, 1, 2), Map.of("format", "csv", "null", "", "freeze", "on")));
    assertThat(((Statement.CopyOut) database.statement("COPY t (c) TO STDOUT")).query())
        .isEqualTo(database.statement("select c from t"));
    assertThat(database.statement("COPY  ( select 1 ) TO STDOUT binary"))
        .isEqualTo(
            new Statement.CopyOut(
                (Statement.Query) database.statement("select 1"), Map.of("format", "binary")));
  }

  @Test
  void statementsWithoutExpressionsBindToTheirRecords() {
    Map.ofEntries(
            Map.entry(
                "drop materialized view if exists a, public.b cascade",
                new Statement.Drop(
                    ObjectKind.MATERIALIZED_VIEW,
                    List.of(QualifiedName.inPublic("a"), QualifiedName.inPublic("b")),
                    true,
                    true)),
            Map.entry(
                "alter source s resume",
                new Statement.PauseSource(QualifiedName.inPublic("s"), false)),
            Map.entry(
                "start transaction isolation level serializable, read only",
                new SessionStatement.Begin(new SessionStatement.Modes(true, "serializable"))),
            Map.entry("end work", new SessionStatement.Commit()),
            Map.entry("abort", new SessionStatement.Rollback()),
            Map.entry(
                "set local DateStyle to ISO, 'MDY'",
                new SessionStatement.SetVariable("datestyle", "iso, MDY", true)),
            Map.entry(
                "set extra_float_digits = -3",
                new SessionStatement.SetVariable("extra_float_digits", "-3", false)),
            Map.entry(
                "set read_epoch to default",
                new SessionStatement.SetVariable("read_epoch", null, false)),
            Map.entry(
                "set time zone 'UTC'", new SessionStatement.SetVariable("timezone", "UTC", false)),
            Map.entry(
                "set transaction read only",
                new SessionStatement.SetModes(new SessionStatement.Modes(true, null), false)),
            Map.entry(
                "set session characteristics as transaction isolation level read committed",
                new SessionStatement.SetModes(
                    new SessionStatement.Modes(null, "read committed"), true)),
            Map.entry("reset all", new SessionStatement.SetVariable("all", null, false)),
            Map.entry(
                "show transaction isolation level",
                new SessionStatement.Show("transaction_isolation")),
            Map.entry("deallocate prepare p", new SessionStatement.Deallocate("p")),
            Map.entry("discard all", new SessionStatement.DiscardAll()))
        .forEach(
            (sql, expected) -> assertThat(database.statement(sql)).as(sql).isEqualTo(expected));
  }

  @Test
  void parametersTakeDeclaredTypesOrThoseOfTheirPlaces() {
    assertThat(
            database
                .bind(
                    "select $1, $2 + d from u where b = $3 limit $4",
                    SqlType.UNKNOWN,
                    SqlType.INTEGER)
                .parameterTypes())
        .containsExactly(SqlType.TEXT, SqlType.INTEGER, SqlType.BIGINT, SqlType.BIGINT);
    assertThat(database.bind("insert into u values ($1, $1, $2)", SqlType.INTEGER).parameterTypes())
        .containsExactly(SqlType.INTEGER, SqlType.NUMERIC);
    assertThat(error("select $2").state()).isEqualTo(SqlState.INDETERMINATE_DATATYPE);
    assertThat(error("select $0").state()).isEqualTo(SqlState.UNDEFINED_PARAMETER);
    assertThat(error("insert into t values ($1, 1, $1)").state())
        .isEqualTo(SqlState.AMBIGUOUS_PARAMETER);
  }

  private SqlException error(String sql) {
    return catchThrowableOfType(SqlException.class, () -> database.bind(sql));
  }
}
