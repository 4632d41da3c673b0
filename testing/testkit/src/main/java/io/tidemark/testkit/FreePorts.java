package io.tidemark.testkit;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.channels.FileChannel;
import java.nio.channels.FileLock;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.IntStream;

/**
 * Finds ports on loopback that nothing listens on. They stay this process's until it ends, so that
 * tests in other processes do not take the ports of a node that is starting or has been killed.
 */
public final class FreePorts {
  // Below the range from which the kernel takes the ports of outgoing connections, one of which
  // could otherwise take the port of a node while it restarts.
  private static final int LOWEST = 24_000;
  private static final int HIGHEST = 32_000;

  // Short ranges that were scattered over all ports could leave no gap for a long one.
  private static final int LONG_RANGE = 100;
  private static final int HIGHEST_OF_SHORT_RANGES = 30_500;

  /** A lock on byte N of this file is a claim on port N. */
  private static final FileChannel CLAIMS = openClaims();

  private static final List<FileLock> HELD = new ArrayList<>();

  private FreePorts() {}

  /** Returns the first of this many consecutive free ports. */
  public static synchronized int range(int count) {
    boolean isLong = count >= LONG_RANGE;
    return ThreadLocalRandom.current()
        .ints(1000, LOWEST, (isLong ? HIGHEST : HIGHEST_OF_SHORT_RANGES) - count)
        .filter(first -> claim(first, count))
        .findFirst()
        .orElseThrow(() -> new IllegalStateException("found no " + count + " free ports in a row"));
  }

  private static FileChannel openClaims() {
    String name = "tidemark-ports-" + System.getProperty("user.name");
    try {
      return FileChannel.open(Path.of(System.getProperty("java.io.tmpdir"), name), CREATE, WRITE);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static boolean claim(int first, int count) {
    if (HELD.stream().anyMatch(lock -> lock.overlaps(first, count))) {
      return false;
    }
    try {
      FileLock lock = CLAIMS.tryLock(first, count, false);
      if (lock == null) {
        return false;
      }
      // The check binds each port for a moment, so it must not touch another process's claim.
      if (IntStream.range(first, first + count).allMatch(FreePorts::isFree)) {
        return HELD.add(lock);
      }
      lock.release();
      return false;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static boolean isFree(int port) {
    try (var _ = new ServerSocket(port, 1, InetAddress.getLoopbackAddress())) {
      return true;
    } catch (IOException e) {
      return false;
    }
  }
}
