package io.tidemark.dataflow.bytes;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.storage.format.Varint;
import java.util.Arrays;
import org.junit.jupiter.api.Test;

class VarintTest {
  @Test
  void numbersAroundEveryPowerOfTwoComeBackFromAnArrayThatEndsWithThem() {
    for (int bit = 0; bit < Long.SIZE; bit++) {
      for (long value : new long[] {(1L << bit) - 1, 1L << bit, -(1L << bit)}) {
        byte[] room = new byte[Varint.MAX_BYTES];
        byte[] exact = Arrays.copyOf(room, Varint.write(room, 0, value));
        assertThat(Varint.length(exact, 0)).isEqualTo(exact.length);
        assertThat(Varint.read(exact, 0, exact.length)).isEqualTo(value);
        assertThat(Varint.unzigzag(Varint.zigzag(value))).isEqualTo(value);
      }
    }
  }
}
