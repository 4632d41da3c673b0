package io.tidemark.runtime.net;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.PooledByteBufAllocator;
import io.netty.channel.unix.FileDescriptor;
import io.tidemark.runtime.Linux;
import java.io.IOException;
import java.util.concurrent.Semaphore;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Lets a sender write a small message to an idle socket itself, because waking the connection's
 * loop costs more than the write. Senders and the loop take turns, and none waits for another.
 */
final class DirectWriter {
  private static final Logger LOG = LoggerFactory.getLogger(DirectWriter.class);
  private static final int MAX_BYTES = 64 << 10;

  private final Semaphore turn = new Semaphore(1);
  private final SendQueue outbox;

  /**
   * A duplicate. Netty may close its own at any time, and the number might then name a data file.
   */
  private @Nullable FileDescriptor socket;

  /** What a full socket did not take of a sender's message. */
  private volatile @Nullable ByteBuf remainder;

  private boolean loopHasTurn;

  DirectWriter(SendQueue outbox) {
    this.outbox = outbox;
  }

  /**
   * From any thread: takes the frame if it can go out now. If {@link #needsLoop}, flush afterwards.
   */
  boolean trySend(MessageFrame frame) {
    if (frame.sizeBytes() > MAX_BYTES || !turn.tryAcquire()) {
      return false;
    }
    try {
      return socket != null && !needsLoop() && write(socket, frame);
    } finally {
      turn.release();
    }
  }

  boolean needsLoop() {
    return remainder != null || !outbox.isEmpty();
  }

  void open(FileDescriptor nettySocket) {
    int duplicate = Linux.duplicate(nettySocket.intValue());
    awaitTurn();
    socket = duplicate < 0 ? null : new FileDescriptor(duplicate);
    endTurn();
  }

  /** Takes the turn for the loop, unless a sender has it, who will then ask for a flush. */
  boolean tryTurn() {
    loopHasTurn = loopHasTurn || turn.tryAcquire();
    return loopHasTurn;
  }

  /** In the loop's turn: returns the bytes that must go out before any others. */
  @Nullable ByteBuf takeRemainder() {
    ByteBuf bytes = remainder;
    remainder = null;
    return bytes;
  }

  /** Call it only when Netty holds no unwritten bytes. */
  void endTurn() {
    if (loopHasTurn) {
      loopHasTurn = false;
      turn.release();
    }
  }

  void close() {
    awaitTurn();
    ByteBuf unsent = takeRemainder();
    if (unsent != null) {
      unsent.release();
    }
    try {
      if (socket != null) {
        socket.close();
      }
    } catch (IOException e) {
      LOG.debug("Cannot close a socket", e);
    }
    socket = null;
  }

  private void awaitTurn() {
    if (!tryTurn()) {
      turn.acquireUninterruptibly();
      loopHasTurn = true;
    }
  }

  private boolean write(FileDescriptor to, MessageFrame frame) {
    ByteBuf bytes = PooledByteBufAllocator.DEFAULT.directBuffer((int) frame.sizeBytes());
    try {
      frame.writeTo(bytes);
      bytes.skipBytes(to.write(bytes.nioBuffer(), 0, bytes.readableBytes()));
      if (bytes.isReadable()) {
        remainder = bytes.retain();
      }
      return true;
    } catch (IOException broken) {
      frame.rewind();
      return false;
    } finally {
      bytes.release();
    }
  }
}
