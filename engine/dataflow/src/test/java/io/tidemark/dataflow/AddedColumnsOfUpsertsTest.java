package io.tidemark.dataflow;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.dataflow.compiler.ViewGraphs;
import io.tidemark.dataflow.exchange.Records;
import io.tidemark.dataflow.graph.ViewGraph;
import io.tidemark.plan.catalog.Relation;
import io.tidemark.plan.catalog.Statement;
import io.tidemark.plan.ddl.CatalogChanges;
import io.tidemark.plan.source.OtherFields;
import io.tidemark.plan.source.RecordNote;
import io.tidemark.sql.ParsedStatement;
import io.tidemark.storage.KeyRange;
import io.tidemark.storage.TableId;
import io.tidemark.types.BytesVector;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A row that is older than a column has the default only if its record had no such field. */
class AddedColumnsOfUpsertsTest {
  private static final String UNKNOWN = "a column was added after";

  private final Engine engine =
      new Engine(4, 1)
          .create(Sql.upsertSource("items", "id int PRIMARY KEY, name text"))
          .create(
              """
              CREATE INDEX by_name ON items (name);
              CREATE MATERIALIZED VIEW copy AS SELECT * FROM items;
              CREATE MATERIALIZED VIEW sound WITH (on_error = 'skip') AS SELECT * FROM items;
              CREATE MATERIALIZED VIEW paired AS SELECT a.id, b.name FROM items a JOIN items b USING (id)
              """);

  /** A field that ends in "?" is null. */
  private static String event(String row, int offset, int addedColumns, String... otherFields) {
    OtherFields.Builder fields = new OtherFields.Builder();
    Arrays.stream(otherFields).forEach(name -> fields.add(name, name.endsWith("?")));
    byte[] note = new RecordNote(0, addedColumns, fields.build(), null).toBytes();
    return "%s,0,0,%d,f,NULL,f,NULL,0,\\x%s".formatted(row, offset, HexFormat.of().formatHex(note));
  }

  private Engine send(String... events) {
    return engine.send(engine.relation("items"), Arrays.stream(events).map(Rows::parse).toList());
  }

  private void assertUnknown(String key) {
    assertThatThrownBy(() -> engine.lookUp("items", key))
        .hasMessageContainingAll(UNKNOWN, "row (" + key + ")");
  }

  @Test
  void onlyTheRowsWhoseRecordsHadAValueAreUnknown() {
    send(
            event("1,a", 0, 0, "colour"),
            event("2,b", 1, 0, "onHand"),
            event("3,c", 2, 0, "on_hand?", "aisle?"))
        .commit();
    engine.replace("ALTER SOURCE items ADD COLUMN on_hand int");
    assertThat(engine.lookUp("items", "3")).containsExactly("3,c,NULL");
    assertUnknown("2");
    engine.replace("ALTER SOURCE items ADD COLUMN aisle int DEFAULT 7");
    assertThat(engine.lookUp("items", "1")).containsExactly("1,a,NULL,7");
    assertUnknown("3");
    assertThat(engine.readColumn("items", 1)).containsExactly("a", "b", "c");
  }

  @Test
  void aRowOfAnEarlierReleaseMayHaveHadAnyField() {
    send("1,a,0,0,0,f,NULL,f,NULL,0,NULL")
        .commit()
        .replace("ALTER SOURCE items ADD COLUMN aisle int");
    assertUnknown("1");
    assertThat(send(event("1,a,NULL", 1, 1)).commit().read("items")).containsExactly("1,a,NULL");
  }

  @Test
  void anEarlierColumnMayHaveTakenTheField() {
    send(event("1,a", 0, 0)).commit();
    assertThatThrownBy(() -> engine.replace("ALTER SOURCE items ADD COLUMN \"Name\" text"))
        .hasMessageContaining("would take fields");
    // This name is allowed, but a record's note cannot tell it from the earlier column's.
    engine.replace("ALTER SOURCE items ADD COLUMN _name text");
    assertUnknown("1");
  }

  @Test
  void viewsAndIndexesOfEveryAgeTakeTheirRowsBack() {
    send(event("1,a", 0, 0, "x", "y"), event("2,b", 1, 0, "y"), event("3,c", 2, 0), "4,d,0,0,3,f")
        .commit();
    send("4,NULL,0,0,4,f,NULL,t,0,0,NULL").commit();
    engine.replace("ALTER SOURCE items ADD COLUMN x int DEFAULT 7");
    engine.create(
        """
        CREATE INDEX later ON items (name);
        CREATE INDEX by_x ON items (x);
        CREATE MATERIALIZED VIEW total AS SELECT sum(x) FROM items;
        CREATE MATERIALIZED VIEW wide AS SELECT * FROM items
        """);
    engine.commit().replace("ALTER SOURCE items ADD COLUMN y int DEFAULT 8").restart();
    send(event("4,d,4,4", 5, 2)).commit();
    for (String name : List.of("later", "by_x", "total", "wide")) {
      assertThatThrownBy(() -> engine.read(name)).as(name).hasMessageContaining(UNKNOWN);
    }
    assertThat(engine.read("sound")).hasSize(4);

    send(event("1,e,1,1", 6, 2), "2,NULL,NULL,NULL,0,0,7,t").commit();
    for (String name : List.of("items", "by_name", "later", "by_x")) {
      assertThat(engine.read(name)).as(name).containsExactly("1,e,1,1", "3,c,7,8", "4,d,4,4");
    }
    for (String name : List.of("copy", "sound", "paired")) {
      assertThat(engine.read(name)).as(name).containsExactly("1,e", "3,c", "4,d");
    }
    assertThat(engine.read("total")).containsExactly("12");
    assertThat(engine.failedRows()).isZero();
  }

  @Test
  void recordsThatAnEarlierReleaseLeftWaitingHaveNoNote() {
    String longName = "n".repeat(100_000);
    engine.slow("items");
    send(IntStream.range(0, 100)
            .mapToObj(key -> "%d,%s,0,0,%1$d,f,NULL,f,NULL,0,NULL".formatted(key, longName))
            .toArray(String[]::new))
        .step();
    assertThat(IntStream.range(0, engine.shardCount()).map(this::stripWaitingNotes).sum())
        .isPositive();
    assertThat(engine.restart().slow().catchUp().read("copy"))
        .hasSize(100)
        .allMatch(row -> row.endsWith("," + longName));
  }

  /** Rewrites a shard's queue as release 0.3.0 stored it, and returns how many records it has. */
  private int stripWaitingNotes(int shard) {
    Relation.Source source = (Relation.Source) engine.relation("items");
    TableId queue = ViewGraph.queueTable(ViewGraphs.of(source).nodes().getFirst().ownTable());
    Records stored = new Records();
    Records page = new Records();
    for (boolean more = true; more; ) {
      byte[] after = stored.size() == 0 ? new byte[1] : stored.keys.bytes(stored.size() - 1);
      more = engine.shard(shard).scanPage(queue, KeyRange.ALL, after, 100, page.keys, page.values);
      for (int row = 0; row < page.size(); row++) {
        stored.keys.addFrom(page.keys, row);
        stored.values.addFrom(page.values, row);
      }
    }
    BytesVector stripped = new BytesVector();
    for (int row = 0; row < stored.size(); row++) {
      byte[] value = stored.values.bytes(row);
      ByteBuffer in = ByteBuffer.wrap(value);
      ByteBuffer out = ByteBuffer.allocate(value.length - 1);
      out.put(in.get()).putInt(-in.getInt() - 1);
      int length = in.getInt() - 1;
      out.putInt(length).put(value, in.position(), length);
      out.put(in.position(in.position() + length + 1));
      stripped.add(out.array());
    }
    engine.shard(shard).put(queue, stored.keys, stripped);
    return stored.size();
  }

  @Test
  void soItIsForRecordsThatWaitedWhileTheColumnWasAdded() {
    String longName = "n".repeat(100_000);
    engine.slow("items");
    send(IntStream.range(0, 100)
            .mapToObj(key -> event(key + "," + longName, key, 0, key % 2 == 0 ? "x" : "y"))
            .toArray(String[]::new))
        .step();
    assertThat(engine.isBehind()).isTrue();
    var add = ParsedStatement.parseAll("ALTER SOURCE items ADD COLUMN x int").getFirst();
    Statement.Ddl ddl = (Statement.Ddl) add.bind(engine.catalog(), List.of()).statement();
    engine.adopt(CatalogChanges.apply(engine.catalog(), ddl, List.of())).catchUp();
    for (int key = 0; key < 100; key += 2) {
      assertUnknown("" + key);
      assertThat(engine.lookUp("items", "" + (key + 1)))
          .singleElement()
          .asString()
          .endsWith("NULL");
    }
  }

  @Test
  void anEarlierColumnWithTheSameHashHasTakenNoField() {
    assertThat(OtherFields.hashOf("c10538")).isEqualTo(OtherFields.hashOf("c43518"));
    send(event("1,a", 0, 0)).commit();
    engine.replace("ALTER SOURCE items ADD COLUMN c10538 int");
    engine.replace("ALTER SOURCE items ADD COLUMN c43518 int");
    assertThat(engine.lookUp("items", "1")).containsExactly("1,a,NULL,NULL");
  }
}
