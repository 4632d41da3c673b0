package io.tidemark.storage.format;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayOutputStream;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.util.Arrays;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class PatchTest {
  private static final int MAX_LENGTH = 272;

  private final SplittableRandom random = new SplittableRandom(1);

  /** The bytes are a stored format. A length of -1 stands for no value. */
  @Test
  void valuesOfAnyLengthsGiveTheirMasksAndThenTheBytesThatDiffer() {
    for (int round = 0; round < 20_000; round++) {
      int oldLength = anyLength();
      int length = anyLength();
      byte[] old = new byte[Math.max(0, oldLength)];
      random.nextBytes(old);
      byte[] next = Arrays.copyOf(old, Math.max(0, length));
      for (int changes = random.nextInt(1 << random.nextInt(8));
          changes > 0 && length > 0;
          changes--) {
        next[random.nextInt(length)] = (byte) random.nextInt();
      }
      try (Arena arena = Arena.ofConfined()) {
        MemorySegment leader = cellOf(old, arena);
        MemorySegment follower = cellOf(old, arena);
        Output out = new Output();
        Patch.write(out, leader.address(), oldLength, next, 0, length);
        byte[] patch = out.take();
        Input in = new Input(patch, 0, patch.length);
        Patch.apply(in, follower.address(), oldLength, length);

        byte[] padded = Arrays.copyOf(next, NativeWords.padded(length));
        assertThat(patch).isEqualTo(plainPatch(Arrays.copyOf(old, padded.length), padded));
        assertThat(in.position()).isEqualTo(patch.length);
        assertThat(bytesOf(leader, padded.length)).isEqualTo(padded);
        assertThat(bytesOf(follower, padded.length)).isEqualTo(padded);
      }
    }
  }

  private int anyLength() {
    return random.nextBoolean()
        ? random.nextInt(-1, MAX_LENGTH)
        : 64 * random.nextInt(5) + random.nextInt(-1, 2);
  }

  /** What follows a value's last word is left over from other rows. */
  private static MemorySegment cellOf(byte[] value, Arena arena) {
    MemorySegment cell = arena.allocate(MAX_LENGTH, Long.BYTES).fill((byte) 0x5a);
    NativeWords.store(value, 0, value.length, cell.address());
    return cell;
  }

  private static byte[] bytesOf(MemorySegment cell, int length) {
    return cell.asSlice(0, length).toArray(ValueLayout.JAVA_BYTE);
  }

  private static byte[] plainPatch(byte[] old, byte[] next) {
    byte[] masks = new byte[next.length / Long.BYTES];
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    bytes.writeBytes(masks);
    for (int i = 0; i < next.length; i++) {
      if (old[i] != next[i]) {
        masks[i / Long.BYTES] |= (byte) (1 << (i % Long.BYTES));
        bytes.write(old[i] ^ next[i]);
      }
    }
    byte[] patch = bytes.toByteArray();
    System.arraycopy(masks, 0, patch, 0, masks.length);
    return patch;
  }
}
