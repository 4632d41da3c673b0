package io.tidemark.coordinator.builds;

import io.tidemark.plan.catalog.Build;
import io.tidemark.plan.catalog.Catalog;
import io.tidemark.plan.catalog.Relation;
import io.tidemark.plan.catalog.Sink;
import io.tidemark.plan.state.RelationStatus;
import io.tidemark.protocol.CommittedEpoch;
import io.tidemark.protocol.Skew;
import io.tidemark.types.RelationId;
import java.util.Optional;
import java.util.function.BiConsumer;

/** The last check of the sinks in a build that has caught up. */
final class SinkBuilds {
  private SinkBuilds() {}

  /** Returns whether they may be published after an epoch, and fails those that never may. */
  static boolean areReady(
      Catalog catalog, Build build, CommittedEpoch epoch, BiConsumer<RelationId, String> fail) {
    for (Relation.View view : build.views(catalog)) {
      Optional<String> loss = lostRows(catalog, build, view, epoch);
      if (loss.isPresent()) {
        fail.accept(view.id(), loss.get());
        return false;
      } else if (view.isSink()
          && build.predecessorOf(view.id()).isEmpty()
          && !Sink.of(view).hasSnapshot()) {
        // What it leaves out must be a whole state of its input.
        RelationStatus state =
            Skew.excusingPauses(epoch, catalog).storedStates(catalog).of(view.id()).orElse(null);
        if (state != null) {
          if (!state.passes()) {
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

  /** Returns why a replacement must not be published, if an appending sink would lose rows. */
  static Optional<String> objection(Catalog catalog, Build build, CommittedEpoch epoch) {
    return build.views(catalog).stream()
        .flatMap(view -> lostRows(catalog, build, view, epoch).stream())
        .findFirst();
  }

  private static Optional<String> lostRows(
      Catalog catalog, Build build, Relation.View view, CommittedEpoch epoch) {
    if (!view.isSink()
        || build.predecessorOf(view.id()).isEmpty()
        || Sink.of(view).envelope() != Sink.Envelope.APPEND) {
      return Optional.empty();
    }
    return epoch.errors().stream()
        .filter(error -> error.view().equals(view.id()) && error.isOfRows())
        .findFirst()
        .map(loss ->
            "cannot replace \"%s\" because sink \"%s\" would lose rows: %s"
                .formatted(catalog.get(build.id()).name(), view.name(), loss.message()));
  }
}
