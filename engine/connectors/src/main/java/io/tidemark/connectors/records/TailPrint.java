package io.tidemark.connectors.records;

import io.tidemark.types.codec.Hashing;

/**
 * A checksum of the last few records read of a partition: their offsets, keys and values. Times and
 * headers are left out, since mirrors may change those. Only its {@link LastRecord} has a time.
 * Prints are stored, so this must not change.
 */
public final class TailPrint {
  /** How many records of a slice it covers. */
  public static final int LEAST_RECORDS = 4;

  private static final int MOST_RECORDS = 16;

  private long firstOffset;
  private int records;
  private int sum;
  private int lastChecksum;
  private long lastMillis;
  private long lastOffset;

  public void clear() {
    records = 0;
    sum = 0;
  }

  public void add(RawRecord record) {
    firstOffset = records++ == 0 ? record.offset : firstOffset;
    lastChecksum = (int) ((hashOf(record) * (2 * record.offset + 1)) >>> Integer.SIZE);
    lastMillis = record.timeMillis;
    lastOffset = record.offset;
    sum += lastChecksum;
  }

  /** Returns a hash of a record's key and value. */
  public static long hashOf(RawRecord record) {
    long key =
        record.keyLength < 0 ? 0 : Hashing.hash(record.bytes, record.keyStart, record.keyLength);
    long value =
        record.valueLength < 0
            ? 0
            : Hashing.hash(record.bytes, record.valueStart, record.valueLength);
    return value + 31 * key;
  }

  /**
   * Goes on with the end of a slice of so many records. It forgets older ones once it has enough.
   */
  public void append(TailPrint later, int sliceRecords) {
    if (sliceRecords >= LEAST_RECORDS || records >= MOST_RECORDS) {
      clear();
    }
    firstOffset = records == 0 ? later.firstOffset : firstOffset;
    records += later.records;
    sum += later.sum;
    if (later.records > 0) {
      lastChecksum = later.lastChecksum;
      lastMillis = later.lastMillis;
      lastOffset = later.lastOffset;
    }
  }

  public LastRecord last() {
    return records == 0
        ? new LastRecord(0)
        : LastRecord.of(lastChecksum, lastMillis, records, lastOffset);
  }

  /** Returns the sum and the low half of the first offset, or 0 if it covers no record. */
  public long packed() {
    return records == 0
        ? 0
        : (long) sum << Integer.SIZE | Integer.toUnsignedLong((int) firstOffset);
  }

  /** Returns where the records of a packed print begin, given an offset soon after them. */
  public static long firstOffsetOf(long packed, long nextOffset) {
    return nextOffset - Integer.toUnsignedLong((int) (nextOffset - packed));
  }
}
