package io.tidemark.coordinator.backup;

import io.tidemark.plan.catalog.BackupDefinition;
import io.tidemark.plan.catalog.Catalog;
import io.tidemark.protocol.BackupManifest;
import io.tidemark.protocol.BackupPrefix;
import io.tidemark.protocol.ClusterReport;
import io.tidemark.protocol.CommittedEpoch;
import io.tidemark.protocol.ToCoordinator;
import io.tidemark.runtime.ObjectStoreFailure;
import io.tidemark.types.NodeId;
import java.time.Duration;
import java.time.Instant;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps one backup going: finds out where its prefix stands, claims it, and starts again after a
 * failure.
 */
final class BackupWriter {
  private static final Logger LOG = LoggerFactory.getLogger(BackupWriter.class);
  private static final Duration RETRY = Duration.ofSeconds(1);
  private static final Duration PATIENCE = Duration.ofSeconds(10);

  private final BackupContext context;
  private BackupDefinition backup;
  private final long startedMillis;

  private @Nullable CompletableFuture<Optional<BackupContext.Standing>> reading;
  private @Nullable CompletableFuture<BackupManifest> claiming;
  private @Nullable BackupRounds rounds;
  private BackupCollector collector;

  /** It outlasts failures, which may come more often than its first pass can end. */
  private @Nullable BackupAudit lastAudit;

  /** The newest manifest that is known. */
  private @Nullable BackupManifest known;

  /** A loss that no manifest tells of yet. */
  private BackupManifest.@Nullable Loss unrecorded;

  private long nextTryNanos;
  private boolean hasSeenManifest;
  private boolean isRead;
  private boolean isRefused;
  private @Nullable String error;

  BackupWriter(BackupContext context, BackupDefinition backup, @Nullable BackupWriter earlier) {
    this.context = context;
    this.backup = backup;
    known = earlier != null && earlier.backup.url().equals(backup.url()) ? earlier.known : null;
    collector = new BackupCollector(context, backup);
    startedMillis = context.nodes().agreedWallMillis();
    nextTryNanos = context.nanos();
  }

  BackupDefinition backup() {
    return backup;
  }

  /** Takes a later definition, unless that needs another writer. */
  boolean follows(BackupDefinition later) {
    backup = later.equals(backup.begun()) ? later : backup;
    return later.equals(backup);
  }

  /** Returns whether it knows of a manifest under its prefix. */
  boolean hasBegun() {
    return backup.hasBegun() || hasSeenManifest;
  }

  void accept(NodeId worker, ToCoordinator.BackedUp answer) {
    try {
      if (rounds != null) {
        rounds.accept(worker, answer);
      }
    } catch (ObjectStoreFailure e) {
      fail(e);
    }
  }

  void step(CommittedEpoch served, Catalog catalog) {
    try {
      if (rounds != null) {
        long before = rounds.last().number();
        rounds.step(served, catalog, collector.step(rounds.last(), error != null));
        known = rounds.last();
        error = known.number() > before ? null : error;
        audit(rounds);
      } else if (claiming != null) {
        if (claiming.isDone()) {
          lastAudit = null;
          goOnFrom(ObjectStoreFailure.resultOf(claiming));
          unrecorded = null;
        }
      } else if (reading != null) {
        if (reading.isDone()) {
          open(ObjectStoreFailure.resultOf(reading));
          reading = null;
        }
      } else if (!(backup.paused() && isRead) && context.nanos() - nextTryNanos >= 0) {
        reading = context.standingOf(backup, context.state().history().newestCatalog());
      }
    } catch (ObjectStoreFailure e) {
      fail(e);
    }
  }

  private void goOnFrom(BackupManifest last) {
    hasSeenManifest = true;
    if (lastAudit == null) {
      lastAudit = new BackupAudit(context, context.prefixOf(backup), last.audited());
    }
    rounds = new BackupRounds(context, backup, last, lastAudit);
  }

  /**
   * After a loss of the newest point the prefix is claimed again, which gives every shard a new
   * base.
   */
  private void audit(BackupRounds running) {
    BackupManifest last = running.last();
    BackupManifest.Point oldest = last.oldestWhole();
    // A claim names the point before it, on which nothing builds.
    if (last.contents() == null || last.newest() == null || oldest == null) {
      return;
    }
    BackupManifest.Loss loss = running.audit().step(oldest, last.newest()).orElse(null);
    if (loss != null && loss.next() != null) {
      LOG.warn("Backup {} has lost older points: {}", backup.name(), loss.cause());
      running.record(loss);
    } else if (loss != null) {
      unrecorded = loss;
      throw ObjectStoreFailure.unreadable(loss.cause());
    }
  }

  /** Ends a pass of deletion, which would otherwise go on by itself. */
  void close() {
    collector.close();
  }

  private void open(Optional<BackupContext.Standing> standing) {
    BackupPrefix.Tip tip = standing.map(BackupContext.Standing::tip).orElse(null);
    Optional<String> refusal = standing.flatMap(found -> context.refusal(backup, found));
    isRead = true;
    isRefused = refusal.isPresent();
    if (tip == null || known == null || tip.lastNumber() < known.number()) {
      // The numbers of manifests that the store has lost will be used again.
      lastAudit = null;
    }
    if (tip == null && hasBegun()) {
      known = null;
      // To begin anew would fill the disk below a mount point with points that no restore finds.
      throw ObjectStoreFailure.vacant(
          "%s has none of its manifests; if it is not mounted, mount it, and if they are lost, drop the backup and create it again"
              .formatted(backup.url()));
    }
    known = tip == null || isRefused ? null : tip.manifest();
    if (refusal.isPresent()) {
      throw new ObjectStoreFailure(refusal.get(), false);
    } else if (backup.paused()) {
      error = null;
    } else if (tip != null
        && unrecorded == null
        && tip.manifest().author().isRememberedBy(context.state().placement().lineage())
        && tip.manifest().number() == tip.lastNumber()) {
      goOnFrom(tip.manifest());
    } else {
      claim(tip);
    }
  }

  /**
   * Writes a manifest without chains, so that no data is written under a prefix of somebody else's.
   */
  private void claim(BackupPrefix.@Nullable Tip tip) {
    var chains =
        Collections.nCopies(context.state().placement().shards().size(), BackupManifest.Chain.NONE);
    BackupManifest first;
    if (tip == null) {
      first =
          new BackupManifest(
              BackupManifest.FORMAT,
              1,
              context.author(backup, 0),
              0,
              null,
              null,
              chains,
              List.of(),
              null,
              null,
              null);
    } else {
      BackupManifest old = tip.manifest();
      int takeovers = old.author().takeovers() + (context.hasWritten(old) ? 0 : 1);
      first =
          new BackupManifest(
              BackupManifest.FORMAT,
              tip.lastNumber() + 1,
              context.author(backup, takeovers),
              old.runMillis(),
              old.oldest(),
              old.newest(),
              chains,
              List.of(),
              null,
              unrecorded == null || old.newest() == null
                  ? old.loss()
                  : new BackupManifest.Loss(old.newest(), unrecorded.cause(), null),
              old.audited());
    }
    BackupPrefix prefix = context.prefixOf(backup);
    long random = context.platform().newRandom().nextLong();
    collector.close();
    collector = new BackupCollector(context, backup);
    claiming =
        CompletableFuture.supplyAsync(
            () -> {
              prefix.requireFencing(random);
              prefix.append(first);
              return first;
            },
            context.pool());
  }

  private void fail(ObjectStoreFailure failure) {
    if (error == null) {
      LOG.warn("Backup {} cannot go on for now: {}", backup.name(), failure.getMessage());
    }
    error = failure.getMessage();
    reading = null;
    claiming = null;
    rounds = null;
    nextTryNanos = context.nanos() + (isRefused ? PATIENCE : RETRY).toNanos();
  }

  ClusterReport.BackupReport report() {
    BackupManifest.Point oldest = known == null || unrecorded != null ? null : known.oldestWhole();
    BackupManifest.Point newest = known == null ? null : known.newest();
    long ageMillis =
        context.nodes().agreedWallMillis() - (newest == null ? startedMillis : newest.timeMillis());
    String trouble = trouble();
    String state = "running";
    if (backup.paused()) {
      state = "paused";
    } else if (isRefused) {
      state = "stopped";
    } else if (trouble != null) {
      state = "unreachable";
    } else if (ageMillis > PATIENCE.toMillis() || (oldest == null && newest != null)) {
      state = "behind";
    }
    return new ClusterReport.BackupReport(
        backup.name(),
        state,
        oldest == null ? null : collector.oldestLeft(oldest),
        oldest == null ? null : newest,
        Math.max(0, ageMillis),
        trouble == null ? remark() : trouble);
  }

  private @Nullable String trouble() {
    if (error != null || backup.paused()) {
      return error;
    }
    long busyNanos = rounds == null ? context.nanos() - nextTryNanos : rounds.busyNanos();
    if (busyNanos > PATIENCE.toNanos()) {
      return "the store is slow to answer";
    }
    return rounds == null ? null : rounds.audit().error();
  }

  /** Returns what is wrong although the uploads work. */
  private @Nullable String remark() {
    BackupManifest.Loss loss =
        known == null || Objects.equals(known.oldestWhole(), known.oldest()) ? null : known.loss();
    return loss == null
        ? collector.error()
        : "only the points after %s are known to be whole, since %s"
            .formatted(Instant.ofEpochMilli(loss.upTo().timeMillis()), loss.cause());
  }
}
