package io.tidemark.storage;

/**
 * The segments of an import fail their check. The store is unharmed, and the import can only be
 * closed.
 */
public final class UnsoundImport extends RuntimeException {
  public UnsoundImport(StorageFailure cause) {
    super(cause.getMessage(), cause);
  }
}
