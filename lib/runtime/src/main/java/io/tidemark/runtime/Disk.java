package io.tidemark.runtime;

import java.nio.ByteBuffer;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Supplier;

/**
 * A folder of files. Calls block, are safe from any thread, and throw {@link UncheckedIOException}.
 * Bytes survive a power cut only after {@link File#sync}, and creating, renaming or deleting a file
 * only after {@link #syncFolder}.
 */
public interface Disk {
  /** Returns a subfolder, which is created durably if it is missing. */
  Disk folder(String name);

  /** Returns the names of the files, sorted. */
  List<String> list();

  /** Creates an empty file in place of any of that name. */
  File create(String name);

  File open(String name);

  /** Replaces {@code to} atomically. */
  void rename(String from, String to);

  /** Deletes the file if it exists. An open file stays readable. */
  void delete(String name);

  void syncFolder();

  long freeBytes();

  /** Returns how many of the free bytes are kept for commits. Tables must not grow into them. */
  default long reservedBytes() {
    return 0;
  }

  /**
   * Tells whether so many bytes of commits may be written. Large ones must leave half of the
   * reserve, or no commit could follow that frees space.
   */
  default boolean admitsCommits(long bytes) {
    return true;
  }

  /** Tells whether a quarter of the bytes that are kept for commits has been used. */
  default boolean isReserveLow() {
    return false;
  }

  /**
   * Holds so many of the free bytes against other programs, in place of this folder's last claim.
   * They still count as free.
   */
  default void claimHeadroom(long bytes) {}

  /** Returns all the bytes of a small file. */
  default byte[] readAll(String name) {
    try (File file = open(name)) {
      ByteBuffer bytes = ByteBuffer.allocate(Math.toIntExact(file.size()));
      file.read(0, bytes);
      return bytes.array();
    }
  }

  /** Writes a whole file durably. A power cut leaves the old contents or the new. */
  default void replace(String name, byte[] contents) {
    String draft = name + ".new";
    try (File file = create(draft)) {
      file.append(ByteBuffer.wrap(contents));
      file.sync();
    }
    rename(draft, name);
    syncFolder();
  }

  /** An open file. */
  interface File extends AutoCloseable {
    long size();

    /** Appends all remaining bytes. One thread at a time may append. */
    void append(ByteBuffer bytes);

    /** Fills the buffer from the position on, and throws if the file ends first. */
    void read(long position, ByteBuffer into);

    /**
     * Says that reads will follow, so that a disk can work on all of them at once.
     *
     * @param ranges a start and an end for each. It is asked only if that seems to pay.
     */
    default void expectReads(Supplier<long[]> ranges) {}

    /** Extends the file to a size with bytes that mean nothing, but take their room. */
    default void allocate(long size) {
      // Zeros would take no room on a file system that compresses.
      byte[] noise = new byte[Math.clamp(size - size(), 0, 1 << 20)];
      new SplittableRandom(size).nextBytes(noise);
      for (long left = size - size(); left > 0; left -= noise.length) {
        append(ByteBuffer.wrap(noise, 0, (int) Math.min(left, noise.length)));
      }
    }

    void truncate(long size);

    void sync();

    @Override
    void close();
  }
}
