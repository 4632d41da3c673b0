package io.tidemark.dataflow.scratch;

import io.tidemark.types.HeapGuard;
import io.tidemark.types.RelationId;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** What each view has asked of the heap in the stage that is running. Safe from any thread. */
public final class ViewAccounts {
  private final Map<RelationId, HeapGuard.Account> accounts = new ConcurrentHashMap<>();
  private long epoch;
  private int stage;

  /** Starts afresh, unless this stage is running already. */
  public synchronized void enter(long newEpoch, int newStage) {
    if (epoch != newEpoch || stage != newStage) {
      epoch = newEpoch;
      stage = newStage;
      accounts.clear();
    }
  }

  public HeapGuard.Account of(RelationId view) {
    return accounts.computeIfAbsent(view, _ -> new HeapGuard.Account());
  }
}
