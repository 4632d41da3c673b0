package io.tidemark.worker.status;

import io.tidemark.protocol.ToCoordinator;
import io.tidemark.protocol.ToWorker;
import io.tidemark.runtime.Channel;
import io.tidemark.runtime.Clock;
import io.tidemark.runtime.Loop;
import io.tidemark.runtime.Network;
import io.tidemark.runtime.Platform;
import io.tidemark.types.NodeId;
import java.time.Duration;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The way to the coordinators. Reports go back through whichever worker has lately relayed the
 * leader's messages, and otherwise directly, so nodes need not agree on a tree. It belongs to the
 * control loop.
 */
public final class CoordinatorLink {
  static final long LEASE_NANOS = Duration.ofSeconds(1).toNanos();

  private final Network network;
  private final Clock clock;

  private final Supplier<List<NodeId>> coordinators;
  private final GroupReports gathered;
  private @Nullable NodeId relay;
  private long relayedNanos;
  private long probedNanos;
  private @Nullable NodeId leader;

  public CoordinatorLink(Platform platform, Loop control, Supplier<List<NodeId>> coordinators) {
    this.network = platform.network();
    this.clock = platform.clock();

    this.coordinators = coordinators;
    gathered = new GroupReports(clock, control, this::tellCoordinators);
    probedNanos = clock.nanos() - LEASE_NANOS;
  }

  /** Sends a report of this worker's. Unless it is news, it may wait for others. */
  void send(ToWorker.Report report) {
    NodeId through = currentRelay();
    if (through == null) {
      tellCoordinators(report.status());
    } else {
      network.send(through, Channel.WORKER, report);
    }
  }

  /** Sends a report that only tells the leader how long a step took. It is not worth relaying. */
  void sendInterim(ToCoordinator report) {
    if (leader != null && currentRelay() == null) {
      network.send(leader, Channel.COORDINATOR, report);
    }
  }

  /** Notes who has sent a barrier. */
  public void heardBarrierFrom(NodeId sender) {
    leader = coordinators.get().contains(sender) ? sender : null;
  }

  private @Nullable NodeId currentRelay() {
    long now = clock.nanos();
    return now - relayedNanos < LEASE_NANOS && now - probedNanos >= LEASE_NANOS ? relay : null;
  }

  /** Hands a message of the leader's on to a group. */
  public void relay(ToWorker.Relay request) {
    network.sendToAll(request.workers(), Channel.WORKER, new ToWorker.Relayed(request.message()));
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
    gathered.add(worker, report);
  }

  /** Sends a message past any relay. */
  public void tellCoordinators(ToCoordinator message) {
    network.sendToAll(coordinators.get(), Channel.COORDINATOR, message);
  }
}
