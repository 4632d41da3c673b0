package io.tidemark.coordinator.epochs;

import io.tidemark.plan.Build;
import io.tidemark.plan.Catalog;
import io.tidemark.plan.Relation;
import io.tidemark.plan.RelationState;
import io.tidemark.plan.Sink;
import io.tidemark.plan.ViewError;
import io.tidemark.protocol.CommittedEpoch;
import io.tidemark.types.RelationId;
import java.util.Optional;
import java.util.function.BiConsumer;

/** The last check of the sinks in a build that has caught up. */
final class SinkBuilds {
  private SinkBuilds() {}

  /** Returns whether they may be published after an epoch, and fails those that never may. */
  static boolean areReady(
      Catalog catalog, Build build, CommittedEpoch epoch, BiConsumer<RelationId, String> fail) {
    for (Relation.View view : BackfillStarts.viewsOf(catalog, build)) {
      if (!view.isSink()) {
        continue;
      }
      Sink sink = Sink.of(view);
      if (build.predecessorOf(view.id()).isPresent()) {
        Optional<ViewError> loss =
            epoch.errors().stream()
                .filter(error -> error.view().equals(view.id()) && error.isOfRows())
                .findFirst();
        if (sink.envelope() == Sink.Envelope.APPEND && loss.isPresent()) {
          fail.accept(
              view.id(),
              "cannot replace \"%s\" because sink \"%s\" would lose rows: %s"
                  .formatted(catalog.get(build.id()).name(), view.name(), loss.get().message()));
          return false;
        }
      } else if (!sink.hasSnapshot()) {
        // What it leaves out must be a whole state of its input.
        RelationState state = epoch.storedStates(catalog).of(view.id());
        if (state != RelationState.LIVE) {
          if (!state.isBehind()) {
            fail.accept(
                view.id(),
                "sink \"%s\" cannot start without a snapshot while its input is %s"
                    .formatted(view.name(), state.label()));
          }
          return false;
        }
      }
    }
    return true;
  }
}
