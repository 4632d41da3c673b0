package io.tidemark.gateway.wire;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.tidemark.gateway.admission.Capacity;
import io.tidemark.gateway.admission.CostlyCursor;
import io.tidemark.gateway.futures.ClientFutures;
import io.tidemark.gateway.session.Session;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Encodes one connection's wide rows, one at a time. Each is paid for first, and then encoded away
 * from the event loop, which it could hold up for a second. This belongs to that loop.
 */
final class WideRows {
  private final ByteBufAllocator buffers;
  private Capacity.@Nullable Account memory;
  private long paidBytes;
  private @Nullable CompletableFuture<ByteBuf> encoding;

  WideRows(ByteBufAllocator buffers) {
    this.buffers = buffers;
  }

  /** Returns a row's message. Or it has the session wait, which must then ask for the same row. */
  @Nullable ByteBuf encode(Session session, int expectedBytes, Consumer<MessageWriter> row) {
    if (encoding == null) {
      pay(session, expectedBytes);
      encoding = CostlyCursor.aside(() -> new OneMessage(expectedBytes).of(row));
    }
    CompletableFuture<ByteBuf> encoded = encoding;
    if (!session.waiter().isReady(encoded)) {
      return null;
    }

    ByteBuf message = ClientFutures.result(encoded);
    pay(session, message.readableBytes());
    encoding = null;
    return message;
  }

  /** The room stays paid for between rows, so that others cannot take it from a running result. */
  private void pay(Session session, long bytes) {
    memory = memory == null ? session.services().capacity().newAccount() : memory;
    if (bytes > paidBytes) {
      memory.set(bytes);
      paidBytes = bytes;
    }
  }

  long paidBytes() {
    return paidBytes;
  }

  /** Gives up the row that is being encoded, if any. It counts until its thread is done with it. */
  void abandon() {
    Capacity.Account account = memory;
    if (encoding != null && account != null) {
      var _ = encoding.thenAccept(ByteBuf::release).whenComplete((_, _) -> account.clear());
      encoding = null;
      memory = null;
      paidBytes = 0;
    }
  }

  /** Gives the room back, once no row waits for the client. */
  void release() {
    abandon();
    if (memory != null) {
      memory.clear();
      paidBytes = 0;
    }
  }

  private final class OneMessage extends MessageWriter {
    private final int expectedBytes;

    OneMessage(int expectedBytes) {
      this.expectedBytes = expectedBytes;
    }

    ByteBuf of(Consumer<MessageWriter> row) {
      try {
        row.accept(this);
        return out.retain();
      } finally {
        out.release();
      }
    }

    @Override
    ByteBuf newBuffer() {
      return buffers.ioBuffer(expectedBytes);
    }

    @Override
    int expectedRowBytes() {
      return expectedBytes;
    }

    @Override
    void flushSoon() {}
  }
}
