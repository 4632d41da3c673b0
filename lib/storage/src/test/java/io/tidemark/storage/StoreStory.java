package io.tidemark.storage;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.fakes.Simulation;
import io.tidemark.storage.node.StoreLimits;
import io.tidemark.types.Stamp;
import java.time.Duration;

/** One node with one shard, and the steps that the tests of a store share. */
abstract class StoreStory {
  /** All rows fit in memory, and the log is short. */
  static final StoreLimits ROOMY = new StoreLimits(1 << 30, 16 << 10, 0);

  final Simulation simulation = new Simulation(1);
  final TestNode node;

  StoreStory() {
    this(ROOMY);
  }

  StoreStory(StoreLimits limits) {
    node = new TestNode(simulation, "a", limits);
    node.store.create(0);
  }

  Shard shard() {
    return node.store.shard(0);
  }

  Delta seal() {
    return shard()
        .seal(new Stamp(Math.max(1, shard().head().generation()), shard().head().epoch() + 1));
  }

  /** Seals and commits an epoch, and lets go of all before it but the pins. */
  Stamp commit(long... pins) {
    Stamp stamp = seal().stamp();
    assertThat(node.sync()).isTrue();
    node.store.retain(new Retention(stamp, stamp.epoch(), pins, _ -> false));
    return stamp;
  }

  void settle() {
    simulation.runFor(Duration.ofSeconds(5));
  }

  String stockOf(String key) {
    return Rows.get(shard().snapshot(shard().head()), Rows.STOCK, key);
  }
}
