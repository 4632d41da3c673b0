package io.tidemark.router;

import io.tidemark.protocol.ServingReplicas;
import io.tidemark.storage.ShardReader;
import io.tidemark.storage.TableDirectory;
import io.tidemark.types.Stamp;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The replicas that this process holds, which a gateway reads in place.
 *
 * @param directory gives that of the store which is open at the moment, if one is
 * @param serving null unless they are a serving node's, and then no others are read
 */
public record LocalShards(
    Readers readers,
    Supplier<@Nullable TableDirectory> directory,
    @Nullable ServingReplicas serving) {
  /** For a node without replicas. */
  public static final LocalShards NONE = new LocalShards((_, _) -> null, () -> null, null);

  boolean areAWorkers() {
    return serving == null && !equals(NONE);
  }

  /** Opens replicas. */
  public interface Readers {
    /** Returns a reader of a committed epoch, or null if there is no replica here that holds it. */
    @Nullable ShardReader snapshot(int shard, Stamp stamp);
  }
}
