package io.tidemark.storage.format;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class BytewiseTest {
  @Test
  void agreesWithTheLibraryForEveryMask() {
    SplittableRandom random = new SplittableRandom(1);
    for (int mask = 0; mask < 256; mask++) {
      long selection = Long.expand(mask, 0x0101010101010101L) * 0xff;
      assertThat(Bytewise.plainHighBitsOf(selection ^ 0x0123456701234567L)).isEqualTo(mask);
      for (long word : new long[] {0, -1, random.nextLong(), random.nextLong()}) {
        assertThat(Bytewise.plainCompress(word, selection))
            .isEqualTo(Long.compress(word, selection));
        assertThat(Bytewise.plainExpand(word, selection)).isEqualTo(Long.expand(word, selection));
      }
    }
  }
}
