package io.tidemark.dataflow.lane;

import java.nio.ByteBuffer;
import java.util.BitSet;

/** What an upsert source has to remember about a row for the updates that leave values out. */
final class Doubts {
  /** The columns whose values are not known. */
  final BitSet outdated;

  /** The columns whose values come from another partition, in which later records may be unread. */
  final BitSet borrowed;

  /** That partition, and the key's greatest time there so far. */
  long lender;

  long lenderMillis;

  Doubts() {
    outdated = new BitSet();
    borrowed = new BitSet();
  }

  Doubts(byte[] stored) {
    ByteBuffer in = ByteBuffer.wrap(stored);
    lender = in.getLong();
    lenderMillis = in.getLong();
    byte[] first = new byte[in.getInt()];
    in.get(first);
    outdated = BitSet.valueOf(first);
    borrowed = BitSet.valueOf(in);
  }

  boolean isEmpty() {
    return outdated.isEmpty() && borrowed.isEmpty();
  }

  byte[] toBytes() {
    byte[] first = outdated.toByteArray();
    byte[] second = borrowed.toByteArray();
    return ByteBuffer.allocate(2 * Long.BYTES + Integer.BYTES + first.length + second.length)
        .putLong(lender)
        .putLong(lenderMillis)
        .putInt(first.length)
        .put(first)
        .put(second)
        .array();
  }
}
