package io.tidemark.coordinator.sources;

import io.tidemark.plan.source.SourceFailure;
import io.tidemark.runtime.Clock;
import io.tidemark.types.RelationId;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Supplier;

/**
 * Finds out for each move whether the log still has what the old source read. A truncated log keeps
 * its topic id and grows back with other events, so a new source may have the same offsets without
 * a hole, and yet lack what a view has counted.
 */
public final class TruncationChecks {
  public sealed interface Verdict {}

  public enum Answer implements Verdict {
    PENDING,
    PASSED,
    TRUNCATED
  }

  /** The log cannot be read at the old source's offsets, so nothing is known. */
  public record Unreadable(String cause) implements Verdict {}

  /** Two sources of one log, of which the second takes over events from the first. */
  public record Move(RelationId from, RelationId to) {}

  private record Check(RelationId build, Move move, boolean early) {}

  private record Trial(TrialRead read, long beganNanos) {}

  private final Clock clock;
  private final Map<Check, Trial> trials = new LinkedHashMap<>();
  private final Map<Check, Verdict> verdicts = new HashMap<>();

  TruncationChecks(Clock clock) {
    this.clock = clock;
  }

  /**
   * Takes a move's check a step further.
   *
   * @param early whether neither source would notice a truncation yet. The check is made again once
   *     that has changed.
   * @param begin opens a read at the old source's offsets and marks
   */
  public Verdict check(RelationId build, Move move, boolean early, Supplier<TrialRead> begin) {
    Check check = new Check(build, move, early);
    if (!verdicts.containsKey(check)) {
      Verdict verdict;
      try {
        verdict =
            verdictOf(trials.computeIfAbsent(check, _ -> new Trial(begin.get(), clock.nanos())));
      } catch (RuntimeException | StackOverflowError e) {
        verdict = new Unreadable("internal error (" + e + ")");
      }
      if (verdict != Answer.PENDING) {
        verdicts.put(check, verdict);
        Optional.ofNullable(trials.remove(check)).ifPresent(trial -> trial.read.close());
      }
    }
    return verdicts.getOrDefault(check, Answer.PENDING);
  }

  private Verdict verdictOf(Trial trial) {
    boolean answered = trial.read.hasAnswers();
    SourceFailure failure = trial.read.failure();
    if (failure != null) {
      return failure.kind() == SourceFailure.Kind.TRUNCATED
          ? Answer.TRUNCATED
          : new Unreadable(failure.message());
    }
    String obstacle = trial.read.obstacle();
    if (obstacle != null && clock.nanos() - trial.beganNanos > SourceWatch.OUTAGE.toNanos()) {
      return new Unreadable(obstacle);
    }
    return answered ? Answer.PASSED : Answer.PENDING;
  }

  /** Ends the checks of all other builds. */
  public void retain(List<RelationId> builds) {
    trials.entrySet().stream()
        .filter(trial -> !builds.contains(trial.getKey().build))
        .forEach(trial -> trial.getValue().read.close());
    trials.keySet().removeIf(check -> !builds.contains(check.build));
    verdicts.keySet().removeIf(check -> !builds.contains(check.build));
  }
}
