package io.tidemark.bench.watch;

import io.tidemark.bench.wire.Gateway;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/** Reads the source offsets often enough to see every epoch, and checks that they only rise. */
public final class EpochWatcher implements AutoCloseable {
  private static final Duration PERIOD = Duration.ofMillis(10);
  private static final Duration PATIENCE = Duration.ofSeconds(5);

  private final List<Sighting> sightings = new ArrayList<>();
  private final List<String> violations = new ArrayList<>();
  private final int partitions;
  private final Poller poller;

  public EpochWatcher(List<Gateway> gateways, int partitions) {
    this.partitions = partitions;
    poller = new Poller(gateways, PERIOD, PATIENCE, this::look);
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
    return poller.failures();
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
    poller.close();
  }

  private void look(Connection connection) throws SQLException {
    long askedNanos = System.nanoTime();
    Offsets.read(connection, partitions).ifPresent(offsets -> note(offsets, askedNanos));
  }

  private synchronized void note(Offsets offsets, long askedNanos) {
    Sighting last = latest().orElse(null);
    if (last == null || (offsets.epoch() > last.epoch() && offsets.includes(last.offsets()))) {
      sightings.add(
          new Sighting(offsets, System.currentTimeMillis(), System.nanoTime(), askedNanos));
    } else if (offsets.epoch() == last.epoch()
        && offsets.includes(last.offsets())
        && last.offsets().includes(offsets)) {
      sightings.set(
          sightings.size() - 1,
          new Sighting(last.offsets(), last.seenMillis(), last.seenNanos(), askedNanos));
    } else {
      violations.add(
          "epoch %d with %d events followed epoch %d with %d"
              .formatted(offsets.epoch(), offsets.events(), last.epoch(), last.offsets().events()));
    }
  }
}
