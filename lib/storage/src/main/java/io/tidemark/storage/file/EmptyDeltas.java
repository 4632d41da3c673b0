package io.tidemark.storage.file;

import io.tidemark.storage.format.Frame;
import io.tidemark.storage.format.Input;
import io.tidemark.storage.format.Output;
import io.tidemark.storage.shard.Horizon;
import io.tidemark.types.Stamp;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * One frame of the log for the replicas that an epoch has left unchanged. It takes about two bytes
 * for each, and is read back as their separate records, which all have its position.
 */
final class EmptyDeltas {
  /** Follows the kinds of {@link LogRecord}. */
  private static final int KIND = 2;

  private static final byte[] NO_CHANGES = emptyDelta();

  private final LogRecord.Append first;
  private final Output members = new Output();
  private long lastReplica;
  private long lastPrevious;

  EmptyDeltas(LogRecord.Append first) {
    this.first = first;
    add(first);
  }

  static boolean isEmpty(LogRecord.Append record) {
    return Arrays.equals(record.changes(), NO_CHANGES);
  }

  /** Returns whether an empty delta differs from these only by its replica. */
  boolean matches(LogRecord.Append record) {
    return record.stamp().equals(first.stamp())
        && record.predecessor().equals(first.predecessor())
        && record.horizon().epoch() == first.horizon().epoch()
        && Arrays.equals(record.horizon().pins(), first.horizon().pins());
  }

  void add(LogRecord.Append record) {
    members.number(record.replica() - lastReplica).number(record.previous() - lastPrevious);
    lastReplica = record.replica();
    lastPrevious = record.previous();
  }

  void writeTo(Output out) {
    int start = Frame.LOG_RECORD.begin(out);
    out.number(0).number(KIND).stamp(first.predecessor()).stamp(first.stamp());
    LogRecord.writeHorizon(first.horizon(), out);
    out.append(members);
    Frame.end(out, start);
  }

  /** Returns the records in any frame of the log. */
  static List<LogRecord> recordsIn(byte[] frame) {
    Input in = Frame.LOG_RECORD.open(frame);
    long replica = in.number();
    long kind = in.number();
    if (kind != KIND) {
      return List.of(LogRecord.read(replica, kind, in));
    }
    Stamp predecessor = in.stamp();
    Stamp stamp = in.stamp();
    Horizon horizon = LogRecord.readHorizon(in);
    List<LogRecord> records = new ArrayList<>();
    for (long previous = 0; in.hasMore(); ) {
      replica += in.number();
      previous += in.number();
      records.add(new LogRecord.Append(replica, previous, predecessor, stamp, horizon, NO_CHANGES));
    }
    return records;
  }

  private static byte[] emptyDelta() {
    Output out = new Output();
    Frame.end(out, Frame.DELTA.begin(out));
    return out.take();
  }
}
