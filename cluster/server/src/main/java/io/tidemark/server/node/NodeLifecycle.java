package io.tidemark.server.node;

import io.tidemark.consensus.ReplicatedLogs;
import io.tidemark.protocol.CoordinatorList;
import io.tidemark.protocol.NodeRelease;
import io.tidemark.protocol.Role;
import io.tidemark.protocol.ToCoordinator;
import io.tidemark.protocol.ToNode;
import io.tidemark.runtime.Channel;
import io.tidemark.runtime.Loop;
import io.tidemark.runtime.Network;
import io.tidemark.runtime.NoteFile;
import io.tidemark.runtime.Platform;
import io.tidemark.runtime.codec.Stored;
import io.tidemark.types.ClusterVersion;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.ResourceBundle;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A node's place in its cluster, whatever its roles. It follows who the coordinators are, makes the
 * node one when that is wanted, and asks for leave before the node stops.
 */
public final class NodeLifecycle {

  private static final String FILE = "coordinators";
  private static final int FORMAT = 1;
  private static final NodeRelease RELEASE =
      new NodeRelease(
          ResourceBundle.getBundle("io.tidemark.server.version").getString("version"),
          ClusterVersion.NEWEST);
  private static final Duration CALL = Duration.ofSeconds(5);
  private static final Duration URGENT_CALL = Duration.ofMillis(100);

  /** Without word from a leader for this long, there is nobody to hand anything over to. */
  private static final Duration UNANSWERED = Duration.ofMillis(1500);

  private static final Duration LONGEST_HANDOVER = Duration.ofSeconds(8);

  private final Platform platform;
  private final Network network;
  private final NodeConfig config;
  private final Loop loop;
  private final long run;
  private final NoteFile<Saved> file;
  private final CompletableFuture<Void> removed = new CompletableFuture<>();
  private final CompletableFuture<Void> released = new CompletableFuture<>();
  private volatile CoordinatorList roster;
  private @Nullable Runnable coordinatorStart;
  private boolean stopping;
  private long answeredNanos;

  /** The file's contents. */
  @Stored("coordinators-file")
  record Saved(int format, CoordinatorList roster) {}

  public NodeLifecycle(Platform platform, NodeConfig config) {
    this.platform = platform;
    this.network = platform.network();
    this.config = config;
    loop = platform.newLoop("attendance");
    run = platform.newRandom().nextLong();
    roster = CoordinatorList.of(0, config.coordinators());
    config.coordinators().forEach(network::introduce);
    file = new NoteFile<>(platform.disk(), FILE, Saved.class, FORMAT);
    file.load().map(Saved::roster).ifPresent(this::adopt);
  }

  /** Returns the coordinators as this node knows them. Safe from any thread. */
  public CoordinatorList roster() {
    return roster;
  }

  /** Completes when an operator has removed this node, and it should stop. */
  public CompletableFuture<Void> removed() {
    return removed;
  }

  /**
   * Hands this node's duties over, and completes when it can stop unnoticed or need wait no more.
   */
  public CompletableFuture<Void> leave() {
    loop.execute(() -> {
      if (!stopping) {
        stopping = true;
        answeredNanos = platform.clock().nanos();
        loop.schedule(LONGEST_HANDOVER, () -> released.complete(null));
        askForLeave();
      }
    });
    return released;
  }

  /** Starts calling the coordinators. The action starts that role, at most once. */
  void start(Runnable startCoordinator) {
    coordinatorStart = startCoordinator;
    if (roster.coordinators().contains(network.self())
        || config.roles().contains(Role.COORDINATOR)
        || ReplicatedLogs.exists(platform.disk())) {
      becomeCoordinator();
    }
    network.listen(Channel.MEMBERSHIP, ToNode.class, loop, (_, message) -> receive(message));
    loop.execute(() -> keepCalling(URGENT_CALL));
  }

  private void receive(ToNode message) {
    switch (message) {
      case ToNode.Coordinators(CoordinatorList next) when next.era() > roster.era() -> {
        adopt(next);
        call();
        if (next.coordinators().contains(network.self())) {
          becomeCoordinator();
        }
        file.save(new Saved(FORMAT, roster));
      }
      case ToNode.Summons() -> becomeCoordinator();
      case ToNode.Leave leave when leave.run() == run -> {
        answeredNanos = platform.clock().nanos();
        if (leave.granted()) {
          released.complete(null);
        }
      }
      case ToNode.Removed removal when removal.run() == run -> removed.complete(null);
      case ToNode.TooOld refusal when refusal.run() == run ->
          platform.halt(ClusterVersion.tooNew(refusal.clusterVersion()));
      case ToNode.Coordinators _, ToNode.Leave _, ToNode.Removed _, ToNode.TooOld _ -> {}
    }
  }

  private void adopt(CoordinatorList next) {
    next.addresses()
        .forEach((node, address) -> {
          // The operator's addresses for the first coordinators may be newer, or fit this node
          // better.
          if (next.era() > 1 || !config.coordinators().containsKey(node)) {
            network.introduce(node, address);
          }
        });
    roster = next;
  }

  private void becomeCoordinator() {
    Runnable start = coordinatorStart;
    coordinatorStart = null;
    if (start != null) {
      start.run();
    }
  }

  /** Calls often at first, since queries wait for the list of coordinators. */
  private void keepCalling(Duration pause) {
    call();
    Duration next =
        roster.era() == 0 ? pause : Collections.min(List.of(pause.multipliedBy(2), CALL));
    loop.schedule(pause, () -> keepCalling(next));
  }

  private void askForLeave() {
    call();
    if (platform.clock().nanos() - answeredNanos > UNANSWERED.toNanos()) {
      released.complete(null);
    }
    loop.schedule(URGENT_CALL, this::askForLeave);
  }

  /**
   * The nodes that this one was started with are called too, in case all that it knows have gone.
   */
  private void call() {
    ToCoordinator presence =
        new ToCoordinator.Presence(
            roster.era(),
            run,
            config.advertise(),
            stopping,
            platform.clock().wallMillis(),
            RELEASE,
            config.roles().contains(Role.SERVING),
            platform.memory().heapBytes());
    Stream.concat(roster.coordinators().stream(), config.coordinators().keySet().stream())
        .distinct()
        .forEach(node -> network.send(node, Channel.COORDINATOR, presence));
  }
}
