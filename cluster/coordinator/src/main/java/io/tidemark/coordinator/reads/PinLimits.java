package io.tidemark.coordinator.reads;

import io.tidemark.coordinator.placement.WorkerHeartbeats;
import io.tidemark.coordinator.state.ReadableEpochs;
import io.tidemark.protocol.Command;
import io.tidemark.protocol.Outcome;
import io.tidemark.types.SqlState;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The limits on new pins. A pin that has been granted is never broken, so they apply up front. */
public final class PinLimits {
  /** Every worker keeps versions for each pinned epoch, and looks at each one as it collects. */
  private static final int MAX_PINNED_EPOCHS = 128;

  /** New pins are refused well before sources slow down, so that those granted can be kept. */
  private static final double MIN_FREE_DISK_SHARE = 0.25;

  private PinLimits() {}

  /** Returns why the pin cannot be granted, or null if it can. */
  public static @Nullable Outcome refusal(
      Command.Pin pin, ReadableEpochs history, WorkerHeartbeats workers) {
    List<Long> pinned = history.pinnedEpochs();
    if (pinned.size() >= MAX_PINNED_EPOCHS && !pinned.contains(pin.epoch())) {
      return new Outcome.Failed(
          SqlState.INSUFFICIENT_RESOURCES,
          "%d epochs are pinned, which is the limit; tidemark.pins lists them"
              .formatted(pinned.size()));
    }
    return workers.worstStrain().freeDiskShare() < MIN_FREE_DISK_SHARE
        ? new Outcome.Failed(
            SqlState.INSUFFICIENT_RESOURCES, "a worker's disk is too full for another pin")
        : null;
  }
}
