package io.tidemark.server.local;

import java.util.ArrayList;
import java.util.List;

/**
 * A folder's serving nodes. Every node has a slot of ports. A serving node takes the next one when
 * it is first started and never gives it up, so no node's ports change as others come and go.
 *
 * @param slots rising, and also of those that have been removed
 */
public record ServingLayout(int nodes, List<Integer> slots) {
  public static final ServingLayout NONE = new ServingLayout(0, List.of());

  /** Returns the layout of so many serving nodes beside so many others. */
  ServingLayout resized(int count, int otherNodes) {
    List<Integer> taken = new ArrayList<>(slots);
    for (int next = slotsUsed(otherNodes); taken.size() < count; next++) {
      taken.add(next);
    }
    return new ServingLayout(count, taken);
  }

  int slotsUsed(int otherNodes) {
    return 1 + Math.max(slotOfOther(otherNodes - 1), slots.isEmpty() ? 0 : slots.getLast());
  }

  /** Returns the slot of a node that is no serving node. */
  int slotOfOther(int index) {
    int slot = index;
    for (int taken : slots) {
      slot += taken <= slot ? 1 : 0;
    }
    return slot;
  }
}
