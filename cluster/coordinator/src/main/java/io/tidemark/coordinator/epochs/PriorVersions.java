package io.tidemark.coordinator.epochs;

import io.tidemark.plan.catalog.Catalog;
import io.tidemark.plan.catalog.Relation;
import io.tidemark.plan.state.PriorVersion;
import io.tidemark.plan.state.RelationStatus;
import io.tidemark.plan.state.TableLock;
import io.tidemark.protocol.CommittedEpoch;
import io.tidemark.types.RelationId;
import java.util.List;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** Decides the {@link PriorVersion} of each locked table, from one commit record to the next. */
final class PriorVersions {
  private Epoch previous;

  private record Epoch(CommittedEpoch commit, Catalog catalog) {
    boolean locks(RelationId table) {
      return commit.errors().stream()
          .anyMatch(error -> error.isLargeWrite() && error.view().equals(table));
    }

    PriorVersion versionOf(RelationId table) {
      List<RelationId> unreadable =
          commit.readErrors(catalog).stream().map(RelationStatus::view).toList();
      return new PriorVersion(
          commit.epoch(),
          catalog.indexesOf(table).stream()
              .map(Relation::id)
              .filter(index -> !unreadable.contains(index))
              .toList());
    }
  }

  PriorVersions(CommittedEpoch latest, Catalog catalog) {
    previous = new Epoch(latest, catalog);
  }

  /**
   * Completes the next commit record.
   *
   * @param hasRoom whether the disks can afford a pin. If not, the versions are given up for the
   *     rest of their writes, which may need that space in order to end.
   */
  CommittedEpoch addTo(CommittedEpoch commit, Catalog catalog, BooleanSupplier hasRoom) {
    Epoch next = new Epoch(commit, catalog);
    boolean anyIsRenamed = commit.errors().stream().anyMatch(error -> isRenamed(error, catalog));
    List<RelationStatus> errors =
        commit.errors().stream()
            .map(error ->
                error instanceof TableLock lock
                    ? lock.withPrior(
                        (!anyIsRenamed && hasRoom.getAsBoolean()) ? versionFor(lock, next) : null)
                    : error)
            .toList();
    previous = next;
    return commit.withErrors(errors);
  }

  /** Whoever has renamed a table relies on seeing all that was written under its old name. */
  private boolean isRenamed(RelationStatus error, Catalog catalog) {
    RelationId table = error.view();
    return error.isLargeWrite()
        && previous.locks(table)
        && !previous
            .catalog
            .find(table)
            .map(Relation::name)
            .equals(catalog.find(table).map(Relation::name));
  }

  /** The worker that takes a lock knows the epoch, but not the state of the indexes. */
  private @Nullable PriorVersion versionFor(TableLock error, Epoch next) {
    PriorVersion noted = error.prior();
    if (noted == null || previous.locks(error.view())) {
      return noted;
    }
    return (noted.epoch() == next.commit.epoch() ? next : previous).versionOf(error.view());
  }
}
