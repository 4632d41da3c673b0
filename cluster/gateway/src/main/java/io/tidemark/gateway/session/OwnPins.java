package io.tidemark.gateway.session;

import io.tidemark.gateway.futures.ClientFutures;
import io.tidemark.router.Cluster;
import io.tidemark.router.Snapshot;
import io.tidemark.types.SqlState;
import java.util.LinkedHashMap;
import java.util.SequencedMap;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * The pins that a session has taken lately. The coordinators only count an epoch's pins, since a
 * pool may give one back on any connection. So a session releases no more than it has taken, and
 * keeps its own readable whatever others release.
 */
public final class OwnPins implements AutoCloseable {
  private static final int MAX_EPOCHS = 256;

  /** What a pool's other connections have released takes storage for as long as it is claimed. */
  private static final int MAX_CLAIMS = 4;

  private final Cluster cluster;
  private final SequencedMap<Long, Integer> unreleased = new LinkedHashMap<>();

  /** The one that was used last comes last. */
  private final SequencedMap<Long, Claimed> claimed = new LinkedHashMap<>();

  private record Claimed(Snapshot epoch, Cluster.PinClaim claim) {}

  OwnPins(Cluster cluster) {
    this.cluster = cluster;
  }

  public void taken(Snapshot pin) {
    long epoch = pin.epoch();
    unreleased.putLast(epoch, unreleased.getOrDefault(epoch, 0) + 1);
    if (unreleased.size() > MAX_EPOCHS) {
      unreleased.pollFirstEntry();
    }
    end(claimed.putLast(epoch, new Claimed(pin, cluster.claim(epoch))));
    if (claimed.size() > MAX_CLAIMS) {
      end(claimed.pollFirstEntry().getValue());
    }
  }

  /** Works as {@link Cluster#pinned} does, and also finds an own pin that another has released. */
  public CompletableFuture<Snapshot> find(long epoch) {
    CompletableFuture<Snapshot> pinned = cluster.pinned(epoch);
    Claimed own = claimed.get(epoch);
    if (own == null) {
      return pinned;
    }
    claimed.putLast(epoch, own);
    return pinned.exceptionallyCompose(failure ->
        ClientFutures.forClient(failure).state() == SqlState.SNAPSHOT_TOO_OLD && own.claim.stands()
            ? CompletableFuture.completedFuture(own.epoch.underPin())
            : pinned);
  }

  /**
   * Returns whether to release a pin. A session that never pinned the epoch always may, since it
   * acts for a subscription or for another connection of its pool.
   */
  public boolean giveBack(long epoch) {
    Integer left = unreleased.get(epoch);
    if (left != null && left > 0) {
      unreleased.put(epoch, left - 1);
    }
    if (left == null || left == 1) {
      end(claimed.remove(epoch));
    }
    return left == null || left > 0;
  }

  /** The pins themselves stay. */
  @Override
  public void close() {
    claimed.values().forEach(OwnPins::end);
    claimed.clear();
  }

  private static void end(@Nullable Claimed own) {
    if (own != null) {
      own.claim.close();
    }
  }
}
