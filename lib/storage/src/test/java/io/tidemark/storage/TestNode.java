package io.tidemark.storage;

import io.tidemark.fakes.SimulatedNode;
import io.tidemark.fakes.Simulation;
import io.tidemark.runtime.system.SystemPlatform;
import io.tidemark.storage.node.StoreLimits;
import io.tidemark.storage.node.StoreOpener;
import io.tidemark.types.NodeId;
import io.tidemark.types.Stamp;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;

/** A store on a simulated machine. */
public final class TestNode {
  final SimulatedNode machine;
  Store store;

  private final Simulation simulation;

  TestNode(Simulation simulation, String name, StoreLimits limits) {
    this.simulation = simulation;
    machine =
        simulation.addNode(
            new NodeId(name), platform -> store = new StoreOpener(platform, limits).get());
    machine.start();
  }

  public static SystemPlatform realPlatform(Path folder, String name) {
    String anyPort = "127.0.0.1:0";
    return new SystemPlatform(
        new SystemPlatform.Settings(
            new NodeId(name), "test", anyPort, anyPort, folder.resolve(name)));
  }

  /** Waits for a sync, and tells whether it succeeded. */
  boolean sync() {
    CompletableFuture<Void> done = store.sync();
    simulation.await("a sync", Duration.ofMinutes(1), () -> done.isDone() || !machine.isRunning());
    return machine.isRunning() && done.isDone() && !done.isCompletedExceptionally();
  }

  /** Sends all of an export, and returns how many bytes that took. */
  static long transfer(Shard from, Shard to, Stamp committed) {
    try (Shard.Export export = from.export(to.head(), committed)) {
      return transfer(export, to);
    }
  }

  static long transfer(Shard.Export export, Shard to) {
    long bytes = 0;
    try (Shard.Import receiver = to.beginImport()) {
      for (byte[] chunk = export.next(); chunk != null; chunk = export.next()) {
        receiver.accept(chunk);
        bytes += chunk.length;
      }
      receiver.finish();
    }
    return bytes;
  }
}
