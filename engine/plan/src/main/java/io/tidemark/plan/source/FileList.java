package io.tidemark.plan.source;

import java.util.Arrays;

/**
 * The files that a source has found, which give its offsets their meaning. Only its connector can
 * unpack them.
 */
public record FileList(byte[] packed) {
  @Override
  public boolean equals(Object other) {
    return other instanceof FileList list && Arrays.equals(packed, list.packed);
  }

  @Override
  public int hashCode() {
    return packed.length;
  }
}
