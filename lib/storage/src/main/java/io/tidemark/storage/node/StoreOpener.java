package io.tidemark.storage.node;

import io.tidemark.runtime.Loop;
import io.tidemark.runtime.Platform;
import io.tidemark.storage.StorageFailure;
import io.tidemark.storage.Store;
import io.tidemark.storage.format.UnknownFormat;
import java.io.UncheckedIOException;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;

/** Opens a node's store again and again, on the same loops, since a loop never ends. */
public final class StoreOpener implements Supplier<Store> {
  public static final String FOLDER = "shards";

  final Platform platform;
  final StoreLimits limits;
  private final Map<String, Loop> loops = new ConcurrentHashMap<>();

  public StoreOpener(Platform platform, StoreLimits limits) {
    this.platform = platform;
    this.limits = limits;
  }

  @Override
  public Store get() {
    try {
      NodeStore store = new NodeStore(this);
      store.restart(this);
      return store;
    } catch (UncheckedIOException | UnknownFormat e) {
      throw new StorageFailure("the store cannot be opened: " + e.getMessage(), e);
    }
  }

  Loop loop(String name) {
    return loops.computeIfAbsent(name, platform::newLoop);
  }

  Loop bulkLoop(String name) {
    return loops.computeIfAbsent(name, platform::newBulkLoop);
  }
}
