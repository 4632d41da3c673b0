package io.tidemark.query;

import io.tidemark.storage.EpochGone;
import io.tidemark.storage.KeyRange;
import io.tidemark.storage.ShardReader;
import io.tidemark.storage.StorageFailure;
import io.tidemark.storage.TableId;
import io.tidemark.types.BytesVector;
import io.tidemark.types.SqlException;
import io.tidemark.types.WorkLimit;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.function.IntPredicate;
import java.util.function.Supplier;

/** Shards whose answers come only when a test delivers them, and in any order. */
final class FakeAccess implements ShardAccess {
  /** What this process has of a shard. */
  enum Copy {
    LOCAL,
    NONE,
    /** A replica that loses the epoch after it has appended rows. */
    FAILING
  }

  private final Database database;
  private final Supplier<QueryMemory> memory;
  private final Random random = new Random(1);
  private final List<Runnable> undelivered = new ArrayList<>();
  IntFunction<Copy> copies = _ -> Copy.LOCAL;

  /** Without one, even a small table is scanned at its shards. */
  ReadCache cache = new ReadCache(1 << 20);

  IntPredicate workerHas = _ -> true;
  long unchangedSince = Long.MAX_VALUE;
  Function<Duration, WorkLimit> timer = _ -> WorkLimit.NONE;
  int workers = 3;
  SqlException outage;
  int pointRequests;
  int bulkRequests;
  int mostInFlight;
  long answerBytes;
  int largestAnswerBytes;

  FakeAccess(Database database, Supplier<QueryMemory> memory) {
    this.memory = memory;
    this.database = database;
  }

  @Override
  public QueryMemory memory() {
    return memory.get();
  }

  @Override
  public int shardCount() {
    return database.shards().size();
  }

  @Override
  public ShardReader local(int shard) {
    return switch (copies.apply(shard)) {
      case LOCAL -> database.shards().get(shard);
      case NONE -> null;
      case FAILING -> new FailingReader(database.shards().get(shard));
    };
  }

  @Override
  public CompletableFuture<byte[]> read(int shard, byte[] request, boolean bulk) {
    bulkRequests += bulk ? 1 : 0;
    pointRequests += bulk ? 0 : 1;
    CompletableFuture<byte[]> answer =
        CompletableFuture.supplyAsync(() -> serve(shard, request), undelivered::add);
    mostInFlight = Math.max(mostInFlight, undelivered.size());
    return answer;
  }

  @Override
  public Object workerOf(int shard) {
    return shard % workers;
  }

  @Override
  public ReadCache cache() {
    return cache;
  }

  @Override
  public long unchangedSince(TableId table, boolean singleton, long epoch) {
    return Math.min(unchangedSince, epoch);
  }

  void deliverUntil(CompletableFuture<?> awaited) {
    while (!awaited.isDone()) {
      undelivered.remove(random.nextInt(undelivered.size())).run();
    }
  }

  void deliverAll() {
    while (!undelivered.isEmpty()) {
      undelivered.removeLast().run();
    }
  }

  void defer(Runnable task) {
    undelivered.add(task);
  }

  private byte[] serve(int shard, byte[] request) {
    if (outage != null) {
      throw outage;
    }
    byte[] answer =
        database.requests.read(
            request,
            database.shards().get(shard),
            other -> workerHas.test(other) ? database.shards().get(other) : null,
            timer);
    answerBytes += answer.length;
    largestAnswerBytes = Math.max(largestAnswerBytes, answer.length);
    return answer;
  }

  private record FailingReader(ShardReader rows) implements ShardReader {
    @Override
    public void get(TableId table, BytesVector keys, BytesVector values) {
      rows.get(table, keys, values);
      throw new EpochGone("collected");
    }

    @Override
    public int scan(
        TableId table,
        KeyRange range,
        byte[] after,
        int limit,
        BytesVector keys,
        BytesVector values) {
      rows.scan(table, range, after, limit, keys, values);
      throw new StorageFailure("bad checksum", null);
    }
  }
}
