package io.tidemark.gateway.admission;

/**
 * How often one session usually asks, and so which of its statements go first in a spike. It
 * belongs to the session's loop.
 */
public final class Habit {
  /** A session may use so many seconds of its allowance at once. */
  private static final double BURST_SECONDS = 2;

  private static final double GOLDEN_RATIO = 1.618_034;

  private double usualPerSecond;

  /** By a clock that stands still during spikes. */
  private long learnedNanos;

  private int spike;
  private double tokens;
  private long filledNanos;

  /** Loads this into the CPU's cache. The result means nothing. */
  public int touch() {
    return spike;
  }

  /** Counts a statement outside a spike. */
  void learn(long calmNanos) {
    usualPerSecond = usualAt(calmNanos) + Demand.SECOND_NANOS / Demand.HABIT_NANOS;
    learnedNanos = calmNanos;
  }

  boolean hasJoined(int number) {
    return spike == number;
  }

  /** Begins the allowance in the spike with this number, which so many sessions have joined. */
  void join(int number, int sessions, long calmNanos, long nowNanos) {
    spike = number;
    usualPerSecond = usualAt(calmNanos);
    learnedNanos = calmNanos;
    // Otherwise a spike with a connection for each query could not be shed.
    tokens = usualPerSecond == 0 ? 0 : burstAt(Demand.SPIKE_FACTOR * usualPerSecond);
    // Sessions join together, but must not all earn their next statement at the same moment.
    tokens += (sessions * GOLDEN_RATIO) % 1;
    filledNanos = nowNanos;
  }

  /**
   * Counts a statement in a spike, and returns whether the session's allowance covers it.
   *
   * @param scarce whether it does so only while half of what the session began with is left
   */
  boolean covers(double extraPerSecond, boolean scarce, long nowNanos) {
    double perSecond = Demand.SPIKE_FACTOR * usualPerSecond + extraPerSecond;
    double earned = perSecond * (nowNanos - filledNanos) / Demand.SECOND_NANOS;
    tokens = Math.min(tokens + earned, burstAt(perSecond));
    filledNanos = nowNanos;
    boolean covered = tokens >= (scarce ? burstAt(usualPerSecond) : 1);
    tokens -= tokens >= 1 ? 1 : 0;
    return covered;
  }

  private double usualAt(long calmNanos) {
    return usualPerSecond / (1 + (calmNanos - learnedNanos) / Demand.HABIT_NANOS);
  }

  private static double burstAt(double perSecond) {
    return 1 + BURST_SECONDS * perSecond;
  }
}
