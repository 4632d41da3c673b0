package io.tidemark.gateway.admission;

import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SequencedMap;
import java.util.function.LongSupplier;

/**
 * The connections that have not logged in. They have the memory that sessions leave, and the oldest
 * give way when that is short. Thread-safe.
 */
public final class Lobby {
  /** A connection that can be told to leave, from any thread. */
  public interface Guest {
    void giveWay();
  }

  private final LongSupplier roomBytes;
  private final SequencedMap<Guest, Long> guests = new LinkedHashMap<>();
  private volatile long usedBytes;

  Lobby(LongSupplier roomBytes) {
    this.roomBytes = roomBytes;
  }

  public synchronized void enter(Guest guest) {
    guests.put(guest, 0L);
  }

  /** Sets what a guest takes, unless it has had to leave. */
  public synchronized void charge(Guest guest, long bytes) {
    Long before = guests.replace(guest, bytes);
    if (before != null) {
      usedBytes = usedBytes + bytes - before;
      makeRoom();
    }
  }

  public synchronized void leave(Guest guest) {
    Long bytes = guests.remove(guest);
    usedBytes = usedBytes - (bytes == null ? 0 : bytes);
  }

  void makeRoom() {
    if (usedBytes > 0 && usedBytes > roomBytes.getAsLong()) {
      turnAway();
    }
  }

  private synchronized void turnAway() {
    while (usedBytes > roomBytes.getAsLong()) {
      Map.Entry<Guest, Long> oldest = guests.pollFirstEntry();
      usedBytes = usedBytes - oldest.getValue();
      oldest.getKey().giveWay();
    }
  }
}
