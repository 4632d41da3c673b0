package io.tidemark.server.backup;

import io.tidemark.protocol.RestorePoint;
import io.tidemark.query.BackupPages;
import io.tidemark.storage.node.BulkLoader;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.stream.IntStream;

/**
 * Loads a backup into the empty folders of a new cluster. Each shard goes to one worker, and the
 * cluster makes the other replicas before it commits anything.
 */
public final class Restore {
  private static final int MAX_THREADS = 8;

  private final BackupFolder folder;
  private final BackupFolder.Manifest manifest;
  private final RestorePoint origin;

  public Restore(BackupFolder folder) {
    this.folder = folder;
    manifest = folder.manifest();
    origin = manifest.origin().restored();
  }

  public RestorePoint origin() {
    return origin;
  }

  /** Returns the random number that tells this backup from all others. */
  public long backupId() {
    return manifest.id();
  }

  /** Loads one of several workers' equal shares of the shards. They count from 0. */
  public void load(BulkLoader loader, int share, int shares) {
    int count = Math.min(MAX_THREADS, Runtime.getRuntime().availableProcessors());
    try (ExecutorService threads = Executors.newFixedThreadPool(count)) {
      CompletableFuture.allOf(
              IntStream.iterate(share, shard -> shard < origin.shards(), shard -> shard + shares)
                  .mapToObj(shard -> CompletableFuture.runAsync(() -> load(loader, shard), threads))
                  .toArray(CompletableFuture<?>[]::new))
          .join();
    } catch (CompletionException e) {
      if (e.getCause() instanceof RuntimeException cause) {
        throw cause;
      }
      throw e;
    }
    loader.finish();
  }

  private void load(BulkLoader loader, int shard) {
    loader.load(
        shard,
        origin.epoch().stamp(),
        rows -> folder.readShard(manifest.id(), shard, page -> BackupPages.load(page, rows)));
  }
}
