package io.tidemark.worker.sources;

/** Measures how many events of a source this worker reads in an epoch. */
final class Intake {
  private static final long LEAST_EVENTS = 4096;

  private long events;
  private long total;
  private long fewEpochs = LEAST_EVENTS;

  synchronized void add(int read) {
    events += read;
    total += read;
  }

  synchronized long total() {
    return total;
  }

  /** Begins an epoch. The measure falls slowly, since some epochs only wait for other sources. */
  synchronized void turn() {
    fewEpochs = Math.max(LEAST_EVENTS, Math.max(2 * events, fewEpochs * 7 / 8));
    events = 0;
  }

  /** Returns more than an epoch takes, so that a limit which goes by it leaves room to grow. */
  synchronized long fewEpochs() {
    return fewEpochs;
  }
}
