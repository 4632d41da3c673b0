package io.tidemark.dataflow.upsert;

import java.nio.ByteBuffer;
import java.util.BitSet;
import java.util.SortedMap;
import java.util.TreeMap;

/** What an upsert source has to remember about a row for the updates that leave values out. */
final class UnknownColumns {
  /** Takes the place of a lender that all columns share, and says that each has its own. */
  private static final long BY_COLUMN = -2;

  /** The columns whose values are not known. */
  final BitSet outdated;

  /**
   * The columns that the last record left out, each with the claim of the record that lent its
   * value. A record in between may lie unread elsewhere. The claims' positions are not stored.
   */
  final SortedMap<Integer, KeyClaim> borrowed = new TreeMap<>();

  UnknownColumns() {
    outdated = new BitSet();
  }

  UnknownColumns(byte[] stored) {
    ByteBuffer in = ByteBuffer.wrap(stored);
    KeyClaim shared = new KeyClaim(in.getLong(), in.getLong(), null);
    byte[] first = new byte[in.getInt()];
    in.get(first);
    outdated = BitSet.valueOf(first);
    if (shared.partition() != BY_COLUMN) {
      BitSet.valueOf(in).stream().forEach(column -> borrowed.put(column, shared));
      return;
    }
    while (in.hasRemaining()) {
      borrowed.put(in.getInt(), new KeyClaim(in.getInt(), in.getLong(), null));
    }
  }

  boolean isEmpty() {
    return outdated.isEmpty() && borrowed.isEmpty();
  }

  byte[] toBytes() {
    byte[] first = outdated.toByteArray();
    int lendersBytes = borrowed.size() * (2 * Integer.BYTES + Long.BYTES);
    ByteBuffer out =
        ByteBuffer.allocate(2 * Long.BYTES + Integer.BYTES + first.length + lendersBytes)
            .putLong(BY_COLUMN)
            .putLong(0)
            .putInt(first.length)
            .put(first);
    borrowed.forEach((column, lender) ->
        out.putInt(column).putInt((int) lender.partition()).putLong(lender.millis()));
    return out.array();
  }
}
