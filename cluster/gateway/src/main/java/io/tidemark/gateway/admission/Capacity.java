package io.tidemark.gateway.admission;

import io.tidemark.types.SqlException;
import io.tidemark.types.SqlState;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;

/** The memory and the places for scans that all of a gateway's sessions share. Thread-safe. */
public final class Capacity {
  private final long memoryBytes;
  private final int scans;
  private final AtomicLong usedBytes = new AtomicLong();
  private final AtomicInteger runningScans = new AtomicInteger();

  private final HeldEpochs heldEpochs = new HeldEpochs();

  public Capacity(long memoryBytes, int scans) {
    this.memoryBytes = memoryBytes;
    this.scans = scans;
  }

  public HeldEpochs heldEpochs() {
    return heldEpochs;
  }

  public Account newAccount() {
    return new Account();
  }

  /** Takes a place for a scan, or refuses it. Call {@link #endScan} afterwards. */
  public void startScan() {
    if (runningScans.incrementAndGet() > scans) {
      endScan();
      throw new SqlException(
          SqlState.INSUFFICIENT_RESOURCES, "too many scans are running; try again later");
    }
  }

  public void endScan() {
    runningScans.decrementAndGet();
  }

  /** The memory that one session holds for one purpose. */
  public final class Account {
    private volatile long bytes;

    private Account() {}

    /** Sets the amount. If that would pass the limit, it throws and the amount stays. */
    public void set(long newBytes) {
      if (newBytes != bytes) {
        change(newBytes);
      }
    }

    public void add(long moreBytes) {
      set(bytes + moreBytes);
    }

    public void clear() {
      set(0);
    }

    private synchronized void change(long newBytes) {
      if (newBytes > memoryBytes) {
        throw new SqlException(
            SqlState.PROGRAM_LIMIT_EXCEEDED,
            "this needs more than the %d MB that the gateway has for all sessions; send less at once"
                .formatted(memoryBytes >> 20));
      }
      long growth = newBytes - bytes;
      if (usedBytes.addAndGet(growth) > memoryBytes && growth > 0) {
        usedBytes.addAndGet(-growth);
        throw new SqlException(
            SqlState.INSUFFICIENT_RESOURCES,
            "sessions are using all of this gateway's memory; try again later");
      }
      bytes = newBytes;
    }
  }
}
