package io.tidemark.gateway.wire;

import io.netty.channel.unix.Socket;
import io.tidemark.runtime.Linux;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * A client's socket, on which another thread sends one reply at a time. Before the loop writes to
 * it, the loop takes back whatever has not gone out, so bytes keep their order. Thread-safe.
 */
final class LentSocket {
  /** A duplicate. Netty may close its own at any time, and another client get the number. */
  private final Socket socket;

  private final Runnable onLeftover;
  private byte @Nullable [] unsent;

  private LentSocket(Socket socket, Runnable onLeftover) {
    this.socket = socket;
    this.onLeftover = onLeftover;
  }

  /**
   * Returns null if the process has no descriptor to spare.
   *
   * @param onLeftover must have the loop call {@link #takeBack}
   */
  static @Nullable LentSocket of(Socket original, Runnable onLeftover) {
    int duplicate = Linux.duplicate(original.intValue());
    return duplicate < 0 ? null : new LentSocket(new Socket(duplicate), onLeftover);
  }

  /** Takes a reply, once the last has been sent or taken back. */
  synchronized void put(byte[] reply) {
    unsent = reply;
  }

  synchronized byte @Nullable [] takeBack() {
    byte[] rest = unsent;
    unsent = null;
    return rest;
  }

  /** Sends what the socket takes at once, through a direct buffer that has room for it. */
  void send(ByteBuffer buffer) {
    if (!trySend(buffer)) {
      onLeftover.run();
    }
  }

  private synchronized boolean trySend(ByteBuffer buffer) {
    if (unsent != null) {
      try {
        int sent = socket.send(buffer.put(0, unsent), 0, unsent.length);
        unsent = sent == unsent.length ? null : Arrays.copyOfRange(unsent, sent, unsent.length);
      } catch (IOException _) {
        // Netty meets the same failure, and closes the channel.
      }
    }
    return unsent == null;
  }

  synchronized void close() {
    unsent = null;
    try {
      socket.close();
    } catch (IOException _) {
      // The descriptor is gone all the same.
    }
  }
}
