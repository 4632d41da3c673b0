package io.tidemark.coordinator.backup;

import static java.util.Objects.requireNonNull;

import io.tidemark.protocol.BackupManifest;
import io.tidemark.protocol.BackupManifest.Audited;
import io.tidemark.protocol.BackupManifest.Loss;
import io.tidemark.protocol.BackupManifest.Point;
import io.tidemark.protocol.BackupPrefix;
import io.tidemark.runtime.ObjectStoreFailure;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Checks now and then that the store still has a backup's objects, and which points a loss hits.
 */
final class BackupAudit {
  private static final long PAUSE_NANOS = Duration.ofSeconds(20).toNanos();

  /** A failure that should pass is shown once so many passes in a row have had one. */
  private static final int LASTING_FAILURES = 3;

  private final BackupContext context;
  private final BackupPrefix prefix;
  private final ObjectChecks checks;

  private @Nullable Pass pass;
  private long passedNanos;
  private Audited reached;
  private @Nullable String error;
  private int failuresInARow;

  private record Pass(Point oldest, Point newest, CompletableFuture<Optional<Loss>> found) {}

  BackupAudit(BackupContext context, BackupPrefix prefix, @Nullable Audited start) {
    this.context = context;
    this.prefix = prefix;
    reached = start == null ? Audited.NOTHING : start;
    checks = new ObjectChecks(prefix, reached);
    passedNanos = context.nanos() - PAUSE_NANOS;
  }

  /** Returns how far the last pass has got. */
  Audited reached() {
    return reached;
  }

  /** Returns why the store refused the last pass or keeps failing, if it does. */
  @Nullable String error() {
    return error;
  }

  /** Does what is due for a range of points, and returns the loss that it has found, if any. */
  Optional<Loss> step(Point oldest, Point newest) {
    if (pass == null && context.nanos() - passedNanos >= PAUSE_NANOS) {
      pass =
          new Pass(
              oldest,
              newest,
              CompletableFuture.supplyAsync(() -> check(oldest, newest), context.pool()));
    }
    if (pass == null || !pass.found.isDone()) {
      return Optional.empty();
    }
    Pass ended = pass;
    pass = null;
    reached = checks.reached();
    passedNanos = context.nanos();
    error = null;
    try {
      Optional<Loss> loss = ObjectStoreFailure.resultOf(ended.found);
      failuresInARow = 0;
      if (loss.isEmpty()
          || (loss.get().next() == null
              ? ended.newest.firstNeeded() == newest.firstNeeded()
              : ended.oldest.firstNeeded() == oldest.firstNeeded())) {
        return loss;
      }
      // The object may have been collected, so the present points are checked at once.
      passedNanos -= PAUSE_NANOS;
    } catch (ObjectStoreFailure e) {
      failuresInARow++;
      error =
          e.isPassing() && failuresInARow < LASTING_FAILURES
              ? null
              : "it cannot be read back: " + e.getMessage();
    }
    return Optional.empty();
  }

  private Optional<Loss> check(Point oldest, Point newest) {
    try {
      checks.pass(oldest, newest);
      return Optional.empty();
    } catch (ObjectStoreFailure e) {
      if (!e.isLoss()) {
        throw e;
      }
      return Optional.of(lossOf(checks.suspect(), oldest, newest, e.getMessage()));
    }
  }

  private Loss lossOf(long number, Point oldest, Point newest, String cause) {
    if (number >= newest.firstNeeded()) {
      return new Loss(newest, cause, null);
    }
    Optional<BackupManifest> lastHit =
        prefix.lastThat(
            each -> requireNonNull(each.newest()).firstNeeded() <= number,
            Math.max(number, oldest.number()),
            newest.number());
    return new Loss(
        lastHit.map(BackupManifest::newest).orElse(oldest),
        cause,
        lastHit
            .flatMap(hit -> prefix.intactWithin(hit.number() + 1, hit.number() + 1))
            .map(BackupManifest::newest)
            .orElse(newest));
  }
}
