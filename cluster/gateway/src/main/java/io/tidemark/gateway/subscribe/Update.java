package io.tidemark.gateway.subscribe;

import io.tidemark.gateway.admission.Capacity;
import io.tidemark.query.Cursor;
import io.tidemark.router.Snapshot;
import io.tidemark.types.Batch;
import io.tidemark.types.BytesVector;
import io.tidemark.types.RelationId;
import io.tidemark.types.SqlType;
import io.tidemark.types.Vector;
import io.tidemark.types.codec.RowCodec;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** What takes subscribers to one epoch. It is charged for until the last of them has sent it. */
final class Update {
  private static final int CHUNK_BYTES = 16 << 10;
  private static final int CHUNK_ROWS = 256;

  /** What a value takes in a vector and in a message, beyond twice its stored size. */
  private static final int BYTES_PER_VALUE = 32;

  private static final int BYTES_PER_CHUNK = 1024;

  final Snapshot epoch;

  /** The relations that the query reads at that epoch. */
  final List<RelationId> reads;

  /** A result that is too large to keep, which the only subscriber reads before the chunks. */
  final @Nullable Supplier<Cursor> scan;

  final List<Chunk> chunks;
  private final Runnable free;
  private final AtomicInteger users = new AtomicInteger(1);

  private Update(
      Followed query,
      Snapshot epoch,
      @Nullable Supplier<Cursor> scan,
      List<Chunk> chunks,
      Runnable free) {
    this.epoch = epoch;
    this.reads = query.planned().query().reads();
    this.scan = scan;
    this.chunks = chunks;
    this.free = free;
  }

  /** Deletes come first, so that a client can apply the rows by key. */
  static Update of(Rows changes, Snapshot epoch, Followed query, AtomicLong usedBytes) {
    List<SqlType> types = query.types();
    List<Chunk> chunks = new ArrayList<>();
    BytesVector encoded = new BytesVector();
    long[] bytes = {BYTES_PER_CHUNK};
    for (Chunk.Change change : List.of(Chunk.Change.DELETE, Chunk.Change.INSERT)) {
      Runnable cut =
          () -> {
            Vector[] columns = Batch.vectorsOf(types);
            RowCodec.of(types).decode(encoded, columns);
            long charge =
                BYTES_PER_CHUNK
                    + 2L * encoded.used
                    + (types.size() + 2L) * BYTES_PER_VALUE * encoded.size;
            chunks.add(
                new Chunk(epoch.epoch(), change, new Batch(columns, encoded.size))
                    .withRoom(charge - encoded.used));
            bytes[0] += charge;
            encoded.clear();
          };
      changes.forEach(
          change == Chunk.Change.DELETE ? -1 : 1,
          row -> {
            encoded.add(row);
            if (encoded.size == CHUNK_ROWS || encoded.used >= CHUNK_BYTES) {
              cut.run();
            }
          });
      if (encoded.size > 0) {
        cut.run();
      }
    }
    chunks.add(
        Chunk.marker(epoch.epoch(), Chunk.Change.COMMIT, types.size()).withRoom(BYTES_PER_CHUNK));
    usedBytes.addAndGet(bytes[0]);
    return new Update(query, epoch, null, chunks, () -> usedBytes.addAndGet(-bytes[0]));
  }

  /** Takes one of the gateway's places for scans, and holds the epoch. */
  static Update scanning(Followed query, Snapshot epoch, Capacity capacity) {
    capacity.startScan();
    Snapshot.Hold hold = epoch.hold();
    return new Update(
        query,
        epoch,
        () -> query.open(epoch),
        List.of(Chunk.marker(epoch.epoch(), Chunk.Change.COMMIT, query.types().size())),
        () -> {
          hold.close();
          capacity.endScan();
        });
  }

  Update retain() {
    users.incrementAndGet();
    return this;
  }

  void release() {
    if (users.decrementAndGet() == 0) {
      free.run();
    }
  }
}
