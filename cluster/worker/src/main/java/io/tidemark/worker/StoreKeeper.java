package io.tidemark.worker;

import io.tidemark.runtime.Loop;
import io.tidemark.storage.StorageFailure;
import io.tidemark.storage.Store;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Opens a node's store, and opens it again after each failure. That keeps what is intact, and other
 * replicas repair the rest. It belongs to the control loop.
 */
public final class StoreKeeper {
  private static final Logger LOG = LoggerFactory.getLogger(StoreKeeper.class);
  private static final Duration REOPEN_AFTER = Duration.ofSeconds(3);

  private final Supplier<Store> opener;
  private final Loop control;
  private final Loop aside;
  private final Consumer<Store> onOpened;

  private volatile @Nullable Store store;
  private @Nullable String fault;

  /** A store that has been unable to write since it was opened, for a whole pause between tries. */
  private @Nullable Store overdue;

  /** Loading and closing take long, so they run on the loop {@code aside}. */
  public StoreKeeper(Supplier<Store> opener, Loop control, Loop aside, Consumer<Store> onOpened) {
    this.opener = opener;
    this.control = control;
    this.aside = aside;
    this.onOpened = onOpened;
  }

  /** Returns the store while it is in service. Safe from any thread. */
  public @Nullable Store store() {
    return store;
  }

  /** Returns why the store is out of service, or null if it is in service or on its first try. */
  public @Nullable String fault() {
    return fault;
  }

  public void open() {
    aside.execute(() -> {
      try {
        Store opened = opener.get();
        control.execute(() -> serve(opened));
      } catch (StorageFailure | UncheckedIOException e) {
        control.execute(() -> {
          noteFault(e);
          control.schedule(REOPEN_AFTER, this::open);
        });
      }
    });
  }

  /**
   * Takes the store out of service, if it is in service.
   *
   * @param onceUnused runs the task that it is given when no loop touches the store any more
   */
  public void fail(StorageFailure failure, Consumer<Runnable> onceUnused) {
    Store failed = store;
    if (failed == null) {
      return;
    }
    store = null;
    noteFault(failure);
    Duration pause = failed.equals(overdue) ? Duration.ZERO : REOPEN_AFTER;
    overdue = null;
    onceUnused.accept(() ->
        aside.execute(() -> {
          failed.close();
          control.schedule(pause, this::open);
        }));
  }

  private void serve(Store opened) {
    fault = null;
    store = opened;
    LOG.info("The worker is in service with {} copies of shards", opened.shards().cardinality());
    // While no epochs come, nothing else finds out that it was opened on a full disk.
    var _ =
        opened
            .sync()
            .exceptionally(_ -> {
              control.schedule(REOPEN_AFTER, () -> noteOverdue(opened));
              return null;
            });
    onOpened.accept(opened);
  }

  private void noteOverdue(Store opened) {
    if (opened.equals(store)) {
      overdue = opened;
    }
  }

  private void noteFault(RuntimeException cause) {
    String message = String.valueOf(cause.getMessage());
    if (!message.equals(fault)) {
      LOG.error("The worker is out of service and will keep trying its disk: {}", message, cause);
    }
    fault = message;
  }
}
