package io.tidemark.server.backup;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Throwables;
import com.google.common.collect.Lists;
import io.tidemark.protocol.RestorePoint;
import io.tidemark.query.BackupPages;
import io.tidemark.runtime.Platform;
import io.tidemark.storage.Store;
import io.tidemark.storage.node.BulkLoader;
import io.tidemark.storage.node.Stores;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Consumer;
import java.util.function.IntFunction;

/**
 * Loads a backup into the empty folders of a new cluster. Each shard goes to one worker, and the
 * cluster makes the other replicas before it commits anything.
 */
public final class Restore {
  private static final int MAX_THREADS = 8;

  private Restore() {}

  /** Loads one of several workers' equal shares of the shards. They count from 0. */
  public static void load(
      RestoreSource source, Platform platform, long memoryBytes, int share, int shares) {
    BulkLoader loader = new BulkLoader(platform.disk());
    List<Integer> shards = source.share(share, shares);
    int threads = Math.min(MAX_THREADS, Runtime.getRuntime().availableProcessors());
    Stores.withScratch(
        platform,
        memoryBytes,
        scratch ->
            sideBySide(
                Lists.partition(shards, Math.max(1, Math.ceilDiv(shards.size(), threads))),
                some -> load(source, some, scratch, loader)));
    loader.finish();
  }

  /** Loads some shards on this thread. */
  public static void load(
      RestoreSource source, List<Integer> shards, Store scratch, BulkLoader loader) {
    RestorePoint origin = source.origin();
    IntFunction<RestoreSource.Pages> fetched = source.fetch(shards, scratch);
    for (int shard : shards) {
      loader.load(
          shard,
          origin.stamps(),
          rows -> fetched.apply(shard).forEach(page -> BackupPages.load(page, rows)));
    }
  }

  /** Gives each item a thread, waits for all, and then throws what one of them has thrown. */
  public static <T> void sideBySide(List<T> items, Consumer<T> work) {
    var _ =
        await(
            CompletableFuture.allOf(
                items.stream()
                    .map(item ->
                        CompletableFuture.runAsync(
                            () -> work.accept(item), Thread.ofPlatform()::start))
                    .toArray(CompletableFuture<?>[]::new)));
  }

  static <T> T await(CompletableFuture<T> future) {
    try {
      return future.join();
    } catch (CompletionException e) {
      Throwables.throwIfUnchecked(requireNonNull(e.getCause()));
      throw e;
    }
  }
}
