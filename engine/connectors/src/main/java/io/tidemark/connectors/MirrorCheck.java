package io.tidemark.connectors;

import org.jspecify.annotations.Nullable;

/** Finds out whether a topic has the last records that a source has counted. No call blocks. */
public interface MirrorCheck extends AutoCloseable {
  /** Goes a step further, and returns the outcome, or null if there is none yet. */
  @Nullable Finding step();

  @Override
  void close();

  /** What the topic has turned out to be. */
  sealed interface Finding {}

  /** The one that the source has been reading. */
  record SameTopic() implements Finding {}

  /**
   * A mirror.
   *
   * @param option the value of {@link io.tidemark.plan.source.Mirrors#OPTION} that follows it
   */
  record Follows(String option) implements Finding {}

  /** One that may be a mirror, which only a user can tell. */
  record Unproven(String option, String reason) implements Finding {}

  /** Not known to be a mirror that has come far enough. */
  record Doubted(String reason) implements Finding {}

  /** Returns a check that has failed at once. */
  static MirrorCheck failed(String reason) {
    return new MirrorCheck() {
      @Override
      public Finding step() {
        return new Doubted(reason);
      }

      @Override
      public void close() {}
    };
  }
}
