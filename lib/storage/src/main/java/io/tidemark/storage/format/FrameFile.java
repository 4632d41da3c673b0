package io.tidemark.storage.format;

import io.tidemark.runtime.Disk;
import io.tidemark.storage.StorageFailure;
import java.nio.ByteBuffer;
import java.util.Arrays;

/** Cuts a file into frames, without checking them. It belongs to one thread at a time. */
public final class FrameFile implements AutoCloseable {
  private static final int SEQUENTIAL_READ_BYTES = 256 << 10;
  private static final int RANDOM_READ_BYTES = 256;

  private final String name;
  private final Disk.File file;
  private final long size;
  private byte[] window = new byte[0];
  private long windowStart;
  private long position;

  /** Opens the file. What is appended to it later is not seen. */
  public FrameFile(Disk folder, String name) {
    this(name, folder.open(name));
  }

  public FrameFile(String name, Disk.File file) {
    this.name = name;
    this.file = file;
    this.size = file.size();
  }

  public long size() {
    return size;
  }

  /** Returns where the next frame starts. */
  public long position() {
    return position;
  }

  public boolean hasNext() {
    return position < size;
  }

  public byte[] next() {
    byte[] frame = read(position, SEQUENTIAL_READ_BYTES);
    position += frame.length;
    return frame;
  }

  public byte[] readAt(long start) {
    return read(start, RANDOM_READ_BYTES);
  }

  @Override
  public void close() {
    file.close();
  }

  private byte[] read(long start, int readAhead) {
    int prefix = fetch(start, Frame.PREFIX_BYTES, readAhead);
    int length = Frame.length(window, prefix);
    int offset = fetch(start, length, readAhead);
    return Arrays.copyOfRange(window, offset, offset + length);
  }

  /** Gives up the bytes that it has read ahead. */
  public void rest() {
    window = new byte[0];
  }

  /** Brings the bytes into the window, and returns their offset there. */
  private int fetch(long start, int length, int readAhead) {
    if (start < 0 || length < Frame.PREFIX_BYTES || length > size - start) {
      throw new StorageFailure("%s has no whole frame at byte %d".formatted(name, start), null);
    }
    if (start < windowStart || start + length > windowStart + window.length) {
      Frame.checkIfLong(file, start, length);
      int bytes = (int) Math.min(Math.max(length, readAhead), size - start);
      window = bytes == window.length ? window : new byte[bytes];
      windowStart = start;
      file.read(start, ByteBuffer.wrap(window));
    }
    return (int) (start - windowStart);
  }
}
