package io.tidemark.bench.watch;

import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.FileVisitResult;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.SimpleFileVisitor;
import java.nio.file.attribute.BasicFileAttributes;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicLong;

/**
 * What some processes have used up to one moment. Memory is known only on Linux.
 *
 * @param memoryBytes resident memory, without mapped files that the kernel may drop
 */
public record Usage(double cpuSeconds, long memoryBytes, long writtenBytes, long diskBytes) {
  public static Usage of(List<Long> pids, List<Path> folders) {
    double cpuSeconds = 0;
    long memoryBytes = 0;
    long writtenBytes = 0;
    for (long pid : pids) {
      Optional<Duration> cpu = ProcessHandle.of(pid).flatMap(p -> p.info().totalCpuDuration());
      cpuSeconds += cpu.orElse(Duration.ZERO).toMillis() / 1e3;
      // ZGC keeps the heap in shared memory.
      for (String kind : List.of("RssAnon", "RssShmem")) {
        memoryBytes += 1024 * Long.parseLong(procField(pid, "status", kind).orElse("0"));
      }
      writtenBytes += Long.parseLong(procField(pid, "io", "write_bytes").orElse("0"));
    }
    long diskBytes = folders.stream().mapToLong(Usage::sizeOf).sum();
    return new Usage(cpuSeconds, memoryBytes, writtenBytes, diskBytes);
  }

  /** Returns how many descriptors a process has open, or 0 if it has ended. */
  public static long openFiles(long pid) {
    String[] open = new File("/proc/" + pid + "/fd").list();
    return open == null ? 0 : open.length;
  }

  /** Returns the first word after a name in one of a process's files under /proc. */
  public static Optional<String> procField(long pid, String file, String name) {
    return field(Path.of("/proc", Long.toString(pid), file), name);
  }

  /** Returns how much more memory this Linux machine can give. */
  public static long availableMemoryBytes() {
    return 1024 * Long.parseLong(field(Path.of("/proc/meminfo"), "MemAvailable").orElseThrow());
  }

  private static Optional<String> field(Path file, String name) {
    try {
      return Files.readAllLines(file).stream()
          .filter(line -> line.startsWith(name + ":"))
          .map(line -> line.split("\\s+", -1)[1])
          .findFirst();
    } catch (IOException absent) {
      return Optional.empty();
    }
  }

  private static long sizeOf(Path folder) {
    AtomicLong bytes = new AtomicLong();
    try {
      Files.walkFileTree(
          folder,
          new SimpleFileVisitor<>() {
            @Override
            public FileVisitResult visitFile(Path file, BasicFileAttributes attributes) {
              bytes.addAndGet(attributes.size());
              return FileVisitResult.CONTINUE;
            }

            @Override
            public FileVisitResult visitFileFailed(Path file, IOException deletedMeanwhile) {
              return FileVisitResult.CONTINUE;
            }
          });
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return bytes.get();
  }
}
