package io.tidemark.gateway.subscribe;

import static java.util.Objects.requireNonNull;

import io.tidemark.gateway.futures.ClientFutures;
import io.tidemark.plan.catalog.Catalog;
import io.tidemark.plan.state.RelationStatus;
import io.tidemark.query.Cursor;
import io.tidemark.query.Step;
import io.tidemark.query.write.WaitingPins;
import io.tidemark.router.Snapshot;
import io.tidemark.types.Batch;
import io.tidemark.types.RelationId;
import io.tidemark.types.SqlException;
import io.tidemark.types.SqlState;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** One client's stream of changes. It belongs to the client's event loop. */
public final class Subscription implements AutoCloseable {
  private static final Duration STALENESS_CHECKS = Duration.ofMillis(250);

  /** Until a pin is this old, its client can still resume from it after a long load. */
  private static final Duration AMPLE_PIN_AGE = Duration.ofMinutes(5);

  private final Mailbox mailbox = new Mailbox();
  private final Function<Snapshot, CompletableFuture<Void>> pin;
  private final Runnable holdLargeWritesBack;
  private final SubscriptionRequest request;
  private final @Nullable Duration pinEvery;
  private final @Nullable BiConsumer<List<RelationId>, Snapshot> checkStaleness;
  private final Consumer<Catalog> checkRights;
  private long checkedVersion = -1;
  private CompletableFuture<?> awaited = ClientFutures.NOW;
  private @Nullable Cursor scan;
  private boolean scanned;
  private int chunksSent;
  private @Nullable Snapshot committed;
  private List<RelationId> reads = List.of();
  private @Nullable CompletableFuture<Void> pinning;
  private long pinDueNanos = System.nanoTime();

  /** From when on a pin that is due has large writes give way. */
  private long urgentNanos = pinDueNanos + WaitingPins.REPEAT.toNanos();

  /**
   * Makes a subscription that has not started.
   *
   * @param checkStaleness throws if the client may not be left with some relations at an epoch
   * @param checkRights throws if the client may not see the epochs of a catalog
   */
  public Subscription(
      Function<Snapshot, CompletableFuture<Void>> pin,
      Runnable holdLargeWritesBack,
      SubscriptionRequest request,
      @Nullable Duration pinEvery,
      @Nullable BiConsumer<List<RelationId>, Snapshot> checkStaleness,
      Consumer<Catalog> checkRights) {
    this.pin = pin;
    this.holdLargeWritesBack = holdLargeWritesBack;
    this.request = request;
    this.pinEvery = pinEvery;
    this.checkStaleness = checkStaleness;
    this.checkRights = checkRights;
  }

  /** Starts with the result at this epoch or a later one. */
  public void start(Subscriptions feeds, Snapshot epoch) {
    feeds.join(request, new SubscriptionFeed.Joiner(mailbox, epoch, false, true));
  }

  /** Starts with the changes after a pinned epoch, or before those with the result at it. */
  public void resume(Subscriptions feeds, CompletableFuture<Snapshot> pinned, boolean withResult) {
    var _ =
        pinned.whenComplete((epoch, failure) -> {
          if (failure == null) {
            feeds.join(request, new SubscriptionFeed.Joiner(mailbox, epoch, true, withResult));
          } else {
            mailbox.fail(ClientFutures.forClient(failure));
          }
        });
  }

  /**
   * Returns the next rows, which are valid until the next call, or null if it must first wait for
   * {@link #awaited}.
   *
   * @throws SqlException what ends the stream
   */
  public @Nullable Chunk next() {
    mailbox.touch();
    if (pinning != null && committed != null) {
      if (!pinning.isDone()) {
        return waitFor(pinning);
      }
      if (endPinning(pinning)) {
        return Chunk.marker(committed.epoch(), Chunk.Change.PIN, request.columns().size());
      }
    }
    Update update = mailbox.peek();
    if (update == null) {
      return waitForUpdate();
    }
    Catalog catalog = update.epoch.catalog();
    if (catalog.version() != checkedVersion) {
      checkRights.accept(catalog);
      checkedVersion = catalog.version();
    }
    if (update.scan != null && !scanned) {
      scan = scan != null ? scan : update.scan.get();
      switch (scan.next()) {
        case Step.Rows(Batch rows) -> {
          return new Chunk(update.epoch.epoch(), Chunk.Change.INSERT, rows);
        }
        case Step.Wait(var ready) -> {
          return waitFor(ready);
        }
        case Step.Done _ -> endScan();
      }
    }
    Chunk chunk = update.chunks.get(chunksSent++);
    if (chunksSent == update.chunks.size()) {
      commit(update);
    }
    return chunk;
  }

  /** Notes that the client is taking the rows of a chunk, which may be many. */
  public void rowsTaken() {
    mailbox.touch();
  }

  public CompletableFuture<?> awaited() {
    return awaited;
  }

  @Override
  public void close() {
    endScan();
    mailbox.fail(ended());
  }

  static SqlException ended() {
    return new SqlException(SqlState.QUERY_CANCELED, "the subscription has ended");
  }

  private void commit(Update update) {
    Snapshot epoch = update.epoch;
    reads = update.reads;
    if (checkStaleness != null) {
      checkStaleness.accept(reads, epoch);
    }
    committed = epoch;
    if (pinEvery != null && System.nanoTime() - pinDueNanos >= 0) {
      tryToPin(epoch);
    }
    chunksSent = 0;
    scanned = false;
    mailbox.removeFirst();
  }

  /** The query has just been read at this epoch, so other views that are behind do no harm. */
  private void tryToPin(Snapshot epoch) {
    if (epoch.whyCriticalAreUnfinished().isEmpty()) {
      pinning = pin.apply(epoch);
    } else if (System.nanoTime() - urgentNanos >= 0
        && epoch.errors().stream().anyMatch(RelationStatus::isLargeWrite)) {
      urgentNanos = System.nanoTime() + WaitingPins.REPEAT.toNanos();
      holdLargeWritesBack.run();
    }
  }

  /** An epoch that could not be pinned, as after a long backlog, leaves that to the next. */
  private boolean endPinning(CompletableFuture<Void> outcome) {
    pinning = null;
    if (outcome.isCompletedExceptionally()) {
      SqlException refusal = ClientFutures.forClient(outcome.exceptionNow());
      if (refusal.state() == SqlState.INSUFFICIENT_RESOURCES) {
        // Its client would otherwise learn only on resuming that its last pin has lapsed.
        throw refusal;
      }
    }
    if (!outcome.isCompletedExceptionally()) {
      pinDueNanos = System.nanoTime() + requireNonNull(pinEvery).toNanos();
      urgentNanos = System.nanoTime() + AMPLE_PIN_AGE.toNanos();
    }
    return !outcome.isCompletedExceptionally();
  }

  private void endScan() {
    if (scan != null) {
      scan.close();
      scan = null;
    }
    scanned = true;
  }

  private @Nullable Chunk waitForUpdate() {
    CompletableFuture<?> arrival = mailbox.arrival();
    if (checkStaleness != null && committed != null) {
      checkStaleness.accept(reads, committed);
      var _ = arrival.completeOnTimeout(null, STALENESS_CHECKS.toNanos(), TimeUnit.NANOSECONDS);
    }
    return waitFor(arrival);
  }

  private @Nullable Chunk waitFor(CompletableFuture<?> future) {
    awaited = future;
    return null;
  }
}
