package io.tidemark.coordinator.epochs;

import java.util.List;
import java.util.function.Predicate;

/**
 * Asks over and over whether all of many are ready. It starts with the one that last was not, so
 * most answers take one look.
 */
final class ReadinessCheck {
  private int next;

  <T> boolean allMatch(List<T> all, Predicate<T> ready) {
    for (int left = all.size(); left > 0; left--, next++) {
      next %= all.size();
      if (!ready.test(all.get(next))) {
        return false;
      }
    }
    return true;
  }
}
