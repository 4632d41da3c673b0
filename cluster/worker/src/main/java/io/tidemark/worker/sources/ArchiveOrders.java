package io.tidemark.worker.sources;

import io.tidemark.connectors.Archivist;
import io.tidemark.protocol.ToCoordinator;
import io.tidemark.protocol.ToWorker;
import io.tidemark.runtime.Channel;
import io.tidemark.runtime.Loop;
import io.tidemark.runtime.Platform;
import io.tidemark.types.NodeId;
import java.time.Duration;
import java.util.List;

/** Takes the leader's orders for archives, and answers them. It belongs to the control loop. */
public final class ArchiveOrders {
  /** It outlasts a change of leader, which so need not have the stores searched again. */
  private static final Duration LONGEST_SILENCE = Duration.ofSeconds(30);

  private final Platform platform;
  private final Loop control;
  private final Archivist archivist;
  private long received;

  public ArchiveOrders(Platform platform, Loop control, Archivist archivist) {
    this.platform = platform;
    this.control = control;
    this.archivist = archivist;
  }

  public void receive(NodeId leader, ToWorker.Archive message) {
    platform
        .network()
        .send(
            leader,
            Channel.COORDINATOR,
            new ToCoordinator.Archived(archivist.follow(message.orders())));
    long number = ++received;
    control.schedule(
        LONGEST_SILENCE,
        () -> {
          if (received == number) {
            var _ = archivist.follow(List.of());
          }
        });
  }
}
