package io.tidemark.gateway.wire;

import io.tidemark.gateway.copy.CopyOptions;
import io.tidemark.gateway.copy.CopyWriter;
import io.tidemark.gateway.execution.Subscribing;
import io.tidemark.gateway.format.RowSize;
import io.tidemark.gateway.session.Waiter;
import io.tidemark.gateway.subscribe.Chunk;
import io.tidemark.gateway.subscribe.Subscription;
import io.tidemark.types.Batch;
import io.tidemark.types.Column;
import io.tidemark.types.SqlException;
import io.tidemark.types.text.Zone;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** Sends a subscription's rows as they come, as a result or as the data of COPY. */
final class Streaming {
  private static final int CHUNKS_PER_TURN = 16;

  private final Client client;
  private final Subscription subscription;
  private final Runnable checkAccess;
  private final UnaryOperator<SqlException> asShown;
  private final List<Column> columns;
  private final FormatCodes formats;
  private final Zone zone;
  private final @Nullable CopyWriter writer;

  /** Equal for the subscribers that get the same bytes. */
  private final Object encoding;

  private @Nullable Chunk chunk;
  private int row;
  private long rowsSent;

  Streaming(
      Client client,
      Subscribing execution,
      FormatCodes formats,
      @Nullable Map<String, String> copy) {
    this.client = client;
    this.formats = formats;
    subscription = execution.subscription();
    checkAccess = execution.checkAccess();
    asShown = execution.asShown();
    columns = execution.columns();
    zone = client.session().variables().current().zone();
    writer = copy == null ? null : new CopyWriter(CopyOptions.of(copy), columns, zone);
    encoding = List.of(zone, copy == null ? Arrays.toString(formats.binary()) : copy);
    client.out().limitSocketBuffer();
    if (writer != null) {
      client.out().startCopyOut(writer);
    }
  }

  boolean isCopy() {
    return writer != null;
  }

  /** A client that fetches {@code limit} rows at a time gets fewer rather than wait for more. */
  ResultSender.Progress advance(long limit) {
    checkAccess.run();
    long most = isCopy() ? Long.MAX_VALUE : limit;
    Waiter waiter = client.session().waiter();
    for (int turn = 0; client.out().hasRoom(); turn++) {
      if (rowsSent == most) {
        return suspend();
      }
      if (turn == CHUNKS_PER_TURN) {
        waiter.yieldToOthers();
        break;
      }
      if (chunk == null || row == chunk.rows().size()) {
        chunk = nextChunk();
        row = 0;
      }
      if (chunk == null) {
        // All has been sent, and the next wide row may never come.
        client.out().wideRows.release();
        if (rowsSent > 0 && most != Long.MAX_VALUE) {
          return suspend();
        }
        waiter.await(subscription.awaited());
        break;
      }
      if (!send(chunk, most - rowsSent)) {
        break;
      }
    }
    client.out().flushSoon();
    return ResultSender.Progress.BLOCKED;
  }

  private @Nullable Chunk nextChunk() {
    Chunk next;
    try {
      next = subscription.next();
    } catch (SqlException e) {
      throw asShown.apply(e);
    }
    if (next != null) {
      // It may be of an epoch that has come since the last check.
      checkAccess.run();
    }
    return next;
  }

  private ResultSender.Progress suspend() {
    rowsSent = 0;
    return ResultSender.Progress.SUSPENDED;
  }

  /** Returns false if the session must wait for a wide row. */
  private boolean send(Chunk from, long wanted) {
    Batch rows = from.rows();
    int count = (int) Math.min(wanted, rows.size() - row);
    byte[] shared = count == rows.size() ? from.encodedAs(encoding) : null;
    int first = row;
    if (shared != null) {
      client.out().repeat(shared);
      row += count;
    } else if (isWide(rows)) {
      int bytes = RowSize.estimate(columns, rows, first);
      if (!client.out().wideRow(client.session(), bytes, out -> write(out, rows, first))) {
        return false;
      }
      row++;
    } else if (count == rows.size() && from.roomBytes() > 0) {
      int start = client.out().complete;
      encode(rows, count, from.roomBytes());
      if (row == count && client.out().complete - start <= from.roomBytes()) {
        from.share(encoding, client.out().messagesFrom(start));
      }
    } else {
      encode(rows, count, ClientOutput.CHUNK_BYTES);
    }
    subscription.rowsTaken();
    rowsSent += row - first;
    return true;
  }

  /** Stops after so many bytes, since padding can make rows a thousand times their stored size. */
  private void encode(Batch rows, int count, long bytes) {
    long enough = client.out().complete + Math.max(0, bytes);
    for (int end = row + count;
        row < end && client.out().complete <= enough && !isWide(rows);
        row++) {
      write(client.out(), rows, row);
    }
  }

  private boolean isWide(Batch rows) {
    return RowSize.estimate(columns, rows, row) > ClientOutput.BACKED_UP_BYTES;
  }

  private void write(MessageWriter out, Batch rows, int index) {
    if (writer != null) {
      out.copyRow(writer, rows, index);
    } else {
      out.dataRow(columns, formats, zone, rows, index);
    }
  }
}
