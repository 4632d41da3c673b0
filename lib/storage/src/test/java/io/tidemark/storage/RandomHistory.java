package io.tidemark.storage;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.fakes.Simulation;
import io.tidemark.storage.node.StoreLimits;
import io.tidemark.types.Stamp;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Three stores under a random history of epochs, commits, pins, recoveries and faults. Each
 * readable epoch of each replica must equal its model, and every replica in service must hold all
 * that is retained.
 */
final class RandomHistory {
  private static final int SHARDS = 2;

  private final Simulation simulation;
  private final RandomGenerator random;
  private final int keyCount;
  private final List<TestNode> nodes = new ArrayList<>();
  private final List<TestNode> inService = new ArrayList<>();
  private final Map<Stamp, List<Model>> models = new HashMap<>();
  private final TreeMap<Long, Stamp> chain = new TreeMap<>(Map.of(0L, Stamp.ORIGIN));
  private final TreeSet<Long> pins = new TreeSet<>();
  private long generation = 1;
  private long committed;
  private long floor;
  private boolean edits;

  /** With tight budgets, nodes keep anything from none to all of their rows in memory. */
  RandomHistory(long seed, boolean isTight) {
    simulation = new Simulation(seed);
    random = simulation.random();
    keyCount = random.nextInt(4) == 0 ? 900 : 10 + random.nextInt(100);
    models.put(Stamp.ORIGIN, Stream.generate(Model::new).limit(SHARDS).toList());
    for (String name : List.of("a", "b", "c")) {
      long logBytes = 1L << (10 + random.nextInt(9));
      StoreLimits limits =
          new StoreLimits(isTight ? 1L << (12 + random.nextInt(8)) : 1 << 30, logBytes, 0);
      TestNode node = new TestNode(simulation, name, limits);
      IntStream.range(0, SHARDS).forEach(node.store::create);
      node.sync();
      nodes.add(node);
    }
    inService.addAll(nodes);
  }

  RandomHistory editingInPlace() {
    edits = true;
    return this;
  }

  void run(int steps) {
    for (int step = 0; step < steps; step++) {
      int choice = random.nextInt(100);
      if (choice < 45) {
        runEpoch();
      } else if (choice < 68) {
        commit();
      } else if (choice < 76) {
        simulation.runFor(Duration.ofMillis(random.nextInt(1500)));
      } else if (choice < 80) {
        changeShards(inService.getFirst(), headModels());
        recover();
      } else if (choice < 85) {
        restart(any(nodes));
      } else if (choice < 87) {
        loseNode();
      } else if (choice < 92) {
        readmit(any(nodes));
      } else {
        check(any(nodes));
        inService.forEach(this::checkLiveBytes);
      }
    }
    nodes.forEach(this::readmit);
    nodes.forEach(this::check);
  }

  private void runEpoch() {
    Stamp stamp = new Stamp(generation, chain.lastKey() + 1 + random.nextInt(20) / 19);
    List<Model> next = headModels();
    TestNode leader = inService.getFirst();
    changeShards(leader, next);
    for (int shard = 0; shard < SHARDS; shard++) {
      Delta delta = leader.store.shard(shard).seal(stamp);
      inService.stream().skip(1).forEach(node -> node.store.shard(delta.shard()).apply(delta));
    }
    models.put(stamp, next);
    chain.put(stamp.epoch(), stamp);
  }

  private List<Model> headModels() {
    return models.get(chain.lastEntry().getValue()).stream().map(Model::copy).toList();
  }

  private void changeShards(TestNode leader, List<Model> next) {
    for (int shard = 0; shard < SHARDS; shard++) {
      ShardWriter writer = leader.store.shard(shard).writer();
      for (int batches = random.nextInt(4); batches > 0; batches--) {
        if (edits) {
          next.get(shard).edit(writer, random, keyCount);
        }
        next.get(shard).change(writer, random, keyCount);
      }
      if (random.nextInt(20) == 0) {
        next.get(shard).check(writer, random, keyCount);
      }
    }
  }

  private void commit() {
    inService.forEach(node -> assertThat(node.sync()).isTrue());
    committed = chain.ceilingKey(random.nextLong(committed, chain.lastKey() + 1));
    if (random.nextInt(3) == 0) {
      pins.add(chain.ceilingKey(random.nextLong(floor, committed + 1)));
    }
    pins.removeIf(_ -> random.nextInt(8) == 0);
    floor = random.nextLong(floor, committed + 1);
    long[] pinned = pins.stream().mapToLong(Long::longValue).toArray();
    for (TestNode node : nodes) {
      if (random.nextInt(5) > 0) {
        node.store.retain(new Retention(chain.get(committed), floor, pinned, _ -> false));
      }
    }
  }

  private void recover() {
    generation++;
    chain.tailMap(committed, false).clear();
    for (TestNode node : inService) {
      IntStream.range(0, SHARDS).forEach(shard -> node.store.shard(shard).rollBackTo(committed));
    }
    Collections.shuffle(inService, random);
  }

  /**
   * Stops a node, perhaps in the middle of its disk work. It must still have all that it synced.
   */
  private void restart(TestNode node) {
    boolean synced = false;
    if (random.nextBoolean()) {
      node.machine.crashAtDiskChange(1 + random.nextInt(25));
      synced = node.sync();
      simulation.runFor(Duration.ofMillis(random.nextInt(1500)));
      node.machine.crash();
    } else if (random.nextBoolean()) {
      node.machine.crash();
    } else {
      node.machine.kill();
    }
    node.machine.start();
    if (synced && inService.contains(node)) {
      for (int shard = 0; shard < SHARDS; shard++) {
        assertThat(node.store.shard(shard).head()).isEqualTo(chain.lastEntry().getValue());
      }
    }
    recover();
    check(node);
  }

  /** Takes a node out of service, with its uncommitted epochs and perhaps with damaged files. */
  private void loseNode() {
    if (inService.size() > 1) {
      TestNode node = inService.remove(random.nextInt(inService.size()));
      if (random.nextBoolean()) {
        node.machine.crash();
        node.machine.disk().flipRandomByte(_ -> true);
        node.machine.start();
      }
      recover();
      check(node);
    }
  }

  private void readmit(TestNode node) {
    if (inService.contains(node)) {
      return;
    }
    recover();
    for (int shard = 0; shard < SHARDS; shard++) {
      Shard target = node.store.shard(shard);
      if (target == null || random.nextInt(6) == 0) {
        target = node.store.create(shard);
      }
      for (Stamp stamp : chain.descendingMap().values()) {
        if (!chain.containsValue(target.head())
            && stamp.epoch() >= floor
            && target.snapshot(stamp) != null) {
          target.rollBackTo(stamp.epoch());
        }
      }
      TestNode.transfer(any(inService).store.shard(shard), target, chain.get(committed));
    }
    assertThat(node.sync()).isTrue();
    inService.add(node);
    check(node);
  }

  private void check(TestNode node) {
    for (int shard = 0; shard < SHARDS; shard++) {
      Shard copy = node.store.shard(shard);
      if (copy != null) {
        checkChanges(copy, shard);
      }
      for (Stamp stamp : chain.headMap(committed, true).values()) {
        ShardReader reader = copy == null ? null : copy.snapshot(stamp);
        if (inService.contains(node) && (stamp.epoch() >= floor || pins.contains(stamp.epoch()))) {
          assertThat(reader).as("%s on %s", stamp, node.machine).isNotNull();
        }
        if (reader != null
            && (stamp.epoch() < floor || stamp.epoch() == committed || random.nextInt(4) == 0)) {
          models.get(stamp).get(shard).check(reader, random, keyCount);
        }
      }
    }
  }

  /** Draws from its own generator, so that a seed's history does not depend on it. */
  private void checkChanges(Shard copy, int shard) {
    RandomGenerator draws = new SplittableRandom(committed);
    List<Stamp> held =
        chain.headMap(committed, true).values().stream()
            .filter(stamp -> copy.snapshot(stamp) != null)
            .toList();
    if (held.size() > 1) {
      int index = draws.nextInt(1, held.size());
      Stamp from = held.get(draws.nextInt(index));
      Model earlier = models.get(from).get(shard);
      Model later = models.get(held.get(index)).get(shard);
      ShardReader reader = copy.snapshot(held.get(index));
      earlier.without(later).check(reader.changedSince(from.epoch(), true), draws, keyCount);
      later.without(earlier).check(reader.changedSince(from.epoch(), false), draws, keyCount);
    }
  }

  private void checkLiveBytes(TestNode node) {
    long expected = headModels().stream().mapToLong(Model::liveBytes).sum();
    assertThat(node.store.usage().liveBytes())
        .as("live bytes on %s", node.machine)
        .isEqualTo(expected);
  }

  private TestNode any(List<TestNode> candidates) {
    return candidates.get(random.nextInt(candidates.size()));
  }
}
