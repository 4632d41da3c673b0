package io.tidemark.query.worker;

import com.github.benmanes.caffeine.cache.Caffeine;
import com.github.benmanes.caffeine.cache.LoadingCache;
import io.tidemark.query.BackupPages;
import io.tidemark.query.EarlierRows;
import io.tidemark.query.QueryMemory;
import io.tidemark.query.ShardRequests;
import io.tidemark.query.operator.Spares;
import io.tidemark.query.planning.FragmentPlan;
import io.tidemark.query.read.FormulaScan;
import io.tidemark.query.read.Fragment;
import io.tidemark.query.read.KeyRead;
import io.tidemark.query.read.PageRequest;
import io.tidemark.query.read.RangeRead;
import io.tidemark.query.read.Sweep;
import io.tidemark.query.read.TableSize;
import io.tidemark.query.wire.RequestKind;
import io.tidemark.query.wire.WireReader;
import io.tidemark.runtime.codec.Codec;
import io.tidemark.storage.EpochGone;
import io.tidemark.storage.ShardReader;
import io.tidemark.types.LongCopies;
import io.tidemark.types.QueryVectors;
import io.tidemark.types.SqlException;
import io.tidemark.types.SqlState;
import io.tidemark.types.WorkLimit;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** Answers requests that read. Safe from any thread. */
public final class ShardReads {
  private static final int CACHED_PLAN_BYTES = 1 << 20;

  /** Stands for the operators that are kept with a plan. */
  private static final int EXTRA_BYTES_PER_PLAN = 8 << 10;

  private static final Duration USUAL_PAGE = Duration.ofMillis(200);
  private static final Duration LONGEST_PAGE = Duration.ofSeconds(5);

  private final LoadingCache<ByteBuffer, Spares<PageRunner>> runners =
      Caffeine.newBuilder()
          .executor(Runnable::run)
          .maximumWeight(CACHED_PLAN_BYTES)
          .weigher(
              (ByteBuffer plan, Spares<PageRunner> _) -> plan.capacity() + EXTRA_BYTES_PER_PLAN)
          .build(this::compile);

  private final QueryMemory memory;

  public ShardReads(QueryMemory memory) {
    this.memory = memory;
  }

  /** Works as {@link ShardRequests#read} does. */
  public byte[] read(
      byte[] request,
      ShardReader shard,
      IntFunction<@Nullable ShardReader> others,
      Function<Duration, WorkLimit> timer) {
    return LongCopies.refusing(
        QueryVectors::othersHoldTheMemory, () -> serve(request, shard, others, timer));
  }

  private byte[] serve(
      byte[] request,
      ShardReader shard,
      IntFunction<@Nullable ShardReader> others,
      Function<Duration, WorkLimit> timer) {
    WireReader in = new WireReader(request);
    RequestKind kind = RequestKind.read(in);
    return switch (kind) {
      case GET_KEYS, SCAN_PREFIXES -> KeyRead.serve(kind, in, shard);
      case READ_CHANGED -> {
        long earlierEpoch = in.readLong();
        boolean before = in.readBoolean();
        yield readThrough(
            each -> each.changedSince(earlierEpoch, before), in.readBytes(), shard, others, timer);
      }
      case READ_EARLIER ->
          readThrough(EarlierRows.readFrom(in), in.readBytes(), shard, others, timer);
      case READ_RANGE -> RangeRead.serve(in, shard);
      case SWEEP -> Sweep.serve(in, shard, others);
      case COUNT_ROWS -> TableSize.serve(in, shard, others);
      case COUNT_FAILING ->
          withinLongestPage(
              timer, () -> FormulaScan.serve(in, shard, others, timer.apply(USUAL_PAGE)));
      case SCAN_PAGE -> page(PageRequest.decode(in), shard, others, timer);
      case BACKUP_PAGE -> BackupPages.serve(in, shard);
      case CHANGE_ROWS,
          RUN_STATEMENT,
          APPLY_SCANNED,
          STAGE,
          COMMIT_STAGED,
          AWAIT_STAGED,
          DISCARD_STAGED,
          PIN_WAITS,
          AS_HOLDER,
          RESERVE,
          EXTEND_RESERVATION,
          DELETE_KEYS,
          ON_TERMS ->
          throw new SqlException(SqlState.PROTOCOL_VIOLATION, "a write was sent as a read");
    };
  }

  /**
   * A worker does not hear of a statement's end, and other scans wait for the thread. So a page
   * whose rows prove costly is read again, and then ends early.
   */
  private byte[] page(
      PageRequest request,
      ShardReader shard,
      IntFunction<@Nullable ShardReader> others,
      Function<Duration, WorkLimit> timer) {
    Spares<PageRunner> spares = runners.get(ByteBuffer.wrap(request.fragment()));
    Function<@Nullable WorkLimit, byte[]> run =
        time -> spares.take().run(request, shard, others, time, spares);
    try {
      return timer
          .apply(request.fixedSize() ? LONGEST_PAGE : USUAL_PAGE)
          .over(() -> run.apply(null));
    } catch (WorkLimit.Reached _) {
      if (request.fixedSize()) {
        throw tooCostly();
      }
    }
    return withinLongestPage(timer, () -> run.apply(timer.apply(USUAL_PAGE)));
  }

  private static byte[] withinLongestPage(
      Function<Duration, WorkLimit> timer, Supplier<byte[]> page) {
    try {
      return timer.apply(LONGEST_PAGE).over(page);
    } catch (WorkLimit.Reached _) {
      throw tooCostly();
    }
  }

  private static SqlException tooCostly() {
    return new SqlException(
        SqlState.PROGRAM_LIMIT_EXCEEDED,
        "the statement's expressions take more than %d s for one page of a scan"
            .formatted(LONGEST_PAGE.toSeconds()));
  }

  private byte[] readThrough(
      UnaryOperator<ShardReader> lens,
      byte[] request,
      ShardReader shard,
      IntFunction<@Nullable ShardReader> others,
      Function<Duration, WorkLimit> timer) {
    return read(request, lens.apply(shard), other -> through(lens, others.apply(other)), timer);
  }

  private static @Nullable ShardReader through(
      UnaryOperator<ShardReader> lens, @Nullable ShardReader shard) {
    try {
      return shard == null ? null : lens.apply(shard);
    } catch (EpochGone e) {
      // The request ends before this shard, and the next one finds a copy that has both epochs.
      return null;
    }
  }

  @SuppressWarnings("ByteBufferBackingArray") // Each key wraps a whole array.
  private Spares<PageRunner> compile(ByteBuffer encoded) {
    Fragment fragment = Codec.decode(encoded.array(), Fragment.class);
    FragmentPlan plan = new FragmentPlan(fragment);
    return new Spares<>(() -> new PageRunner(fragment, plan, memory));
  }
}
