package io.tidemark.runtime.system;

import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import io.tidemark.runtime.Linux;
import java.io.IOException;
import java.lang.foreign.FunctionDescriptor;
import java.lang.invoke.MethodHandle;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.OptionalInt;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The file in memory that holds ZGC's heap on Linux. The heap grows into it from its start. All
 * calls here are advice to the kernel: they change no byte, and if it declines, the heap gets small
 * pages as it first uses them.
 */
final class HeapFile {
  static final String NAME = "/memfd:java_heap";

  /** ZGC maps its heap in pieces of this size too. */
  static final long PAGE_BYTES = 2 << 20;

  /** A huge page needs an aligned address. If this one is taken, the kernel picks another. */
  private static final long WINDOW = 1L << 40;

  private static final int PROT_READ = 1;
  private static final int MAP_SHARED = 1;
  private static final long MAP_FAILED = -1;
  private static final int MADV_POPULATE_READ = 22;
  private static final int MADV_COLLAPSE = 25;
  private static final @Nullable MethodHandle MADVISE =
      Linux.find("madvise", FunctionDescriptor.of(JAVA_INT, JAVA_LONG, JAVA_LONG, JAVA_INT));
  private static final @Nullable MethodHandle MUNMAP =
      Linux.find("munmap", FunctionDescriptor.of(JAVA_INT, JAVA_LONG, JAVA_LONG));
  private static final @Nullable MethodHandle MMAP =
      Linux.find(
          "mmap",
          FunctionDescriptor.of(
              JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_INT, JAVA_INT, JAVA_INT, JAVA_LONG));

  private HeapFile() {}

  /** Makes a huge page of the small ones at an address. */
  static void collapse(long address) {
    long _ = call(MADVISE, address, PAGE_BYTES, MADV_COLLAPSE);
  }

  /** Returns this process's descriptor of the file. */
  static OptionalInt descriptor() {
    try (Stream<Path> open = Files.list(Path.of("/proc/self/fd"))) {
      return open.filter(HeapFile::isLinkToHeap)
          .mapToInt(link -> Integer.parseInt(link.getFileName().toString()))
          .findFirst();
    } catch (IOException _) {
      return OptionalInt.empty();
    }
  }

  /** Gives a part of the file huge pages, so that the heap grows into it without page faults. */
  static void fill(int descriptor, long from, long to) {
    for (long offset = from - from % PAGE_BYTES; offset < to; offset += PAGE_BYTES) {
      long address = call(MMAP, WINDOW, PAGE_BYTES, PROT_READ, MAP_SHARED, descriptor, offset);
      if (address == MAP_FAILED) {
        return;
      }
      // The kernel collapses no range that is wholly empty.
      long _ = call(MADVISE, address, 1L, MADV_POPULATE_READ);
      collapse(address);
      long _ = call(MUNMAP, address, PAGE_BYTES);
    }
  }

  private static boolean isLinkToHeap(Path link) {
    try {
      return Files.readSymbolicLink(link).toString().startsWith(NAME);
    } catch (IOException _) {
      // It has been closed meanwhile.
      return false;
    }
  }

  private static long call(@Nullable MethodHandle function, Object... arguments) {
    try {
      return function == null
          ? MAP_FAILED
          : ((Number) function.invokeWithArguments(arguments)).longValue();
    } catch (Throwable e) {
      throw new IllegalStateException("a system call failed", e);
    }
  }
}
