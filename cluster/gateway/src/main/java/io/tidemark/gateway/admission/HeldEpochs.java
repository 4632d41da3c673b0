package io.tidemark.gateway.admission;

import io.tidemark.types.SqlException;
import io.tidemark.types.SqlState;
import java.util.HashMap;
import java.util.Map;
import java.util.function.IntPredicate;

/**
 * Limits the distinct epochs that one gateway's transactions keep readable. Every worker keeps old
 * versions of rows for each of them. Safe from any thread.
 */
final class HeldEpochs {

  private final Map<Long, Integer> transactions = new HashMap<>();

  /** Counts a transaction at an epoch, or refuses it if that would be one epoch too many. */
  synchronized void enter(long epoch, IntPredicate areTooMany) {
    if (!transactions.containsKey(epoch) && areTooMany.test(transactions.size() + 1)) {
      throw new SqlException(
          SqlState.INSUFFICIENT_RESOURCES,
          "open transactions on this gateway hold %d epochs, which is the limit; pg_stat_activity lists them"
              .formatted(transactions.size()));
    }
    transactions.merge(epoch, 1, Integer::sum);
  }

  synchronized void leave(long epoch) {
    transactions.computeIfPresent(epoch, (_, count) -> count == 1 ? null : count - 1);
  }
}
