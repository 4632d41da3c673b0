package io.tidemark.worker.epochs;

import io.tidemark.protocol.EpochTimes;
import io.tidemark.runtime.Clock;
import java.util.Arrays;

/** Times the steps of one epoch on one worker. It belongs to the control loop, except as noted. */
final class EpochStopwatch {
  private final Clock clock;
  private final long[] readingByLane;
  private final long[] stagesByLane;
  private long barrierNanos;
  private long readNanos;
  private long exchangedNanos;
  private long firstStageNanos;
  private long beganNanos;
  private long stagesNanos;

  EpochStopwatch(Clock clock, int lanes) {
    this.clock = clock;
    readingByLane = new long[lanes];
    stagesByLane = new long[lanes];
  }

  void closed() {
    barrierNanos = clock.nanos();
  }

  long nanosSinceClosed() {
    return clock.nanos() - barrierNanos;
  }

  void began(int stage) {
    beganNanos = clock.nanos();
    if (stage == 1) {
      exchangedNanos = beganNanos;
    }
  }

  void ended(int stage) {
    long now = clock.nanos();
    if (stage == 0) {
      readNanos = now;
      return;
    }
    stagesNanos += now - beganNanos;
    if (stage == 1) {
      firstStageNanos = now;
    }
  }

  /** A lane calls this for itself, before it hands its output to the control loop. */
  void laneHasRead(int lane, long sinceNanos) {
    readingByLane[lane] += clock.nanos() - sinceNanos;
  }

  /** Tells a lane for how long it has read so far. */
  long readingNanos(int lane) {
    return readingByLane[lane];
  }

  /** See {@link #laneHasRead}. */
  void laneHasRun(int lane, long sinceNanos) {
    stagesByLane[lane] += clock.nanos() - sinceNanos;
  }

  EpochTimes sealed() {
    return new EpochTimes(
        barrierNanos,
        readNanos,
        exchangedNanos,
        firstStageNanos,
        clock.nanos(),
        stagesNanos,
        Arrays.stream(readingByLane).max().orElseThrow(),
        Arrays.stream(stagesByLane).max().orElseThrow());
  }
}
