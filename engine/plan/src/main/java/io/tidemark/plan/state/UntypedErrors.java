package io.tidemark.plan.state;

import java.util.Map;

/**
 * Classifies the errors that releases up to 0.3.0 stored, which had only their text to say what
 * they were. These texts are part of those releases' formats, and stay as they are.
 */
final class UntypedErrors {
  private static final Map<String, RelationState> STATES_BY_PREFIX =
      Map.of(
          "a table is only partly loaded", RelationState.LOADING,
          "a burst of joined or expiring rows is still being worked off", RelationState.BURSTING,
          "its sources wait until a backlog has been worked off", RelationState.OVERLOADED,
          "a large write is being applied", RelationState.LOCKED,
          "CREATE OR REPLACE is needed", RelationState.BROKEN,
          "release 0.1.0 read as seconds the durations in column ", RelationState.BROKEN,
          "a join has stopped because it would make more than ", RelationState.BROKEN);

  private UntypedErrors() {}

  static RelationState stateOf(String message) {
    return STATES_BY_PREFIX.entrySet().stream()
        .filter(entry -> message.startsWith(entry.getKey()))
        .map(Map.Entry::getValue)
        .findAny()
        .orElse(RelationState.FAILING_ROWS);
  }
}
