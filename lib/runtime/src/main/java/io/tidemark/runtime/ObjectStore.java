package io.tidemark.runtime;

import java.util.List;
import java.util.function.Consumer;

/**
 * Objects that all nodes can reach, such as those under one prefix of an S3 bucket. A name has the
 * form {@code folder/file}. Calls block, are safe from any thread, and throw {@link
 * ObjectStoreFailure}.
 */
public interface ObjectStore {
  /** An object, and when it was last written by the store's own clock. */
  record Listed(String name, long writtenMillis) {}

  /**
   * Writes a whole object durably, or returns false if another call has made one of that name. A
   * call that fails may still take effect, even later.
   */
  boolean create(String name, byte[] contents);

  byte[] read(String name);

  /** Returns a part of an object, which is shorter if the object ends first. */
  byte[] read(String name, int offset, int length);

  /** Returns the last bytes of an object, or all if it is shorter. */
  byte[] readEnd(String name, int length);

  /** Returns the first names in a folder that sort after the given one, all without the folder. */
  default List<String> list(String folder, String after, int limit) {
    return listWithTimes(folder, after, limit).stream().map(Listed::name).toList();
  }

  /** Lists as {@link #list} does. */
  List<Listed> listWithTimes(String folder, String after, int limit);

  /**
   * One version of an object.
   *
   * @param version differs once the object has been written anew with other contents
   */
  record Version(String name, long bytes, String version) {}

  /**
   * Visits the object of a name, and all at any depth in the folder of that name, in any order. The
   * empty name stands for the whole store.
   */
  void walk(String name, Consumer<Version> visitor);

  /**
   * Does the same, and names the folders that exist by themselves, even if they are empty. Those
   * names end with a slash.
   */
  default void walk(String name, Consumer<Version> visitor, Consumer<String> folders) {
    walk(name, visitor);
  }

  /** Returns a part that lies within an object. It is unreadable if that has another version. */
  byte[] read(Version object, long offset, int length);

  /** Deletes an object if it exists. */
  void delete(String name);
}
