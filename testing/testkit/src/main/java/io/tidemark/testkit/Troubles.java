package io.tidemark.testkit;

import java.time.Instant;
import java.util.HashSet;
import java.util.Set;

/** The faults and commands that a cluster is under, each by a name. Safe from any thread. */
public final class Troubles {
  private final Set<String> present = new HashSet<>();
  private Instant lastEnd = Instant.EPOCH;

  public synchronized void begin(String name) {
    present.add(name);
  }

  public synchronized void end(String name) {
    if (present.remove(name)) {
      lastEnd = Instant.now();
    }
  }

  /** Returns the last moment so far at which there was one. */
  public synchronized Instant until() {
    return present.isEmpty() ? lastEnd : Instant.now();
  }
}
