package io.tidemark.query.write;

import io.tidemark.query.WriteResult;
import io.tidemark.query.wire.RequestKind;
import io.tidemark.query.wire.WireWriter;
import io.tidemark.types.RelationId;
import io.tidemark.types.SqlException;
import io.tidemark.types.SqlState;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Sends the pieces of one large transaction ahead to the shard, where they wait for its commit as a
 * {@link StagedWrite}. Safe from any thread.
 */
public final class Upload {
  /** The shard checks a piece within one epoch. */
  static final int PIECE_ROWS = 16 << 10;

  static final int PIECE_BYTES = 384 << 10;

  /** It bounds the disk that one transaction takes, and the time for which its tables wait. */
  private static final long MAX_BYTES = 4L << 30;

  private static final int REQUESTS_IN_FLIGHT = 6;
  private static final CompletableFuture<Long> NOT_OPENED = CompletableFuture.completedFuture(0L);

  private final @Nullable Function<byte[], CompletableFuture<byte[]>> shard;
  private final List<Piece> waiting = new ArrayList<>();

  /** The last requests, each of which is sent once the one so many before it has been answered. */
  private final Deque<CompletableFuture<Long>> latest = new ArrayDeque<>();

  private final AtomicLong unsentBytes = new AtomicLong();
  private @Nullable CompletableFuture<Long> number;
  private CompletableFuture<?> gate = NOT_OPENED;
  private int slots;
  private int sentPieces;
  private long totalBytes;
  private volatile boolean abandoned;

  private record Piece(int slot, byte[] request) {}

  /** Makes an upload that sends nothing until it gets a piece. */
  public Upload(@Nullable Function<byte[], CompletableFuture<byte[]>> shard) {
    this.shard = shard;
  }

  /** Returns one for a transaction that has to fit one request. */
  public static Upload none() {
    return new Upload(null);
  }

  boolean isPossible() {
    return shard != null;
  }

  /** Returns a number for one table's pieces. Which table that is, the commit says. */
  synchronized int newSlot() {
    return slots++;
  }

  synchronized boolean isEmpty() {
    return slots == 0;
  }

  /** Adds a request that changes one table. */
  synchronized void add(int slot, byte[] request) {
    totalBytes += request.length;
    if (totalBytes > MAX_BYTES) {
      throw new SqlException(
          SqlState.PROGRAM_LIMIT_EXCEEDED,
          "a transaction can change at most %d GB of rows; split it into smaller ones"
              .formatted(MAX_BYTES >> 30));
    }
    unsentBytes.addAndGet(request.length);
    waiting.add(new Piece(slot, request));
    if (waiting.stream().mapToLong(piece -> piece.request.length).sum() >= PIECE_BYTES) {
      send();
    }
  }

  /** Returns how much of the gateway's memory the pieces still take. */
  long unsentBytes() {
    return unsentBytes.get();
  }

  /** Completes once it is time to add more. */
  synchronized CompletableFuture<?> room() {
    return gate;
  }

  /** Completes once the shard has all pieces. */
  synchronized CompletableFuture<?> finish() {
    if (!waiting.isEmpty()) {
      send();
    }
    return CompletableFuture.allOf(latest.toArray(CompletableFuture<?>[]::new));
  }

  /** Returns the request that commits the pieces of some slots, once {@link #finish} is done. */
  synchronized byte[] commit(Map<Integer, RelationId> tablesBySlot, WritePreconditions terms) {
    int[] tables = new int[slots];
    Arrays.fill(tables, StagedWrite.PASSED_OVER);
    tablesBySlot.forEach((slot, table) -> tables[slot] = table.value());
    return terms
        .begin(RequestKind.COMMIT_STAGED)
        .writeLong(Objects.requireNonNull(number).resultNow())
        .writeInts(tables)
        .toBytes();
  }

  /** Has the shard delete the pieces, unless their commit has begun. */
  public synchronized void abandon() {
    if (!abandoned && number != null) {
      var _ =
          number.thenCompose(staged ->
              Objects.requireNonNull(shard)
                  .apply(RequestKind.DISCARD_STAGED.begin().writeLong(staged).toBytes()));
    }
    abandoned = true;
  }

  private void send() {
    List<Piece> pieces = List.copyOf(waiting);
    waiting.clear();
    int first = sentPieces;
    sentPieces += pieces.size();
    CompletableFuture<Long> turn =
        latest.size() == REQUESTS_IN_FLIGHT
            ? latest.removeFirst()
            : Objects.requireNonNullElse(number, NOT_OPENED);
    gate = turn;
    CompletableFuture<Long> sent = turn.thenCompose(staged -> stage(staged, first, pieces));
    number = Objects.requireNonNullElse(number, sent);
    latest.add(sent);
  }

  private CompletableFuture<Long> stage(long staged, int first, List<Piece> pieces) {
    if (abandoned) {
      throw new SqlException(SqlState.QUERY_CANCELED, "the transaction has ended");
    }
    WireWriter out = RequestKind.STAGE.begin().writeLong(staged).writeLong(first);
    pieces.forEach(piece -> out.writeLong(piece.slot).writeBytes(piece.request));
    long bytes = pieces.stream().mapToLong(piece -> piece.request.length).sum();
    return Objects.requireNonNull(shard)
        .apply(out.toBytes())
        .handle((result, failure) -> {
          unsentBytes.addAndGet(-bytes);
          if (failure != null) {
            throw withoutEffect(Objects.requireNonNullElse(failure.getCause(), failure));
          }
          return WriteResult.of(result).number();
        });
  }

  /** Whatever has become of a piece, it takes no effect without a commit. */
  private static SqlException withoutEffect(Throwable failure) {
    return failure instanceof SqlException error
            && error.state() != SqlState.STATEMENT_COMPLETION_UNKNOWN
        ? error
        : new SqlException(
            SqlState.CANNOT_CONNECT_NOW,
            "the cluster did not take this large write's rows in time; it had no effect");
  }
}
