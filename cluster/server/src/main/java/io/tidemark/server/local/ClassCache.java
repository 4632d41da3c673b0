package io.tidemark.server.local;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import com.sun.management.OperatingSystemMXBean;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Has {@code tidemark prepare} make the file of classes that this build's nodes map as they start.
 * Without it, a node that restarts answers several seconds later. See journal/coming-back.md.
 */
public final class ClassCache {
  private static final Logger LOG = LoggerFactory.getLogger(ClassCache.class);

  /** The launcher names the file here if it is missing and could be written. */
  private static final String MISSING = "tidemark.missingCache";

  /** A size of node for which {@code prepare} makes that file. */
  private static final String MISSING_FOR = "tidemark.missingCacheFor";

  /** Until then the node's own compilers need all spare CPU time. */
  private static final Duration FIRST_PAUSE = Duration.ofSeconds(30);

  /** What making it may take. Smaller nodes are for trials, or have nothing to spare. */
  private static final long MEMORY_BYTES = 2L << 30;

  private ClassCache() {}

  /** Returns the command that makes it for nodes of this size. It ends at once if that is done. */
  static ProcessBuilder command(long nodeBytes) {
    return new ProcessBuilder(NodeProcess.launcher(), "prepare", "--memory=" + nodeBytes)
        .redirectErrorStream(true);
  }

  /**
   * Makes it for a running node's next start, if it is missing, with CPU time that is left over.
   */
  public static void makeInBackground(long nodeBytes) {
    String missing = System.getProperty(MISSING);
    if (missing != null && nodeBytes >= MEMORY_BYTES) {
      Thread.ofPlatform()
          .name("class-cache")
          .daemon()
          .start(() -> makeInTurn(Path.of(missing + ".lock"), nodeBytes));
    }
  }

  /** The nodes of a machine share the file, so those that come later find it made. */
  private static void makeInTurn(Path lock, long nodeBytes) {
    long sizeBytes = Long.getLong(MISSING_FOR, nodeBytes);
    ProcessBuilder prepare = command(sizeBytes).redirectOutput(ProcessBuilder.Redirect.DISCARD);
    prepare.command().addAll(0, List.of("nice", "-n", "19"));
    try {
      Thread.sleep(FIRST_PAUSE);
      var machine = ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class);
      if (machine.getTotalMemorySize() - nodeBytes < MEMORY_BYTES) {
        return;
      }
      try (FileChannel turn = FileChannel.open(lock, CREATE, WRITE);
          var _ = turn.lock()) {
        if (prepare.start().waitFor() != 0) {
          LOG.info(
              "The next start will be slower, unless you run: tidemark prepare --memory={}",
              sizeBytes);
        }
      }
    } catch (IOException | InterruptedException e) {
      LOG.info("The cache of classes is not made, so the next start will be slower", e);
    }
  }
}
