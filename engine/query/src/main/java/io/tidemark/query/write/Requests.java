package io.tidemark.query.write;

import io.tidemark.query.QueryMemory;
import io.tidemark.query.ShardRequests;
import io.tidemark.query.WriteAdmission;
import io.tidemark.query.WriteTarget;
import io.tidemark.query.wire.WireReader;
import io.tidemark.query.worker.ShardReads;
import io.tidemark.storage.ShardReader;
import io.tidemark.types.RelationId;
import io.tidemark.types.WorkLimit;
import java.time.Duration;
import java.util.function.Function;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/** The workers' side of queries and writes. */
public final class Requests implements ShardRequests {
  private final ShardReads reads;

  private Requests(QueryMemory memory) {
    reads = new ShardReads(memory);
  }

  /** Returns a handler for all of a node's shards and threads. */
  public static ShardRequests create(QueryMemory memory) {
    return new Requests(memory);
  }

  @Override
  public byte[] read(
      byte[] request,
      ShardReader shard,
      IntFunction<@Nullable ShardReader> others,
      Function<Duration, WorkLimit> timer) {
    return reads.read(request, shard, others, timer);
  }

  @Override
  public byte[] write(
      byte[] request, @Nullable RelationId build, WriteTarget target, WriteAdmission admission) {
    return ShardWrites.write(request, build, target, admission).toBytes();
  }

  @Override
  public boolean mayStoreRows(byte[] request) {
    return ShardWrites.mayStoreRows(new WireReader(request));
  }

  @Override
  public void resumeWrites(WriteTarget target, WriteAdmission admission) {
    ShardWrites.resume(target, admission);
  }
}
