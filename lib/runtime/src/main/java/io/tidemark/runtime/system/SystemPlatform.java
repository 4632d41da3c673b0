package io.tidemark.runtime.system;

import io.tidemark.runtime.Channel;
import io.tidemark.runtime.Clock;
import io.tidemark.runtime.Disk;
import io.tidemark.runtime.Linux;
import io.tidemark.runtime.Loop;
import io.tidemark.runtime.ObjectStore;
import io.tidemark.runtime.Platform;
import io.tidemark.runtime.ReservingDisk;
import io.tidemark.runtime.net.Address;
import io.tidemark.runtime.net.Creation;
import io.tidemark.runtime.net.CreationGuard;
import io.tidemark.runtime.net.NettyNetwork;
import io.tidemark.runtime.net.PeerTls;
import io.tidemark.types.NodeId;
import io.tidemark.types.NodeMemory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.RejectedExecutionException;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The real world, for one node. */
public final class SystemPlatform implements Platform, AutoCloseable {
  /** The process's exit status after {@link #halt}: EX_SOFTWARE. */
  public static final int HALT_STATUS = 70;

  // A third and a sixth of the usual share of the CPU: enough to yield, not to starve.
  private static final int LANE_NICENESS = 5;
  private static final int BULK_NICENESS = 8;

  /** A loop that needs most of a CPU would otherwise wait for the lanes' share of it. */
  private static final int NICENESS_BESIDE_CROWD = 8;

  private static final int DISK_BYTES_PER_RESERVED_BYTE = 32;

  /** Freeing the log takes a new file for each replica, and each file a page. */
  private static final long LEAST_RESERVE_BYTES = 4 << 20;

  private static final Logger LOG = LoggerFactory.getLogger(SystemPlatform.class);

  /**
   * Who a node is and where it lives. Addresses are {@code host:port}.
   *
   * @param advertisedAddress where others reach it; port 0 stands for the one that it listens on
   */
  public record Settings(
      NodeId node,
      String clusterId,
      String listenAddress,
      String advertisedAddress,
      Path dataFolder,
      @Nullable PeerTls tls,
      String protocol,
      NodeMemory memory) {
    /** Describes a node without credentials, and with no protocol version to insist on. */
    public Settings(
        NodeId node,
        String clusterId,
        String listenAddress,
        String advertisedAddress,
        Path dataFolder) {
      this(
          node,
          clusterId,
          listenAddress,
          advertisedAddress,
          dataFolder,
          null,
          "",
          NodeMemory.ofProcess(true));
    }

    public Settings {
      for (String name : List.of(node.name(), clusterId)) {
        if (!name.matches("\\S{1,255}")) {
          throw new IllegalArgumentException(
              "a node's name and a cluster's id have 1 to 255 characters and no spaces, unlike \""
                  + name
                  + "\"");
        }
      }
    }
  }

  private final Clock clock = new SystemClock();
  private final SecureRandom seeds = new SecureRandom();
  private final Queue<ThreadLoop> loops = new ConcurrentLinkedQueue<>();

  /** A thread inherits the niceness of the one that starts it, and can never shed it. */
  private final ThreadLoop starter = new ThreadLoop("loop-starter", this::halt);

  private volatile int addedNiceness;
  private volatile boolean isClosing;
  private final Queue<Supplier<CompletableFuture<String>>> probes = new ConcurrentLinkedQueue<>();
  private final Consumer<Throwable> onHalt;
  private final NodeMemory memory;
  private final DataFolder folder;
  private final CreationGuard guard;
  private final NettyNetwork network;
  private final long diskBytes;
  private Disk disk;
  private Function<Map<String, String>, ObjectStore> objectStores =
      _ -> {
        throw new IllegalStateException("this node has no object stores");
      };

  /**
   * Locks the data folder and starts listening. A halt ends the process.
   *
   * @throws IllegalStateException if the folder is in use or belongs to another node
   * @throws UncheckedIOException if the folder or the port cannot be had
   */
  public SystemPlatform(Settings settings) {
    this(settings, _ -> Runtime.getRuntime().halt(HALT_STATUS));
  }

  /** For a node that shares its process, and so must be stopped in some other way when it halts. */
  public SystemPlatform(Settings settings, Consumer<Throwable> onHalt) {
    this.onHalt = onHalt;
    memory = settings.memory();
    Address listen = Address.parse(settings.listenAddress());
    Address advertised = Address.parse(settings.advertisedAddress());
    folder =
        new DataFolder(
            settings.dataFolder(),
            new Identity(
                Identity.FORMAT, settings.clusterId(), settings.node().name(), Creation.UNKNOWN));
    guard = new CreationGuard(folder.creation(), folder::record);
    disk = folder.disk();
    diskBytes = settings.dataFolder().toFile().getTotalSpace();
    try {
      network =
          new NettyNetwork(
              settings.protocol(),
              settings.clusterId(),
              guard,
              settings.node(),
              listen,
              advertised,
              settings.tls(),
              memory.messages());
    } catch (RuntimeException e) {
      folder.close();
      throw e;
    }
    // Its own thread has to come from this one.
    starter.execute(() -> {});
  }

  /** Returns where others reach this node, as {@code host:port}. */
  public String address() {
    return network.address().toString();
  }

  /** Records how the node's cluster is being created, before the node's first start. */
  public void recordCreation(UnaryOperator<Creation> change) {
    guard.learn(change.apply(guard.creation()));
  }

  /** Returns what this node, and each that has called it, knows of the cluster's creation. */
  public Map<NodeId, Creation> creations() {
    Map<NodeId, Creation> all = new HashMap<>(guard.heard());
    all.put(network.self(), guard.creation());
    return all;
  }

  /** Returns whether a node has ever opened a folder. */
  public static boolean isDataFolder(Path folder) {
    return Stream.of(DataFolder.LOCK, DataFolder.IDENTITY)
        .map(folder::resolve)
        .anyMatch(Files::exists);
  }

  @Override
  public void stateOpened() {
    if (folder.hasEarlierFormat()) {
      recordCreation(UnaryOperator.identity());
    }
  }

  /** From now on, nodes with empty folders do not join the cluster through this one. */
  public void announceStop() {
    network.announceStop();
  }

  @Override
  public boolean knowsItsCluster() {
    return !guard.creation().equals(Creation.UNRECORDED);
  }

  @Override
  public NodeMemory memory() {
    return memory;
  }

  @Override
  public Clock clock() {
    return clock;
  }

  @Override
  public NettyNetwork network() {
    return network;
  }

  @Override
  public Disk disk() {
    return disk;
  }

  @Override
  public ObjectStore objectStore(Map<String, String> options) {
    return objectStores.apply(options);
  }

  /** Supplies the clients of object stores. Call it before any role starts. */
  public void useObjectStores(Function<Map<String, String>, ObjectStore> stores) {
    objectStores = stores;
  }

  /** Sets some of the disk aside for when it is full. Call it before any role starts. */
  public void keepDiskReserve(long bytes) {
    long share =
        Math.max(
            diskBytes / DISK_BYTES_PER_RESERVED_BYTE, Math.min(LEAST_RESERVE_BYTES, diskBytes / 8));
    disk = new ReservingDisk(disk, Math.min(bytes, share));
  }

  @Override
  public Loop newLoop(String name) {
    return newLoop(name, 0);
  }

  @Override
  public Loop newLoop(String name, Channel listenedOn) {
    return network.loopReading(listenedOn, this::loopFailed);
  }

  /**
   * Lowers the priority of heavy work further. That cannot be undone without privilege, and lets
   * other programs take the CPUs too, so it is only for a node that serves many queries.
   */
  public void yieldToQueries() {
    addedNiceness = NICENESS_BESIDE_CROWD;
    Linux.lowerPriorityOfCompilers(NICENESS_BESIDE_CROWD);
  }

  private Loop newLoop(String name, int niceness) {
    var loop =
        new ThreadLoop(
            name, () -> niceness == 0 ? 0 : niceness + addedNiceness, starter, this::loopFailed);
    loops.add(loop);
    return loop;
  }

  @Override
  public Loop newLaneLoop(String name) {
    return newLoop(name, LANE_NICENESS);
  }

  @Override
  public Loop newBulkLoop(String name) {
    return newLoop(name, BULK_NICENESS);
  }

  @Override
  public RandomGenerator newRandom() {
    return new SplittableRandom(seeds.nextLong());
  }

  @Override
  public void offerProbe(Loop loop, Supplier<String> obstacle) {
    probes.add(() -> CompletableFuture.supplyAsync(obstacle, loop));
  }

  /** Asks every role what keeps it from its work. One whose loop is stuck never answers. */
  public List<CompletableFuture<String>> probe() {
    return probes.stream().map(Supplier::get).toList();
  }

  @Override
  public void halt(Throwable cause) {
    try {
      LOG.error("Node {} stops, because its state can no longer be trusted", network.self(), cause);
    } finally {
      onHalt.accept(cause);
    }
  }

  /**
   * Says that the node's other threads are about to stop. A loop whose task one of them refuses
   * then just ends, since that is no sign of a wrong state.
   */
  public void beginClosing() {
    isClosing = true;
  }

  private void loopFailed(Throwable cause) {
    if (isClosing && cause instanceof RejectedExecutionException) {
      LOG.debug("A loop has ended as the node stops", cause);
    } else {
      halt(cause);
    }
  }

  /**
   * Stops the network and the loops, without running their waiting tasks, and unlocks the folder.
   */
  @Override
  public void close() {
    beginClosing();
    network.close();
    loops.forEach(ThreadLoop::close);
    starter.close();
    folder.close();
  }
}
