package io.tidemark.storage.memory;

import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;
import static java.util.Objects.requireNonNull;

import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.invoke.MethodHandle;
import java.lang.ref.Cleaner;
import org.jspecify.annotations.Nullable;

/**
 * Memory from the C library. An arena would write to all of it first, and memory that has been
 * written to no longer gets huge pages, without which every probe also misses the TLB.
 */
final class Slab {
  private static final long HUGE_PAGE_BYTES = 2 << 20;
  private static final long PAGE_BYTES = 64 << 10;
  private static final int MADV_DONTNEED = 4;
  private static final int MADV_HUGEPAGE = 14;
  private static final boolean IS_LINUX = "Linux".equals(System.getProperty("os.name"));
  private static final Cleaner CLEANER = Cleaner.create();
  private static final MethodHandle MALLOC =
      link("malloc", FunctionDescriptor.of(JAVA_LONG, JAVA_LONG));
  private static final MethodHandle FREE = link("free", FunctionDescriptor.ofVoid(JAVA_LONG));
  private static final MethodHandle MADVISE =
      link("madvise", FunctionDescriptor.of(JAVA_INT, JAVA_LONG, JAVA_LONG, JAVA_INT));

  /** Its offset among all the slabs of one {@link Memory}. */
  final long place;

  final long address;
  final long bytes;
  private final Cleaner.Cleanable release;

  /** Allocates a slab, which is freed at the latest when this object is collected. */
  Slab(long place, long bytes) {
    boolean huge = IS_LINUX && bytes >= HUGE_PAGE_BYTES;
    long alignment = huge ? HUGE_PAGE_BYTES : PAGE_BYTES;
    long start = (Long) requireNonNull(call(MALLOC, bytes + alignment + Memory.CACHE_LINE_BYTES));
    if (start == 0) {
      throw new OutOfMemoryError("no room for %d more bytes of rows".formatted(bytes));
    }
    this.address = (start + alignment - 1) & -alignment;
    this.place = place;
    this.bytes = bytes;
    this.release = CLEANER.register(this, () -> call(FREE, start));
    if (huge) {
      call(MADVISE, address, bytes, MADV_HUGEPAGE);
    }
  }

  /** The C library would keep the pages of a small slab resident, for a thread that may not ask. */
  void free() {
    if (IS_LINUX) {
      call(MADVISE, address, bytes, MADV_DONTNEED);
    }
    release.clean();
  }

  private static MethodHandle link(String name, FunctionDescriptor signature) {
    Linker linker = Linker.nativeLinker();
    return linker.downcallHandle(linker.defaultLookup().findOrThrow(name), signature);
  }

  private static @Nullable Object call(MethodHandle function, Object... arguments) {
    try {
      return function.invokeWithArguments(arguments);
    } catch (Throwable e) {
      throw new IllegalStateException("a call to the C library failed", e);
    }
  }
}
