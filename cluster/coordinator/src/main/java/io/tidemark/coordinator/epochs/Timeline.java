package io.tidemark.coordinator.epochs;

import io.tidemark.protocol.EpochStep;
import io.tidemark.protocol.EpochTimes;
import io.tidemark.protocol.StoringTimes;
import io.tidemark.types.NodeId;

/**
 * One member's way through one epoch.
 *
 * @param originNanos what its clock read when the leader sent the closing barrier
 */
public record Timeline(NodeId node, long originNanos, EpochTimes times, StoringTimes storing) {
  /** Returns how long after the closing barrier it ended one of the workers' steps. */
  public long at(EpochStep step) {
    long nanos =
        switch (step) {
          case BARRIER -> times.barrierNanos();
          case READ -> times.readNanos();
          case EXCHANGE -> times.exchangedNanos();
          case FIRST_STAGE -> times.firstStageNanos();
          case SEAL -> times.sealedNanos();
          case APPLY -> storing.appliedNanos();
          case SYNC -> storing.syncedNanos();
          case PROPOSE, COMMIT -> throw new IllegalArgumentException(step + " is the leader's");
        };
    return nanos - originNanos;
  }

  /** Returns the part of its time in which it did not wait for other workers. */
  public long ownNanos() {
    return at(EpochStep.READ) + times.stagesNanos() + at(EpochStep.SYNC) - at(EpochStep.APPLY);
  }
}
