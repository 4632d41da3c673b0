package io.tidemark.gateway.auth;

import java.net.InetAddress;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.SequencedMap;
import java.util.function.LongSupplier;

/**
 * Slows guesses at a password. Each wrong one puts off all later verdicts for that user and
 * address, right ones too, so more connections gain nothing. A right one delays nobody.
 * Thread-safe.
 */
public final class WrongPasswords {
  static final Duration DELAY = Duration.ofMillis(100);

  /** Beyond this wait, a password is not even looked at. */
  public static final Duration LONGEST_WAIT = Duration.ofSeconds(10);

  private record Guesser(InetAddress address, int userHash) {}

  private final LongSupplier clock;
  private final SequencedMap<Guesser, Long> dueNanos = new LinkedHashMap<>();

  public WrongPasswords(LongSupplier clock) {
    this.clock = clock;
  }

  /** Returns how long a verdict has to wait. */
  public synchronized Duration waitOf(InetAddress address, String user) {
    long now = clock.getAsLong();
    return Duration.ofNanos(
        Math.max(0, dueNanos.getOrDefault(new Guesser(address, user.hashCode()), now) - now));
  }

  public synchronized void count(InetAddress address, String user) {
    long now = clock.getAsLong();
    dueNanos.putLast(
        new Guesser(address, user.hashCode()), now + waitOf(address, user).plus(DELAY).toNanos());
    while (dueNanos.firstEntry().getValue() - now < 0) {
      dueNanos.pollFirstEntry();
    }
  }
}
