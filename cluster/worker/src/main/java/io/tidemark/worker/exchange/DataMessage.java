package io.tidemark.worker.exchange;

import com.fasterxml.jackson.annotation.JsonTypeInfo;
import io.tidemark.storage.Delta;
import io.tidemark.types.Stamp;
import java.util.BitSet;
import java.util.List;

/** What workers send each other within a generation. Anything of another generation is dropped. */
@JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME)
public sealed interface DataMessage {
  Stamp stamp();

  /** What an epoch needs delivered. The other messages are the {@link Retransmitter}'s. */
  @JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME)
  sealed interface Payload {
    /** About what a message or one of its parts takes beside its bytes. */
    int OVERHEAD_BYTES = 64;

    Stamp stamp();

    long heapBytes();
  }

  /** A payload with its place among those of its epoch, sender and receiver. */
  record Numbered(int number, Payload payload) implements DataMessage {
    @Override
    public Stamp stamp() {
      return payload.stamp();
    }
  }

  /** Says how many payloads of an epoch the receiver has been sent. */
  record Sent(Stamp stamp, int count) implements DataMessage {}

  /** Asks for those that have not arrived. */
  record Missing(Stamp stamp, BitSet numbers) implements DataMessage {}

  /** Times a link. It belongs to no generation, and its answer repeats the asker's clock. */
  record Ping(long dueNanos, boolean isAnswer) implements DataMessage {
    @Override
    public Stamp stamp() {
      return Stamp.ORIGIN;
    }
  }

  /** One hop of one stage's output. */
  record Leg(Stamp stamp, int stage, int hop) {}

  /**
   * Rows for the receiver's shards, or for it to pass on.
   *
   * @param total 0, unless this is also the sender's barrier: then how many messages it sent
   * @param busyStages those that the sender knows to have work somewhere in this epoch
   * @param overflows whether the sender knows that the stage has a {@link Round#OVERFLOW}
   */
  record Rows(Leg leg, Parcels parcels, int total, BitSet busyStages, boolean overflows)
      implements Payload {
    @Override
    public long heapBytes() {
      long bytes = OVERHEAD_BYTES;
      for (byte[] rows : parcels.rows()) {
        bytes += OVERHEAD_BYTES + rows.length;
      }
      return bytes;
    }

    @Override
    public Stamp stamp() {
      return leg.stamp();
    }
  }

  /** Sealed changes, from shards' leader to another replica. */
  record Deltas(Stamp stamp, List<Delta> deltas) implements Payload {
    @Override
    public long heapBytes() {
      long bytes = OVERHEAD_BYTES;
      for (Delta delta : deltas) {
        bytes += OVERHEAD_BYTES + delta.changes().length;
      }
      return bytes;
    }
  }
}
