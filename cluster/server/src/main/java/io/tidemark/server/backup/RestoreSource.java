package io.tidemark.server.backup;

import io.tidemark.protocol.RestorePoint;
import io.tidemark.storage.Store;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.IntFunction;

/** One epoch of a backup of either kind, which a {@link Restore} loads. */
public interface RestoreSource extends AutoCloseable {
  /** One shard's rows, as {@link io.tidemark.query.BackupPages}. */
  interface Pages {
    void forEach(Consumer<byte[]> page);
  }

  /** Returns the new cluster's state before its first generation. */
  RestorePoint origin();

  /** Returns when the epoch committed, as {@code --at} takes it. */
  default long timeMillis() {
    return origin().epoch().wallMillis();
  }

  /** Returns a number that tells this from all other backups and epochs. */
  long id();

  /** Returns one of several workers' equal shares of the shards. They count from 0. */
  List<Integer> share(int share, int shares);

  /** Makes some shards readable, by their numbers. Calls for other shards may run beside it. */
  IntFunction<Pages> fetch(List<Integer> shards, Store scratch);

  @Override
  default void close() {}
}
