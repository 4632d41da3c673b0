package io.tidemark.dataflow.bytes;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.types.BytesVector;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class KeyTableTest {
  @Test
  void numbersKeysOfAnyLengthAsAMapWould() {
    Random random = new Random(1);
    KeyTable table = new KeyTable();
    Map<String, Integer> model = new LinkedHashMap<>();
    for (int round = 0; round < 400; round++) {
      if (random.nextInt(20) == 0) {
        table.clear();
        model.clear();
      }
      BytesVector batch = randomKeys(random, random.nextBoolean() ? 16 : 40);
      int[] numbers = new int[batch.size];
      table.intern(batch, numbers);
      for (int row = 0; row < batch.size; row++) {
        model.putIfAbsent(batch.text(row), model.size());
        assertThat(numbers[row]).isEqualTo(model.get(batch.text(row)));
      }
      assertThat(IntStream.range(0, table.size()).mapToObj(table.keys()::text).toList())
          .isEqualTo(List.copyOf(model.keySet()));
    }
  }

  /** Makes keys of zeros with at most one other byte, which differ as little as keys can. */
  private static BytesVector randomKeys(Random random, int lengthBound) {
    BytesVector keys = new BytesVector();
    for (int left = random.nextInt(300); left > 0; left--) {
      byte[] key = new byte[random.nextInt(lengthBound)];
      if (key.length > 0) {
        key[random.nextInt(key.length)] = (byte) random.nextInt(20);
      }
      keys.add(key);
    }
    return keys;
  }
}
