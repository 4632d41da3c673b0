package io.tidemark.dataflow.join;

import io.tidemark.storage.KeyRange;
import io.tidemark.types.BytesVector;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.NavigableSet;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * Which of one key's ordered rows a {@link BoundFilter} has passed on, and which it should. It has
 * passed the rows with an odd number of cuts at or before them, and wants those from its bound on.
 */
final class BoundCuts {
  private final NavigableSet<byte[]> passed = new TreeSet<>(Arrays::compareUnsigned);

  /** In a burst a new bound may come before the old one goes. The last to come counts. */
  private final List<byte[]> wanted = new ArrayList<>();

  /** Reads a stored value, in which each cut is whether it is wanted, its length and its bytes. */
  static BoundCuts decode(BytesVector values, int row) {
    BoundCuts cuts = new BoundCuts();
    ByteBuffer in = ByteBuffer.wrap(values.isNull(row) ? new byte[0] : values.bytes(row));
    while (in.hasRemaining()) {
      boolean isWanted = in.get() != 0;
      byte[] cut = new byte[in.getInt()];
      in.get(cut);
      (isWanted ? cuts.wanted : cuts.passed).add(cut);
    }
    return cuts;
  }

  void appendTo(BytesVector values) {
    int length = 0;
    for (Collection<byte[]> cuts : List.of(passed, wanted)) {
      length += cuts.stream().mapToInt(cut -> 1 + Integer.BYTES + cut.length).sum();
    }
    ByteBuffer out = ByteBuffer.allocate(length);
    passed.forEach(cut -> out.put((byte) 0).putInt(cut.length).put(cut));
    wanted.forEach(cut -> out.put((byte) 1).putInt(cut.length).put(cut));
    if (length == 0) {
      values.addNull();
    } else {
      values.add(out.array());
    }
  }

  /** Adds or, with a negative weight, takes back copies of a bound. */
  void want(byte[] cut, long weight) {
    long copies = weight + wanted.stream().filter(other -> Arrays.equals(other, cut)).count();
    wanted.removeIf(other -> Arrays.equals(other, cut));
    for (long copy = 0; copy < copies; copy++) {
      wanted.add(cut);
    }
  }

  boolean hasPassed(byte[] row) {
    boolean odd = false;
    for (byte[] cut : passed) {
      odd ^= Arrays.compareUnsigned(cut, row) <= 0;
    }
    return odd;
  }

  /** Returns the first range in which the two sets differ, or null if they are equal. */
  @Nullable KeyRange firstDifference() {
    NavigableSet<byte[]> differing = new TreeSet<>(passed);
    if (!wanted.isEmpty()) {
      toggle(differing, wanted.getLast());
    }
    return differing.isEmpty()
        ? null
        : new KeyRange(differing.first(), differing.higher(differing.first()));
  }

  /** Notes that the rows of a range have been passed on, or taken back. */
  void flip(byte[] from, byte @Nullable [] to) {
    toggle(passed, from);
    if (to != null) {
      toggle(passed, to);
    }
  }

  private static void toggle(NavigableSet<byte[]> cuts, byte[] cut) {
    if (!cuts.remove(cut)) {
      cuts.add(cut);
    }
  }
}
