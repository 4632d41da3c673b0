package io.tidemark.query.read;

import io.tidemark.dataflow.layout.StoredLayout;
import io.tidemark.query.QueryContext;
import io.tidemark.query.ReadCache;
import io.tidemark.query.ShardAccess;
import io.tidemark.query.wire.RequestKind;
import io.tidemark.query.wire.WireReader;
import io.tidemark.query.wire.WireWriter;
import io.tidemark.storage.ShardReader;
import io.tidemark.storage.TableId;
import java.util.Arrays;
import java.util.BitSet;
import java.util.LongSummaryStatistics;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Finds out about how many rows a relation stores, from the counts that a few of its shards keep.
 */
public final class TableSize {
  private static final int SAMPLED_SHARDS = 16;

  /** A count serves this many epochs. One that is out of date costs only time. */
  private static final int EPOCHS_PER_COUNT = 16;

  private TableSize() {}

  /** Returns the count, which all queries of a node share. */
  public static CompletableFuture<Long> of(StoredLayout layout, QueryContext context) {
    ReadCache cache = context.shards().cache();
    long period = context.epoch() / EPOCHS_PER_COUNT;
    if (cache == null) {
      return count(layout, context.shards());
    }
    if (cache.get(layout.table(), period) instanceof CompletableFuture<?> known
        && !known.isCompletedExceptionally()) {
      return known.thenApply(Long.class::cast);
    }
    CompletableFuture<Long> started = count(layout, context.shards());
    cache.put(layout.table(), period, started, 0);
    return started.copy();
  }

  /** Answers a request whose kind has been read, for those of its shards that are here. */
  public static byte[] serve(
      WireReader request, ShardReader first, IntFunction<@Nullable ShardReader> others) {
    TableId table = request.readTable();
    LongSummaryStatistics rows =
        Stream.concat(Stream.of(first), Arrays.stream(request.readInts()).skip(1).mapToObj(others))
            .filter(Objects::nonNull)
            .mapToLong(shard -> shard.approximateRows(table))
            .summaryStatistics();
    return new WireWriter().writeLong(rows.getSum()).writeLong(rows.getCount()).toBytes();
  }

  private static CompletableFuture<Long> count(StoredLayout layout, ShardAccess access) {
    BitSet shards = Shards.of(layout, access);
    if (shards.isEmpty()) {
      return CompletableFuture.completedFuture(0L);
    }
    int[] sample =
        Arrays.stream(Shards.byWorker(access, shards).getFirst()).limit(SAMPLED_SHARDS).toArray();
    byte[] request =
        RequestKind.COUNT_ROWS.begin().writeTable(layout.table()).writeInts(sample).toBytes();
    return access
        .readAtWorker(sample[0], request)
        .thenApply(answer -> {
          WireReader in = new WireReader(answer);
          return in.readLong() * shards.cardinality() / in.readLong();
        });
  }
}
