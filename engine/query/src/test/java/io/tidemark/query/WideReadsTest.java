package io.tidemark.query;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.dataflow.heap.HeapShard;
import io.tidemark.storage.KeyRange;
import io.tidemark.storage.ShardWriter;
import io.tidemark.storage.TableId;
import io.tidemark.storage.memory.LeaderMemory;
import io.tidemark.types.BytesVector;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** No read takes many wide rows at once, even after narrow ones have let its batches grow. */
class WideReadsTest {
  private static final int NARROW = 100;
  private static final int WIDE = 100;

  private final Watched shard = new Watched(new HeapShard());
  private final Client client =
      new Client(
          new Database(List.of(shard)).create("CREATE TABLE t (id int PRIMARY KEY, s text)"));

  @ParameterizedTest
  @EnumSource(names = {"LOCAL", "NONE"})
  void sweepsAndOrderedReadsAreBoundedInBytes(FakeAccess.Copy copy) {
    for (int id = 0; id < NARROW + WIDE; id++) {
      client.write(
          "INSERT INTO t VALUES (%d, repeat('x', %d))".formatted(id, id < NARROW ? 1 : 200_000));
    }
    client.access.copies = _ -> copy;
    List<String> ids = IntStream.range(0, NARROW + WIDE).mapToObj(String::valueOf).toList();

    assertSmallReads("SELECT id FROM t WHERE s <> '' ORDER BY id LIMIT 500", ids);
    assertSmallReads("SELECT id FROM t WHERE s <> '' ORDER BY id DESC LIMIT 500", ids.reversed());
    assertSmallReads("SELECT count(s) FROM t", List.of(String.valueOf(NARROW + WIDE)));
  }

  private void assertSmallReads(String query, List<String> expected) {
    shard.mostBytes = 0;
    assertThat(client.query(query)).isEqualTo(expected);
    assertThat(shard.mostBytes).as(query).isLessThan(5 << 20);
  }

  private static final class Watched implements ShardWriter {
    private final ShardWriter rows;
    int mostBytes;

    Watched(ShardWriter rows) {
      this.rows = rows;
    }

    @Override
    public void put(TableId table, BytesVector keys, BytesVector values) {
      rows.put(table, keys, values);
    }

    @Override
    public LeaderMemory openLeaderMemory(TableId table) {
      return rows.openLeaderMemory(table);
    }

    @Override
    public void get(TableId table, BytesVector keys, BytesVector values) {
      rows.get(table, keys, values);
    }

    @Override
    public int scan(
        TableId table,
        KeyRange range,
        byte[] after,
        int limit,
        BytesVector keys,
        BytesVector values) {
      int count = rows.scan(table, range, after, limit, keys, values);
      mostBytes = Math.max(mostBytes, values.used);
      return count;
    }
  }
}
