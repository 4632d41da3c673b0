package io.tidemark.gateway.admission;

import io.tidemark.types.MemoryPool;
import io.tidemark.types.SqlException;
import io.tidemark.types.SqlState;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;

/**
 * The memory, the places for scans and the held epochs that all of a gateway's sessions share, as
 * one user may take them. The last eighth of each is kept for administrators. Thread-safe.
 */
public final class Capacity {
  private static final int RESERVED_PART = 8;
  private static final int MAX_HELD_EPOCHS = 256;

  private final Shared shared;
  private final BooleanSupplier isAdministrator;

  private record Shared(
      MemoryPool memory,
      int scans,
      AtomicInteger runningScans,
      HeldEpochs heldEpochs,
      Lobby lobby) {}

  /** Makes the capacity as those have it who are not administrators. */
  public Capacity(MemoryPool memory, int scans) {
    long memoryBytes = memory.limitBytes();
    // The lobby never shrinks to nothing, so that an administrator can always log in.
    Lobby lobby =
        new Lobby(
            () -> Math.max(memoryBytes - memory.usedBytes(), memoryBytes / RESERVED_PART / 2));
    shared = new Shared(memory, scans, new AtomicInteger(), new HeldEpochs(), lobby);
    isAdministrator = () -> false;
  }

  private Capacity(Shared shared, BooleanSupplier isAdministrator) {
    this.shared = shared;
    this.isAdministrator = isAdministrator;
  }

  /** Returns the same capacity as a user has it, who may be demoted at any time. */
  public Capacity forUser(BooleanSupplier administrator) {
    return new Capacity(shared, administrator);
  }

  public Lobby lobby() {
    return shared.lobby;
  }

  /** Returns how much of a whole this user may fill. */
  public long shareOf(long whole) {
    return isAdministrator.getAsBoolean() ? whole : unreserved(whole);
  }

  /** Looks the user up only where that matters. */
  private boolean exceeds(long amount, long whole) {
    return amount > unreserved(whole) && amount > shareOf(whole);
  }

  /** Administrators get their part even while queries hold all that the node has to lend. */
  private boolean holdsTooMuch() {
    MemoryPool memory = shared.memory;
    long overdraft = memory.overdraftBytes();
    return exceeds(memory.usedBytes(), memory.limitBytes())
        || exceeds(unreserved(memory.limitBytes()) + overdraft, memory.limitBytes());
  }

  private static long unreserved(long whole) {
    return whole - whole / RESERVED_PART;
  }

  /** Counts a transaction at an epoch, or refuses it. Call {@link #leaveEpoch} afterwards. */
  public void enterEpoch(long epoch) {
    shared.heldEpochs.enter(epoch, count -> exceeds(count, MAX_HELD_EPOCHS));
  }

  public void leaveEpoch(long epoch) {
    shared.heldEpochs.leave(epoch);
  }

  public Account newAccount() {
    return new Account();
  }

  /** Takes a place for a scan, or refuses it. Call {@link #endScan} afterwards. */
  public void startScan() {
    if (exceeds(shared.runningScans.incrementAndGet(), shared.scans)) {
      endScan();
      throw new SqlException(
          SqlState.INSUFFICIENT_RESOURCES, "too many scans are running; try again later");
    }
  }

  public void endScan() {
    shared.runningScans.decrementAndGet();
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
      long growth = newBytes - bytes;
      if (growth > 0 && exceeds(newBytes, shared.memory.limitBytes())) {
        throw new SqlException(
            SqlState.PROGRAM_LIMIT_EXCEEDED,
            "this needs more than its user may take of the %d MB that the gateway has for all sessions; send less at once"
                .formatted(shared.memory.limitBytes() >> 20));
      }
      shared.memory.reserve(growth);
      if (growth > 0 && holdsTooMuch()) {
        shared.memory.release(growth);
        throw new SqlException(
            SqlState.INSUFFICIENT_RESOURCES,
            "sessions and queries are using all of this gateway's memory; try again later");
      }
      bytes = newBytes;
      shared.lobby.makeRoom();
    }
  }
}
