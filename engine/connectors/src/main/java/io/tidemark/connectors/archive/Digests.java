package io.tidemark.connectors.archive;

import io.tidemark.connectors.records.RawRecord;
import io.tidemark.types.codec.Hashing;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.Stream;

/** A hash of each record in a stretch of a partition, by which a topic and files are compared. */
final class Digests {
  private final NavigableMap<Long, Long> byOffset = new TreeMap<>();
  private final boolean hasTimes;
  long newestMillis = Long.MIN_VALUE;

  /**
   * Begins with no record.
   *
   * @param hasTimes false if a mirror lies between the two, since it may change times
   */
  Digests(boolean hasTimes) {
    this.hasTimes = hasTimes;
  }

  void add(RawRecord record) {
    long key = hash(record.bytes, record.keyStart, record.keyLength);
    long value = hash(record.bytes, record.valueStart, record.valueLength);
    byOffset.put(record.offset, 31 * (31 * key + value) + (hasTimes ? record.timeMillis : 0));
    newestMillis = Math.max(newestMillis, record.timeMillis);
  }

  boolean isEmpty() {
    return byOffset.isEmpty();
  }

  /** Returns whether each of another's records is among these. Compaction may have left fewer. */
  boolean includes(Digests other) {
    return byOffset.entrySet().containsAll(other.byOffset.entrySet());
  }

  /** Returns the first offset at which two differ, or an end if that is earlier. */
  long firstDifference(Digests other, long end) {
    return Stream.concat(byOffset.keySet().stream(), other.byOffset.keySet().stream())
        .filter(offset -> !Objects.equals(byOffset.get(offset), other.byOffset.get(offset)))
        .reduce(end, Math::min);
  }

  private static long hash(byte[] bytes, int start, int length) {
    return length < 0 ? 0 : Hashing.hash(bytes, start, length);
  }
}
