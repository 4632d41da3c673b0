package io.tidemark.storage.segment;

import static java.util.Objects.requireNonNull;

import io.tidemark.storage.NotInMemory;
import io.tidemark.storage.StorageFailure;
import io.tidemark.storage.format.Frame;
import io.tidemark.storage.format.Input;
import io.tidemark.types.LongCopies;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Reads and checks the blocks in a stretch of a segment's file, further ahead the longer it goes
 * on.
 */
final class BlockReader implements RecordReader.Blocks {
  static final int MAX_READ_BYTES = 128 << 10;

  private final SegmentFile segment;
  private final boolean mayBlock;
  private byte[] window = {};
  private long windowStart;
  private long windowEnd;
  private long readBytes;
  private long position;
  private long end;
  private long blockStart;

  BlockReader(SegmentFile segment, boolean mayBlock) {
    this.segment = segment;
    this.mayBlock = mayBlock;
  }

  /** Goes to a block, from which the first read will take this many bytes. */
  BlockReader seek(long start, long end, long firstReadBytes) {
    this.position = start;
    this.end = end;
    this.readBytes = Math.min(firstReadBytes, MAX_READ_BYTES);
    return this;
  }

  /** Returns where the last block starts. */
  long blockStart() {
    return blockStart;
  }

  @Override
  public @Nullable Input next() {
    if (position == end) {
      return null;
    }
    if (!mayBlock) {
      throw NotInMemory.INSTANCE;
    }
    try {
      fetch(Frame.HEADER_BYTES);
      int length = Frame.length(window, (int) (position - windowStart));
      fetch(length);
      int offset = (int) (position - windowStart);
      Input block = Frame.BLOCK.open(window, offset, offset + length);
      if (block.number() != position) {
        throw new StorageFailure("a block is out of place", null);
      }
      blockStart = position;
      position += length;
      return block;
    } catch (StorageFailure | UncheckedIOException e) {
      throw segment.failure(position, e);
    }
  }

  /** Lets go of the last block, and returns the way to read it again. */
  Supplier<Input> letGo() {
    long start = blockStart;
    long blockEnd = position;
    window = new byte[0];
    windowEnd = windowStart;
    return () -> requireNonNull(new BlockReader(segment, mayBlock).seek(start, blockEnd, 0).next());
  }

  private void fetch(int length) {
    if (length < Frame.HEADER_BYTES || length > end - position) {
      throw new StorageFailure("a block has an impossible length", null);
    }
    if (position < windowStart || position + length > windowEnd) {
      Frame.checkIfLong(segment.file, position, length);
      int bytes = (int) Math.min(Math.max(length, readBytes), end - position);
      if (bytes > window.length) {
        window = LongCopies.forReading(bytes + bytes / 16);
      }
      segment.file.read(position, ByteBuffer.wrap(window, 0, bytes));
      windowStart = position;
      windowEnd = position + bytes;
      readBytes = Math.min(4 * readBytes, MAX_READ_BYTES);
    }
  }
}
