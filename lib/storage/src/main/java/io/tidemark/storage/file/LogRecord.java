package io.tidemark.storage.file;

import io.tidemark.storage.format.Frame;
import io.tidemark.storage.format.Input;
import io.tidemark.storage.format.Output;
import io.tidemark.storage.shard.Horizon;
import io.tidemark.types.Stamp;
import java.util.Arrays;

/** Something that happened to one replica. The replicas on a node share one log. */
public sealed interface LogRecord {
  /** Returns the id of the replica, which is new each time that a shard is created or replaced. */
  long replica();

  /**
   * A delta that became the head.
   *
   * @param previous the position of the predecessor's record
   * @param horizon how far the replica had been collected, so that a replay keeps no more than it
   *     did
   */
  record Append(
      long replica, long previous, Stamp predecessor, Stamp stamp, Horizon horizon, byte[] changes)
      implements LogRecord {
    /** Returns this record as it is when it follows one at another position. */
    public Append after(long position) {
      return new Append(replica, position, predecessor, stamp, horizon, changes);
    }
  }

  /** The deltas after the epoch were discarded. */
  record RollBack(long replica, long epoch) implements LogRecord {}

  /** Writes the record as a frame. */
  default void writeTo(Output out) {
    int start = Frame.LOG_RECORD.begin(out);
    out.number(replica());
    switch (this) {
      case RollBack rollBack -> out.number(0).number(rollBack.epoch());
      case Append append -> {
        out.number(1).number(append.previous()).stamp(append.predecessor()).stamp(append.stamp());
        writeHorizon(append.horizon(), out);
        out.bytes(append.changes());
      }
    }
    Frame.end(out, start);
  }

  static LogRecord read(byte[] frame) {
    Input in = Frame.LOG_RECORD.open(frame);
    return read(in.number(), in.number(), in);
  }

  /** Reads the rest of a frame. */
  static LogRecord read(long replica, long kind, Input in) {
    return kind == 0
        ? new RollBack(replica, in.number())
        : new Append(replica, in.number(), in.stamp(), in.stamp(), readHorizon(in), in.bytes());
  }

  static void writeHorizon(Horizon horizon, Output out) {
    out.number(horizon.epoch()).number(horizon.pins().length);
    for (long pin : horizon.pins()) {
      out.number(pin);
    }
  }

  static Horizon readHorizon(Input in) {
    long epoch = in.number();
    long[] pins = new long[in.smallNumber()];
    Arrays.setAll(pins, _ -> in.number());
    return new Horizon(epoch, pins);
  }
}
