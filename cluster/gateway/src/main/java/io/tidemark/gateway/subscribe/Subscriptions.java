package io.tidemark.gateway.subscribe;

import static java.util.Objects.requireNonNull;

import io.tidemark.gateway.admission.Admission;
import io.tidemark.gateway.admission.Capacity;
import io.tidemark.gateway.planning.Plan;
import io.tidemark.gateway.planning.PlanCache;
import io.tidemark.gateway.planning.RecentValues;
import io.tidemark.plan.catalog.Catalog;
import io.tidemark.router.Cluster;
import io.tidemark.router.Snapshot;
import io.tidemark.sql.bind.Outlook;
import io.tidemark.types.SqlException;
import io.tidemark.types.SqlState;
import io.tidemark.types.SqlType;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * All of a gateway's feeds. One thread moves them to each new epoch, so together they take at most
 * one CPU. A feed that is still busy when an epoch comes takes that one together with the next.
 */
public final class Subscriptions implements AutoCloseable {
  static final Duration MAX_STALL = Duration.ofSeconds(30);

  private static final Duration TICK = Duration.ofMillis(10);
  private static final int TICKS_PER_TIDYING = 25;
  private static final int SCANS_AT_ONCE = 4;
  private static final int MAX_PLANS = 256;

  private record PlanKey(
      String sql, List<SqlType> parameterTypes, Outlook outlook, long catalogVersion) {}

  final Capacity capacity;
  final Differences differences;
  final ScanPace pace;

  /** What the updates take that some subscriber has yet to send. */
  final AtomicLong usedBytes = new AtomicLong();

  /** What the feeds' results take. */
  long keptBytes;

  private final Cluster cluster;
  private final LongSupplier clock;
  private final long memoryBytes;
  private final ScheduledExecutorService thread;
  private final Map<SubscriptionRequest, SubscriptionFeed> feeds = new LinkedHashMap<>();
  private final Deque<SubscriptionFeed> waitingToScan = new ArrayDeque<>();
  private final Deque<SubscriptionFeed> waitingToLookUp = new ArrayDeque<>();
  private final RecentValues<PlanKey, Followed.Planned> plans;
  private @Nullable Snapshot confirmed;
  private boolean confirming;
  private boolean joined;
  private boolean ticking;
  private boolean lookUpsScheduled;
  private long roundsBegun;
  private long confirmedRound;
  private long ticks;
  private int scans;

  /**
   * {@code memoryBytes} limits kept results, changes being compared and unsent updates together.
   * {@code clock} gives the nanoseconds by which feeds wait and give up.
   */
  public Subscriptions(
      Cluster cluster,
      Capacity capacity,
      long memoryBytes,
      ThreadFactory threads,
      LongSupplier clock) {
    this.clock = clock;
    pace = new ScanPace(clock);
    this.cluster = cluster;
    this.capacity = capacity;
    this.memoryBytes = memoryBytes;
    plans = new RecentValues<>(MAX_PLANS, memoryBytes / 4);
    thread = Executors.newSingleThreadScheduledExecutor(threads);
    differences = new Differences(thread, this::makeRoomToRead);
  }

  @Override
  public void close() {
    thread.shutdownNow();
  }

  static SqlException tooSlow(String how) {
    return new SqlException(
        SqlState.INSUFFICIENT_RESOURCES,
        "the subscriber was cut off because " + how + "; subscribe again");
  }

  /** Safe from any thread. */
  void join(SubscriptionRequest request, SubscriptionFeed.Joiner joiner) {
    thread.execute(() -> {
      feeds
          .compute(
              request,
              (_, feed) ->
                  feed == null || feed.isClosed() ? new SubscriptionFeed(this, request) : feed)
          .add(joiner, roundsBegun);
      joined = true;
      if (!ticking) {
        ticking = true;
        tick();
      }
    });
  }

  Followed.Planned plan(SubscriptionRequest request, Catalog catalog) {
    Supplier<Followed.Planned> planning =
        () ->
            Followed.Planned.of(
                request.sql(), request.parameterTypes(), request.outlook(), catalog);
    // A long text is charged to its session, and so must not outlive that.
    if (!PlanCache.keeps(request.sql())) {
      return planning.get();
    }
    PlanKey key =
        new PlanKey(request.sql(), request.parameterTypes(), request.outlook(), catalog.version());
    Followed.Planned planned = plans.get(key);
    if (planned == null) {
      planned = planning.get();
      plans.put(key, planned, Plan.bytesOf(planned.bound().plan()));
    }
    return planned;
  }

  long nanos() {
    return clock.getAsLong();
  }

  boolean hasRoomToKeep(long moreBytes) {
    return keptBytes + moreBytes <= memoryBytes / 2;
  }

  /** Slow subscribers give way to the feeds' work. */
  private long makeRoomToRead() {
    if (differences.readingBytes() <= memoryBytes - keptBytes) {
      shedIfShort();
    }
    return memoryBytes - keptBytes;
  }

  private boolean isShort() {
    return usedBytes.get() + keptBytes + differences.readingBytes() > memoryBytes;
  }

  /** Cuts off the subscribers that are furthest behind, until the updates fit. */
  void shedIfShort() {
    if (!isShort()) {
      return;
    }
    TreeMap<Long, List<Mailbox>> byEpoch = new TreeMap<>();
    for (SubscriptionFeed feed : feeds.values()) {
      for (Mailbox subscriber : feed.subscribers()) {
        subscriber
            .backlog()
            .ifPresent(
                epoch -> byEpoch.computeIfAbsent(epoch, _ -> new ArrayList<>()).add(subscriber));
      }
    }
    SqlException cause =
        tooSlow("the changes that it had not read filled the gateway's memory for them");
    while (isShort() && !byEpoch.isEmpty()) {
      byEpoch.pollFirstEntry().getValue().forEach(subscriber -> subscriber.fail(cause));
    }
  }

  private void tick() {
    if (++ticks % TICKS_PER_TIDYING == 0) {
      refuseExcess();
      feeds.values().removeIf(feed -> !feed.tidy());
    }
    ticking = !feeds.isEmpty();
    if (!ticking) {
      return;
    }
    var _ = thread.schedule(this::tick, TICK.toNanos(), TimeUnit.NANOSECONDS);
    if (!confirming
        && (joined || confirmed == null || cluster.newest().epoch() > confirmed.epoch())) {
      joined = false;
      confirming = true;
      roundsBegun++;
      cluster.confirm(thread, new Round());
    }
  }

  /** Returns whether a feed waits for others' scans, and not for a fault to pass. */
  boolean isCrowdedOut(SubscriptionFeed feed) {
    return pace.isSteady() && waitingToScan.contains(feed);
  }

  /**
   * Refuses new feeds whose turn is late, since those that run queue behind them. Those that are
   * next in line may stay. Running feeds keep all their patience, because the scans so far say
   * nothing of what the rest of the queue costs.
   */
  private void refuseExcess() {
    long nanos = nanos();
    waitingToScan.stream()
        .skip(SCANS_AT_ONCE)
        .filter(SubscriptionFeed::isNew)
        .filter(feed -> nanos - feed.queuedNanos > Admission.MAX_WAIT_NANOS)
        .forEach(feed -> feed.close(Admission.REFUSAL));
    waitingToScan.removeIf(SubscriptionFeed::isClosed);
  }

  private void startScans() {
    while (scans < SCANS_AT_ONCE && !waitingToScan.isEmpty()) {
      SubscriptionFeed feed = waitingToScan.remove();
      scans++;
      var _ =
          feed.step(requireNonNull(confirmed), confirmedRound)
              .thenRunAsync(
                  () -> {
                    feed.busy = false;
                    scans--;
                    pace.worked();
                    startScans();
                  },
                  thread);
    }
  }

  private void scheduleLookUps() {
    if (!lookUpsScheduled && !waitingToLookUp.isEmpty()) {
      lookUpsScheduled = true;
      long sinceNanos = System.nanoTime();
      thread.execute(() -> startLookUps(System.nanoTime() - sinceNanos));
    }
  }

  /**
   * Takes one turn on the thread. Scans and new feeds need several turns for a step, and must not
   * wait for all look-ups before each. A turn may last as long as it was waited for, so those
   * cannot starve the look-ups either.
   */
  private void startLookUps(long waitedNanos) {
    lookUpsScheduled = false;
    long endNanos = System.nanoTime() + Math.max(Admission.SLICE_NANOS, waitedNanos);
    do {
      SubscriptionFeed feed = waitingToLookUp.remove();
      var _ = feed.step(requireNonNull(confirmed), confirmedRound).thenRun(() -> feed.busy = false);
    } while (!waitingToLookUp.isEmpty() && System.nanoTime() - endNanos < 0);
    scheduleLookUps();
  }

  private final class Round implements Cluster.Confirmation {
    @Override
    public void confirmed(Snapshot epoch) {
      confirming = false;
      confirmed = epoch;
      confirmedRound = roundsBegun;
      for (SubscriptionFeed feed : feeds.values()) {
        if (feed.busy) {
          continue;
        }
        feed.busy = true;
        feed.queuedNanos = nanos();
        (feed.scans() ? waitingToScan : waitingToLookUp).add(feed);
      }
      scheduleLookUps();
      startScans();
    }

    @Override
    public void failed(SqlException cause) {
      confirming = false;
    }
  }
}
