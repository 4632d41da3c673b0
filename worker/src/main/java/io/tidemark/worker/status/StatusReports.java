package io.tidemark.worker.status;

import io.tidemark.protocol.Placement;
import io.tidemark.protocol.ToCoordinator;
import io.tidemark.runtime.Clock;
import io.tidemark.runtime.Loop;
import io.tidemark.storage.Store;
import io.tidemark.storage.Usage;
import io.tidemark.worker.Utilisation;
import io.tidemark.worker.Worker;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Tells the coordinators how a worker stands. It belongs to the control loop. */
public final class StatusReports {
  /** The heartbeat of a worker that has no placement, and so may be one of thousands. */
  private static final Duration WAITING = Duration.ofMillis(400);

  private static final int HEARTBEATS_PER_STORAGE_REPORT = 40;

  private final Clock clock;
  private final Loop control;
  private final Uplink uplink;
  private final Worker.Settings settings;
  private final Utilisation utilisation;
  private final Supplier<Standing> standing;
  private Duration heartbeat = WAITING;
  private long sequence;
  private long sentNanos;

  /** What a worker knows of itself, as {@link ToCoordinator.WorkerStatus} describes it. */
  public record Standing(
      long incarnation,
      @Nullable Store store,
      @Nullable String fault,
      boolean cold,
      Placement placement,
      List<ToCoordinator.Holding> durable,
      ToCoordinator.Work work) {}

  public StatusReports(
      Clock clock,
      Loop control,
      Uplink uplink,
      Worker.Settings settings,
      Utilisation utilisation,
      Supplier<Standing> standing) {
    this.clock = clock;
    this.control = control;
    this.uplink = uplink;
    this.settings = settings;
    this.utilisation = utilisation;
    this.standing = standing;
  }

  /** Starts the regular reports. Those on storage visit every table, so they run aside. */
  public void start(Loop aside, Supplier<@Nullable Store> store) {
    control.execute(this::beat);
    control.schedule(Duration.ofSeconds(2), () -> reportStorage(aside, store));
  }

  /** Reports now, because something may wait for it. */
  public void changed() {
    send(true);
  }

  private void beat() {
    if (clock.nanos() - sentNanos >= heartbeat.toNanos() || sequence == 0) {
      send(false);
    }
    long sinceNanos = clock.nanos() - sentNanos;
    // A first placement shortens the heartbeat, which a long sleep would miss.
    Duration pause =
        heartbeat.equals(WAITING) ? WAITING.dividedBy(8) : heartbeat.minusNanos(sinceNanos);
    control.schedule(pause, this::beat);
  }

  private void send(boolean news) {
    sentNanos = clock.nanos();
    Standing now = standing.get();
    Placement placement = now.placement();
    heartbeat = placement.version() == 0 ? WAITING : placement.grid().tempo().heartbeat();
    uplink.send(
        new ToCoordinator.WorkerStatus(
            now.incarnation(),
            ++sequence,
            settings.address(),
            settings.machine(),
            settings.zone(),
            now.fault(),
            strain(now.store()),
            now.cold(),
            now.store() == null && now.fault() == null,
            placement.version(),
            now.durable(),
            now.work()),
        news);
  }

  private ToCoordinator.Strain strain(@Nullable Store store) {
    Usage usage = store == null ? null : store.usage();
    Utilisation.Sample busy = utilisation.sample();
    return new ToCoordinator.Strain(
        busy.lanes(),
        busy.disk(),
        usage == null ? 0 : usage.pressure(),
        usage == null ? 1 : usage.freeDiskShare());
  }

  private void reportStorage(Loop aside, Supplier<@Nullable Store> store) {
    aside.execute(() -> {
      Store open = store.get();
      if (open != null) {
        ToCoordinator report = storageOf(open);
        control.execute(() -> uplink.send(report, false));
      }
    });
    control.schedule(
        heartbeat.multipliedBy(heartbeat.equals(WAITING) ? 5 : HEARTBEATS_PER_STORAGE_REPORT),
        () -> reportStorage(aside, store));
  }

  private static ToCoordinator storageOf(Store store) {
    return new ToCoordinator.StorageStatus(
        store.holdings().stream()
            .map(held ->
                new ToCoordinator.Bytes(
                    held.relation(),
                    held.purpose().name().toLowerCase(Locale.ROOT).replace('_', ' '),
                    held.memoryBytes(),
                    held.diskBytes()))
            .toList());
  }
}
