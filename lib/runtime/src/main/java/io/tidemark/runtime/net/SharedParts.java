package io.tidemark.runtime.net;

import com.google.common.collect.MapMaker;
import com.google.common.hash.Hashing;
import io.tidemark.runtime.Channel;
import java.util.Arrays;
import java.util.Map;
import java.util.function.UnaryOperator;

/**
 * Makes equal attachments one array while they are in use. Every coordinator sends a gateway the
 * catalog that it lacks, all at once and on two channels each.
 */
final class SharedParts {
  private static final Map<Integer, byte[]> BY_CHECKSUM = new MapMaker().weakValues().makeMap();

  private SharedParts() {}

  static UnaryOperator<byte[]> on(Channel channel) {
    return channel == Channel.GATEWAY || channel == Channel.CONFIRMED
        ? SharedParts::share
        : UnaryOperator.identity();
  }

  private static byte[] share(byte[] part) {
    byte[] known = BY_CHECKSUM.computeIfAbsent(Hashing.crc32c().hashBytes(part).asInt(), _ -> part);
    return Arrays.equals(known, part) ? known : part;
  }
}
