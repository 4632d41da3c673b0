package io.tidemark.storage;

import static io.tidemark.storage.Rows.PRICES;
import static io.tidemark.storage.Rows.STOCK;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.storage.node.StoreLimits;
import io.tidemark.types.BytesVector;
import io.tidemark.types.Stamp;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Keys and values of every length at which a row changes its form, on every path. */
class RowShapesTest extends StoreStory {
  private static final StoreLimits SHORT_LOG = new StoreLimits(64 << 20, 16 << 10, 0);
  private static final int FLOOR_LAG = 5;

  private final Random random = new Random(1);

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void leaderReplicaAndFilesAgree(boolean ordered) {
    TableId table = ordered ? PRICES : STOCK;
    TestNode replica = new TestNode(simulation, "b", SHORT_LOG);
    replica.store.create(0);
    List<String> keys = new ArrayList<>();
    for (int i = 0; i < 40 * 34; i++) {
      keys.add(text(i / 40));
    }
    Map<String, String> rows = new HashMap<>();
    List<Map<String, String>> epochs = new ArrayList<>(List.of(Map.of()));

    for (int epoch = 1; epoch <= 60; epoch++) {
      List<String> changed = keys.stream().filter(_ -> random.nextInt(3) > 0).toList();
      Rows.putAll(shard(), table, changed, key -> rows.compute(key, (_, old) -> next(old)));
      epochs.add(Map.copyOf(rows));
      Delta delta = seal();
      replica.store.shard(0).apply(delta);
      for (TestNode copy : List.of(node, replica)) {
        assertThat(copy.sync()).isTrue();
        int floor = Math.max(1, epoch - FLOOR_LAG);
        copy.store.retain(new Retention(delta.stamp(), floor, new long[0], _ -> false));
        for (int read : List.of(floor, epoch)) {
          check(copy.store.shard(0).snapshot(new Stamp(1, read)), table, keys, epochs.get(read));
        }
      }
    }

    settle();
    assertThat(replica.store.usage().segmentBytes()).isPositive();
    replica.machine.restart();
    check(replica.store.shard(0).snapshot(shard().head()), table, keys, rows);
  }

  private static void check(
      ShardReader reader, TableId table, List<String> keys, Map<String, String> expected) {
    assertThat(Rows.scan(reader, table)).isEqualTo(expected);
    BytesVector values = new BytesVector();
    reader.get(table, Rows.vector(keys), values);
    for (int i = 0; i < keys.size(); i++) {
      assertThat(values.isNull(i) ? null : values.text(i)).isEqualTo(expected.get(keys.get(i)));
    }
  }

  /** Most changes keep about the length, and some of them only add or drop zeros. */
  private @Nullable String next(@Nullable String old) {
    int choice = random.nextInt(20);
    if (old == null || choice < 3) {
      return choice == 0 ? null : text(random.nextInt(random.nextBoolean() ? 20 : 70));
    }
    String kept = old.substring(0, Math.max(0, old.length() - random.nextInt(4)));
    return choice < 5 ? old : kept + (choice < 9 ? "\0" : text(random.nextInt(4)));
  }

  private String text(int length) {
    StringBuilder text = new StringBuilder();
    random.ints(length, 0, 3).forEach(letter -> text.append("\0az".charAt(letter)));
    return text.toString();
  }
}
