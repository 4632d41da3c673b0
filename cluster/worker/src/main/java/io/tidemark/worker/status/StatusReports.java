package io.tidemark.worker.status;

import io.tidemark.plan.state.ViewWork;
import io.tidemark.protocol.KnownHistory;
import io.tidemark.protocol.LinkProbes;
import io.tidemark.protocol.Placement;
import io.tidemark.protocol.ReplicaDigest;
import io.tidemark.protocol.Timings;
import io.tidemark.protocol.ToCoordinator;
import io.tidemark.protocol.ToWorker;
import io.tidemark.runtime.Clock;
import io.tidemark.runtime.Loop;
import io.tidemark.runtime.Platform;
import io.tidemark.runtime.Standstills;
import io.tidemark.runtime.Ticker;
import io.tidemark.storage.Store;
import io.tidemark.storage.Usage;
import io.tidemark.types.NodeId;
import io.tidemark.types.RelationId;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.SortedMap;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Tells the coordinators how a worker stands. It belongs to the control loop. */
public final class StatusReports {
  /** The heartbeat of a worker that has no placement, and so may be one of thousands. */
  private static final Duration WAITING = Duration.ofMillis(400);

  private static final int HEARTBEATS_PER_STORAGE_REPORT = 40;

  /**
   * A report on storage visits every table of every replica, so with many views it comes less
   * often.
   */
  private static final int ROWS_PER_STORAGE_PAUSE = 50;

  private static final int MOST_STORAGE_PAUSES = 30;
  private static final int LOG_BYTES_NOTICED = 64 << 10;

  private final Clock clock;
  private final Loop control;
  private final CoordinatorLink uplink;
  private final WorkerSettings settings;
  private final Utilisation utilisation;
  private final Standstills standstills;
  private final LinkProbes links;
  private final Supplier<Standing> standing;
  private final Ticker beats;
  private final long startedMillis;
  private Duration heartbeat = WAITING;
  private Duration storagePause = Duration.ofSeconds(2);
  private List<Long> storageTotals = List.of();
  private @Nullable List<ToCoordinator.Bytes> storage;
  private ToWorker.Progress progress = ToWorker.Progress.NONE;
  private long sealedEpoch;
  private long sequence;
  private long sentNanos;

  /**
   * What a worker knows of itself, as {@link ToCoordinator.WorkerStatus} describes it.
   *
   * @param isSpare whether the placement gives it no replica, so that its store limits nothing
   */
  public record Standing(
      long incarnation,
      @Nullable Store store,
      @Nullable String fault,
      boolean cold,
      Placement placement,
      boolean isSpare,
      boolean isMember,
      @Nullable KnownHistory history,
      boolean anonymous,
      List<ReplicaDigest> digests,
      List<ToCoordinator.Holding> durable,
      List<NodeId> silentPeers,
      ToCoordinator.Work work) {}

  public StatusReports(
      Platform platform,
      Loop control,
      CoordinatorLink uplink,
      WorkerSettings settings,
      Utilisation utilisation,
      LinkProbes links,
      Supplier<Standing> standing) {
    clock = platform.clock();
    standstills = new Standstills(platform);
    this.links = links;
    this.control = control;
    this.uplink = uplink;
    this.settings = settings;
    this.utilisation = utilisation;
    this.standing = standing;
    startedMillis = clock.wallMillis();
    beats = new Ticker(control, clock, this::beat);
  }

  /** Starts the regular reports. Those on storage visit every table, so they run aside. */
  public void start(
      Loop aside, Supplier<@Nullable Store> store, Supplier<SortedMap<RelationId, ViewWork>> work) {
    control.execute(() -> beats.within(Duration.ZERO));
    control.schedule(storagePause, () -> reportStorage(aside, store, work));
  }

  /** Reports now, because something may wait for it. */
  public void changed() {
    send(true);
  }

  private Duration beat() {
    if (clock.nanos() - sentNanos >= heartbeat.toNanos() || sequence == 0) {
      send(false);
    }
    return heartbeat.minusNanos(clock.nanos() - sentNanos);
  }

  private void send(boolean news) {
    Standing now = standing.get();
    long sealedBefore = sealedEpoch;
    ToWorker.Progress before = progress;
    noteProgress(now);
    boolean hasAdvanced = progress.passes(before);
    if (news && !hasAdvanced && sealedEpoch > Math.max(sealedBefore, progress.storedEpoch())) {
      // The commit also needs the sync, whose report says this again.
      uplink.sendInterim(status(now));
      return;
    }
    sentNanos = clock.nanos();
    Placement placement = now.placement();
    Timings timings = placement.grid().timings();
    storagePause = timings.heartbeat().multipliedBy(HEARTBEATS_PER_STORAGE_REPORT);
    heartbeat =
        placement.version() == 0
            ? WAITING
            : timings
                .heartbeat()
                .plus(now.work().resting() ? timings.restingPause() : Duration.ZERO);
    beats.within(heartbeat);
    if (placement.version() > 0 && !now.work().resting()) {
      standstills.watch();
    }
    uplink.send(new ToWorker.Report(status(now), news && !hasAdvanced, progress));
  }

  private void noteProgress(Standing now) {
    List<ToCoordinator.Sealed> results = now.work().results();
    long storedEpoch = 0;
    for (ToCoordinator.Holding holding : now.durable()) {
      storedEpoch = Math.max(storedEpoch, holding.head().epoch());
    }
    sealedEpoch =
        results.isEmpty() ? Math.min(sealedEpoch, storedEpoch) : results.getLast().epoch();
    progress =
        new ToWorker.Progress(
            now.isMember() ? Math.min(sealedEpoch, storedEpoch) : Long.MAX_VALUE,
            Objects.requireNonNullElse(now.history(), KnownHistory.NONE).keptEpoch());
  }

  private ToCoordinator status(Standing now) {
    return new ToCoordinator.WorkerStatus(
        now.incarnation(),
        ++sequence,
        settings.address(),
        settings.machine(),
        settings.zone(),
        now.fault(),
        strain(now.isSpare() ? null : now.store()),
        new ToCoordinator.Delays(
            standstills.nanos(),
            utilisation.overdueSyncNanos(),
            utilisation.links().nanos(),
            links.delays()),
        now.cold(),
        now.store() == null && now.fault() == null,
        now.placement().version(),
        now.history(),
        now.anonymous(),
        now.digests(),
        now.durable(),
        now.silentPeers(),
        now.work(),
        clock.wallMillis());
  }

  private ToCoordinator.Strain strain(@Nullable Store store) {
    return new ToCoordinator.Strain(
        utilisation.sample(),
        store == null ? 0 : store.pressure(),
        store == null ? 1 : store.freeDiskShare(),
        store == null ? Long.MAX_VALUE : store.freeDiskBytes(),
        store != null && store.isReserveLow());
  }

  private void reportStorage(
      Loop aside, Supplier<@Nullable Store> store, Supplier<SortedMap<RelationId, ViewWork>> work) {
    aside.execute(() -> {
      Store open = store.get();
      List<ToCoordinator.Bytes> bytes = open == null ? null : storageIfChanged(open);
      control.execute(() -> {
        int rows = 0;
        if (bytes != null) {
          var report = new ToCoordinator.StorageStatus(bytes, startedMillis, work.get());
          rows = Math.max(bytes.size(), report.work().size());
          uplink.send(new ToWorker.Report(report, false, progress));
        }
        control.schedule(
            storagePause.multipliedBy(
                Math.clamp(rows / ROWS_PER_STORAGE_PAUSE, 1, MOST_STORAGE_PAUSES)),
            () -> reportStorage(aside, store, work));
      });
    });
  }

  /** Repeats the last report while the store's totals stand still. It belongs to the loop aside. */
  private List<ToCoordinator.Bytes> storageIfChanged(Store store) {
    Usage usage = store.usage();
    List<Long> totals =
        List.of(
            usage.memoryBytes(),
            usage.liveBytes(),
            usage.pinnedBytes(),
            usage.segmentBytes(),
            usage.logBytes() / LOG_BYTES_NOTICED);
    if (storage == null || !totals.equals(storageTotals)) {
      storageTotals = totals;
      storage = storageOf(store);
    }
    return storage;
  }

  private static List<ToCoordinator.Bytes> storageOf(Store store) {
    return store.holdings().stream()
        .map(held ->
            new ToCoordinator.Bytes(
                held.relation(),
                held.purpose().name().toLowerCase(Locale.ROOT).replace('_', ' '),
                held.memoryBytes(),
                held.diskBytes()))
        .toList();
  }
}
