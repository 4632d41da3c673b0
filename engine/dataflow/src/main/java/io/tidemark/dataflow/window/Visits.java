package io.tidemark.dataflow.window;

import com.google.common.math.LongMath;
import io.tidemark.dataflow.exchange.Records;
import io.tidemark.storage.KeyRange;
import io.tidemark.storage.ShardWriter;
import io.tidemark.storage.TableId;
import io.tidemark.types.BytesVector;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;

/**
 * The partitions that wait for a watermark, in an ordered table. Those that one turn wants at about
 * the same time share a list, whose key is the latest of their times and a serial number. No visit
 * is cancelled, since a needless one does no harm.
 *
 * <p>The empty key has the last key that was taken, so that no scan goes over deleted ones, and the
 * last serial number. An object lasts for one turn.
 */
final class Visits {
  private static final byte[] HEADER = {};

  /** A visit may come this much later than it was wanted. */
  private static final long LIST_MICROS = 2_000_000;

  private static final int LIST_BYTES = 1 << 10;
  private static final int PAGE_LISTS = 16;

  private final TableId table;
  private final ShardWriter state;
  private final Records changes = new Records();
  private final List<Request> requests = new ArrayList<>();
  private byte[] lastTaken = keyOf(Long.MIN_VALUE, 0);
  private long lastSerial;

  private record Request(byte[] partition, long micros) {}

  Visits(TableId table, ShardWriter state) {
    this.table = table;
    this.state = state;
    changes.keys.add(HEADER);
    state.get(table, changes.keys, changes.values);
    if (!changes.values.isNull(0)) {
      NodeReader header = new NodeReader(changes.values, 0);
      lastTaken = header.bytes();
      lastSerial = header.number();
    }
    changes.clear();
  }

  /** Asks for a visit, and returns its time, which is later if the table has got beyond that. */
  long add(byte[] partition, long micros) {
    long due = Math.max(micros, (ByteBuffer.wrap(lastTaken).getLong() ^ Long.MIN_VALUE) + 1);
    requests.add(new Request(partition, due));
    return due;
  }

  /** Removes and returns some of the partitions that are due at a watermark. */
  BytesVector take(long watermark) {
    flush();
    BytesVector partitions = new BytesVector();
    byte[] end = keyOf(watermark, Long.MAX_VALUE);
    if (Arrays.compareUnsigned(lastTaken, end) >= 0) {
      return partitions;
    }
    Records page = new Records();
    state.scanPage(
        table, new KeyRange(lastTaken, end), lastTaken, PAGE_LISTS, page.keys, page.values);
    for (int row = 0; row < page.size(); row++) {
      lastTaken = page.keys.bytes(row);
      for (NodeReader list = new NodeReader(page.values, row); list.hasMore(); ) {
        partitions.add(list.bytes());
      }
      changes.keys.add(lastTaken);
      changes.values.addNull();
    }
    return partitions;
  }

  void flush() {
    NodeWriter out = new NodeWriter(changes.values);
    requests.sort(Comparator.comparingLong(Request::micros));
    for (int next = 0; next < requests.size(); ) {
      next = writeList(next, out);
    }
    requests.clear();
    if (changes.size() > 0) {
      changes.keys.add(HEADER);
      out.bytes(lastTaken);
      out.number(lastSerial);
      out.end();
      state.put(table, changes.keys, changes.values);
      changes.clear();
    }
  }

  /** Writes the list that starts with one request, and returns the request after it. */
  private int writeList(int first, NodeWriter out) {
    long latest = LongMath.saturatedAdd(requests.get(first).micros, LIST_MICROS);
    int next = first;
    for (int bytes = 0;
        next < requests.size() && bytes < LIST_BYTES && requests.get(next).micros <= latest;
        next++) {
      byte[] partition = requests.get(next).partition;
      out.bytes(partition);
      bytes += 1 + partition.length;
    }
    out.end();
    changes.keys.add(keyOf(requests.get(next - 1).micros, ++lastSerial));
    return next;
  }

  private static byte[] keyOf(long micros, long serial) {
    return ByteBuffer.allocate(2 * Long.BYTES)
        .putLong(micros ^ Long.MIN_VALUE)
        .putLong(serial)
        .array();
  }
}
