package io.tidemark.gateway.session;

import static java.util.Objects.requireNonNull;

import io.tidemark.router.AdvisoryLock;
import io.tidemark.router.Cluster;
import io.tidemark.types.SqlException;
import io.tidemark.types.SqlState;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** A session's advisory locks. It holds each until it has given up all its uses. */
public final class OwnLocks {
  private static final int MAX_LOCKS = 64;

  private static final class Uses {
    final CompletableFuture<Optional<AdvisoryLock>> lock;
    long bySession;
    boolean byTransaction;

    Uses(CompletableFuture<Optional<AdvisoryLock>> lock) {
      this.lock = lock;
    }
  }

  private final Cluster cluster;
  private final Map<Long, Uses> byKey = new HashMap<>(0);

  OwnLocks(Cluster cluster) {
    this.cluster = cluster;
  }

  /** Asks for a key, which the session keeps only if it then calls {@link #use}. */
  public CompletableFuture<Optional<AdvisoryLock>> request(long key, int pid, Duration patience) {
    releaseUnused();
    if (byKey.size() == MAX_LOCKS && !byKey.containsKey(key)) {
      throw new SqlException(
          SqlState.PROGRAM_LIMIT_EXCEEDED,
          "a session can have at most " + MAX_LOCKS + " advisory locks");
    }
    return byKey.computeIfAbsent(key, _ -> new Uses(cluster.lock(key, pid, patience))).lock;
  }

  public void use(long key, boolean byTransaction) {
    Uses uses = requireNonNull(byKey.get(key));
    uses.byTransaction |= byTransaction;
    uses.bySession += byTransaction ? 0 : 1;
  }

  /** Gives up one of the session's uses, and returns whether there was one. */
  public boolean unlock(long key) {
    Uses uses = byKey.get(key);
    if (uses == null || uses.bySession == 0) {
      return false;
    }
    uses.bySession--;
    releaseUnused();
    return true;
  }

  public void unlockAll() {
    byKey.values().forEach(uses -> uses.bySession = 0);
    releaseUnused();
  }

  void endTransaction() {
    if (!byKey.isEmpty()) {
      byKey.values().forEach(uses -> uses.byTransaction = false);
      releaseUnused();
    }
  }

  /** A gateway that wakes from a pause may get here before it has ended the session. */
  void requireAll() {
    if (!byKey.isEmpty() && held().stream().anyMatch(AdvisoryLock::isLost)) {
      throw new SqlException(SqlState.ADMIN_SHUTDOWN, "the session has lost an advisory lock");
    }
  }

  /**
   * Returns what cancels a change that begins now. It is done as soon as one of the locks is lost,
   * so no write is sent or repeated after that.
   */
  CompletableFuture<Boolean> newCancel() {
    if (byKey.isEmpty()) {
      return new CompletableFuture<>();
    }
    List<AdvisoryLock> needed = held();
    return new CompletableFuture<>() {
      @Override
      public boolean isDone() {
        if (needed.stream().anyMatch(AdvisoryLock::isLost)) {
          complete(true);
        }
        return super.isDone();
      }
    };
  }

  /** Keeps the locks from others while a change may take effect, even if the session ends. */
  void keepThrough(CompletableFuture<?> change) {
    if (!byKey.isEmpty()) {
      held().forEach(lock -> lock.keepThrough(change));
    }
  }

  List<AdvisoryLock> held() {
    return byKey.values().stream()
        .filter(OwnLocks::isUsed)
        .map(uses -> uses.lock.resultNow().orElseThrow())
        .toList();
  }

  private static boolean isUsed(Uses uses) {
    return uses.bySession > 0 || uses.byTransaction;
  }

  private void releaseUnused() {
    byKey
        .values()
        .removeIf(uses -> {
          if (!isUsed(uses) && !uses.lock.cancel(false)) {
            var _ = uses.lock.thenAccept(lock -> lock.ifPresent(AdvisoryLock::release));
          }
          return !isUsed(uses);
        });
  }
}
