package io.tidemark.simulation;

import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.random.RandomGenerator;

/**
 * A partitioned log of transfers in memory, with gaps in its offsets, that stands in for a topic.
 */
final class EventLog {
  /** Moves an amount between two accounts. A null amount makes the event unreadable. */
  record Event(long offset, long timeMillis, long payer, long payee, Long amount) {}

  static final String IDENTITY = "log";

  private String identity = IDENTITY;
  private final List<NavigableMap<Long, Event>> partitions = new ArrayList<>();
  private final List<Long> ends = new ArrayList<>();
  private boolean reachable = true;

  EventLog(int partitionCount) {
    for (int i = 0; i < partitionCount; i++) {
      addPartition();
    }
  }

  void addPartition() {
    partitions.add(new TreeMap<>());
    ends.add(0L);
  }

  void append(RandomGenerator random, long timeMillis) {
    int partition = random.nextInt(partitions.size());
    long offset = ends.get(partition) + (random.nextInt(10) == 0 ? 2 : 0);
    // Squaring skews the accounts.
    long payer = (long) (40 * Math.pow(random.nextDouble(), 2));
    Long amount = random.nextInt(60) == 0 ? null : Long.valueOf(random.nextInt(1, 100));
    partitions
        .get(partition)
        .put(offset, new Event(offset, timeMillis, payer, random.nextInt(40), amount));
    ends.set(partition, offset + (random.nextInt(10) == 0 ? 2 : 1));
  }

  long[] ends() {
    return ends.stream().mapToLong(Long::longValue).toArray();
  }

  /** Returns the first event at or after an offset, or null. */
  Event next(int partition, long offset) {
    Map.Entry<Long, Event> entry = partitions.get(partition).ceilingEntry(offset);
    return entry == null ? null : entry.getValue();
  }

  Collection<Event> before(int partition, long offset) {
    return partitions.get(partition).headMap(offset).values();
  }

  String identity() {
    return identity;
  }

  /** With another identity it is a log that was deleted and created again. */
  void setIdentity(String identity) {
    this.identity = identity;
  }

  boolean isReachable() {
    return reachable;
  }

  void setReachable(boolean reachable) {
    this.reachable = reachable;
  }
}
