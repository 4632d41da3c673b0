package io.tidemark.consensus.raft;

import java.time.Duration;
import java.time.Instant;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.function.BooleanSupplier;

/**
 * MicroRaft's clock. Its timeouts are whole seconds, so this clock runs fast. It stands still while
 * the loop is stalled, so that a voter does not blame the others for its own pause, and while the
 * voters that it waits for are {@linkplain BusyVoters busy}. It slows down by the {@link Backoff},
 * which lengthens the timeouts but not the heartbeats' period.
 */
final class FastTime extends java.time.Clock {
  /** One of MicroRaft's seconds is 50 ms. */
  static final int SPEED = 20;

  private static final long MAX_STEP_NANOS = Duration.ofMillis(150).toNanos();

  /** How much sooner a voter gives up on a leader whose port takes no connections. */
  private static final int HURRY = 3;

  private final io.tidemark.runtime.Clock clock;
  private final Backoff backoff;
  private final BooleanSupplier leaderSeemsDead;
  private final BooleanSupplier othersAreBusy;
  private long lastNanos;

  /** MicroRaft starts as if it had last heard from a leader at time zero. */
  private Instant now = Instant.EPOCH.plus(Duration.ofDays(1));

  FastTime(
      io.tidemark.runtime.Clock clock,
      Backoff backoff,
      BooleanSupplier leaderSeemsDead,
      BooleanSupplier othersAreBusy) {
    this.othersAreBusy = othersAreBusy;
    this.leaderSeemsDead = leaderSeemsDead;
    this.clock = clock;
    this.backoff = backoff;
    lastNanos = clock.nanos();
  }

  @Override
  public Instant instant() {
    long nanos = clock.nanos();
    int speed =
        leaderSeemsDead.getAsBoolean() ? HURRY * SPEED : othersAreBusy.getAsBoolean() ? 0 : SPEED;
    now = now.plusNanos(Math.min(nanos - lastNanos, MAX_STEP_NANOS) * speed / backoff.stretch());
    lastNanos = nanos;
    return now;
  }

  @Override
  public ZoneId getZone() {
    return ZoneOffset.UTC;
  }

  @Override
  public java.time.Clock withZone(ZoneId zone) {
    return this;
  }
}
