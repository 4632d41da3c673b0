package io.tidemark.worker.exchange;

import com.fasterxml.jackson.annotation.JsonTypeInfo;
import io.tidemark.storage.Delta;
import io.tidemark.types.Stamp;
import java.util.List;

/** What workers send each other within a generation. Anything of another generation is dropped. */
@JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME)
public sealed interface DataMessage {
  Stamp stamp();

  /** One hop of one stage's output. */
  record Leg(Stamp stamp, int stage, int hop) {}

  /** A message of the exchange. */
  sealed interface Exchanged extends DataMessage {
    Leg leg();

    @Override
    default Stamp stamp() {
      return leg().stamp();
    }
  }

  /**
   * Rows for the receiver's shards, or for it to pass on.
   *
   * @param total 0, unless this is also the sender's barrier: then how many messages it sent
   */
  record Rows(Leg leg, Parcels parcels, int total) implements Exchanged {}

  /** A sender's barrier, to its barrier collector: how many messages it sent to each receiver. */
  record Sent(Leg leg, int[] messages) implements Exchanged {}

  /**
   * All senders' barriers, from their barrier collector: how many messages each sent to the
   * receiver.
   */
  record Due(Leg leg, int[] messages) implements Exchanged {}

  /** Sealed changes, from shards' leader to another replica. */
  record Deltas(Stamp stamp, List<Delta> deltas) implements DataMessage {}
}
