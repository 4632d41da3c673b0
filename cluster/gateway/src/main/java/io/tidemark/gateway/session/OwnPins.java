package io.tidemark.gateway.session;

import java.util.LinkedHashMap;
import java.util.SequencedMap;

/**
 * The pins that a session has taken lately. The coordinators only count an epoch's pins, so a
 * release too many would end another client's.
 */
public final class OwnPins {
  private static final int MAX_EPOCHS = 256;

  private final SequencedMap<Long, Integer> unreleased = new LinkedHashMap<>();

  OwnPins() {}

  public void taken(long epoch) {
    unreleased.putLast(epoch, unreleased.getOrDefault(epoch, 0) + 1);
    if (unreleased.size() > MAX_EPOCHS) {
      unreleased.pollFirstEntry();
    }
  }

  /**
   * Returns whether to release a pin. A session that never pinned the epoch always may, since it
   * acts for a subscription or for another connection of its pool.
   */
  public boolean giveBack(long epoch) {
    Integer left = unreleased.get(epoch);
    if (left != null && left > 0) {
      unreleased.put(epoch, left - 1);
    }
    return left == null || left > 0;
  }
}
