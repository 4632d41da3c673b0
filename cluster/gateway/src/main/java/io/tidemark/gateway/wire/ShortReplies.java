package io.tidemark.gateway.wire;

import static java.util.Objects.requireNonNull;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.unix.Buffer;
import io.tidemark.gateway.session.QueryBatcher;
import io.tidemark.types.Column;
import io.tidemark.types.InvariantViolation;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The replies to one event loop's short queries. They share a buffer until the round's end. */
final class ShortReplies extends MessageWriter {
  /** A longer reply needs flow control, which only a connection's own {@link ClientOutput} has. */
  static final int MAX_REPLY_BYTES = 32 << 10;

  private static final int MAX_REPLIES = 64;
  private static final int BUFFER_BYTES = 4 * MAX_REPLY_BYTES;

  private final QueryBatcher rounds;
  private final Runnable sending = this::send;
  private final ByteBuffer memory = ByteBuffer.allocateDirect(BUFFER_BYTES);
  private final long address;
  private final @Nullable ShortPath[] recipients = new ShortPath[MAX_REPLIES];
  private final int[] ends = new int[MAX_REPLIES];
  private @Nullable List<Column> describedColumns;
  private @Nullable FormatCodes describedFormats;
  private byte[] description = {};
  private int count;
  private int start;

  /** Takes whether replies may go to sockets directly, which needs Netty's native library. */
  ShortReplies(QueryBatcher rounds, boolean direct) {
    this.rounds = rounds;
    address = direct ? Buffer.memoryAddress(memory) : 0;
    out = Unpooled.wrappedBuffer(memory).clear();
  }

  @Override
  ByteBuf newBuffer() {
    throw new InvariantViolation("the one buffer is never given away");
  }

  @Override
  void flushSoon() {}

  /** Begins a reply. Whatever a query that broke off has left must not reach the next client. */
  void beginReply() {
    complete = start;
  }

  /** Begins the reply to a request, with what answers its Parse and its Bind. */
  void acknowledge(ShortRequest request) {
    beginReply();
    if (request.parsed() != null) {
      signal(Signal.PARSE_COMPLETE);
    }
    if (request.bound()) {
      signal(Signal.BIND_COMPLETE);
    }
  }

  /** Most clients ask for it with each query, and a joint run's queries have the same. */
  @Override
  @SuppressWarnings("ReferenceEquality")
  void rowDescription(@Nullable List<Column> columns, FormatCodes formats) {
    if (columns == describedColumns && formats.equals(describedFormats)) {
      repeat(description);
    } else {
      description = record(() -> super.rowDescription(columns, formats));
      describedColumns = columns;
      describedFormats = formats;
    }
  }

  /** Returns the length of the reply that is being written. */
  int length() {
    return complete - start;
  }

  /** Takes back the reply that is being written. */
  byte[] withdraw() {
    byte[] written = ByteBufUtil.getBytes(out, start, length());
    complete = start;
    return written;
  }

  /** Ends the reply that is being written. */
  void finish(ShortPath recipient) {
    if (count == 0) {
      rounds.flush(sending);
    }
    recipients[count] = recipient;
    ends[count++] = complete;
    start = complete;
    if (count == MAX_REPLIES || complete > BUFFER_BYTES / 2) {
      send();
    }
  }

  private void send() {
    try {
      for (int i = 0; i < count; i++) {
        requireNonNull(recipients[i]).send(out, address, i == 0 ? 0 : ends[i - 1], ends[i]);
      }
    } finally {
      Arrays.fill(recipients, 0, count, null);
      count = 0;
      start = 0;
      complete = 0;
    }
  }
}
