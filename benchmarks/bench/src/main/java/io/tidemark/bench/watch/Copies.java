package io.tidemark.bench.watch;

import com.google.common.collect.Comparators;
import java.time.Duration;
import java.time.Instant;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/**
 * Judges whether a cluster kept all its copies in sync whenever nothing failed. One that leaves a
 * node out does less work, so its figures are not those of the job.
 */
public final class Copies {
  /** How long after a fault's end the copies may take to be in sync again. */
  static final Duration REBUILD = Duration.ofMinutes(3);

  /**
   * One answer of the cluster.
   *
   * @param troubledUntil the last moment of an injected fault or an operator's command, as known
   *     after the answer
   */
  record Look(Instant asked, long inSync, long wanted, Instant troubledUntil) {}

  private Instant lastWhole;
  private Instant lastAsked;
  private Duration longestGap = Duration.ZERO;
  private Duration longestRebuild = Duration.ZERO;
  private @Nullable Look firstMiss;
  private int looks;
  private int excused;
  private int misses;

  /** Takes the moment from which all copies must be there. */
  Copies(Instant start) {
    lastWhole = start;
    lastAsked = start;
  }

  synchronized void add(Look look) {
    looks++;
    if (look.troubledUntil().isBefore(lastAsked)) {
      longestGap = Comparators.max(longestGap, Duration.between(lastAsked, look.asked()));
    }
    lastAsked = look.asked();
    if (look.inSync() >= look.wanted()) {
      lastWhole = look.asked();
    } else if (look.troubledUntil().isAfter(lastWhole)
        && look.asked().isBefore(look.troubledUntil().plus(REBUILD))) {
      excused++;
      longestRebuild =
          Comparators.max(longestRebuild, Duration.between(look.troubledUntil(), look.asked()));
    } else if (misses++ == 0) {
      firstMiss = look;
    }
  }

  /** A cluster that never answered has not shown it. */
  public synchronized boolean wereKept() {
    return looks > 0 && misses == 0;
  }

  public synchronized String describe() {
    if (firstMiss != null) {
      return String.format(
          Locale.ROOT,
          "TOO FEW in %d of %d looks with no injected fault; at %s only %d of %d were in sync",
          misses,
          looks,
          firstMiss.asked(),
          firstMiss.inSync(),
          firstMiss.wanted());
    }
    if (looks == 0) {
      return "NOT KNOWN, since tidemark.nodes could not be read";
    }
    return String.format(
        Locale.ROOT,
        "all in sync in %d looks, at most %.1f s apart%s",
        looks - excused,
        longestGap.toMillis() / 1e3,
        excused == 0
            ? ""
            : "; some missing during faults, and for up to %d s after"
                .formatted(longestRebuild.toSeconds()));
  }
}
