package io.tidemark.client;

import io.tidemark.storage.ShardReader;
import io.tidemark.types.Stamp;
import org.jspecify.annotations.Nullable;

/** The copies that this process holds, which a gateway reads in place. */
public interface LocalShards {
  /** For a node that is no worker. */
  LocalShards NONE = (_, _) -> null;

  /** Returns a reader of a committed epoch, or null if there is no copy here that holds it. */
  @Nullable ShardReader snapshot(int shard, Stamp stamp);
}
