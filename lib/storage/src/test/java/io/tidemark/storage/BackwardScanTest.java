package io.tidemark.storage;

import static io.tidemark.storage.Rows.PRICES;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.types.BytesVector;
import io.tidemark.types.Stamp;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class BackwardScanTest extends StoreStory {
  private final Random random = new Random(1);

  @Test
  void itGivesTheEndOfAForwardScanAtThePresentAndAtAPin() {
    List<String> keys = Rows.keys(30_000);
    Rows.putAll(shard(), PRICES, keys, key -> key);
    Stamp pin = commit();
    Rows.putAll(
        shard(), PRICES, keys, key -> key.startsWith("item 9") || key.endsWith("3") ? null : "new");
    commit(pin.epoch());
    settle();
    Stamp latest = commit(pin.epoch());
    Rows.putAll(
        shard(), PRICES, Rows.keys(40_000), key -> key.endsWith("7") ? null : "uncommitted");

    for (Stamp stamp : List.of(pin, latest)) {
      ShardReader reader = shard().snapshot(stamp);
      compare(reader, KeyRange.ALL, 1000);
      for (int i = 0; i < 50; i++) {
        List<byte[]> ends =
            Stream.generate(() -> "item " + random.nextInt(2000))
                .limit(2)
                .sorted()
                .map(key -> key.getBytes(UTF_8))
                .toList();
        compare(
            reader,
            new KeyRange(ends.get(0), i % 5 == 0 ? null : ends.get(1)),
            1 + random.nextInt(300));
      }
    }
  }

  @Test
  void aReaderThatOnlyGoesForwardsIsAskedForSmallPagesOfWideRows() {
    List<String> keys =
        Stream.concat(Rows.keys(60).stream(), Stream.of("item 7\0", "item 7\0\0")).toList();
    Rows.putAll(
        shard(), PRICES, keys, key -> key + "x".repeat(key.contains("7") ? 3 << 20 : 300_000));
    ShardReader stored = shard().snapshot(commit());
    ShardReader forwardOnly =
        new ShardReader() {
          @Override
          public void get(TableId table, BytesVector wanted, BytesVector values) {
            stored.get(table, wanted, values);
          }

          @Override
          public int scan(
              TableId table,
              KeyRange range,
              byte[] after,
              int limit,
              BytesVector found,
              BytesVector values) {
            int rows = stored.scan(table, range, after, limit, found, values);
            assertThat(limit == Integer.MAX_VALUE || values.used < 8 << 20).isTrue();
            return rows;
          }
        };
    for (int limit : List.of(1, 7, 100)) {
      compare(forwardOnly, KeyRange.ALL, limit);
    }
    compare(forwardOnly, new KeyRange(new byte[0], "item 7\0\0".getBytes(UTF_8)), 3);
  }

  private static void compare(ShardReader reader, KeyRange range, int limit) {
    BytesVector[] all = {new BytesVector(), new BytesVector()};
    BytesVector[] last = {new BytesVector(), new BytesVector()};
    reader.scan(PRICES, range, null, Integer.MAX_VALUE, all[0], all[1]);
    int count = reader.scanBackward(PRICES, range, limit, last[0], last[1]);
    assertThat(text(last))
        .hasSize(count)
        .isEqualTo(text(all).reversed().stream().limit(limit).toList());
  }

  private static List<String> text(BytesVector[] rows) {
    return IntStream.range(0, rows[0].size)
        .mapToObj(row -> rows[0].text(row) + "=" + rows[1].text(row))
        .toList();
  }
}
