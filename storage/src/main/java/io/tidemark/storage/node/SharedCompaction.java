package io.tidemark.storage.node;

import io.tidemark.storage.Store;
import io.tidemark.storage.file.FileKind;
import io.tidemark.storage.format.Frame;
import io.tidemark.storage.segment.Segment;
import io.tidemark.storage.segment.Stack;
import io.tidemark.runtime.Disk;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.channels.ServerSocketChannel;
import java.nio.channels.SocketChannel;
import java.nio.file.Path;
import java.util.concurrent.atomic.AtomicLong;

/**
 * A prototype in which one store compacts for another. The leader sends each new segment straight
 * from its file over a socket. The replica checks its frames, stores it, and trims its log by it.
 * It handles only resident copies without pins.
 */
public final class SharedCompaction {
  private static final int HEADER_BYTES = 2 * Long.BYTES;
  private static final int CHUNK_BYTES = 256 << 10;
  private static final int SEGMENTS_PER_SAVE = 16;

  private final AtomicLong sentBytes = new AtomicLong();
  private final NodeStore replica;
  private final Path leadersFolder;
  private final SocketChannel sender;
  private final SocketChannel receiver;

  /** Connects two stores, which must not have taken any delta yet. */
  public SharedCompaction(Store leader, Path leadersFolder, Store replica) throws IOException {
    this.replica = (NodeStore) replica;
    this.leadersFolder = leadersFolder;
    try (ServerSocketChannel server = ServerSocketChannel.open()) {
      server.bind(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0));
      sender = SocketChannel.open(server.getLocalAddress());
      receiver = server.accept();
    }
    ((NodeStore) leader).checkpointer.onWritten = this::send;
    this.replica.checkpointer.follows = true;
    Thread.ofPlatform().daemon().name("store-follower").start(this::receiveAll);
  }

  public long sentBytes() {
    return sentBytes.get();
  }

  private void send(Copy copy, Stack stack) {
    Segment segment = stack.segments().getFirst();
    try (FileChannel file =
        FileChannel.open(leadersFolder.resolve(FileKind.SEGMENT.fileName(segment.id)))) {
      long size = segment.fileBytes();
      sender.write(ByteBuffer.allocate(HEADER_BYTES).putLong(copy.shard).putLong(size).flip());
      for (long at = 0; at < size; ) {
        at += file.transferTo(at, size - at, sender);
      }
      sentBytes.addAndGet(size);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private void receiveAll() {
    ByteBuffer buffer = ByteBuffer.allocate(CHUNK_BYTES);
    for (long count = 1; replica.files.failure() == null; count++) {
      fill(buffer.clear().limit(HEADER_BYTES));
      NodeShard shard = (NodeShard) replica.shard((int) buffer.getLong(0));
      long size = buffer.getLong(Long.BYTES);
      if (shard != null) {
        replica.checkpointer.adopt(shard.copy, file -> receive(file, size, buffer.clear()));
      }
      if (count % SEGMENTS_PER_SAVE == 0) {
        replica.checkpointer.save();
      }
    }
  }

  private void receive(Disk.File file, long size, ByteBuffer buffer) {
    for (long left = size; left > 0; ) {
      int more = (int) Math.min(left, buffer.remaining());
      fill(buffer.limit(buffer.position() + more));
      left -= more;
      int end = Frame.checkWholeFrames(buffer.array(), buffer.limit());
      file.append(ByteBuffer.wrap(buffer.array(), 0, end));
      buffer.position(end).compact();
    }
  }

  private void fill(ByteBuffer buffer) {
    try {
      while (buffer.hasRemaining()) {
        receiver.read(buffer);
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
