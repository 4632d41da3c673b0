package io.tidemark.testkit;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.IntStream;

/** Finds ports on loopback that nothing listens on. */
public final class FreePorts {
  // Below the range from which the kernel takes the ports of outgoing connections, one of which
  // could otherwise take the port of a node while it restarts.
  private static final int LOWEST = 24_000;
  private static final int HIGHEST = 32_000;

  private FreePorts() {}

  /** Returns the first of this many consecutive free ports. */
  public static int range(int count) {
    return ThreadLocalRandom.current()
        .ints(100, LOWEST, HIGHEST - count)
        .filter(first -> IntStream.range(first, first + count).allMatch(FreePorts::isFree))
        .findFirst()
        .orElseThrow(() -> new IllegalStateException("found no " + count + " free ports in a row"));
  }

  private static boolean isFree(int port) {
    try (var _ = new ServerSocket(port, 1, InetAddress.getLoopbackAddress())) {
      return true;
    } catch (IOException e) {
      return false;
    }
  }
}
