package io.tidemark.bench.marrowgate;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/** Describes the machine, since the same build can take twice the CPU time on another. */
final class Machine {
  private static final long PROBE_WORDS = (1 << 30) / Long.BYTES;
  private static final int PROBE_READS = 1_000_000;

  private Machine() {}

  /** Returns the processor's name and family. */
  static String cpu() {
    try {
      List<String> lines = Files.readAllLines(Path.of("/proc/cpuinfo"));
      return field(lines, "model name") + ", family " + field(lines, "cpu family");
    } catch (IOException _) {
      return System.getProperty("os.arch");
    }
  }

  /** Returns how long a random read of 1 GiB takes when each must wait for the one before. */
  static double randomReadNanos() {
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment words = arena.allocate(ValueLayout.JAVA_LONG, PROBE_WORDS).fill((byte) 1);
      long state = 0;
      long startNanos = System.nanoTime();
      for (int i = 0; i < PROBE_READS; i++) {
        long word = words.getAtIndex(ValueLayout.JAVA_LONG, (state >>> 32) % PROBE_WORDS);
        state = state * 6364136223846793005L + word;
      }
      return (double) (System.nanoTime() - startNanos) / PROBE_READS;
    }
  }

  private static String field(List<String> lines, String name) {
    return lines.stream()
        .filter(line -> line.startsWith(name))
        .map(line -> line.substring(line.indexOf(':') + 1).strip())
        .findFirst()
        .orElse("unknown");
  }
}
