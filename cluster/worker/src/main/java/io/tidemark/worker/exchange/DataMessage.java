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

  /** One hop of one stage's output. */
  record Leg(Stamp stamp, int stage, int hop) {}

  /**
   * Rows for the receiver's shards, or for it to pass on.
   *
   * @param total 0, unless this is also the sender's barrier: then how many messages it sent
   * @param busyStages those that the sender knows to have work somewhere in this epoch
   */
  record Rows(Leg leg, Parcels parcels, int total, BitSet busyStages) implements DataMessage {
    @Override
    public Stamp stamp() {
      return leg.stamp();
    }
  }

  /** Sealed changes, from shards' leader to another replica. */
  record Deltas(Stamp stamp, List<Delta> deltas) implements DataMessage {}
}
