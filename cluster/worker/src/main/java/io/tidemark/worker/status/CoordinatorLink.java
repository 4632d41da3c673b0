package io.tidemark.worker.status;

import io.tidemark.protocol.ToCoordinator;
import io.tidemark.protocol.ToWorker;
import io.tidemark.runtime.Channel;
import io.tidemark.runtime.Clock;
import io.tidemark.runtime.Loop;
import io.tidemark.runtime.Network;
import io.tidemark.runtime.Packed;
import io.tidemark.runtime.Platform;
import io.tidemark.types.NodeId;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The way to the coordinators. Reports go back through whichever worker has lately relayed the
 * leader's messages, and otherwise directly, so nodes need not agree on a tree. It belongs to the
 * control loop.
 */
public final class CoordinatorLink {
  private static final long LEASE_NANOS = Duration.ofSeconds(1).toNanos();
  private static final Duration GATHER_NEWS = Duration.ofMillis(20);
  private static final Duration GATHER_HEARTBEATS = Duration.ofMillis(100);

  private final Network network;
  private final Clock clock;
  private final Loop control;
  private final Supplier<List<NodeId>> coordinators;
  private final Map<Subject, ToCoordinator.Signed> gathered = new LinkedHashMap<>();
  private @Nullable NodeId relay;
  private long relayedNanos;
  private long probedNanos;
  private boolean hasNews;
  private long batch;

  /** A later report on the same subject replaces an earlier one. */
  private record Subject(NodeId worker, Class<?> kind) {}

  public CoordinatorLink(Platform platform, Loop control, Supplier<List<NodeId>> coordinators) {
    this.network = platform.network();
    this.clock = platform.clock();
    this.control = control;
    this.coordinators = coordinators;
    probedNanos = clock.nanos() - LEASE_NANOS;
  }

  /** Sends a report of this worker's. Unless it is news, it may wait for others. */
  void send(ToCoordinator report, boolean news) {
    long now = clock.nanos();
    if (relay != null && now - relayedNanos < LEASE_NANOS && now - probedNanos >= LEASE_NANOS) {
      network.send(relay, Channel.WORKER, new ToWorker.Report(report, news));
    } else {
      tellCoordinators(report);
    }
  }

  /** Hands a message of the leader's on to a group. */
  public void relay(ToWorker.Relay request) {
    ToWorker relayed = new ToWorker.Relayed(request.message());
    request.workers().forEach(worker -> network.send(worker, Channel.WORKER, relayed));
  }

  /** Opens a message of the leader's that a relay has handed on. */
  public ToWorker open(NodeId from, ToWorker.Relayed relayed) {
    relay = from;
    relayedNanos = clock.nanos();
    return relayed.message().unpack(ToWorker.class);
  }

  /** Goes around the relay for a while, because the leader misses this worker's reports. */
  public void bypassRelay() {
    probedNanos = clock.nanos();
  }

  /** Takes a report to pass on. */
  public void gather(NodeId worker, ToWorker.Report report) {
    if (report.news() ? !hasNews : gathered.isEmpty()) {
      long current = batch;
      control.schedule(report.news() ? GATHER_NEWS : GATHER_HEARTBEATS, () -> passOn(current));
    }
    hasNews |= report.news();
    gathered.put(
        new Subject(worker, report.status().getClass()),
        new ToCoordinator.Signed(worker, report.status()));
  }

  private void passOn(long due) {
    if (due == batch) {
      batch++;
      hasNews = false;
      tellCoordinators(
          new ToCoordinator.Gathered(
              Packed.of(gathered.values().toArray(ToCoordinator.Signed[]::new))));
      gathered.clear();
    }
  }

  /** Sends a message past any relay. */
  public void tellCoordinators(ToCoordinator message) {
    coordinators.get().forEach(node -> network.send(node, Channel.COORDINATOR, message));
  }
}
