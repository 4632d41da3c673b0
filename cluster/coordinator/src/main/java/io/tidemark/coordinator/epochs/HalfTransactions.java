package io.tidemark.coordinator.epochs;

import static java.util.Objects.requireNonNull;

import io.tidemark.coordinator.sources.SourceState;
import io.tidemark.plan.Rels;
import io.tidemark.plan.catalog.Catalog;
import io.tidemark.plan.catalog.Relation;
import io.tidemark.plan.progress.ConnectorState;
import io.tidemark.plan.progress.SlotState;
import io.tidemark.plan.standing.RelationStates;
import io.tidemark.plan.state.PriorVersion;
import io.tidemark.plan.state.RelationStatus;
import io.tidemark.plan.state.RelationStatus.HalfApplied;
import io.tidemark.protocol.CommittedEpoch;
import io.tidemark.protocol.SourceProgress;
import io.tidemark.types.RelationId;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BooleanSupplier;

/**
 * Hides the epochs at which a stream's tables are {@link HalfApplied}. Queries read the last epoch
 * at which they were whole, and so do those of the views that have no other input.
 */
final class HalfTransactions {
  private final SourceState.AtEpoch states;
  private CommittedEpoch previous;
  private Catalog previousCatalog;

  HalfTransactions(CommittedEpoch latest, Catalog catalog, SourceState.AtEpoch states) {
    this.states = states;
    previous = latest;
    previousCatalog = catalog;
  }

  /**
   * Completes the next commit record.
   *
   * @param hasRoom false only if giving the whole rows up would free a disk. The rest of their
   *     transaction may never come, and then nothing can replace them.
   */
  CommittedEpoch addTo(CommittedEpoch commit, Catalog catalog, BooleanSupplier hasRoom) {
    List<RelationStatus> statuses = new ArrayList<>();
    commit
        .sources()
        .forEach((stream, progress) -> {
          if (isHalfApplied(progress.connector(), commit)) {
            statuses.addAll(hide(stream, commit, catalog, hasRoom.getAsBoolean()));
          }
        });
    if (statuses.isEmpty()) {
      previous = commit;
    } else {
      statuses.addAll(0, commit.errors());
      previous = commit.withErrors(List.copyOf(statuses));
    }
    previousCatalog = catalog;
    return previous;
  }

  /** A table that has put work off, such as a truncation, would trail the others. */
  private static boolean isHalfApplied(ConnectorState state, CommittedEpoch commit) {
    return state.isHalfApplied()
        || commit.errors().stream().anyMatch(each -> each.passes() && state.hasRowsOf(each.view()));
  }

  private List<HalfApplied> hide(
      RelationId stream, CommittedEpoch commit, Catalog catalog, boolean hasRoom) {
    List<HalfApplied> earlier =
        RelationStatus.all(HalfApplied.class, previous.errors())
            .filter(each -> each.stream().equals(stream))
            .toList();
    Map<RelationId, PriorVersion> priors = new HashMap<>();
    if (hasRoom && earlier.isEmpty()) {
      priors.putAll(versionsInPrevious(stream));
    }
    for (HalfApplied each : earlier) {
      if (hasRoom && each.prior() != null) {
        priors.put(each.view(), each.prior());
      }
    }
    SourceProgress before =
        previous.sources().getOrDefault(stream, requireNonNull(commit.sources().get(stream)));
    long wholeOffset = earlier.isEmpty() ? before.offsets()[0] : earlier.getFirst().wholeOffset();
    int wholeSnapshot =
        earlier.isEmpty() ? SlotState.of(before).snapshot() : earlier.getFirst().wholeSnapshot();
    long wholeMillis =
        earlier.isEmpty() ? before.currentMillis() : earlier.getFirst().wholeMillis();
    boolean isMoving = states.at(commit, catalog, stream) instanceof SourceState.Reading;
    return catalog.withDependents(stream).stream()
        .filter(HalfTransactions::isQueried)
        .map(each ->
            new HalfApplied(
                each.id(),
                stream,
                wholeOffset,
                wholeSnapshot,
                wholeMillis,
                priors.get(each.id()),
                isMoving))
        .toList();
  }

  private static boolean isQueried(Relation relation) {
    return relation instanceof Relation.SourceTable
        || (relation instanceof Relation.View view && view.isMaterialized());
  }

  /** Returns the relations that could be read then, and that nothing but the stream changes. */
  private Map<RelationId, PriorVersion> versionsInPrevious(RelationId stream) {
    RelationStates before =
        new RelationStates(previousCatalog, previous.readErrors(previousCatalog));
    SourceProgress progress = previous.sources().get(stream);
    Set<RelationId> whole = new HashSet<>();
    for (Relation relation : previousCatalog.withDependents(stream)) {
      boolean isWhole =
          relation instanceof Relation.View view
              ? !view.building() && whole.containsAll(view.reads()) && !Rels.usesNow(view.plan())
              : progress != null && progress.connector().hasRowsOf(relation.id());
      if (isWhole && before.isLive(relation.id())) {
        whole.add(relation.id());
      }
    }
    Map<RelationId, PriorVersion> versions = new HashMap<>();
    for (RelationId id : whole) {
      List<RelationId> indexes =
          previousCatalog.indexesOf(id).stream().map(Relation::id).filter(whole::contains).toList();
      versions.put(id, new PriorVersion(previous.epoch(), indexes));
    }
    return versions;
  }
}
