package io.tidemark.coordinator.backup;

import io.tidemark.plan.catalog.BackupDefinition;
import io.tidemark.plan.catalog.Catalog;
import io.tidemark.plan.state.RelationStatus;
import io.tidemark.plan.state.RelationStatus.HalfApplied;
import io.tidemark.protocol.BackupExtent;
import io.tidemark.protocol.BackupManifest;
import io.tidemark.protocol.BackupManifest.Contents;
import io.tidemark.protocol.BackupManifest.Point;
import io.tidemark.protocol.BackupPiece;
import io.tidemark.protocol.BackupPrefix;
import io.tidemark.protocol.CommittedEpoch;
import io.tidemark.protocol.ToCoordinator;
import io.tidemark.protocol.ToWorker.BackUp.Kind;
import io.tidemark.runtime.ObjectStoreFailure;
import io.tidemark.types.NodeId;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Extends a backup from one of this cluster's manifests on. A round takes the epoch that is served,
 * has the workers upload the deltas up to it, and writes a manifest. Bases are uploaded beside the
 * rounds, so a large one delays none. After any failure this is given up, since only the store
 * knows what took effect. It begins with a probe of each worker, or the others would upload the
 * same pieces again and again while one of them fails.
 */
final class BackupRounds {
  private static final long PERIOD_NANOS = Duration.ofSeconds(3).toNanos();

  /** After a round that has made no epoch restorable. */
  private static final long RETRY_NANOS = Duration.ofSeconds(1).toNanos();

  private final BackupContext context;
  private final BackupDefinition backup;
  private final BackupPrefix prefix;
  private final BackupChains chains;
  private final BackupAudit audit;
  private final BackupOrders probes;
  private final BackupOrders deltas;
  private final BackupOrders bases;
  private final RandomGenerator random;

  /** When the backup would have started, had it run without a break. */
  private final long originNanos;

  private BackupManifest last;
  private BackupManifest.@Nullable Loss lastLoss;
  private @Nullable Round round;
  private @Nullable CompletableFuture<BackupManifest> writing;
  private @Nullable StoredCatalog storedCatalog;
  private long begunNanos;
  private boolean hasProbed;
  private boolean basesAreDue;

  private record Round(CommittedEpoch epoch, Catalog catalog) {}

  private record StoredCatalog(long version, long number, CompletableFuture<BackupExtent> extent) {}

  BackupRounds(
      BackupContext context, BackupDefinition backup, BackupManifest last, BackupAudit audit) {
    this.context = context;
    this.backup = backup;
    this.last = last;
    lastLoss = last.loss();
    prefix = context.prefixOf(backup);
    chains = new BackupChains(last.chains());
    this.audit = audit;
    probes = new BackupOrders(context, backup, Kind.PROBE);
    deltas = new BackupOrders(context, backup, Kind.DELTAS);
    bases = new BackupOrders(context, backup, Kind.BASES);
    random = context.platform().newRandom();
    originNanos = context.nanos() - last.runMillis() * 1_000_000;
    begunNanos = context.nanos() - PERIOD_NANOS;
  }

  BackupManifest last() {
    return last;
  }

  BackupAudit audit() {
    return audit;
  }

  /** Has the next manifests tell of a loss on which no later point builds. */
  void record(BackupManifest.Loss loss) {
    lastLoss = loss;
  }

  /** Returns for how long the present round has run, or 0 between two. */
  long busyNanos() {
    return probes.isEmpty() && round == null && writing == null ? 0 : context.nanos() - begunNanos;
  }

  /** Takes a worker's answer, or throws the {@link ObjectStoreFailure} that it tells of. */
  void accept(NodeId worker, ToCoordinator.BackedUp answer) {
    deltas
        .close(worker, answer)
        .or(() -> bases.close(worker, answer))
        .or(() -> probes.close(worker, answer))
        .ifPresent(order -> {
          if (answer.error() != null) {
            throw new ObjectStoreFailure("on node %s, %s".formatted(worker, answer.error()), true);
          }
          chains.add(answer, order.number());
          basesAreDue |= order.bases() ? !answer.pieces().isEmpty() : !answer.outrun().isEmpty();
        });
  }

  /**
   * Does what is due, or throws an {@link ObjectStoreFailure}.
   *
   * @param oldest the point that the next manifest is to call its oldest, if that has changed
   */
  void step(CommittedEpoch served, Catalog catalog, @Nullable Point oldest) {
    if (!hasProbed) {
      hasProbed = true;
      probes.give(chains.heads(), next(), served.stamp());
    }
    probes.step();
    if (!probes.isEmpty()) {
      return;
    }
    deltas.step();
    bases.step();
    if (writing != null && writing.isDone()) {
      last = ObjectStoreFailure.resultOf(writing);
      writing = null;
    }
    if (round == null && writing == null && isDue(served)) {
      round = new Round(served, catalog);
      begunNanos = context.nanos();
      deltas.give(chains.advanceTo(served.epoch()), next(), served.stamp());
      basesAreDue = true;
    }
    if (basesAreDue) {
      basesAreDue = false;
      bases.give(chains.needingBases(served.epoch(), next()), next(), served.stamp());
    }
    if (round != null && deltas.isEmpty()) {
      writing = finish(round, oldest == null ? last.oldest() : oldest);
      round = null;
    }
  }

  private boolean isDue(CommittedEpoch served) {
    Point newest = last.newest();
    return (newest == null || served.epoch() > newest.epoch())
        && context.nanos() - begunNanos
            >= (last.contents() == null ? RETRY_NANOS : periodNanos(served));
  }

  /**
   * A view with other inputs too cannot be read while it has a part of an upstream transaction, so
   * a round waits a while for the rest. It does not wait for ever, since all other tables would
   * have no points meanwhile.
   */
  static long periodNanos(CommittedEpoch served) {
    boolean isWorthWaiting =
        RelationStatus.all(HalfApplied.class, served.errors()).anyMatch(HalfApplied::isMoving);
    return isWorthWaiting ? 2 * PERIOD_NANOS : PERIOD_NANOS;
  }

  private long next() {
    return last.number() + 1;
  }

  private @Nullable CompletableFuture<BackupManifest> finish(Round ended, @Nullable Point oldest) {
    List<BackupPiece> pieces = chains.takeUnlisted();
    boolean isPoint = chains.reach(ended.epoch.epoch());
    if (!isPoint && pieces.isEmpty()) {
      return null;
    }
    long number = next();
    BackupManifest.Author author = context.author(backup, last.author().takeovers());
    long runMillis = (begunNanos - originNanos) / 1_000_000;
    List<BackupManifest.Chain> reached = chains.chains();
    Point newest = isPoint ? pointOf(ended.epoch) : last.newest();
    if (isPoint && lastLoss != null && lastLoss.next() == null) {
      lastLoss = new BackupManifest.Loss(lastLoss.upTo(), lastLoss.cause(), newest);
    }
    BackupManifest.Loss loss = lastLoss;
    BackupManifest.Audited audited = audit.reached();
    CompletableFuture<Optional<Contents>> contents =
        isPoint
            ? store(ended.catalog)
                .thenApply(extent -> Optional.of(new Contents(ended.epoch, extent)))
            : CompletableFuture.completedFuture(Optional.empty());
    return contents.thenApplyAsync(
        found -> {
          var manifest =
              new BackupManifest(
                  BackupManifest.FORMAT,
                  number,
                  author,
                  runMillis,
                  oldest == null ? newest : oldest,
                  newest,
                  reached,
                  pieces,
                  found.orElse(null),
                  loss,
                  audited);
          // A manifest below an empty mount point would pass for the backup.
          prefix.requireManifest(number - 1);
          prefix.append(manifest);
          // After a long freeze, the number may be free only because a new owner has collected it.
          prefix.requireManifest(number - 1);
          return manifest;
        },
        context.pool());
  }

  private Point pointOf(CommittedEpoch epoch) {
    Point before = last.newest();
    // The commit has one clock's time. If that is wrong, the agreed times before and after it
    // count.
    long closedMillis = epoch.timeMicros() / 1000;
    long committedMillis =
        Math.min(Math.max(closedMillis, epoch.wallMillis()), context.nodes().agreedWallMillis());
    // Rounded up, so that nothing in the epoch is later than its time.
    long timeMillis = Math.max(committedMillis, before == null ? 0 : before.timeMillis()) + 1;
    return new Point(next(), epoch.epoch(), timeMillis, chains.firstNeeded());
  }

  /**
   * Writes a catalog if it is new, or if its object is older than all bases and so will be
   * collected.
   */
  private CompletableFuture<BackupExtent> store(Catalog catalog) {
    if (storedCatalog == null
        || storedCatalog.version != catalog.version()
        || storedCatalog.number < chains.firstNeeded()) {
      String name = BackupPrefix.dataName(next(), random.nextLong(), 0);
      storedCatalog =
          new StoredCatalog(
              catalog.version(),
              next(),
              CompletableFuture.supplyAsync(
                  () -> prefix.putCatalog(name, catalog), context.pool()));
    }
    return storedCatalog.extent;
  }
}
