package io.tidemark.storage.format;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.primitives.Bytes;
import java.util.Arrays;
import java.util.Random;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SplicesTest {
  @ParameterizedTest
  @ValueSource(ints = {1, 2, 256})
  void anEditedValueComesBackAndCostsLittleMoreThanItsEdits(int letters) {
    Random random = new Random(letters);
    for (int round = 0; round < 3000; round++) {
      byte[] old = text(random, random.nextInt(1 << random.nextInt(13)), letters);
      byte[] value = old;
      int edits = random.nextInt(6);
      for (int edit = 0; edit < edits; edit++) {
        int from = random.nextInt(value.length + 1);
        int to = Math.min(value.length, from + random.nextInt(30));
        value =
            Bytes.concat(
                Arrays.copyOf(value, from),
                text(random, random.nextInt(30), letters),
                Arrays.copyOfRange(value, to, value.length));
      }
      int start = random.nextInt(3);
      Output out = new Output();

      Splices.write(out, old, Bytes.concat(new byte[start], value), start, start + value.length);

      Input in = out.read();
      assertThat(Splices.read(in, old, value.length)).isEqualTo(value);
      Input skipped = out.read();
      Splices.skip(skipped, value.length);
      assertThat(in.position()).isEqualTo(out.size()).isEqualTo(skipped.position());
      if (letters == 256) {
        assertThat(out.size()).isLessThan(10 + 60 * edits);
      }
    }
  }

  private static byte[] text(Random random, int length, int letters) {
    byte[] text = new byte[length];
    for (int i = 0; i < length; i++) {
      text[i] = (byte) random.nextInt(letters);
    }
    return text;
  }
}
