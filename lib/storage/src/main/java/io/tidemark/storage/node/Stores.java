package io.tidemark.storage.node;

import io.tidemark.runtime.Disk;
import io.tidemark.runtime.Platform;
import io.tidemark.storage.Store;
import io.tidemark.storage.TableId;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;

/** Opens stores. */
public final class Stores {
  private Stores() {}

  /**
   * Loads the replicas in the node's folder {@code shards}, and returns when they are readable.
   *
   * @param memoryBudgetBytes rows beyond it are evicted, and read from disk when they are needed
   * @throws StorageFailure if the disk cannot be read or written
   */
  public static Store open(Platform platform, long memoryBudgetBytes) {
    return opener(platform, memoryBudgetBytes, 1).get();
  }

  /** Returns a way to {@link #open} the store each time that it has failed, without new threads. */
  public static Supplier<Store> opener(Platform platform, long memoryBudgetBytes, int lanes) {
    return new StoreOpener(platform, StoreLimits.of(memoryBudgetBytes, lanes));
  }

  /**
   * Returns the same for a serving node's store. Its replicas have only some of the tables, so they
   * lie in the folder {@code serving}, where no worker looks. No other node knows which epochs are
   * read here, so an import keeps those.
   */
  public static Supplier<Store> servingOpener(
      Platform platform, long memoryBudgetBytes, Predicate<TableId> isServed) {
    return new StoreOpener(platform, StoreLimits.of(memoryBudgetBytes), "serving", isServed);
  }

  /** Lends a task an empty store beside the node's own, and deletes its files afterwards. */
  public static void withScratch(Platform platform, long memoryBudgetBytes, Consumer<Store> task) {
    StoreOpener opener =
        new StoreOpener(platform, StoreLimits.of(memoryBudgetBytes), "scratch", null);
    try (Store store = opener.get()) {
      task.accept(store);
    }
    Disk folder = platform.disk().folder(opener.folder());
    folder.list().forEach(folder::delete);
    folder.claimHeadroom(0);
  }
}
