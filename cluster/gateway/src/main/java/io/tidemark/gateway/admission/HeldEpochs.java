package io.tidemark.gateway.admission;

import io.tidemark.types.SqlException;
import io.tidemark.types.SqlState;
import java.util.HashMap;
import java.util.Map;

/**
 * Limits the distinct epochs that one gateway's transactions keep readable. Every worker keeps old
 * versions of rows for each of them. Safe from any thread.
 */
public final class HeldEpochs {
  private static final int MAX_EPOCHS = 256;

  private final Map<Long, Integer> transactions = new HashMap<>();

  /** Counts a transaction at an epoch, or refuses it if that would be one epoch too many. */
  public synchronized void enter(long epoch) {
    if (transactions.size() >= MAX_EPOCHS && !transactions.containsKey(epoch)) {
      throw new SqlException(
          SqlState.INSUFFICIENT_RESOURCES,
          "open transactions on this gateway hold %d epochs, which is the limit; pg_stat_activity lists them"
              .formatted(MAX_EPOCHS));
    }
    transactions.merge(epoch, 1, Integer::sum);
  }

  public synchronized void leave(long epoch) {
    transactions.computeIfPresent(epoch, (_, count) -> count == 1 ? null : count - 1);
  }
}
