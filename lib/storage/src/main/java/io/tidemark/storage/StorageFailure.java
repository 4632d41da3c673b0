package io.tidemark.storage;

import org.jspecify.annotations.Nullable;

/** A replica can no longer be trusted: a checksum is wrong, the disk is full, or a write failed. */
public final class StorageFailure extends RuntimeException {
  public StorageFailure(String message, @Nullable Throwable cause) {
    super(message, cause);
  }
}
