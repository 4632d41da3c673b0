package io.tidemark.runtime.message;

import com.google.common.collect.MapMaker;
import com.google.common.hash.Hashing;
import java.util.Arrays;
import java.util.Map;

/**
 * Makes equal attachments one array while they are in use. A node gets a new catalog from every
 * coordinator and for each of its roles at once, while it sends the same to others.
 */
public final class SharedParts {
  private static final Map<Integer, byte[]> BY_CHECKSUM = new MapMaker().weakValues().makeMap();

  private SharedParts() {}

  public static byte[] share(byte[] part) {
    if (part.length < Sink.ATTACHED_BYTES) {
      return part;
    }
    byte[] known = BY_CHECKSUM.computeIfAbsent(Hashing.crc32c().hashBytes(part).asInt(), _ -> part);
    return Arrays.equals(known, part) ? known : part;
  }
}
