package io.tidemark.coordinator.builds;

import static java.util.Objects.requireNonNull;

import io.tidemark.coordinator.sources.Offsets;
import io.tidemark.coordinator.sources.TruncationChecks.Move;
import io.tidemark.protocol.CommittedEpoch;
import io.tidemark.runtime.Clock;
import io.tidemark.types.RelationId;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Finds the epoch at which a replacement can move from some sources to others of the same logs. Two
 * readers of a busy log are never level in all partitions at once. So when the new ones are close,
 * the old ones rest until the switch, and no count falls there. If their rejections can only be
 * compared by checksum, all are brought to the very same offsets instead.
 */
final class Handover {
  private static final long CLOSE_NANOS = Duration.ofSeconds(2).toNanos();
  private static final long LONGEST_REST_NANOS = Duration.ofSeconds(5).toNanos();

  private final Clock clock;
  private final Set<Move> moves;

  /** The epoch whose offsets the new sources have to pass, to show how close they are. */
  private @Nullable CommittedEpoch goal;

  private long sinceNanos;
  private boolean resting;
  private long firstRestingEpoch;

  /** While the sources are being levelled, the latest epoch, whose offsets none may pass. */
  private @Nullable CommittedEpoch levelling;

  private boolean hasLevelled;

  /** By new source, the watermark that it must reach before the old ones rest again. */
  private final Map<RelationId, Long> watermarks = new TreeMap<>();

  Handover(Clock clock, Set<Move> moves) {
    this.clock = clock;
    this.moves = moves;
  }

  /** Returns one whose old sources rest from the next epoch on. */
  static Handover resting(Clock clock, Set<Move> moves) {
    Handover handover = new Handover(clock, moves);
    handover.resting = true;
    return handover;
  }

  /** Returns whether a source must not be read in an epoch that is being planned. */
  boolean holds(RelationId source, long epoch) {
    if (resting
        && levelling == null
        && moves.stream().anyMatch(move -> move.from().equals(source))) {
      firstRestingEpoch = Math.min(firstRestingEpoch, epoch);
      return true;
    }
    return false;
  }

  /** Returns the offsets that a source must not pass in an epoch that is being planned, if any. */
  Optional<long[]> ends(RelationId source, long epoch) {
    CommittedEpoch latest = levelling;
    if (latest == null) {
      return Optional.empty();
    }
    firstRestingEpoch = Math.min(firstRestingEpoch, epoch);
    return moves.stream()
        .filter(move -> move.from().equals(source) || move.to().equals(source))
        .flatMap(move -> Stream.of(move.from(), move.to()))
        .map(each -> requireNonNull(latest.sources().get(each)).offsets())
        .reduce((some, others) -> Offsets.later(Offsets.extend(some, others), others));
  }

  /**
   * Puts off a switch that is due until the sources are exactly level. Returns false if they are,
   * or if that has been tried.
   */
  boolean level(CommittedEpoch epoch) {
    if (hasLevelled || isLevel(epoch)) {
      return false;
    }
    hasLevelled = true;
    levelling = epoch;
    firstRestingEpoch = Long.MAX_VALUE;
    sinceNanos = clock.nanos();
    return true;
  }

  /** Ends a rest that has led to nothing, since it makes the old sources' views stale. */
  void tick(CommittedEpoch epoch) {
    levelling = levelling == null ? null : epoch;
    if (resting && clock.nanos() - sinceNanos > LONGEST_REST_NANOS) {
      endRest();
    }
  }

  private void endRest() {
    resting = false;
    levelling = null;
    goal = null;
  }

  /**
   * Puts off a switch that is due until some new sources have the old ones' watermarks. That can
   * take as long as a partition needs to count as quiet, so the old ones do not rest meanwhile.
   */
  void awaitWatermarks(List<Move> unclosed, CommittedEpoch epoch) {
    unclosed.forEach(
        move -> watermarks.merge(move.to(), epoch.watermarkOf(move.from()).dueMicros(), Math::max));
    if (lacksWatermarks(epoch)) {
      endRest();
      hasLevelled = false;
    }
  }

  private boolean lacksWatermarks(CommittedEpoch epoch) {
    return watermarks.entrySet().stream()
        .anyMatch(wanted -> epoch.watermarkOf(wanted.getKey()).dueMicros() < wanted.getValue());
  }

  /** Returns whether the new sources have all that the old ones have, from this epoch on. */
  boolean isDue(CommittedEpoch epoch) {
    if (moves.isEmpty()) {
      return true;
    }
    if (lacksWatermarks(epoch)) {
      return false;
    }
    if (levelling != null) {
      return epoch.epoch() >= firstRestingEpoch && isLevel(epoch);
    }
    if (resting) {
      return epoch.epoch() >= firstRestingEpoch && hasPassed(epoch, epoch);
    }
    if (goal == null || hasPassed(epoch, goal)) {
      resting = goal != null && clock.nanos() - sinceNanos < CLOSE_NANOS;
      firstRestingEpoch = Long.MAX_VALUE;
      goal = epoch;
      sinceNanos = clock.nanos();
    }
    return false;
  }

  private boolean isLevel(CommittedEpoch epoch) {
    return hasPassed(epoch, epoch)
        && moves.stream()
            .noneMatch(move -> isBehind(new Move(move.to(), move.from()), epoch, epoch));
  }

  private boolean hasPassed(CommittedEpoch epoch, CommittedEpoch other) {
    return moves.stream().noneMatch(move -> isBehind(move, epoch, other));
  }

  /** Returns whether a new source lacks events in one epoch that the old one has in another. */
  static boolean isBehind(Move move, CommittedEpoch epoch, CommittedEpoch other) {
    long[] had = requireNonNull(other.sources().get(move.from())).offsets();
    long[] has = requireNonNull(epoch.sources().get(move.to())).offsets();
    return !Offsets.behind(Offsets.extend(has, new long[had.length]), had).isEmpty();
  }
}
