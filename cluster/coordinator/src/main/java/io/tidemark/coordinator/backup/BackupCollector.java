package io.tidemark.coordinator.backup;

import io.tidemark.plan.catalog.BackupDefinition;
import io.tidemark.protocol.BackupManifest;
import io.tidemark.protocol.BackupManifest.Point;
import io.tidemark.protocol.BackupPrefix;
import io.tidemark.runtime.ObjectStoreFailure;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Queue;
import java.util.SortedMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Deletes what is older than a backup's {@code keep}. A manifest first gives the old points up, and
 * only then are the restores' leases read. A restore takes its lease first, and then reads the
 * newest manifest. So one of the two always sees the other.
 *
 * <p>A full store takes no such manifest. So while uploads fail, the old points go without one, and
 * a restore of one of them that has only just begun fails.
 */
final class BackupCollector {
  private static final Duration LONGEST_PAUSE = Duration.ofMinutes(5);
  private static final int PASSES_PER_KEEP = 4;
  private static final int DELETERS = 8;

  private final BackupContext context;
  private final BackupDefinition backup;
  private final Duration keep;
  private final long pauseNanos;

  /** When each lease was first seen. Only the pass that is running uses it. */
  private final Map<String, Long> seenNanos = new HashMap<>();

  private @Nullable CompletableFuture<Point> pass;
  private long passedNanos;
  private long passedNumber;
  private @Nullable Point proposed;
  private @Nullable Point passedOldest;
  private @Nullable String error;
  private volatile boolean isClosed;

  BackupCollector(BackupContext context, BackupDefinition backup) {
    this.context = context;
    this.backup = backup;
    keep = backup.keep();
    pauseNanos = Math.min(keep.toMillis() / PASSES_PER_KEEP, LONGEST_PAUSE.toMillis()) * 1_000_000;
    passedNanos = context.nanos() - pauseNanos;
  }

  void close() {
    isClosed = true;
  }

  /** Returns a manifest's oldest point, or a later one if that has gone without a manifest. */
  Point oldestLeft(Point listed) {
    return passedOldest != null && passedOldest.number() > listed.number() ? passedOldest : listed;
  }

  /** Returns why the last pass failed, if it did. */
  @Nullable String error() {
    return error;
  }

  /**
   * Takes this cluster's last manifest, and returns a later point that could be its oldest, if any.
   *
   * @param isStuck whether no manifest could be written of late
   */
  @Nullable Point step(BackupManifest last, boolean isStuck) {
    if (pass != null && pass.isDone()) {
      try {
        proposed = ObjectStoreFailure.resultOf(pass);
        error = null;
      } catch (ObjectStoreFailure e) {
        error = "old objects are not being deleted: " + e.getMessage();
      }
      pass = null;
    }
    Point listed = last.oldest();
    Point later =
        proposed != null && listed != null && proposed.number() > listed.number() ? proposed : null;
    Point oldest = isStuck && later != null ? later : listed;
    if (pass == null
        && oldest != null
        && (last.number() > passedNumber
            || passedOldest == null
            || oldest.number() > passedOldest.number())
        && context.nanos() - passedNanos >= pauseNanos) {
      passedOldest = oldest;
      passedNanos = context.nanos();
      passedNumber = last.number();
      pass =
          CompletableFuture.supplyAsync(() -> firstKept(oldest), context.pool())
              .thenComposeAsync(this::deleteBefore, context.pool())
              .thenApplyAsync(_ -> oldestToKeep(last, oldest), context.pool());
    }
    return later;
  }

  private long firstKept(Point oldest) {
    BackupPrefix prefix = context.prefixOf(backup);
    SortedMap<String, Long> leases = prefix.leases();
    seenNanos.keySet().retainAll(leases.keySet());
    long first = oldest.firstNeeded();
    for (Map.Entry<String, Long> lease : leases.entrySet()) {
      if (context.nanos() - seenNanos.computeIfAbsent(lease.getKey(), _ -> context.nanos())
          > BackupPrefix.LEASE.toNanos()) {
        prefix.store().delete(lease.getKey());
      } else {
        first = Math.min(first, lease.getValue());
      }
    }
    return first;
  }

  private CompletableFuture<Void> deleteBefore(long number) {
    BackupPrefix prefix = context.prefixOf(backup);
    Queue<String> names = new ConcurrentLinkedQueue<>(prefix.someBefore(number));
    if (names.isEmpty() || isClosed) {
      return CompletableFuture.allOf();
    }
    Runnable deleter =
        () ->
            Stream.generate(names::poll)
                .takeWhile(name -> name != null && !isClosed)
                .forEach(prefix.store()::delete);
    return CompletableFuture.allOf(
            Stream.generate(() -> CompletableFuture.runAsync(deleter, context.pool()))
                .limit(DELETERS)
                .toArray(CompletableFuture<?>[]::new))
        .thenComposeAsync(_ -> deleteBefore(number), context.pool());
  }

  /** Returns the last point that is at least as old as {@code keep}. */
  private Point oldestToKeep(BackupManifest last, Point oldest) {
    long cutMillis = last.runMillis() - keep.toMillis();
    return context
        .prefixOf(backup)
        .lastThat(manifest -> manifest.runMillis() <= cutMillis, oldest.number(), last.number())
        .map(BackupManifest::newest)
        .orElse(oldest);
  }
}
