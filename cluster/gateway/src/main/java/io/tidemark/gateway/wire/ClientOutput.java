package io.tidemark.gateway.wire;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelOption;
import io.tidemark.gateway.session.QueryBatcher;
import io.tidemark.gateway.session.Session;
import java.util.function.Consumer;

/**
 * One connection's messages to its client. They gather in one buffer until the client needs them,
 * so a whole exchange costs one write.
 */
final class ClientOutput extends MessageWriter {
  private static final int FIRST_BUFFER_BYTES = 512;
  static final int CHUNK_BYTES = 32 << 10;
  private static final int STREAM_SOCKET_BYTES = 128 << 10;

  /** What may wait for a client that does not read. A row that is longer counts as wide. */
  static final int BACKED_UP_BYTES = 160 << 10;

  final WideRows wideRows;
  private final Channel channel;
  private final QueryBatcher rounds;

  private boolean flushWanted;

  /** Whether the last buffer was full, so that the next is likely to be. */
  private boolean wasFull;

  ClientOutput(Channel channel, QueryBatcher rounds) {
    this.channel = channel;
    this.rounds = rounds;
    wideRows = new WideRows(channel.alloc());
  }

  /** Returns whether a wide row is written. If not, the session waits, and must then try again. */
  boolean wideRow(Session session, int expectedBytes, Consumer<MessageWriter> row) {
    ByteBuf message = wideRows.encode(session, expectedBytes, row);
    if (message == null) {
      return false;
    }

    write();
    out.release();
    out = message;
    complete = message.writerIndex();
    flush();
    return true;
  }

  /**
   * Returns whether more may be written. If not, the channel says when the client has caught up.
   */
  boolean hasRoom() {
    if (complete >= CHUNK_BYTES) {
      flush();
    }
    return channel.isWritable();
  }

  @Override
  ByteBuf newBuffer() {
    return channel.alloc().ioBuffer(FIRST_BUFFER_BYTES + (wasFull ? CHUNK_BYTES : 0));
  }

  /**
   * A socket takes more only once much of its buffer is free. Left to grow to megabytes, that would
   * hide for a minute that a slow client is reading.
   */
  void limitSocketBuffer() {
    channel.config().setOption(ChannelOption.SO_SNDBUF, STREAM_SOCKET_BYTES);
  }

  @Override
  void flushSoon() {
    flushWanted = true;
  }

  void flushIfWanted() {
    if (flushWanted) {
      write();
      rounds.flush(channel::flush);
    }
  }

  void flush() {
    write();
    channel.flush();
  }

  @SuppressWarnings("FutureReturnValueIgnored") // A failed write closes the channel.
  private void write() {
    flushWanted = false;
    if (complete > 0) {
      wasFull = complete >= CHUNK_BYTES;
      ByteBuf messages = out.writerIndex(complete);
      out = Unpooled.EMPTY_BUFFER;
      complete = 0;
      channel.write(messages, channel.voidPromise());
    }
  }

  /** Returns whether every message has been handed to the channel. */
  boolean isEmpty() {
    return complete == 0;
  }

  void release() {
    wideRows.release();
    out.release();
    out = Unpooled.EMPTY_BUFFER;
    complete = 0;
  }
}
