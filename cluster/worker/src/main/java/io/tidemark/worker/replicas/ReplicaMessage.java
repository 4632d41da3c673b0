package io.tidemark.worker.replicas;

import com.fasterxml.jackson.annotation.JsonTypeInfo;
import io.tidemark.types.Stamp;
import org.jspecify.annotations.Nullable;

/** The transfer of what a replica lacks. The receiver pulls one chunk at a time. */
@JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME)
public sealed interface ReplicaMessage {
  /**
   * Asks for the first chunk of all that follows {@code head}, through at least {@code committed}.
   */
  record Begin(long transfer, int shard, Stamp head, Stamp committed) implements ReplicaMessage {}

  /** Asks for the next chunk. */
  record More(long transfer) implements ReplicaMessage {}

  /** Says that the receiver is still at it, however long its disk or the link takes. */
  record StillWanted(long transfer) implements ReplicaMessage {}

  /** A chunk, or null after the last. */
  record Chunk(long transfer, byte @Nullable [] bytes) implements ReplicaMessage {}

  /** The sender cannot go on, so the receiver should try another. */
  record Refused(long transfer) implements ReplicaMessage {}
}
