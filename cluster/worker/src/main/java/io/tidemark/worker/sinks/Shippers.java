package io.tidemark.worker.sinks;

import io.tidemark.connectors.Connectors;
import io.tidemark.protocol.ToWorker;
import io.tidemark.runtime.Loop;
import io.tidemark.runtime.Platform;
import io.tidemark.storage.ShardReader;
import io.tidemark.storage.StorageFailure;
import io.tidemark.types.NodeId;
import io.tidemark.types.Stamp;
import java.time.Duration;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The slices of sinks that a worker sends. They work on loops of their own, beside the epochs. */
public final class Shippers {
  private final Platform platform;
  private final Connectors connectors;
  private final Replicas replicas;
  private final Loop control;
  private final Duration longestSilence;
  private final @Nullable Loop[] loops;
  private Map<String, Shipper> shippers = new TreeMap<>();
  private ToWorker.@Nullable Ship order;
  private long orderNanos;
  private int started;

  /**
   * The worker's replicas, for any thread.
   *
   * @param snapshots gives a reader of a shard at a committed epoch, if the worker holds that
   */
  public record Replicas(
      BiFunction<Integer, Stamp, @Nullable ShardReader> snapshots,
      Consumer<StorageFailure> onFailure) {}

  /** Makes a part of the control loop, which gives its slices up after so long without an order. */
  public Shippers(
      Platform platform,
      Connectors connectors,
      Replicas replicas,
      Loop control,
      int lanes,
      Duration longestSilence) {
    this.platform = platform;
    this.connectors = connectors;
    this.replicas = replicas;
    this.control = control;
    this.longestSilence = longestSilence;
    loops = new Loop[lanes];
  }

  public void receive(NodeId leader, ToWorker.Ship next) {
    if (order == null) {
      control.repeat(longestSilence, this::closeIfForgotten);
    } else if (next.placementVersion() < order.placementVersion()
        || next.served().epoch() < order.served().epoch()) {
      return;
    }
    order = next;
    orderNanos = platform.clock().nanos();
    int slices = next.sinks().stream().mapToInt(sink -> sink.slices().size()).sum();
    Map<String, Shipper> earlier = shippers;
    shippers = new TreeMap<>();
    for (ToWorker.Shipment sink : next.sinks()) {
      for (int slice : sink.slices()) {
        String name = sink.progress().identity().sliceName(slice);
        Shipper shipper = earlier.remove(name);
        if (shipper == null) {
          shipper = new Shipper(platform, nextLoop(), connectors, replicas, slice);
        }
        shippers.put(name, shipper);
        shipper.follow(
            new Shipper.Order(
                leader,
                next,
                sink.sink(),
                sink.progress(),
                sink.confirmed().get(slice),
                sink.isClaimed(),
                platform.memory().sinkBytes() / slices));
      }
    }
    earlier.values().forEach(Shipper::close);
  }

  private Loop nextLoop() {
    int index = started++ % loops.length;
    Loop loop = loops[index];
    if (loop == null) {
      loop = platform.newLaneLoop("shipper-" + index);
      loops[index] = loop;
    }
    return loop;
  }

  private void closeIfForgotten() {
    if (platform.clock().nanos() - orderNanos > longestSilence.toNanos()) {
      shippers.values().forEach(Shipper::close);
      shippers.clear();
    }
  }
}
