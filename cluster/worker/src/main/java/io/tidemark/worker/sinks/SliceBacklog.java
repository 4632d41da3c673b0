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

  private final Tally counted = new Tally();
  private final Tally countedSingles = new Tally();
  private byte[] countedKey = OutboxFormat.endOf(0);

  /** Bytes by epoch. A long outage has too many epochs to add up at each report. */
  private static final class Tally {
    private final NavigableMap<Long, Long> byEpoch = new TreeMap<>();
    private long total;

    void add(long epoch, long bytes) {
      byEpoch.merge(epoch, bytes, Long::sum);
      total += bytes;
    }

    long totalAfter(long epoch) {
      Map<Long, Long> past = byEpoch.headMap(epoch, true);
      total -= sum(past);
      past.clear();
      return total;
    }
  }

  /** The size of some unsent changes, and of those among them that are no span's sums. */
  record Owed(long bytes, long singleBytes) {}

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
  Owed countFinal(byte[] sentKey, Function<byte[], OutboxReader> readers) {
    if (Arrays.compareUnsigned(countedKey, sentKey) < 0) {
      countedKey = sentKey;
    }
    OutboxReader outbox = readers.apply(countedKey);
    for (int pages = 0; pages < PAGES_COUNTED_AT_ONCE; pages++) {
      OutboxReader.Page page = outbox.next();
      if (page == null) {
        break;
      }
      counted.add(page.storedEpoch(), page.storedBytes());
      countedSingles.add(page.storedEpoch(), page.isSummed() ? 0 : page.storedBytes());
      countedKey = page.lastKey();
    }
    long sentEpoch = OutboxFormat.epochOf(sentKey);
    return new Owed(counted.totalAfter(sentEpoch), countedSingles.totalAfter(sentEpoch));
  }

  private static long sum(Map<Long, Long> bytes) {
    return bytes.values().stream().mapToLong(Long::longValue).sum();
  }
}
