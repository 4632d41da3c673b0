package io.tidemark.gateway.auth;

import io.tidemark.types.SqlException;
import io.tidemark.types.SqlState;
import java.net.InetAddress;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.SequencedMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/**
 * Slows guesses at a password. Each wrong one puts off all later verdicts for that user and
 * address, right ones too, so more connections gain nothing. A right one delays nobody.
 * Thread-safe.
 */
public final class WrongPasswords {
  static final Duration DELAY = Duration.ofMillis(100);

  /** Beyond this wait, a password is not even looked at. */
  private static final Duration LONGEST_WAIT = Duration.ofSeconds(10);

  /** The outcome of a check, and how long the client must wait before it is told. */
  public record Verdict(Duration delay, CompletableFuture<String> outcome) {}

  private record Guesser(InetAddress address, int userHash) {}

  private final LongSupplier clock;
  private final SequencedMap<Guesser, Long> dueNanos = new LinkedHashMap<>();

  public WrongPasswords(LongSupplier clock) {
    this.clock = clock;
  }

  /**
   * Checks a password and takes its place in line in one step, so that guesses on several threads
   * never share a place.
   *
   * @param check returns the answer to a right password, and throws for a wrong one
   */
  public synchronized Verdict judge(InetAddress address, String user, Supplier<String> check) {
    Guesser guesser = new Guesser(address, user.hashCode());
    long now = clock.getAsLong();
    Duration delay = Duration.ofNanos(Math.max(0, dueNanos.getOrDefault(guesser, now) - now));
    if (delay.compareTo(LONGEST_WAIT) > 0) {
      throw new SqlException(
          SqlState.INSUFFICIENT_RESOURCES,
          "too many wrong passwords for this user from this address; try again later");
    }
    try {
      return new Verdict(delay, CompletableFuture.completedFuture(check.get()));
    } catch (SqlException refusal) {
      dueNanos.putLast(guesser, now + delay.plus(DELAY).toNanos());
      while (dueNanos.firstEntry().getValue() - now < 0) {
        dueNanos.pollFirstEntry();
      }
      return new Verdict(delay, CompletableFuture.failedFuture(refusal));
    }
  }
}
