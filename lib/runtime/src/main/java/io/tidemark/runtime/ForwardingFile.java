package io.tidemark.runtime;

import java.nio.ByteBuffer;
import java.util.function.Supplier;

/** A file that appends in its own way, and leaves all else to another. */
public interface ForwardingFile extends Disk.File {
  Disk.File file();

  @Override
  default long size() {
    return file().size();
  }

  @Override
  default void read(long position, ByteBuffer into) {
    file().read(position, into);
  }

  @Override
  default void expectReads(Supplier<long[]> ranges) {
    file().expectReads(ranges);
  }

  @Override
  default void truncate(long size) {
    file().truncate(size);
  }

  @Override
  default void sync() {
    file().sync();
  }

  @Override
  default void close() {
    file().close();
  }
}
