package io.tidemark.query;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.types.Batch;
import io.tidemark.types.SqlState;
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
