package io.tidemark.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.dataflow.heap.HeapShard;
import io.tidemark.plan.catalog.Catalog;
import io.tidemark.plan.catalog.Statement;
import io.tidemark.plan.ddl.Transactions;
import java.io.IOException;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A confirmed write survives, or has been seen by the transaction that gives its table up. */
class InterleavingsTest extends GatewayFixture {
  private static final String UPSERT =
      "INSERT INTO notes VALUES (1, 'x') ON CONFLICT (n) DO UPDATE SET label = notes.label";

  /** What a statement has learnt of the stored rows. */
  enum Seen {
    NOTHING,
    COUNT,
    VALUES
  }

  private record Look(String sql, Seen seen) {}

  /** Takes the least that must have been seen for another's write to be a conflict. */
  private record Ending(List<String> statements, Seen conflictsFrom) {}

  private static final List<Look> LOOKS =
      List.of(
          new Look("INSERT INTO notes VALUES (7, 'x')", Seen.NOTHING),
          new Look("INSERT INTO notes VALUES (7, 'x') RETURNING *", Seen.NOTHING),
          new Look("TRUNCATE notes; DELETE FROM notes RETURNING *", Seen.NOTHING),
          new Look("UPDATE notes SET label = 'x' WHERE n = 1", Seen.COUNT),
          new Look("DELETE FROM notes WHERE n = 1", Seen.COUNT),
          new Look("INSERT INTO notes VALUES (1, 'x') ON CONFLICT DO NOTHING", Seen.COUNT),
          new Look("SELECT * FROM notes WHERE n = 1", Seen.VALUES),
          new Look("DECLARE c CURSOR FOR SELECT * FROM notes WHERE n = 1; FETCH c", Seen.VALUES),
          new Look("INSERT INTO notes SELECT n + 6, label FROM notes WHERE n = 1", Seen.VALUES),
          new Look("UPDATE notes SET n = n WHERE n = 1 RETURNING *", Seen.VALUES),
          new Look("DELETE FROM notes WHERE n = 1 RETURNING *", Seen.VALUES),
          new Look(UPSERT + " RETURNING *", Seen.VALUES));

  private static final String RENAME = "ALTER TABLE notes RENAME TO old";

  private static final List<Ending> ENDINGS =
      List.of(
          new Ending(List.of("TRUNCATE notes"), Seen.COUNT),
          new Ending(List.of("TRUNCATE notes", "TRUNCATE notes"), Seen.COUNT),
          new Ending(List.of("DROP TABLE notes"), Seen.COUNT),
          new Ending(List.of(RENAME, "DROP TABLE old"), Seen.COUNT),
          new Ending(List.of(RENAME), Seen.VALUES),
          new Ending(List.of(RENAME, "CREATE TABLE notes (n bigint)"), Seen.VALUES),
          new Ending(
              List.of("CREATE SCHEMA attic", "ALTER TABLE notes SET SCHEMA attic"), Seen.VALUES));

  @Test
  void aWriteConflictsWithJustThoseWhoHaveLookedBeforeIt() throws IOException {
    try (WireClient other = connect()) {
      for (Look look : LOOKS) {
        for (Ending ending : ENDINGS) {
          List<String> steps =
              Stream.concat(Stream.of("BEGIN; " + look.sql), ending.statements.stream()).toList();
          for (int place = 0; place <= steps.size(); place++) {
            cluster.stored = new HeapShard();
            other.query("INSERT INTO notes VALUES (1, 'a')");
            run(steps.subList(0, place));
            assertThat(other.query("INSERT INTO notes VALUES (2, 'b')")).startsWith("INSERT 0 1");
            run(steps.subList(place, steps.size()));
            assertThat(client.query("COMMIT"))
                .as("a write before step %d of %s", place, steps)
                .startsWith(
                    place > 0 && look.seen.compareTo(ending.conflictsFrom) >= 0
                        ? "ERROR 40001"
                        : "COMMIT");
          }
        }
      }
    }
  }

  @Test
  void aTableThatGetsItsNameBackIsNotGivenUp() throws IOException {
    cluster.stored = new HeapShard();
    run(
        List.of(
            "BEGIN; SELECT * FROM notes WHERE n = 1", RENAME, "ALTER TABLE old RENAME TO notes"));
    try (WireClient other = connect()) {
      other.query("INSERT INTO notes VALUES (2, 'b')");
    }
    assertThat(client.query("COMMIT")).startsWith("COMMIT");
  }

  /** The table of that name is gone by the time that anything reaches the cluster. */
  @ParameterizedTest
  @CsvSource({
    "CREATE TABLE notes AS SELECT 1 AS n, ERROR 42P07",
    "CREATE TABLE IF NOT EXISTS notes AS SELECT 1 AS n, CREATE TABLE AS",
    "BEGIN; CREATE TABLE IF NOT EXISTS notes AS SELECT 1 AS n; COMMIT, COMMIT"
  })
  void aTableThatWasToBeFilledIsNeverMadeEmpty(String sql, String answer) throws IOException {
    assertThat(client.query(sql)).contains(answer);
    Catalog catalog = cluster.catalog.removing(List.of(FakeCluster.NOTES.id()));
    for (Statement.Ddl sent : cluster.ddl) {
      catalog = Transactions.applyAtOnce(catalog, sent, List.of());
    }
    assertThat(catalog.userRelations()).noneMatch(each -> each.name().equals("notes"));
  }

  private void run(List<String> statements) throws IOException {
    for (String sql : statements) {
      assertThat(client.query(sql)).as(sql).endsWith("ready T");
    }
  }
}
