package io.tidemark.server.backup;

import io.tidemark.protocol.BackupPrefix;
import io.tidemark.runtime.ObjectStoreFailure;
import java.security.SecureRandom;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a running cluster from deleting what a restore reads. One that may only read goes without,
 * and fails if an object is gone. Safe from any thread.
 */
final class RestoreLease implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(RestoreLease.class);
  private static final long RENEWAL_NANOS = BackupPrefix.LEASE.toNanos() / 10;

  private final BackupPrefix prefix;
  private final long firstNeeded;
  private final long id = new SecureRandom().nextLong();
  private @Nullable String held;
  private int renewals;
  private long renewedNanos = System.nanoTime() - RENEWAL_NANOS;

  RestoreLease(BackupPrefix prefix, long firstNeeded) {
    this.prefix = prefix;
    this.firstNeeded = firstNeeded;
    renewIfDue();
  }

  synchronized void renewIfDue() {
    if (System.nanoTime() - renewedNanos >= RENEWAL_NANOS) {
      renewedNanos = System.nanoTime();
      String next = BackupPrefix.leaseName(firstNeeded, id, renewals++);
      try {
        prefix.put(next, new byte[1]);
        close();
        held = next;
      } catch (ObjectStoreFailure e) {
        LOG.warn(
            "A cluster that still runs may delete what this restore needs: {}", e.getMessage());
      }
    }
  }

  @Override
  public synchronized void close() {
    try {
      if (held != null) {
        prefix.store().delete(held);
      }
    } catch (ObjectStoreFailure e) {
      LOG.warn("This restore's lease is left to lapse: {}", e.getMessage());
    }
    held = null;
  }
}
