package io.tidemark.dataflow.window;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.types.BytesVector;
import io.tidemark.types.LongVector;
import io.tidemark.types.SqlType;
import io.tidemark.types.Vector;
import io.tidemark.types.codec.KeyCodec;
import io.tidemark.types.codec.Varints;
import java.util.List;
import org.junit.jupiter.api.Test;

class ChangeTest {
  /** About ten pairs of so many have the same 32 bits of hash. */
  private static final int PARTITIONS = 300_000;

  @Test
  void partitionsWithTheSameHashStayApart() {
    LongVector partitions = new LongVector();
    LongVector values = new LongVector();
    for (int value : new int[] {7, 3, 7}) {
      for (int partition = 0; partition < PARTITIONS; partition++) {
        partitions.add(partition);
        values.add(partition + value);
      }
    }
    BytesVector rows = new BytesVector();
    KeyCodec.of(List.of(SqlType.BIGINT, SqlType.BIGINT))
        .encode(new Vector[] {partitions, values}, null, values.size, rows);

    List<List<Change>> all = Change.byPartition(rows, _ -> 1, KeyCodec.of(List.of(SqlType.BIGINT)));
    assertThat(all.size()).isEqualTo(PARTITIONS);
    assertThat(all.stream().map(ChangeTest::describe).distinct())
        .containsExactly(List.of("1 of 3", "2 of 7"));
  }

  private static List<String> describe(List<Change> changes) {
    long partition = Varints.read(changes.getFirst().partition(), 0);
    return changes.stream()
        .map(change -> change.weight() + " of " + (Varints.read(change.key(), 0) - partition))
        .toList();
  }
}
