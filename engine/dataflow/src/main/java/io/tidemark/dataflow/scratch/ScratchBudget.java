package io.tidemark.dataflow.scratch;

import java.util.concurrent.atomic.AtomicLong;

/** How much scratch memory all lanes together may keep between uses. Safe from any thread. */
public final class ScratchBudget {
  private final AtomicLong freeBytes;

  public ScratchBudget(long bytes) {
    freeBytes = new AtomicLong(bytes);
  }

  public boolean tryTake(long bytes) {
    return freeBytes.getAndUpdate(free -> free < bytes ? free : free - bytes) >= bytes;
  }

  public void giveBack(long bytes) {
    freeBytes.addAndGet(bytes);
  }
}
