package io.tidemark.storage.node;

import static io.tidemark.storage.Rows.PRICES;
import static io.tidemark.storage.Rows.STOCK;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Comparator.comparing;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import com.google.common.collect.Lists;
import io.tidemark.runtime.system.SystemPlatform;
import io.tidemark.storage.Rows;
import io.tidemark.storage.Shard;
import io.tidemark.storage.ShardReader;
import io.tidemark.storage.Store;
import io.tidemark.storage.TableId;
import io.tidemark.storage.TestNode;
import io.tidemark.storage.table.ScanOrder;
import io.tidemark.types.BytesVector;
import io.tidemark.types.Stamp;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class BulkLoaderTest {
  private static final Stamp LOADED = new Stamp(0, 7);
  private static final int ROWS = 50_000;

  @TempDir Path dir;

  @ParameterizedTest
  @ValueSource(longs = {1 << 20, 1 << 28})
  void loadedRowsAreFoundAndCanChangeWhetherOrNotTheyFitInMemory(long budget) {
    try (SystemPlatform platform = TestNode.realPlatform(dir, "a")) {
      BulkLoader loader = new BulkLoader(platform.disk());
      loader.load(0, List.of(LOADED), _ -> {});
      loader.load(
          3,
          List.of(LOADED),
          sink -> {
            add(sink, STOCK, sorted(STOCK));
            add(sink, PRICES, sorted(PRICES));
          });
      loader.finish();

      try (Store store = Stores.open(platform, budget)) {
        assertThat(store.shard(0).head()).isEqualTo(LOADED);
        Shard shard = store.shard(3);
        assertThat(store.usage().liveBytes())
            .isEqualTo(4 * Rows.keys(ROWS).stream().mapToLong(String::length).sum());
        for (TableId table : List.of(STOCK, PRICES)) {
          assertThat(List.copyOf(Rows.scan(shard.snapshot(LOADED), table).values()))
              .isEqualTo(sorted(table));
          assertThat(Rows.keys(ROWS))
              .allMatch(key -> key.equals(Rows.get(shard.snapshot(LOADED), table, key)));
        }
        Rows.put(shard, STOCK, "item 5", "new");
        shard.seal(new Stamp(1, 8));
        store.sync().join();
      }
      try (Store store = Stores.open(platform, budget)) {
        assertThat(Rows.get(store.shard(3).writer(), STOCK, "item 5")).isEqualTo("new");
      }
    }
  }

  @ParameterizedTest
  @ValueSource(longs = {1 << 20, 1 << 28})
  void anEarlierEpochHasItsOwnRows(long budget) {
    Stamp earlier = new Stamp(0, 6);
    Map<String, String> before = new HashMap<>();
    Map<String, String> after = new HashMap<>();
    try (SystemPlatform platform = TestNode.realPlatform(dir, "a")) {
      BulkLoader loader = new BulkLoader(platform.disk());
      loader.load(
          0,
          List.of(earlier, LOADED),
          sink -> {
            for (String key : sorted(STOCK)) {
              int kind = Math.floorMod(key.hashCode(), 4);
              sink.add(
                  STOCK,
                  Rows.vector(List.of(key)),
                  valueIf(kind != 0, key, key, after),
                  valueIf(kind != 1, key, kind == 2 ? key : "old", before));
            }
          });
      loader.finish();

      try (Store store = Stores.open(platform, budget)) {
        ShardReader rows = store.shard(0).snapshot(LOADED);
        assertThat(new HashMap<>(Rows.scan(rows, STOCK))).isEqualTo(after);
        assertThat(new HashMap<>(Rows.scan(rows.at(earlier.epoch()), STOCK))).isEqualTo(before);
      }
    }
  }

  private static BytesVector valueIf(
      boolean has, String key, String value, Map<String, String> rows) {
    BytesVector vector = new BytesVector();
    if (has) {
      vector.add(value.getBytes(UTF_8));
      rows.put(key, value);
    } else {
      vector.addNull();
    }
    return vector;
  }

  @Test
  void rowsOutOfOrderAreRefusedAndAnUnfinishedLoadLeavesNoReplica() {
    try (SystemPlatform platform = TestNode.realPlatform(dir, "a")) {
      BulkLoader loader = new BulkLoader(platform.disk());
      loader.load(0, List.of(LOADED), sink -> add(sink, STOCK, sorted(STOCK)));
      assertThatIllegalArgumentException()
          .isThrownBy(
              () -> loader.load(1, List.of(LOADED), sink -> add(sink, STOCK, sorted(PRICES))));
      assertThatIllegalArgumentException()
          .isThrownBy(() ->
              loader.load(
                  2,
                  List.of(LOADED),
                  sink ->
                      List.of(STOCK, PRICES, STOCK)
                          .forEach(table -> add(sink, table, List.of("lamp")))));

      try (Store store = Stores.open(platform, 1 << 20)) {
        assertThat(store.shards().isEmpty()).isTrue();
      }
    }
  }

  private static List<String> sorted(TableId table) {
    return Rows.keys(ROWS).stream()
        .sorted(comparing(key -> key.getBytes(UTF_8), ScanOrder.of(table)))
        .toList();
  }

  /** Each row's value is its key. */
  private static void add(BulkLoader.Sink sink, TableId table, List<String> keys) {
    for (List<String> page : Lists.partition(keys, 1000)) {
      BytesVector vector = Rows.vector(page);
      sink.add(table, vector, vector);
    }
  }
}
