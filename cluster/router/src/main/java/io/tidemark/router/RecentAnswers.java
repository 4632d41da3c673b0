package io.tidemark.router;

import io.tidemark.types.Stamp;
import io.tidemark.types.codec.Hashing;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * What workers have lately answered to point reads. An epoch never changes, so a hot key need cross
 * the network only once in each. Safe from any thread, since a race only loses an entry.
 */
final class RecentAnswers {
  private static final int SLOTS = 2048;

  /** So all entries together stay within 2 MiB. */
  private static final int MAX_ENTRY_BYTES = 900;

  private final @Nullable Entry[] slots = new Entry[SLOTS];

  private record Entry(Stamp stamp, int shard, byte[] request, byte[] answer) {}

  /** Returns the answer that this very read has had, if it is still known. Do not change it. */
  byte @Nullable [] get(Stamp stamp, int shard, byte[] request) {
    Entry entry = slots[slotOf(shard, request)];
    return entry != null
            && entry.stamp.equals(stamp)
            && entry.shard == shard
            && Arrays.equals(entry.request, request)
        ? entry.answer
        : null;
  }

  void put(Stamp stamp, int shard, byte[] request, byte[] answer) {
    if (request.length + answer.length <= MAX_ENTRY_BYTES) {
      slots[slotOf(shard, request)] = new Entry(stamp, shard, request, answer);
    }
  }

  private int slotOf(int shard, byte[] request) {
    return (int) (Hashing.hash(request, 0, request.length) + shard) & (slots.length - 1);
  }
}
