package io.tidemark.coordinator.reads;

import io.tidemark.coordinator.placement.WorkerHeartbeats;
import io.tidemark.protocol.Outcome;
import io.tidemark.types.SqlState;
import org.jspecify.annotations.Nullable;

/**
 * The room that a new pin needs. A pin that has been granted is never broken, so this applies up
 * front.
 */
public final class PinLimits {

  /** New pins are refused well before sources slow down, so that those granted can be kept. */
  private static final double MIN_FREE_DISK_SHARE = 0.25;

  private PinLimits() {}

  /** Returns why the pin cannot be granted, or null if it can. */
  public static @Nullable Outcome refusal(WorkerHeartbeats workers) {
    return workers.leastFreeDiskShare() < MIN_FREE_DISK_SHARE
        ? new Outcome.Failed(
            SqlState.INSUFFICIENT_RESOURCES, "a worker's disk is too full for another pin")
        : null;
  }
}
