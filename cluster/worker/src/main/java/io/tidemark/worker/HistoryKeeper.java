package io.tidemark.worker;

import static java.util.Objects.requireNonNull;

import io.tidemark.protocol.CoordinatorList;
import io.tidemark.protocol.KnownHistory;
import io.tidemark.protocol.Lineage;
import io.tidemark.protocol.Placement;
import io.tidemark.runtime.Loop;
import io.tidemark.runtime.Platform;
import io.tidemark.runtime.codec.Stored;
import io.tidemark.storage.Shard;
import io.tidemark.storage.Store;
import io.tidemark.types.NodeId;
import io.tidemark.types.Stamp;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps what a worker knows of the cluster's history, so that coordinators with old disks can be
 * told from those that are up to date. It belongs to the control loop.
 */
final class HistoryKeeper {
  private static final Logger LOG = LoggerFactory.getLogger(HistoryKeeper.class);

  private final Platform platform;
  private final HistoryFiles files;
  private final NodeId self;
  private final Supplier<CoordinatorList> roster;
  private final Loop control;
  private final Loop aside;
  private final Runnable onKept;
  private final KnownHistory loaded;
  private KnownHistory known;
  private boolean hasReadStore;
  private boolean isKeeping;
  private volatile boolean placed;

  /** Whether the last save failed. It belongs to the loop aside. */
  private boolean isFailing;

  /** The newest generation that the worker has entered, and a commit that it has heard of. */
  @Stored("generation-file")
  record Saved(
      int format,
      long generation,
      long id,
      @Nullable Stamp committed,
      @Nullable Long originEpoch,
      long lastingId) {
    Saved committing(Stamp stamp) {
      return committed != null && committed.epoch() >= stamp.epoch()
          ? this
          : new Saved(format, generation, id, stamp, originEpoch, lastingId);
    }

    KnownHistory known() {
      KnownHistory entered =
          new KnownHistory(generation, id, Stamp.ORIGIN, 0, originEpoch, lastingId);
      return committed == null ? entered : entered.committing(committed).keeping(committed.epoch());
    }
  }

  HistoryKeeper(
      Platform platform, Loop control, Supplier<CoordinatorList> roster, Runnable onKept) {
    this.platform = platform;
    self = platform.network().self();
    this.roster = roster;
    this.control = control;
    this.onKept = onKept;
    aside = platform.newLoop("history");
    files = new HistoryFiles(platform.disk());
    loaded = files.load().map(Saved::known).orElse(KnownHistory.NONE);
    known = loaded;
    placed = platform.knowsItsCluster() || known.generationId() != Lineage.NO_ID;
  }

  /**
   * Returns null while only the replicas can tell. Notes will do without them, since restarted
   * coordinators wait for every worker, and this one's store may be slow to open or never do so.
   */
  @Nullable KnownHistory known() {
    return hasReadStore || (platform.knowsItsCluster() && loaded.keptEpoch() > 0) ? known : null;
  }

  /** Returns whether the replicas are known to be this cluster's. Safe from any thread. */
  boolean belongs() {
    return placed;
  }

  /**
   * Returns whether another cluster's replicas could pass for these. A generation's id rules that
   * out only once that generation has committed an epoch. Safe from any thread.
   */
  boolean needsComparing(Store store) {
    return !belongs()
        || (!platform.knowsItsCluster()
            && loaded.committed().generation() < loaded.generation()
            && store.shards().stream()
                .mapToObj(shard -> requireNonNull(store.shard(shard)).horizon())
                .allMatch(horizon -> horizon.generation() < loaded.generation()));
  }

  void read(Store store) {
    hasReadStore = true;
    for (int number : store.shards().stream().toArray()) {
      Shard replica = requireNonNull(store.shard(number));
      known =
          known
              .committing(replica.horizon())
              .sealing(
                  replica.epochs().stream()
                      .filter(each -> each.epoch() >= replica.horizon().epoch())
                      .toList());
    }
  }

  void committed(Stamp stamp) {
    known = known.committing(stamp);
    // A sole coordinator's own worker has the same disk as the log, so its note proves nothing.
    if (!roster.get().coordinators().equals(List.of(self))) {
      keep();
    }
  }

  /** Notes the newest commit on the disk, which coordinators wait for before they serve it. */
  private void keep() {
    long epoch = known.committed().epoch();
    if (isKeeping || epoch <= known.keptEpoch()) {
      return;
    }
    isKeeping = true;
    save();
    aside.execute(() -> {
      boolean isSaved = !isFailing;
      control.execute(() -> {
        isKeeping = false;
        // After a failure, the leader's next notice is the time to try again.
        if (isSaved) {
          known = known.keeping(epoch);
          onKept.run();
          keep();
        }
      });
    });
  }

  /** Returns whether all that the worker knows lies on the way to this placement. */
  boolean leadsTo(Placement placement) {
    return placement.follows(known);
  }

  /**
   * Takes note of a placement's generation, or returns false if the placement is outdated or of
   * another history. Following it could then roll back what is committed.
   */
  boolean admit(Placement placement) {
    if (!leadsTo(placement)) {
      return false;
    }
    placed = true;
    long id = placement.lineage().idOf(placement.generation());
    if (id != Lineage.NO_ID && id != known.generationId()) {
      known =
          new KnownHistory(
              placement.generation(),
              id,
              known.committed(),
              known.keptEpoch(),
              placement.lineage().originEpoch(),
              placement.lineage().lastingId());
      save();
      aside.execute(this::closeToEarlierReleases);
    }
    return true;
  }

  private void closeToEarlierReleases() {
    try {
      platform.stateOpened();
    } catch (UncheckedIOException e) {
      LOG.warn("The data folder keeps its earlier format until the next generation", e);
    }
  }

  private void save() {
    Saved saved =
        new Saved(
            HistoryFiles.FORMAT,
            known.generation(),
            known.generationId(),
            known.committed(),
            known.originEpoch(),
            known.lastingId());
    aside.execute(() -> {
      try {
        files.write(saved);
        isFailing = false;
      } catch (UncheckedIOException e) {
        if (!isFailing) {
          LOG.warn("Commits cannot be noted on this disk, so others must vouch for them", e);
        }
        isFailing = true;
      }
    });
  }
}
