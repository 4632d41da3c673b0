package io.tidemark.worker.sinks;

import io.tidemark.dataflow.sink.OutboxFormat;
import io.tidemark.dataflow.sink.OutboxReader;
import java.util.Arrays;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Function;

/** Measures what one slice has yet to send. It belongs to the loop of its {@link Shipper}. */
final class SliceBacklog {
  /** More than an epoch adds, and few enough not to hold up the loop. */
  private static final int PAGES_COUNTED_AT_ONCE = 256;

  /** How much of each epoch has been sent, and is still in the outbox. */
  private final NavigableMap<Long, Long> sentBytes = new TreeMap<>();

  private final NavigableMap<Long, Long> countedBytes = new TreeMap<>();
  private byte[] countedKey = OutboxFormat.endOf(0);

  void sent(SinkTransaction transaction) {
    transaction.addStoredBytesTo(sentBytes);
  }

  /** Returns the size of all that is stored and unsent. */
  long storedBytes(OutboxFormat.Header header) {
    sentBytes.headMap(OutboxFormat.epochOf(header.deletedKey()), true).clear();
    return Math.max(0, header.bytes() - sum(sentBytes));
  }

  /**
   * Counts some more of the unsent changes that are final, and returns their size so far. The rest
   * of an outbox may still add up to nothing, as the rows of a write that fails do.
   *
   * @param sentKey the last that has been sent
   * @param readers reads the final changes after a key
   */
  long finalBytes(byte[] sentKey, Function<byte[], OutboxReader> readers) {
    if (Arrays.compareUnsigned(countedKey, sentKey) < 0) {
      countedKey = sentKey;
    }
    OutboxReader outbox = readers.apply(countedKey);
    for (int pages = 0; pages < PAGES_COUNTED_AT_ONCE; pages++) {
      OutboxReader.Page page = outbox.next();
      if (page == null) {
        break;
      }
      countedBytes.merge(page.storedEpoch(), page.storedBytes(), Long::sum);
      countedKey = page.lastKey();
    }
    countedBytes.headMap(OutboxFormat.epochOf(sentKey), true).clear();
    return sum(countedBytes);
  }

  private static long sum(Map<Long, Long> bytes) {
    return bytes.values().stream().mapToLong(Long::longValue).sum();
  }
}
