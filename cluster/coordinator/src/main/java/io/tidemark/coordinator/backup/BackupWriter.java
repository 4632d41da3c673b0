package io.tidemark.coordinator.backup;

import io.tidemark.plan.BackupDefinition;
import io.tidemark.plan.Catalog;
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
  private final BackupDefinition backup;
  private final long startedMillis;

  private @Nullable CompletableFuture<Optional<BackupPrefix.Tip>> reading;
  private @Nullable CompletableFuture<BackupManifest> claiming;
  private @Nullable BackupRounds rounds;
  private BackupCollector collector;

  /** The newest manifest that is known. */
  private @Nullable BackupManifest known;

  /** A loss that no manifest tells of yet. */
  private BackupManifest.@Nullable Loss unrecorded;

  private long nextTryNanos;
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
        rounds.step(served, catalog, collector.step(rounds.last()));
        known = rounds.last();
        error = known.number() > before ? null : error;
        audit(rounds);
      } else if (claiming != null) {
        if (claiming.isDone()) {
          rounds = new BackupRounds(context, backup, ObjectStoreFailure.resultOf(claiming));
          unrecorded = null;
        }
      } else if (reading != null) {
        if (reading.isDone()) {
          open(ObjectStoreFailure.resultOf(reading).orElse(null));
          reading = null;
        }
      } else if (!(backup.paused() && isRead) && context.nanos() - nextTryNanos >= 0) {
        reading = context.tipOf(backup);
      }
    } catch (ObjectStoreFailure e) {
      fail(e);
    }
  }

  /** After a loss the prefix is claimed again, which gives every shard a new base. */
  private void audit(BackupRounds running) {
    BackupManifest last = running.last();
    // A claim names the point before it, on which nothing builds.
    if (last.contents() == null || last.newest() == null) {
      return;
    }
    unrecorded = running.audit().step(last.newest()).orElse(null);
    if (unrecorded != null) {
      throw ObjectStoreFailure.loss(unrecorded.cause());
    }
  }

  /** Ends a pass of deletion, which would otherwise go on by itself. */
  void close() {
    collector.close();
  }

  private void open(BackupPrefix.@Nullable Tip tip) {
    Optional<String> refusal =
        tip == null ? Optional.empty() : context.refusal(backup, tip.manifest());
    isRead = true;
    isRefused = refusal.isPresent();
    known = tip == null || isRefused ? null : tip.manifest();
    if (refusal.isPresent()) {
      throw new ObjectStoreFailure(refusal.get(), false);
    } else if (backup.paused()) {
      error = null;
    } else if (tip != null
        && unrecorded == null
        && tip.manifest().author().isRememberedBy(context.state().placement().lineage())
        && tip.manifest().number() == tip.lastNumber()) {
      rounds = new BackupRounds(context, backup, tip.manifest());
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
                  : new BackupManifest.Loss(old.newest(), unrecorded.cause()));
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
    long busyNanos = rounds == null ? context.nanos() - nextTryNanos : rounds.busyNanos();
    String trouble =
        error == null && !backup.paused() && busyNanos > PATIENCE.toNanos()
            ? "the store is slow to answer"
            : error;
    String state = trouble == null ? "running" : "unreachable";
    if (backup.paused()) {
      state = "paused";
    } else if (isRefused) {
      state = "stopped";
    }
    BackupManifest.Point newest = known == null ? null : known.newest();
    long ageMillis =
        context.nodes().agreedWallMillis() - (newest == null ? startedMillis : newest.timeMillis());
    return new ClusterReport.BackupReport(
        backup.name(),
        state,
        known == null ? null : known.oldest(),
        newest,
        Math.max(0, ageMillis),
        trouble == null ? remark() : trouble);
  }

  /** Returns what is wrong although the uploads work. */
  private @Nullable String remark() {
    if (rounds != null && rounds.audit().error() != null) {
      return rounds.audit().error();
    }
    if (collector.error() != null || known == null) {
      return collector.error();
    }
    BackupManifest.Loss loss = known.loss();
    return loss == null || known.oldest() == null || known.oldest().number() > loss.upTo().number()
        ? null
        : "only the points after %s are known to be whole, since %s"
            .formatted(Instant.ofEpochMilli(loss.upTo().timeMillis()), loss.cause());
  }
}
