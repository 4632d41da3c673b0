package io.tidemark.coordinator.builds;

import io.tidemark.types.RelationId;

/** Whether a build has all that it needs of its sources. */
sealed interface Readiness {
  record Ready() implements Readiness {}

  /** It has work of its own left. */
  record Unfinished() implements Readiness {}

  /** It can do no more until a source has been read further. */
  record WaitsFor(RelationId source) implements Readiness {}

  /** Returns that of two parts together. A wait is named before anything else. */
  default Readiness and(Readiness other) {
    return this instanceof Ready || other instanceof WaitsFor ? other : this;
  }
}
