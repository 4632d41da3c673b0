package io.tidemark.fakes;

import io.tidemark.runtime.ObjectStore;
import java.util.Arrays;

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
}
