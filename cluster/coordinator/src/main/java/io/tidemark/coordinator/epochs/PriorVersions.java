package io.tidemark.coordinator.epochs;

import io.tidemark.plan.Rels;
import io.tidemark.plan.catalog.Catalog;
import io.tidemark.plan.catalog.Relation;
import io.tidemark.plan.state.PriorVersion;
import io.tidemark.plan.state.RelationStatus;
import io.tidemark.plan.state.TableLock;
import io.tidemark.protocol.CommittedEpoch;
import io.tidemark.types.RelationId;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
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
              .toList(),
          viewsOfOnly(table, unreadable));
    }

    /** Any other input, or the time, could change a view while its table stands still. */
    private List<RelationId> viewsOfOnly(RelationId table, List<RelationId> unreadable) {
      Set<RelationId> still = new LinkedHashSet<>(List.of(table));
      for (Relation relation : catalog.withDependents(table)) {
        if (relation instanceof Relation.View view
            && !view.isSink()
            && !view.building()
            && !unreadable.contains(view.id())
            && still.containsAll(view.reads())
            && !Rels.usesNow(view.plan())) {
          still.add(view.id());
        }
      }
      still.remove(table);
      catalog.indexesOf(table).forEach(index -> still.remove(index.id()));
      return List.copyOf(still);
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
    if (noted == null) {
      return null;
    }
    PriorVersion prior =
        previous.locks(error.view())
            ? noted
            : (noted.epoch() == next.commit.epoch() ? next : previous).versionOf(error.view());
    // DDL may have given a view other rows, or another layout, than it had then.
    return previous.catalog.version() == next.catalog.version() ? prior : prior.withoutViews();
  }
}
