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
    String event =
        ("{\"unused\":\"" + Long.toHexString(random.nextLong()) + "\",\"id\":" + wallMillis)
            + (",\"ts\":\"" + Instant.ofEpochMilli(wallMillis) + "\"")
            + (",\"k1\":" + key(random) + ",\"k2\":" + key(random) + ",\"k3\":" + key(random))
            + (",\"label\":\"" + LABELS.get(random.nextInt(LABELS.size())) + "\"")
            + (",\"step\":" + random.nextInt(-3, 30))
            + (",\"amount\":"
                + random.nextInt(1 << random.nextInt(13))
                + "."
                + random.nextInt(10, 100))
            + (",\"code\":\"" + (char) random.nextInt('A', 'M') + "X\"}");
    return event.getBytes(UTF_8);
  }

  /** Returns a key. Small ones come all the time, and most large ones only once. */
  static long key(RandomGenerator random) {
    return random.nextLong(2L << random.nextInt(KEY_BITS));
  }
}
