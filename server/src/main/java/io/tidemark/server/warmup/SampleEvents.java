package io.tidemark.server.warmup;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.time.Instant;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.random.RandomGenerator;

/** Made-up JSON events, with a field of each common type. */
final class SampleEvents {
  private static final List<String> LABELS = List.of("first", "other", "second", "third one");
  private static final int KEY_BITS = 26;

  private SampleEvents() {}

  static byte[] at(long wallMillis) {
    RandomGenerator random = ThreadLocalRandom.current();
    return new StringBuilder(256)
        .append("{\"unused\":\"")
        .append(Long.toHexString(random.nextLong()))
        .append("\",\"id\":")
        .append(wallMillis)
        .append(",\"ts\":\"")
        .append(Instant.ofEpochMilli(wallMillis))
        .append("\",\"k1\":")
        .append(key(random))
        .append(",\"k2\":")
        .append(key(random))
        .append(",\"k3\":")
        .append(key(random))
        .append(",\"label\":\"")
        .append(LABELS.get(random.nextInt(LABELS.size())))
        .append("\",\"step\":")
        .append(random.nextInt(-3, 30))
        .append(",\"amount\":")
        .append(random.nextInt(1 << random.nextInt(13)))
        .append('.')
        .append(random.nextInt(10, 100))
        .append(",\"code\":\"")
        .append((char) random.nextInt('A', 'M'))
        .append("X\"}")
        .toString()
        .getBytes(UTF_8);
  }

  /** Returns a key. Small ones come all the time, and most large ones only once. */
  static long key(RandomGenerator random) {
    return random.nextLong(2L << random.nextInt(KEY_BITS));
  }
}
