package io.tidemark.query;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.fakes.SimulatedDisk;
import io.tidemark.plan.Expr;
import io.tidemark.plan.catalog.ColumnDefault;
import io.tidemark.plan.catalog.Relation;
import io.tidemark.plan.catalog.RelationHeader;
import io.tidemark.plan.catalog.Statement;
import io.tidemark.plan.ddl.CatalogChanges;
import io.tidemark.query.spill.SpillDisk;
import io.tidemark.types.Batch;
import io.tidemark.types.Column;
import io.tidemark.types.SqlState;
import io.tidemark.types.SqlType;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class LongStringsTest {
  private static final int MEGABYTE = 1 << 20;

  private final Client client =
      new Client(
          Database.onHeap(2).create("CREATE TABLE t (a int, s text); CREATE TABLE many (a int)"));

  @Test
  void aLongStringThatIsRepeatedComesInSmallBatches() {
    client.write("INSERT INTO t VALUES (1, repeat('x', %d))".formatted(MEGABYTE));
    client.write("INSERT INTO many VALUES (0)" + ", (0)".repeat(99));
    client.write(
        IntStream.range(2, 100)
            .mapToObj(i -> "(" + i + ")")
            .collect(Collectors.joining(",", "INSERT INTO many VALUES (1),", "")));

    assertSmallBatches("SELECT s FROM t, many WHERE many.a = 0", 100);
    assertSmallBatches("SELECT s, many.a FROM t JOIN many ON many.a >= t.a", 99);
    assertSmallBatches("SELECT repeat('x', %d), a FROM many WHERE a > 0".formatted(MEGABYTE), 99);
  }

  @Test
  void computingLongStringsForManyRowsIsRefused() {
    client.write(
        IntStream.range(0, 100)
            .mapToObj(i -> "(" + i + ")")
            .collect(Collectors.joining(",", "INSERT INTO many VALUES ", "")));

    assertThat(Client.failureOf(() -> client.query("SELECT repeat('x', 16000000 + a) FROM many")))
        .isEqualTo(SqlState.PROGRAM_LIMIT_EXCEEDED);
  }

  @Test
  void aLongDefaultOfAnAddedColumnComesInSmallBatches() {
    client.database.create("CREATE TABLE keyed (a int PRIMARY KEY)");
    client.write("INSERT INTO keyed SELECT generate_series(1, 100)");
    Relation.Table table = (Relation.Table) client.database.relation("keyed");
    Expr.Literal value = new Expr.Literal("x".repeat(MEGABYTE), SqlType.TEXT);
    Relation.Table widened =
        new Relation.Table(
            table.id(),
            RelationHeader.inPublic(table.name()),
            List.of(table.columns().getFirst(), new Column("s", SqlType.TEXT)),
            table.primaryKey(),
            table.notNull(),
            false,
            List.of(new ColumnDefault(1, value, value)),
            null);
    client.database.define(
        CatalogChanges.apply(
            client.database.catalog(), new Statement.AddColumns(widened, 1), List.of()));

    assertSmallBatches("SELECT s FROM keyed", 100);
    assertSmallBatches("SELECT s FROM keyed WHERE a BETWEEN 1 AND 50", 50);
    assertSmallBatches("SELECT s FROM keyed ORDER BY a DESC LIMIT 60", 60);
    assertThat(client.query("SELECT min(length(s)), count(s) FROM keyed"))
        .containsExactly(MEGABYTE + "|100");
  }

  @Test
  void aRowThatRepeatsALongValueCountsEachCopy() {
    client.memory = new QueryMemory(32 * MEGABYTE, 64 * MEGABYTE);
    client.write("INSERT INTO t VALUES (1, repeat('x', %d))".formatted(MEGABYTE / 4));

    assertThat(client.query("SELECT a" + ", s".repeat(80) + " FROM t")).hasSize(1);
    assertThat(Client.failureOf(() -> client.query("SELECT a" + ", s".repeat(160) + " FROM t")))
        .isEqualTo(SqlState.PROGRAM_LIMIT_EXCEEDED);
  }

  @Test
  void aCollectionIsChargedOnlyForTheRowsThatItsFilterKeeps() {
    client.memory = new QueryMemory(2 * MEGABYTE, 64 * MEGABYTE);
    String rows = " FROM generate_series(1, 400) a, generate_series(1, 400) b";

    assertThat(client.query("SELECT array_agg(b ORDER BY b) FILTER (WHERE a + b < 4)" + rows))
        .containsExactly("{1,1,2}");
    assertThat(client.query("SELECT string_agg(CASE WHEN a + b < 4 THEN 'x' END, ',')" + rows))
        .containsExactly("x,x,x");
    assertThat(
            Client.failureOf(
                () -> client.query("SELECT array_agg(b) FILTER (WHERE a + b > 4)" + rows)))
        .isEqualTo(SqlState.PROGRAM_LIMIT_EXCEEDED);
  }

  @Test
  void aSetIsRefusedOnceItOutgrowsTheLimit() {
    client.memory = new QueryMemory(10 * MEGABYTE, 100 * MEGABYTE);
    String count = "SELECT count(DISTINCT md5(g::text)) FROM generate_series(1, %d) g";

    assertThat(client.query(count.formatted(80_000))).containsExactly("80000");
    assertThat(Client.failureOf(() -> client.query(count.formatted(160_000))))
        .isEqualTo(SqlState.PROGRAM_LIMIT_EXCEEDED);
    client.spillTo(new SpillDisk(new SimulatedDisk(1).root()), MEGABYTE);
    assertThat(client.query(count.formatted(210_000))).containsExactly("210000");
  }

  private void assertSmallBatches(String query, int expectedRows) {
    int rows = 0;
    try (Cursor cursor = client.open(client.prepare(query))) {
      for (Batch batch = client.nextBatch(cursor);
          batch != null;
          batch = client.nextBatch(cursor)) {
        assertThat(batch.size()).as(query).isLessThanOrEqualTo(8);
        rows += batch.size();
      }
    }
    assertThat(rows).isEqualTo(expectedRows);
  }
}
