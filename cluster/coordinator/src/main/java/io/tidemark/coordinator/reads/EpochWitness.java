package io.tidemark.coordinator.reads;

import io.tidemark.protocol.HistoryPoint;
import io.tidemark.protocol.Placement;
import io.tidemark.protocol.ToCoordinator;
import io.tidemark.protocol.ToGateway;
import io.tidemark.runtime.Channel;
import io.tidemark.runtime.Clock;
import io.tidemark.runtime.Network;
import io.tidemark.types.NodeId;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/**
 * Keeps epochs rising across the cluster without clocks or a leader. A gateway serves an epoch only
 * once a majority of witnesses has been told of it, and asks a majority before each batch of
 * queries; the two majorities meet. Safe from any thread, so that no query waits for the
 * coordinator's loop.
 */
final class EpochWitness {
  private final Network network;
  private final Clock clock;
  private final RoundPeriod period;
  private final AtomicReference<ToCoordinator.Confirm> highestTold =
      new AtomicReference<>(
          new ToCoordinator.Confirm(
              0, new ToCoordinator.Knowledge(HistoryPoint.ORIGIN, -1, 0), new TreeMap<>()));
  private volatile long highestAnnounced;
  private volatile @Nullable Testimony testimony;

  private record Testimony(int era, Announcement announcement) {}

  EpochWitness(Network network, Clock clock) {
    this.network = network;
    this.clock = clock;
    this.period = new RoundPeriod(clock.nanos());
  }

  /**
   * Must not be called before the log has caught up. A restart forgets what gateways told this
   * witness, but all of that was committed, so catching up covers it.
   */
  void announce(int era, Announcement latest) {
    highestAnnounced = Math.max(highestAnnounced, latest.epoch().epoch());
    testimony = new Testimony(era, latest);
  }

  /**
   * Falls silent, because the log cannot be trusted, or other coordinators may take over. They do
   * so only once a majority of these has, so a gateway that has not heard of them can confirm
   * nothing.
   */
  void withdraw() {
    testimony = null;
  }

  void answer(NodeId gateway, ToCoordinator.Confirm request) {
    Testimony current = testimony;
    if (current != null) {
      Announcement latest = current.announcement;
      Placement placement = latest.placements().latest();
      if (!request.sharesHistoryWith(placement)) {
        network.send(gateway, Channel.GATEWAY, latest.doubtAbout(request.knowledge()));
        return;
      }
      // An epoch that was lost shows as such only once the next generation has begun.
      ToCoordinator.Confirm told =
          highestTold.accumulateAndGet(
              request,
              (old, next) ->
                  (old.knowledge().epoch() < next.knowledge().epoch()
                          || !old.sharesHistoryWith(placement))
                      ? next
                      : old);
      long highest = Math.max(told.knowledge().epoch(), highestAnnounced);
      network.send(
          gateway,
          Channel.CONFIRMED,
          new ToGateway.Confirmed(
              request.round(),
              current.era,
              highest,
              gateway.equals(network.self()) ? 0 : period.afterRound(gateway, clock.nanos()),
              clock.wallMillis(),
              latest.updateFor(gateway, request.knowledge())));
    }
  }
}
