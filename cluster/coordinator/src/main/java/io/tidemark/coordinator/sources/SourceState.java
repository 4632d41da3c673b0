package io.tidemark.coordinator.sources;

import io.tidemark.coordinator.state.ClusterState;
import io.tidemark.plan.catalog.Catalog;
import io.tidemark.plan.catalog.Relation;
import io.tidemark.plan.catalog.SecretOptions;
import io.tidemark.plan.source.SourceFailure;
import io.tidemark.protocol.CommittedEpoch;
import io.tidemark.protocol.Skew;
import io.tidemark.types.RelationId;
import org.jspecify.annotations.Nullable;

/**
 * Whether a source is being read, and if not, why. Whatever waits for a source goes by this, so
 * that nothing waits for one that only an operator can move.
 */
public sealed interface SourceState {
  /** Its events are read as they come. It may have a backlog. */
  record Reading() implements SourceState {}

  /**
   * The cluster holds it back, as for a view, a disk or a look at its log.
   *
   * @param isBlocked whether that is for a blocked view, which is tried again only now and then
   */
  record Held(String reason, boolean isBlocked) implements SourceState {}

  /**
   * Its log gives no answer, or one of its readers gets none.
   *
   * @param isTried false if a restore has left it without a secret
   */
  record Unreachable(String reason, boolean isTried) implements SourceState {}

  /** A statement or a restore has paused it. */
  record Paused() implements SourceState {}

  /** It cannot go on exactly. It may have been paused besides. */
  record Stopped(SourceFailure failure) implements SourceState {}

  /** Tells a source's state for the commit record of an epoch, which has this catalog. */
  @FunctionalInterface
  interface AtEpoch {
    SourceState at(CommittedEpoch epoch, Catalog catalog, RelationId source);
  }

  /** Returns whether it is read now or later, without any statement. */
  default boolean goesOnByItself() {
    return switch (this) {
      case Reading _, Held _ -> true;
      case Unreachable unreachable -> unreachable.isTried;
      case Paused _, Stopped _ -> false;
    };
  }

  /** Returns what a commit record says of it while it is behind another. */
  default Skew.Cause asCause() {
    return switch (this) {
      case Reading _ -> Skew.Cause.BACKLOG;
      case Held held -> held.isBlocked ? Skew.Cause.STOPPED : Skew.Cause.BACKLOG;
      case Unreachable _ -> Skew.Cause.UNREACHABLE;
      case Paused _ -> Skew.Cause.PAUSED;
      case Stopped _ -> Skew.Cause.STOPPED;
    };
  }

  /** Returns what follows "source x" in a message. */
  default String predicate() {
    return switch (this) {
      case Reading _ -> "is being read";
      case Held _ -> "is held back";
      case Unreachable _ -> "is unreachable";
      case Paused _ -> "is paused";
      case Stopped _ -> "has stopped";
    };
  }

  /** Says the same with its reason, for a statement that fails because of it. */
  default String describe(Relation.Source source) {
    String detail =
        switch (this) {
          case Reading _ -> "";
          case Held held -> ": " + held.reason;
          case Unreachable unreachable -> ": " + unreachable.reason;
          case Paused _ -> "; resume it first";
          case Stopped stopped -> ": " + stopped.failure.messageFor(source);
        };
    return "source %s %s%s".formatted(source.name(), predicate(), detail);
  }

  private static @Nullable SourceState standstill(
      Relation.Source source, @Nullable SourceFailure stop) {
    if (stop != null) {
      return new Stopped(stop);
    }
    return source.paused()
        ? new Paused()
        : SecretOptions.missingFrom(source.options())
            .<SourceState>map(reason -> new Unreachable(reason, false))
            .orElse(null);
  }

  /** Returns whether it is paused, also if it has stopped besides. */
  static boolean isPaused(Relation.Source source) {
    return source.paused();
  }

  /** Returns the state of a source that does not go on by itself, or null if it does. */
  static @Nullable SourceState standstillOf(Relation.Source source, ClusterState state) {
    return standstill(source, state.failureOf(source.id()));
  }

  /** Does the same as of an epoch. */
  static @Nullable SourceState standstillAt(CommittedEpoch epoch, Relation.Source source) {
    String stop = epoch.stoppedSources().get(source.id());
    return standstill(source, stop == null ? null : SourceFailure.fromStored(stop));
  }
}
