package io.tidemark.storage.node;

import io.tidemark.runtime.Loop;
import io.tidemark.runtime.Platform;
import io.tidemark.storage.StorageFailure;
import io.tidemark.storage.Store;
import io.tidemark.storage.TableId;
import io.tidemark.storage.format.UnknownFormat;
import java.io.UncheckedIOException;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Opens a node's store again and again, on the same loops, since a loop never ends. */
public final class StoreOpener implements Supplier<Store> {
  public static final String FOLDER = "shards";

  final Platform platform;
  final StoreLimits limits;

  /** The tables of a serving node's store, or null for a worker's. */
  final @Nullable Predicate<TableId> isServed;

  private final String folder;
  private final Map<String, Loop> loops = new ConcurrentHashMap<>();

  public StoreOpener(Platform platform, StoreLimits limits) {
    this(platform, limits, FOLDER, null);
  }

  StoreOpener(
      Platform platform, StoreLimits limits, String folder, @Nullable Predicate<TableId> isServed) {
    this.folder = folder;
    this.isServed = isServed;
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

  String folder() {
    return folder;
  }

  Loop loop(String name) {
    return loops.computeIfAbsent(name, platform::newLoop);
  }

  Loop laneLoop(String name) {
    return loops.computeIfAbsent(name, platform::newLaneLoop);
  }

  Loop bulkLoop(String name) {
    return loops.computeIfAbsent(name, platform::newBulkLoop);
  }
}
