package io.tidemark.gateway.subscribe;

import io.tidemark.query.ChangedRows;
import io.tidemark.query.Cursor;
import io.tidemark.query.ShardAccess;
import io.tidemark.query.Step;
import io.tidemark.router.Snapshot;
import io.tidemark.types.Batch;
import io.tidemark.types.BytesVector;
import io.tidemark.types.SqlException;
import io.tidemark.types.SqlState;
import io.tidemark.types.codec.RowCodec;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** Computes results and their changes, in turns on the subscriptions' thread. */
final class Differences {
  /** A result up to this size is kept, for new subscribers and to compare the next one with. */
  static final long KEPT_BYTES = 1 << 20;

  private final Executor thread;
  private final LongSupplier makeRoom;

  /** What all running readings have gathered. */
  private long readingBytes;

  /** A query at an epoch, with its result if that is kept. */
  record Position(Followed query, Snapshot epoch, @Nullable Rows result) {}

  /** {@code makeRoom} returns the most that all readings may gather. */
  Differences(Executor thread, LongSupplier makeRoom) {
    this.thread = thread;
    this.makeRoom = makeRoom;
  }

  long readingBytes() {
    return readingBytes;
  }

  /** Reads a result, but stops once it is too large to keep. */
  CompletableFuture<Rows> start(Followed query, Snapshot epoch) {
    return new Reading(query, query.open(epoch, epoch), 1, new Rows(), KEPT_BYTES).start();
  }

  /**
   * Returns what turns one result into a later one.
   *
   * @param rereads whether to read a kept result again even if the shards could name its changes
   */
  @SuppressWarnings("ReferenceEquality") // A query that still suits is the same object.
  CompletableFuture<Rows> between(Position from, Followed query, Snapshot epoch, boolean rereads) {
    Followed.Planned planned = query.planned();
    Rows kept = from.result();
    long earlier = from.epoch().epoch();
    if (planned == from.query().planned()
        && planned.linear()
        && planned.query().mayScan()
        && !(rereads && kept != null)) {
      return add(query, epoch, new ChangedRows(epoch, earlier, false), 1, new Rows())
          .thenCompose(rows -> add(query, epoch, new ChangedRows(epoch, earlier, true), -1, rows));
    }
    CompletableFuture<Rows> later = add(query, epoch, epoch, 1, new Rows());
    if (kept == null) {
      return later.thenCompose(rows -> add(from.query(), from.epoch(), from.epoch(), -1, rows));
    }
    return later.thenApply(rows -> {
      rows.addAll(kept, -1);
      return rows;
    });
  }

  private CompletableFuture<Rows> add(
      Followed query, Snapshot epoch, ShardAccess shards, int sign, Rows into) {
    return new Reading(query, query.open(epoch, shards), sign, into, Long.MAX_VALUE).start();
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
    private long chargedBytes;

    Reading(Followed query, Cursor cursor, int sign, Rows into, long enoughBytes) {
      codec = RowCodec.of(query.types());
      this.cursor = cursor;
      this.sign = sign;
      this.into = into;
      this.enoughBytes = enoughBytes;
    }

    CompletableFuture<Rows> start() {
      run();
      return result;
    }

    @Override
    public void run() {
      try {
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
