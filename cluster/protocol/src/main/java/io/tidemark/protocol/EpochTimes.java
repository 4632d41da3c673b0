package io.tidemark.protocol;

/**
 * How a worker spent an epoch until it had sealed it. The first five are moments on its own clock,
 * and the others are lengths of time.
 *
 * @param barrierNanos the barrier that closes the epoch arrived
 * @param readNanos its last lane ended stage 0
 * @param exchangedNanos stage 1 began
 * @param firstStageNanos stage 1 ended
 * @param stagesNanos while a stage after stage 0 ran here, and so without the waits for others
 * @param laneReadingNanos what the busiest lane spent on reading and on stage 0
 * @param laneStagesNanos what the busiest lane spent on the other stages and on sealing
 */
public record EpochTimes(
    long barrierNanos,
    long readNanos,
    long exchangedNanos,
    long firstStageNanos,
    long sealedNanos,
    long stagesNanos,
    long laneReadingNanos,
    long laneStagesNanos) {
  public static final EpochTimes NONE = new EpochTimes(0, 0, 0, 0, 0, 0, 0, 0);
}
