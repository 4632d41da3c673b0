package io.tidemark.fakes;

import io.tidemark.runtime.ObjectStore;
import io.tidemark.runtime.ObjectStoreFailure;
import java.util.Arrays;
import java.util.NavigableMap;
import java.util.function.Consumer;

/** An object store that reads a part of an object by reading all of it. */
public interface WholeObjects extends ObjectStore {
  @Override
  default byte[] read(String name, int offset, int length) {
    byte[] all = read(name);
    return Arrays.copyOfRange(
        all, Math.min(offset, all.length), Math.min(offset + length, all.length));
  }

  @Override
  default byte[] readEnd(String name, int length) {
    byte[] all = read(name);
    return Arrays.copyOfRange(all, Math.max(0, all.length - length), all.length);
  }

  @Override
  default byte[] read(Version object, long offset, int length) {
    Version now = versionOf(object.name(), read(object.name()));
    if (!now.equals(object)) {
      throw ObjectStoreFailure.changed(
          object.name(), "version is " + now.version(), object.version());
    }
    return read(object.name(), (int) offset, length);
  }

  @Override
  default void walk(String name, Consumer<Version> visitor) {
    objects()
        .forEach((each, contents) -> {
          if (name.isEmpty() || (each + "/").startsWith(name + "/")) {
            visitor.accept(versionOf(each, contents));
          }
        });
  }

  /** Returns the objects themselves, for a test to look at or damage. */
  NavigableMap<String, byte[]> objects();

  private static Version versionOf(String name, byte[] contents) {
    return new Version(name, contents.length, "" + Arrays.hashCode(contents));
  }
}
