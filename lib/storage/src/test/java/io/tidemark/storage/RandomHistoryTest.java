package io.tidemark.storage;

import java.util.stream.LongStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

@Tag("slow")
class RandomHistoryTest {
  static LongStream seeds() {
    return LongStream.range(0, Long.getLong("seeds", 40));
  }

  static LongStream halfOfTheSeeds() {
    return seeds().filter(seed -> seed % 2 == 0);
  }

  @ParameterizedTest(name = "seed {0}")
  @MethodSource("seeds")
  void everyReadableEpochEqualsTheModel(long seed) {
    new RandomHistory(seed, false).run(300);
  }

  @ParameterizedTest(name = "seed {0}")
  @MethodSource("halfOfTheSeeds")
  void andSoItDoesWhenRowsAreEvicted(long seed) {
    new RandomHistory(seed, true).run(300);
  }

  @ParameterizedTest(name = "seed {0}")
  @MethodSource("halfOfTheSeeds")
  void andWhenValuesAreEditedInPlace(long seed) {
    new RandomHistory(seed, seed % 4 == 0).editingInPlace().run(200);
  }
}
