package io.tidemark.router;

import io.tidemark.plan.catalog.Catalog;
import io.tidemark.protocol.CommittedEpoch;
import io.tidemark.protocol.HistoryPoint;
import io.tidemark.protocol.Placement;
import io.tidemark.protocol.PlacementChange;
import io.tidemark.protocol.ToCoordinator.Knowledge;
import io.tidemark.protocol.ToGateway;
import io.tidemark.runtime.Network;
import io.tidemark.types.Stamp;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The newest committed epoch and placement that a gateway has heard of. Safe from any thread. */
final class EpochFeed {
  private final Network network;
  private final Function<Heard, EpochSnapshot> snapshots;
  private final List<Runnable> listeners = new CopyOnWriteArrayList<>();
  private volatile @Nullable EpochSnapshot newest;
  private volatile long lastUnleasedEpoch;
  private volatile long firstEpoch;
  private volatile Placement placement = Placement.NONE;

  /** A committed epoch with its catalog, and the epochs that users had pinned by then. */
  record Heard(CommittedEpoch epoch, Catalog catalog, List<Long> pinned) {}

  EpochFeed(Network network, Function<Heard, EpochSnapshot> snapshots) {
    this.network = network;
    this.snapshots = snapshots;
  }

  @Nullable EpochSnapshot newest() {
    return newest;
  }

  Placement placement() {
    return placement;
  }

  /** Returns whether the leader has been hearing from this gateway since it committed an epoch. */
  boolean isLeased(EpochSnapshot snapshot) {
    return snapshot.epoch() > lastUnleasedEpoch;
  }

  /** Returns whether this gateway may have heard of an epoch long after it committed. */
  boolean mayHaveComeLate(EpochSnapshot snapshot) {
    return snapshot.epoch() == firstEpoch || !isLeased(snapshot);
  }

  /** Calls the listener, on any thread, after each change. */
  void onChange(Runnable listener) {
    listeners.add(listener);
  }

  /** Says what this gateway knows, with the given snapshot as its newest. */
  Knowledge knowledge(@Nullable EpochSnapshot snapshot) {
    Placement known = placement;
    if (snapshot == null) {
      return new Knowledge(HistoryPoint.ORIGIN, -1, known.version());
    }
    Stamp stamp = snapshot.committed().stamp();
    return new Knowledge(
        new HistoryPoint(stamp, known.lineage().idOf(stamp.generation())),
        snapshot.catalog().version(),
        known.version());
  }

  /** Takes an update from any coordinator. Each is committed, though it may be outdated. */
  void accept(ToGateway.Update update) {
    if (advance(update)) {
      listeners.forEach(Runnable::run);
    }
  }

  /**
   * Returns an update's catalog, or null if it takes one for granted that is not the newest. Pins,
   * transactions and plans keep many catalogs, so these share what they have in common.
   */
  @Nullable Catalog catalogOf(ToGateway.Update update) {
    EpochSnapshot last = newest;
    Catalog sent = update.catalog();
    if (last != null && last.catalog().version() == update.epoch().catalogVersion()) {
      return last.catalog();
    }
    return last == null || sent == null ? sent : sharing(sent, last.catalog());
  }

  /** Returns an equal catalog that takes no memory for what another one has too. */
  private static Catalog sharing(Catalog catalog, Catalog other) {
    return catalog
        .rewriting(own -> other.find(own.id()).filter(own::equals).orElse(own))
        .next()
        .version(catalog.version())
        .users(catalog.roles().sharingWith(other.roles()))
        .access(catalog.access().sharingWith(other.access()))
        .build();
  }

  private synchronized boolean advance(ToGateway.Update update) {
    boolean changed = false;
    Placement next = PlacementChange.apply(placement, update.placement());
    if (next.version() > placement.version()) {
      next.addressesSince(placement).forEach(network::introduce);
      placement = next;
      changed = true;
    }
    EpochSnapshot last = newest;
    boolean isNews =
        placement.version() > 0 && (last == null || update.epoch().epoch() > last.epoch());
    Catalog catalog = isNews ? catalogOf(update) : null;
    if (catalog != null) {
      firstEpoch = last == null ? update.epoch().epoch() : firstEpoch;
      lastUnleasedEpoch = update.unleased() ? update.epoch().epoch() : lastUnleasedEpoch;
      newest = snapshots.apply(new Heard(update.epoch(), catalog, update.pinned()));
      changed = true;
    }
    return changed;
  }
}
