package io.tidemark.storage;

import static io.tidemark.storage.Rows.STOCK;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.storage.node.StoreLimits;
import io.tidemark.storage.shard.ScatteredReads;
import io.tidemark.types.BytesVector;
import io.tidemark.types.Stamp;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ScatteredReadsTest extends StoreStory {
  ScatteredReadsTest() {
    super(StoreLimits.of(16 << 20));
  }

  @Test
  void eachEpochSeesItsOwnRows() {
    // Among so many keys, some share their 31 bits of hash.
    List<String> keys = Rows.keys(150_000);
    Rows.putAll(shard(), STOCK, keys.subList(0, 100_000), key -> key);
    Stamp first = seal().stamp();
    Rows.putAll(shard(), STOCK, keys.subList(99_000, 101_000), _ -> "changed");
    Rows.putAll(shard(), STOCK, keys.subList(0, 1000), _ -> null);
    Stamp second = seal().stamp();
    Rows.put(shard(), STOCK, keys.get(5000), "open");

    assertThat(answers(shard().snapshot(first), keys)).isEqualTo(keys.size());
    assertThat(answers(shard().snapshot(second), keys)).isEqualTo(keys.size());
  }

  @Test
  void pinsAndEpochsThatAreGoneAreLeftToAGet() {
    Rows.put(shard(), STOCK, "lamp", "5");
    Stamp pin = commit();
    Rows.put(shard(), STOCK, "lamp", "4");
    ShardReader gone = shard().snapshot(commit(pin.epoch()));
    Rows.put(shard(), STOCK, "lamp", "3");
    commit(pin.epoch());
    settle();

    assertThat(answers(shard().snapshot(pin), List.of("lamp"))).isZero();
    assertThat(answers(gone, List.of("lamp"))).isZero();
  }

  @Test
  void longValuesAndRowsOnDiskAreLeftToAGet() {
    Rows.put(shard(), STOCK, "manual", "x".repeat(1000));
    assertThat(answers(shard().snapshot(commit()), List.of("manual", "lamp"))).isEqualTo(1);

    List<String> keys = Rows.keys(200_000);
    for (int from = 0; from < keys.size(); from += 10_000) {
      Rows.putAll(shard(), STOCK, keys.subList(from, from + 10_000), _ -> "x".repeat(100));
      commit();
    }
    settle();
    assertThat(answers(shard().snapshot(shard().head()), keys.subList(0, 100))).isZero();
  }

  /** Returns how many keys are answered, each of which must be as a get has it. */
  private static long answers(ShardReader reader, List<String> keys) {
    ShardReader[] readers = new ShardReader[keys.size()];
    Arrays.fill(readers, reader);
    BytesVector values = new BytesVector();
    boolean[] answered = ScatteredReads.get(readers, STOCK, Rows.vector(keys), values);
    int[] places = IntStream.range(0, keys.size()).filter(i -> answered[i]).toArray();
    for (int i : places) {
      assertThat(values.isNull(i) ? null : values.text(i))
          .isEqualTo(Rows.get(reader, STOCK, keys.get(i)));
    }
    return places.length;
  }
}
