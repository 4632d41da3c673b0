package io.tidemark.coordinator.epochs;

import io.tidemark.coordinator.epochs.Coverage.Move;
import io.tidemark.plan.SourceFailure;
import io.tidemark.types.RelationId;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;

/**
 * Finds out for each move whether the log still has what the old source read. A truncated log keeps
 * its topic id and grows back with other events, so a new source may have the same offsets without
 * a hole, and yet lack what a view has counted.
 */
final class TruncationChecks {
  enum Verdict {
    PENDING,
    PASSED,
    TRUNCATED
  }

  private record Check(RelationId build, Move move) {}

  private final Map<Check, TrialRead> trials = new LinkedHashMap<>();
  private final Map<Check, Verdict> verdicts = new HashMap<>();

  /**
   * Takes a move's check a step further.
   *
   * @param begin opens a read at the old source's offsets and marks
   */
  Verdict check(RelationId build, Move move, Supplier<TrialRead> begin) {
    Check check = new Check(build, move);
    if (!verdicts.containsKey(check)) {
      TrialRead trial = trials.computeIfAbsent(check, _ -> begin.get());
      // The log's first answer tells, so no record has to be read.
      if (trial.isOver(new long[0])) {
        SourceFailure failure = trial.failure();
        boolean truncated = failure != null && failure.kind() == SourceFailure.Kind.TRUNCATED;
        verdicts.put(check, truncated ? Verdict.TRUNCATED : Verdict.PASSED);
        trials.remove(check);
        trial.close();
      }
    }
    return verdicts.getOrDefault(check, Verdict.PENDING);
  }

  /** Ends the checks of all other builds. */
  void retain(List<RelationId> builds) {
    trials.entrySet().stream()
        .filter(trial -> !builds.contains(trial.getKey().build))
        .forEach(trial -> trial.getValue().close());
    trials.keySet().removeIf(check -> !builds.contains(check.build));
    verdicts.keySet().removeIf(check -> !builds.contains(check.build));
  }
}
