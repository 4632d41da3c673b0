package io.tidemark.gateway.session;

import io.tidemark.gateway.admission.Capacity;
import java.util.function.LongConsumer;

/**
 * Charges one transaction's writes to the gateway. They grow on other threads, also after a cancel.
 */
final class WriteMemory implements LongConsumer, AutoCloseable {
  /** Writes within one unit are part of what every connection is charged. */
  private static final long UNIT_BYTES = 1024;

  private final Capacity.Account account;
  private boolean closed;

  WriteMemory(Capacity capacity) {
    account = capacity.newAccount();
  }

  @Override
  public synchronized void accept(long totalBytes) {
    if (!closed) {
      account.set(totalBytes / UNIT_BYTES * UNIT_BYTES);
    }
  }

  @Override
  public synchronized void close() {
    closed = true;
    account.clear();
  }
}
