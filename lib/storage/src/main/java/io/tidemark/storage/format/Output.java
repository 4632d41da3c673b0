package io.tidemark.storage.format;

import io.tidemark.runtime.Disk;
import io.tidemark.storage.TableId;
import io.tidemark.types.LongCopies;
import io.tidemark.types.Stamp;
import io.tidemark.types.codec.Varints;
import java.nio.ByteBuffer;
import java.util.Arrays;

/** A growable buffer to encode into. {@link Input} reads it back. */
public final class Output {
  private static final int INITIAL_BYTES = 64;
  private static final int KEPT_BYTES = 16 << 10;

  /** Each lane and each shard keeps a buffer or two of up to this size. */
  private static final int MAX_IDLE_BYTES =
      Math.clamp(Runtime.getRuntime().maxMemory() / 512, 256 << 10, 4 << 20);

  byte[] data = new byte[INITIAL_BYTES];
  int size;

  public int size() {
    return size;
  }

  /** Returns the buffer, into whose reserved room a caller may write before it {@link #rewind}s. */
  public byte[] array() {
    return data;
  }

  public Output number(long value) {
    reserve(Varints.MAX_BYTES);
    size = Varints.write(data, size, value);
    return this;
  }

  /** Writes a number in eight bytes. */
  public Output word(long value) {
    reserve(Long.BYTES);
    NativeWords.write(data, size, value);
    size += Long.BYTES;
    return this;
  }

  public Output stamp(Stamp stamp) {
    return number(stamp.generation()).number(stamp.epoch());
  }

  public Output table(TableId table) {
    return number(table.relation().value()).number(table.part()).number(table.ordered() ? 1 : 0);
  }

  /** Writes a length and that many bytes. */
  public Output bytes(byte[] bytes) {
    return bytes(bytes, 0, bytes.length);
  }

  public Output bytes(byte[] bytes, int at, int length) {
    number(length).reserve(length);
    System.arraycopy(bytes, at, data, size, length);
    size += length;
    return this;
  }

  /** Writes a length and that many bytes from off the heap. */
  public void bytes(long address, int length) {
    reserve(Varints.MAX_BYTES + length + NativeWords.LOAD_SLACK_BYTES);
    int at = Varints.write(data, size, length);
    NativeWords.load(address, length, data, at);
    size = at + length;
  }

  /** Appends the contents of another buffer. */
  public Output append(Output other) {
    return append(other.data, 0, other.size);
  }

  public Output append(byte[] bytes, int at, int length) {
    reserve(length);
    System.arraycopy(bytes, at, data, size, length);
    size += length;
    return this;
  }

  /** Makes the contents end at this size. */
  public void rewind(int size) {
    this.size = size;
  }

  public void clear() {
    size = 0;
    if (data.length > MAX_IDLE_BYTES) {
      data = new byte[INITIAL_BYTES];
    }
  }

  /** Returns a reader of the contents, which is good until they change. */
  public Input read() {
    return new Input(data, 0, size);
  }

  /** Returns the contents, and clears the buffer. One that was mostly unused shrinks. */
  public byte[] take() {
    byte[] contents = Arrays.copyOf(data, size);
    if (data.length > KEPT_BYTES && size < data.length / 8) {
      data = new byte[data.length / 4];
    }
    clear();
    return contents;
  }

  /** Appends the contents to the file, and clears the buffer. */
  public void drainTo(Disk.File file) {
    file.append(ByteBuffer.wrap(data, 0, size));
    clear();
  }

  public void reserve(int bytes) {
    if (bytes > data.length - size) {
      grow(bytes);
    }
  }

  private void grow(int bytes) {
    // With no room to spare, the few bytes after a long value would double the buffer.
    int length = Math.max(Math.addExact(size, Math.addExact(bytes, bytes / 64)), data.length * 2);
    data = LongCopies.forChanges(length, () -> Arrays.copyOf(data, length));
  }
}
