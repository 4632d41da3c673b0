package io.tidemark.runtime;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** System calls that Java lacks. Elsewhere than on Linux they do nothing. */
public final class Linux {
  private static final @Nullable MethodHandle NICE = find("nice");
  private static final @Nullable MethodHandle DUP = find("dup");

  private static final @Nullable MethodHandle SYSCALL =
      find(
          "syscall",
          FunctionDescriptor.of(JAVA_LONG, JAVA_LONG, JAVA_LONG, ADDRESS, JAVA_LONG, JAVA_LONG),
          Linker.Option.firstVariadicArg(1));

  /** The number of sched_setattr, which older C libraries lack. sched_getattr has the next. */
  private static final @Nullable Long SCHED_SETATTR =
      Map.of("amd64", 314L, "aarch64", 274L).get(System.getProperty("os.arch"));

  private static final long SCHED_ATTR_BYTES = 48;
  private static final long SCHED_POLICY_OFFSET = 4;
  private static final long SCHED_FLAGS_OFFSET = 8;
  private static final long SCHED_RUNTIME_OFFSET = 24;
  private static final long SCHED_FLAG_RESET_ON_FORK = 1;
  private static final long PROMPT_SLICE_NANOS = 100_000;

  /** Longer, since only a shorter slice takes the CPU from another. */
  private static final long YIELDING_SLICE_NANOS = 300_000;

  private Linux() {}

  /**
   * Returns a thread's body that first asks for short time slices. From Linux 6.12 on, the thread
   * then takes the CPU as soon as it wakes, rather than when another has used up its milliseconds.
   * Its share of the CPU stays the same, so this needs no privilege.
   */
  public static Runnable prompt(Runnable body) {
    return () -> {
      setTimeSlice(PROMPT_SLICE_NANOS);
      body.run();
    };
  }

  /**
   * Returns a thread's body that first lowers its priority, which {@link Thread#setPriority} does
   * not, and takes its share of a CPU in small pieces.
   */
  public static Runnable yielding(int niceness, Runnable body) {
    return () -> {
      call(NICE, niceness);
      setTimeSlice(YIELDING_SLICE_NANOS);
      body.run();
    };
  }

  /** Returns a second descriptor for the same file or socket, or -1. */
  public static int duplicate(int descriptor) {
    return call(DUP, descriptor);
  }

  private static void setTimeSlice(long nanos) {
    if (SYSCALL == null || SCHED_SETATTR == null) {
      return;
    }
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment attributes = arena.allocate(SCHED_ATTR_BYTES, Long.BYTES);
      long status =
          (long) SYSCALL.invokeExact(SCHED_SETATTR + 1, 0L, attributes, SCHED_ATTR_BYTES, 0L);
      if (status == 0 && attributes.get(JAVA_INT, SCHED_POLICY_OFFSET) == 0) {
        attributes.set(JAVA_LONG, SCHED_FLAGS_OFFSET, SCHED_FLAG_RESET_ON_FORK);
        attributes.set(JAVA_LONG, SCHED_RUNTIME_OFFSET, nanos);
        var _ = (long) SYSCALL.invokeExact((long) SCHED_SETATTR, 0L, attributes, 0L, 0L);
      }
    } catch (Throwable e) {
      throw new IllegalStateException("a system call failed", e);
    }
  }

  private static @Nullable MethodHandle find(String function) {
    return find(function, FunctionDescriptor.of(JAVA_INT, JAVA_INT));
  }

  /** Returns a function of the C library, or null if this is not Linux. */
  public static @Nullable MethodHandle find(
      String function, FunctionDescriptor signature, Linker.Option... options) {
    if (!"Linux".equals(System.getProperty("os.name"))) {
      return null;
    }
    Linker linker = Linker.nativeLinker();
    return linker.downcallHandle(linker.defaultLookup().findOrThrow(function), signature, options);
  }

  private static int call(@Nullable MethodHandle function, int argument) {
    try {
      return function == null ? -1 : (int) function.invokeExact(argument);
    } catch (Throwable e) {
      throw new IllegalStateException("a system call failed", e);
    }
  }
}
