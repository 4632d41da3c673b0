package io.tidemark.connectors.records;

/**
 * What is kept of the last record that a {@link TailPrint} covers, which compaction and retention
 * remove last. It is stored, so this must not change.
 *
 * @param packed from the top: 24 bits of the record's checksum, 19 of its time's, 5 that count the
 *     print's records, and the low 16 of its offset. It is 0 if nothing is known.
 */
public record LastRecord(long packed) {
  static LastRecord of(int checksum, long timeMillis, int records, long offset) {
    long time = (timeMillis * 0x9E3779B97F4A7C15L) >>> 45;
    return new LastRecord(
        (long) (checksum >>> 8) << 40 | time << 21 | (records & 31L) << 16 | (offset & 0xFFFF));
  }

  public boolean isKnown() {
    return packed != 0;
  }

  /** Returns how many records its print covers. */
  public int records() {
    return (int) (packed >>> 16) & 31;
  }

  /** Returns its offset, or a later one if it lies very far before the given one. */
  public long offsetBefore(long nextOffset) {
    return nextOffset - 1 - ((nextOffset - 1 - packed) & 0xFFFF);
  }

  /** Returns whether both have the same offset, key and value. */
  public boolean isLike(LastRecord other) {
    return packed >>> 40 == other.packed >>> 40;
  }

  public boolean hasTimeOf(LastRecord other) {
    return packed << 24 >>> 45 == other.packed << 24 >>> 45;
  }
}
