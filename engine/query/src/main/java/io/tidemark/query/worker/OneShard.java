package io.tidemark.query.worker;

import io.tidemark.query.QueryMemory;
import io.tidemark.query.ShardAccess;
import io.tidemark.storage.ShardReader;
import io.tidemark.types.WorkLimit;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** A shard that is at hand, as the only one there is. Every read is done when it returns. */
public final class OneShard implements ShardAccess {
  private static final ShardReads READS = new ShardReads(QueryMemory.DETACHED);

  private final Supplier<ShardReader> reader;
  private final WorkLimit limit;

  public OneShard(ShardReader reader) {
    this(reader, WorkLimit.NONE);
  }

  /** Reads pages under a limit. */
  public OneShard(ShardReader reader, WorkLimit limit) {
    this.reader = () -> reader;
    this.limit = limit;
  }

  /** Stands for the shard of a page's latest rows. */
  OneShard(PageReader page) {
    reader = page::lastShard;
    limit = WorkLimit.NONE;
  }

  @Override
  public int shardCount() {
    return 1;
  }

  @Override
  public ShardReader local(int shard) {
    return reader.get();
  }

  @Override
  public CompletableFuture<byte[]> read(int shard, byte[] request, boolean bulk) {
    return CompletableFuture.completedFuture(
        READS.read(request, reader.get(), _ -> null, _ -> limit));
  }
}
