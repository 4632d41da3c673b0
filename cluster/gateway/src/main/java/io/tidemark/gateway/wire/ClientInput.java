package io.tidemark.gateway.wire;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.Unpooled;
import io.netty.handler.codec.ByteToMessageDecoder;
import io.tidemark.types.SqlException;
import io.tidemark.types.SqlState;
import org.jspecify.annotations.Nullable;

/** What a client has sent and the connection has not handled yet. When empty it has no buffer. */
final class ClientInput {
  static final int NONE = -1;
  private static final int MAX_MESSAGE_BYTES = 64 << 20;
  private static final int MAX_STARTUP_BYTES = 10_000;
  private static final int READ_AHEAD_BYTES = 64 << 10;
  private static final int USUAL_BYTES = 2048;
  private static final int HEADER_BYTES = 1 + Integer.BYTES;

  private ByteBuf bytes = Unpooled.EMPTY_BUFFER;

  ClientInput() {}

  /** Makes an inbox for looking at bytes that stay their owner's. */
  ClientInput(ByteBuf borrowed) {
    bytes = borrowed;
  }

  void add(ByteBufAllocator allocator, ByteBuf more) {
    bytes.discardSomeReadBytes();
    bytes = ByteToMessageDecoder.MERGE_CUMULATOR.cumulate(allocator, bytes, more);
  }

  /**
   * Returns the next message of the start-up phase, where messages have no type, if it is whole.
   */
  @Nullable Message takeUntyped() {
    if (bytes.readableBytes() < Integer.BYTES) {
      return null;
    }
    int length = bytes.getInt(bytes.readerIndex());
    if (length < 2 * Integer.BYTES || length > MAX_STARTUP_BYTES) {
      throw new Fatal(SqlState.PROTOCOL_VIOLATION, "invalid length of startup packet");
    }
    return bytes.readableBytes() < length ? null : takeBody();
  }

  /** Returns the next message of a client that has yet to prove who it is, if it is whole. */
  @Nullable Message takePassword() {
    if (bytes.readableBytes() >= HEADER_BYTES
        && (bytes.getByte(bytes.readerIndex()) != Message.PASSWORD
            || bytes.getInt(bytes.readerIndex() + 1) > MAX_STARTUP_BYTES)) {
      throw new Fatal(SqlState.PROTOCOL_VIOLATION, "expected a SASL response");
    }
    return nextType() == NONE ? null : take();
  }

  /** Returns the same messages, to be taken without taking them from here. */
  ClientInput peek() {
    return new ClientInput(bytes.duplicate());
  }

  boolean isEmpty() {
    return !bytes.isReadable();
  }

  /** Returns the type of the next message, or {@link #NONE} until all of it is there. */
  int nextType() {
    return typeAt(bytes.readerIndex());
  }

  Message take() {
    bytes.skipBytes(1);
    return takeBody();
  }

  /**
   * Returns the type of the next message that does more than close or flush. If none is there yet,
   * returns Flush if one is, since the client then waits for an answer, and else {@link #NONE}.
   */
  int nextCommandType() {
    int otherwise = NONE;
    for (int at = bytes.readerIndex(); ; at += 1 + bytes.getInt(at + 1)) {
      int type = typeAt(at);
      if (type == NONE) {
        // With a full inbox nothing more arrives, so there would be no point in waiting.
        return isFull() ? Message.FLUSH : otherwise;
      }
      if (type == Message.FLUSH) {
        otherwise = type;
      } else if (type != Message.CLOSE || !isValidClose(at)) {
        return type;
      }
    }
  }

  /** Returns whether there is so much to handle that further input should wait in the socket. */
  boolean isFull() {
    if (!hasReadAhead()) {
      return false;
    }
    int length = bytes.getInt(bytes.readerIndex() + 1);
    return length < bytes.readableBytes() || length > MAX_MESSAGE_BYTES;
  }

  /** Returns whether it holds more than any message that comes before a session. */
  boolean hasReadAhead() {
    return bytes.readableBytes() > READ_AHEAD_BYTES;
  }

  /** Returns the size of its buffer, unless that is as small as every connection needs. */
  int extraBytes() {
    return bytes.capacity() > USUAL_BYTES ? bytes.capacity() : 0;
  }

  void releaseIfEmpty() {
    if (!bytes.isReadable()) {
      release();
    }
  }

  void release() {
    bytes.release();
    bytes = Unpooled.EMPTY_BUFFER;
  }

  /** A Close that fails rolls back what came before it, so it is more than a close. */
  private boolean isValidClose(int at) {
    Message close =
        new Message(bytes.slice(at + HEADER_BYTES, bytes.getInt(at + 1) - Integer.BYTES));
    try {
      close.namesPortal();
      close.string();
      return true;
    } catch (SqlException _) {
      return false;
    }
  }

  private int typeAt(int at) {
    int available = bytes.writerIndex() - at;
    if (available < HEADER_BYTES) {
      return NONE;
    }
    int length = bytes.getInt(at + 1);
    if (length < Integer.BYTES) {
      throw new Fatal(SqlState.PROTOCOL_VIOLATION, "invalid message length");
    }
    if (length > MAX_MESSAGE_BYTES) {
      throw new Fatal(
          SqlState.PROGRAM_LIMIT_EXCEEDED,
          "a message of %d bytes exceeds the limit of %d".formatted(length, MAX_MESSAGE_BYTES));
    }
    return length < available ? bytes.getUnsignedByte(at) : NONE;
  }

  private Message takeBody() {
    return new Message(bytes.readSlice(bytes.readInt() - Integer.BYTES));
  }
}
