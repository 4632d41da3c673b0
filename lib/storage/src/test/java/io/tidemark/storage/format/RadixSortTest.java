package io.tidemark.storage.format;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.types.BytesVector;
import java.util.Arrays;
import java.util.Comparator;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RadixSortTest {
  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 100, 5000, 70_000})
  void itIsStableAlsoWhereAStringOnlyAddsZerosToAnother(int count) {
    Random random = new Random(count);
    BytesVector keys = new BytesVector();
    for (int row = 0; row < count; row++) {
      byte[] key = new byte[random.nextInt(20)];
      for (int i = 0; i < key.length; i++) {
        key[i] = (byte) (random.nextInt(8) == 0 ? 127 * random.nextInt(3) : 0);
      }
      keys.add(key);
    }

    assertThat(RadixSort.sort(keys))
        .isEqualTo(
            IntStream.range(0, count)
                .boxed()
                .sorted(Comparator.comparing(keys::bytes, Arrays::compareUnsigned))
                .mapToInt(row -> row)
                .toArray());
  }
}
