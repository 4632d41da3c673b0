package io.tidemark.runtime;

import io.tidemark.types.NodeMemory;
import java.util.Map;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;

/** All that a node's roles may use of the world. A simulation supplies its own. */
public interface Platform {
  Clock clock();

  Network network();

  /** Returns the node's data folder. */
  Disk disk();

  /** Returns the object store that a backup's options name, without contacting it. */
  ObjectStore objectStore(Map<String, String> options);

  /** Returns the pools from which the node's roles reserve their heap. */
  NodeMemory memory();

  /** Returns whether the data folder tells its cluster from any other that has the same id. */
  default boolean knowsItsCluster() {
    return true;
  }

  /** Starts a loop, which is one thread in production. */
  Loop newLoop(String name);

  /**
   * Starts the loop of the role that listens on a channel. It may also read the channel's sockets.
   */
  default Loop newLoop(String name, Channel listenedOn) {
    return newLoop(name);
  }

  /** Starts a loop for steady, heavy work, whose thread lets those of {@link #newLoop} go first. */
  default Loop newLaneLoop(String name) {
    return newLoop(name);
  }

  /** Starts a loop for bulk work, whose thread yields the CPU to all others. */
  Loop newBulkLoop(String name);

  /** Returns a new source of random numbers, for use by one loop. */
  RandomGenerator newRandom();

  /**
   * Lets an operator's probe ask a role how it is.
   *
   * @param obstacle runs on the loop, and says what keeps the role from its work, or is empty
   */
  default void offerProbe(Loop loop, Supplier<String> obstacle) {}

  /**
   * Says that this release has opened the node's state, and begun to add to it. Until then the
   * release that wrote the folder may have it back.
   */
  default void stateOpened() {}

  /** Stops the node at once, as in a crash, because its state can no longer be trusted. */
  void halt(Throwable cause);
}
