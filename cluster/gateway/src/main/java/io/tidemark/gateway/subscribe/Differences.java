package io.tidemark.gateway.subscribe;

import io.tidemark.query.Cursor;
import io.tidemark.query.Step;
import io.tidemark.router.Snapshot;
import io.tidemark.types.Batch;
import io.tidemark.types.BytesVector;
import io.tidemark.types.SqlException;
import io.tidemark.types.SqlState;
import io.tidemark.types.codec.RowCodec;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** Computes results and their changes, in turns on the subscriptions' thread. */
final class Differences {
  /** A result up to this size is kept, for new subscribers and to compare the next one with. */
  static final long KEPT_BYTES = 1 << 20;

  private static final Duration HEAD_START = Duration.ofSeconds(1);

  private final ScheduledExecutorService thread;
  private final LongSupplier makeRoom;

  /** What all running readings have gathered. */
  private long readingBytes;

  /** A query at an epoch, with its result if that is kept. */
  record Position(Followed query, Snapshot epoch, @Nullable Rows result) {}

  /** {@code makeRoom} returns the most that all readings may gather. */
  Differences(ScheduledExecutorService thread, LongSupplier makeRoom) {
    this.thread = thread;
    this.makeRoom = makeRoom;
  }

  long readingBytes() {
    return readingBytes;
  }

  /** Reads a result, but stops once it is too large to keep. */
  CompletableFuture<Rows> start(Followed query, Snapshot epoch, Runnable progress) {
    return new Reading(query, query.open(epoch), 1, new Rows(), KEPT_BYTES, progress).start();
  }

  /**
   * Returns what turns one result into a later one.
   *
   * @param rereads whether to read a kept result again even if the shards could name its changes
   * @param progress runs at each turn, and may throw to end the work
   */
  CompletableFuture<Rows> between(
      Position from, Followed query, Snapshot epoch, boolean rereads, Runnable progress) {
    Followed.Planned planned = query.planned();
    Rows kept = from.result();
    Search search = new Search(from, query, epoch, progress);
    if (planned.linear() == null
        || !planned.linear().equals(from.query().planned().linear())
        || !planned.query().mayScan()
        || (rereads && kept != null)) {
      return search.byResults();
    }
    return kept == null ? search.byChangedRows() : search.byEither();
  }

  /** The ways to find one difference. */
  private final class Search {
    private final CompletableFuture<Rows> first = new CompletableFuture<>();
    private final Position from;
    private final Followed query;
    private final Snapshot epoch;
    private final Runnable progress;

    Search(Position from, Followed query, Snapshot epoch, Runnable progress) {
      this.from = from;
      this.query = query;
      this.epoch = epoch;
      this.progress = progress;
    }

    CompletableFuture<Rows> byChangedRows() {
      return add(query, query.openChanged(from.epoch(), epoch, false), 1, new Rows())
          .thenCompose(rows -> add(query, query.openChanged(from.epoch(), epoch, true), -1, rows));
    }

    CompletableFuture<Rows> byResults() {
      Rows kept = from.result();
      CompletableFuture<Rows> later = add(query, query.open(epoch), 1, new Rows());
      if (kept == null) {
        return later.thenCompose(
            rows -> add(from.query(), from.query().open(from.epoch()), -1, rows));
      }
      return later.thenApply(rows -> {
        rows.addAll(kept, -1);
        return rows;
      });
    }

    /**
     * Shards that no longer know which rows have changed read all of them four times, where the
     * query reads them once. Only the time that they take shows that, and it may have other causes.
     */
    CompletableFuture<Rows> byEither() {
      var _ =
          byChangedRows()
              .handle((rows, failure) ->
                  failure == null ? first.complete(rows) : first.completeExceptionally(failure));
      var other =
          thread.schedule(
              () -> {
                // If this fails, the changed rows may still come.
                var _ = byResults().thenAccept(first::complete);
              },
              HEAD_START.toNanos(),
              TimeUnit.NANOSECONDS);
      return first.whenComplete((_, _) -> other.cancel(false));
    }

    private CompletableFuture<Rows> add(Followed planned, Cursor cursor, int sign, Rows into) {
      Reading reading = new Reading(planned, cursor, sign, into, Long.MAX_VALUE, progress);
      var _ = first.whenComplete((_, _) -> reading.abandon());
      return reading.start();
    }
  }

  /** Adds a cursor's rows to a multiset, until they end or it has passed a size. */
  private final class Reading implements Runnable {
    private final CompletableFuture<Rows> result = new CompletableFuture<>();
    private final BytesVector encoded = new BytesVector();
    private final RowCodec codec;
    private final Cursor cursor;
    private final int sign;
    private final Rows into;
    private final long enoughBytes;
    private final Runnable progress;
    private long chargedBytes;

    Reading(
        Followed query, Cursor cursor, int sign, Rows into, long enoughBytes, Runnable progress) {
      codec = RowCodec.of(query.types());
      this.cursor = cursor;
      this.sign = sign;
      this.into = into;
      this.enoughBytes = enoughBytes;
      this.progress = progress;
    }

    CompletableFuture<Rows> start() {
      run();
      return result;
    }

    void abandon() {
      if (result.cancel(false)) {
        end();
      }
    }

    @Override
    public void run() {
      if (result.isDone()) {
        return;
      }
      try {
        progress.run();
        if (advance()) {
          end();
          result.complete(into);
        }
      } catch (RuntimeException | StackOverflowError e) {
        end();
        result.completeExceptionally(e);
      }
    }

    private void end() {
      cursor.close();
      readingBytes -= chargedBytes;
      chargedBytes = 0;
    }

    private void charge() {
      readingBytes += into.bytes() - chargedBytes;
      chargedBytes = into.bytes();
      long maxBytes = makeRoom.getAsLong();
      if (readingBytes > maxBytes) {
        throw new SqlException(
            chargedBytes > maxBytes
                ? SqlState.PROGRAM_LIMIT_EXCEEDED
                : SqlState.INSUFFICIENT_RESOURCES,
            "the rows to compare take more than the %d MB that this gateway has for them; subscribe again, or to fewer rows"
                .formatted(maxBytes >> 20));
      }
    }

    private boolean advance() {
      while (into.bytes() <= enoughBytes) {
        switch (cursor.next()) {
          case Step.Rows(Batch batch) -> {
            encoded.clear();
            codec.encode(batch, encoded);
            for (int i = 0; i < encoded.size; i++) {
              into.add(encoded.bytes(i), sign);
            }
            charge();
          }
          case Step.Wait(var ready) -> {
            var _ = ready.whenCompleteAsync((_, _) -> run(), thread);
            return false;
          }
          case Step.Done _ -> {
            return true;
          }
        }
      }
      return true;
    }
  }
}
