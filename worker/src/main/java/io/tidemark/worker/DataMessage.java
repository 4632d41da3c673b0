package io.tidemark.worker;

import com.fasterxml.jackson.annotation.JsonTypeInfo;
import io.tidemark.dataflow.Dataflow;
import io.tidemark.storage.Delta;
import io.tidemark.types.Stamp;
import java.util.List;

/** What workers send each other within a generation. Anything of another generation is dropped. */
@JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME)
public sealed interface DataMessage {
  Stamp stamp();

  /**
   * Output of one stage for the receiver's shards.
   *
   * @param total 0, or on the sender's last message, which is its barrier, how many it sent. So a
   *     lost message stalls the epoch and never commits it short.
   */
  record Rows(Stamp stamp, int stage, List<Dataflow.Parcel> parcels, int total)
      implements DataMessage {}

  /** Sealed changes, from shards' leader to another copy. */
  record Deltas(Stamp stamp, List<Delta> deltas) implements DataMessage {}
}
