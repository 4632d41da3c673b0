package io.tidemark.bench.watch;

import io.tidemark.bench.wire.Gateway;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/**
 * Reads the source offsets often enough to see every epoch, and checks that they only rise. While
 * the first gateway gives no answers it also asks others, so one gateway's silence does not pass
 * for a stall of the cluster.
 */
public final class EpochWatcher implements AutoCloseable {
  private static final Duration PERIOD = Duration.ofMillis(10);
  private static final Duration PATIENCE = Duration.ofSeconds(5);
  private static final long HEDGE_NANOS = Duration.ofMillis(50).toNanos();
  private static final int MOST_GATEWAYS = 3;

  private final List<Sighting> sightings = new ArrayList<>();
  private final List<String> violations = new ArrayList<>();
  private final int partitions;
  private final List<Poller> pollers = new ArrayList<>();
  private volatile long firstAnsweredNanos = System.nanoTime();

  public EpochWatcher(List<Gateway> gateways, int partitions) {
    this.partitions = partitions;
    for (Gateway gateway : gateways.subList(0, Math.min(MOST_GATEWAYS, gateways.size()))) {
      Poller.Task task = pollers.isEmpty() ? this::lookFirst : this::lookIfFirstIsSilent;
      pollers.add(new Poller(List.of(gateway), PERIOD, PATIENCE, task));
    }
  }

  /** Returns one sighting for each epoch seen so far, in order. */
  public synchronized List<Sighting> sightings() {
    return List.copyOf(sightings);
  }

  public synchronized Optional<Sighting> latest() {
    return sightings.isEmpty() ? Optional.empty() : Optional.of(sightings.getLast());
  }

  /** Returns each case of an epoch or an offset that went back, or of an epoch that changed. */
  public synchronized List<String> violations() {
    return List.copyOf(violations);
  }

  public List<String> failures() {
    return pollers.stream().flatMap(poller -> poller.failures().stream()).toList();
  }

  /** Returns whether the tables came to hold the target before they stood still for that long. */
  public boolean awaitIncluding(Offsets target, Duration standstill) throws InterruptedException {
    long events = 0;
    long movedNanos = System.nanoTime();
    while (System.nanoTime() - movedNanos < standstill.toNanos()) {
      Offsets now = latest().map(Sighting::offsets).orElse(null);
      if (now != null && now.includes(target)) {
        return true;
      } else if (now != null && now.events() > events) {
        events = now.events();
        movedNanos = System.nanoTime();
      }
      Thread.sleep(PERIOD);
    }
    return false;
  }

  @Override
  public void close() {
    pollers.forEach(Poller::close);
  }

  private void lookFirst(Connection connection) throws SQLException {
    look(connection);
    firstAnsweredNanos = System.nanoTime();
  }

  private void lookIfFirstIsSilent(Connection connection) throws SQLException {
    if (System.nanoTime() - firstAnsweredNanos > HEDGE_NANOS) {
      look(connection);
    }
  }

  private void look(Connection connection) throws SQLException {
    long askedNanos = System.nanoTime();
    Offsets.read(connection, partitions).ifPresent(offsets -> note(offsets, askedNanos));
  }

  private synchronized void note(Offsets offsets, long askedNanos) {
    // Another gateway may have shown later epochs while this answer was on its way.
    int position = sightings.size() - 1;
    while (position >= 0
        && sightings.get(position).epoch() > offsets.epoch()
        && sightings.get(position).seenNanos() - askedNanos > 0
        && sightings.get(position).offsets().includes(offsets)) {
      position--;
    }
    Sighting last = position < 0 ? null : sightings.get(position);
    if (last == null || (offsets.epoch() > last.epoch() && offsets.includes(last.offsets()))) {
      if (position == sightings.size() - 1) {
        sightings.add(
            new Sighting(offsets, System.currentTimeMillis(), System.nanoTime(), askedNanos));
      }
    } else if (offsets.epoch() == last.epoch()
        && offsets.includes(last.offsets())
        && last.offsets().includes(offsets)) {
      long lastAskedNanos = Math.max(askedNanos, last.lastAskedNanos());
      sightings.set(
          position,
          new Sighting(last.offsets(), last.seenMillis(), last.seenNanos(), lastAskedNanos));
    } else {
      violations.add(
          "epoch %d with %d events followed epoch %d with %d"
              .formatted(offsets.epoch(), offsets.events(), last.epoch(), last.offsets().events()));
    }
  }
}
