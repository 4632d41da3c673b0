package io.tidemark.dataflow;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import org.junit.jupiter.api.Test;

class UpsertSourceTest {
  private final Engine engine =
      new Engine(4, 1)
          .create(Sql.upsertSource("prices", "sku text PRIMARY KEY, price numeric"))
          .create("CREATE MATERIALIZED VIEW total AS SELECT count(*), sum(price) FROM prices");

  /** An event is its row, partition, record time, offset and whether it is a tombstone. */
  private Engine send(String... events) {
    return engine
        .send(engine.relation("prices"), Arrays.stream(events).map(Rows::parse).toList())
        .commit();
  }

  @Test
  void offsetsOrderThePartitionsRecordsWhateverTheirTimes() {
    send("a,2,0,50,1,f", "a,1,0,90,0,f", "b,5,0,10,2,f", "b,NULL,0,10,3,t", "c,NULL,0,10,4,t");
    assertThat(engine.read("prices")).containsExactly("a,2");
    assertThat(send("a,3,0,20,5,f").lookUp("prices", "a")).containsExactly("a,3");
    assertThat(engine.read("total")).containsExactly("1,3");
  }

  @Test
  void aKeyInSeveralPartitionsGoesByRecordTime() {
    assertThat(send("a,2,1,50,0,f", "a,1,0,40,7,f").read("prices")).containsExactly("a,2");
    assertThat(send("a,NULL,0,45,8,t").read("prices")).containsExactly("a,2");
    assertThat(send("a,4,0,55,9,f").read("total")).containsExactly("1,4");
  }

  @Test
  void aTombstoneFreesTheRow() {
    int empty = engine.commit().storedRows();
    send("a,2,0,1,0,f");
    assertThat(send("a,NULL,0,1,1,t").storedRows()).isEqualTo(empty);
  }
}
