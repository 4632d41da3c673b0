package io.tidemark.server;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.MappedByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.channels.FileLock;
import java.nio.channels.ReadableByteChannel;
import java.nio.channels.WritableByteChannel;

/** An open file or folder that tells of each sync. */
final class WatchedChannel extends FileChannel {
  /** Is run after a sync. */
  interface Notice {
    void run() throws IOException;
  }

  private final FileChannel real;
  private final boolean syncsEachWrite;
  private final Notice synced;

  WatchedChannel(FileChannel real, boolean syncsEachWrite, Notice synced) {
    this.real = real;
    this.syncsEachWrite = syncsEachWrite;
    this.synced = synced;
  }

  @Override
  public void force(boolean metadata) throws IOException {
    real.force(metadata);
    synced.run();
  }

  @Override
  protected void implCloseChannel() throws IOException {
    real.close();
    if (syncsEachWrite) {
      synced.run();
    }
  }

  @Override
  public int write(ByteBuffer bytes) throws IOException {
    return real.write(bytes);
  }

  @Override
  public int write(ByteBuffer bytes, long position) throws IOException {
    return real.write(bytes, position);
  }

  @Override
  public long write(ByteBuffer[] buffers, int first, int count) throws IOException {
    return real.write(buffers, first, count);
  }

  @Override
  public long size() throws IOException {
    return real.size();
  }

  @Override
  public long position() throws IOException {
    return real.position();
  }

  @Override
  public FileLock lock(long position, long size, boolean shared) throws IOException {
    return real.lock(position, size, shared);
  }

  @Override
  public FileChannel position(long position) throws IOException {
    real.position(position);
    return this;
  }

  @Override
  public int read(ByteBuffer bytes) {
    throw new UnsupportedOperationException();
  }

  @Override
  public int read(ByteBuffer bytes, long position) {
    throw new UnsupportedOperationException();
  }

  @Override
  public long read(ByteBuffer[] buffers, int first, int count) {
    throw new UnsupportedOperationException();
  }

  @Override
  public FileChannel truncate(long size) {
    throw new UnsupportedOperationException();
  }

  @Override
  public long transferTo(long position, long count, WritableByteChannel target) {
    throw new UnsupportedOperationException();
  }

  @Override
  public long transferFrom(ReadableByteChannel source, long position, long count) {
    throw new UnsupportedOperationException();
  }

  @Override
  public MappedByteBuffer map(MapMode mode, long position, long size) {
    throw new UnsupportedOperationException();
  }

  @Override
  public FileLock tryLock(long position, long size, boolean shared) {
    throw new UnsupportedOperationException();
  }
}
