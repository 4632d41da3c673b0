package io.tidemark.runtime;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** System calls that Java lacks. Elsewhere than on Linux they do nothing. */
public final class Linux {
  /** Stands for the calling thread's id. */
  public static final int THIS_THREAD = 0;

  private static final @Nullable MethodHandle NICE = find("nice");
  private static final @Nullable MethodHandle DUP = find("dup");

  private static final @Nullable MethodHandle SET_PRIORITY =
      find("setpriority", FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_INT, JAVA_INT));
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
  private static final int PRIO_PROCESS = 0;
  private static final int SCHED_OTHER = 0;
  private static final int SCHED_BATCH = 3;
  private static final int SCHED_IDLE = 5;
  private static final long PROMPT_SLICE_NANOS = 100_000;

  /** Longer, since only a shorter slice takes the CPU from another. */
  private static final long YIELDING_SLICE_NANOS = 300_000;

  private static final long BATCH_SLICE_NANOS = 20_000_000;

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
   * Does the same for a thread that answers queries, even {@linkplain #batchAllThreads in a batch}.
   */
  public static Runnable urgent(Runnable body) {
    return () -> {
      MemorySegment attributes = schedulingOf(THIS_THREAD, SCHED_BATCH);
      if (attributes != null) {
        attributes.set(JAVA_INT, SCHED_POLICY_OFFSET, SCHED_OTHER);
        var _ = schedule(THIS_THREAD, attributes);
      }
      prompt(body).run();
    };
  }

  /**
   * Has this process's threads, and those that they start, wait for a CPU and then keep it for
   * long. Where many processes share each CPU, a thread that loses it also loses its caches.
   */
  public static void batchAllThreads() {
    for (int thread : threadsNamed("")) {
      MemorySegment attributes = schedulingOf(thread, SCHED_OTHER);
      if (attributes != null) {
        attributes.set(JAVA_INT, SCHED_POLICY_OFFSET, SCHED_BATCH);
        attributes.set(JAVA_LONG, SCHED_RUNTIME_OFFSET, BATCH_SLICE_NANOS);
        var _ = schedule(thread, attributes);
      }
    }
  }

  /**
   * Returns a thread's body that first lowers its priority, which {@link Thread#setPriority} does
   * not, and takes its share of a CPU in small pieces.
   */
  public static Runnable yielding(int niceness, Runnable body) {
    return () -> {
      lowerPriority(niceness);
      setTimeSlice(YIELDING_SLICE_NANOS);
      body.run();
    };
  }

  /** Adds to the calling thread's niceness. */
  public static void lowerPriority(int niceness) {
    call(NICE, niceness);
  }

  /** Gives the JVM's compiler threads a niceness. Those that they start later inherit it. */
  public static void lowerPriorityOfCompilers(int niceness) {
    if (SET_PRIORITY == null) {
      return;
    }
    try {
      for (int thread : threadsNamed(" CompilerThre")) {
        int _ = (int) SET_PRIORITY.invokeExact(PRIO_PROCESS, thread, niceness);
      }
    } catch (Throwable e) {
      throw new IllegalStateException("a system call failed", e);
    }
  }

  /**
   * Returns the ids of the threads whose names have a part. Without Linux's list, there are none.
   */
  private static List<Integer> threadsNamed(String part) {
    try (Stream<Path> threads = Files.list(Path.of("/proc/self/task"))) {
      return threads
          .filter(thread -> nameOf(thread).contains(part))
          .map(thread -> Integer.valueOf(thread.getFileName().toString()))
          .toList();
    } catch (IOException _) {
      return List.of();
    }
  }

  /** Returns a thread's name as Linux has cut it, or nothing if it has ended. */
  private static String nameOf(Path thread) {
    try {
      return Files.readString(thread.resolve("comm"));
    } catch (IOException _) {
      return "";
    }
  }

  /** Returns a second descriptor for the same file or socket, or -1. */
  public static int duplicate(int descriptor) {
    return call(DUP, descriptor);
  }

  /**
   * Moves a thread into the class that runs only when nothing else wants to, or back, and returns
   * whether it could. The way back needs the right to raise a priority to the thread's own.
   */
  public static boolean setIdleClass(int thread, boolean idle) {
    MemorySegment attributes = schedulingOf(thread, SCHED_OTHER, SCHED_IDLE);
    if (attributes == null) {
      return false;
    }
    attributes.set(JAVA_INT, SCHED_POLICY_OFFSET, idle ? SCHED_IDLE : SCHED_OTHER);
    return schedule(thread, attributes);
  }

  private static void setTimeSlice(long nanos) {
    MemorySegment attributes = schedulingOf(THIS_THREAD, SCHED_OTHER, SCHED_IDLE);
    if (attributes != null) {
      attributes.set(JAVA_LONG, SCHED_FLAGS_OFFSET, SCHED_FLAG_RESET_ON_FORK);
      attributes.set(JAVA_LONG, SCHED_RUNTIME_OFFSET, nanos);
      var _ = schedule(THIS_THREAD, attributes);
    }
  }

  /** Returns null for any other policy than these, since an operator may have chosen it. */
  private static @Nullable MemorySegment schedulingOf(int thread, int... policies) {
    MemorySegment attributes = Arena.ofAuto().allocate(SCHED_ATTR_BYTES, Long.BYTES);
    if (SCHED_SETATTR == null
        || !syscall(SCHED_SETATTR + 1, thread, attributes, SCHED_ATTR_BYTES)) {
      return null;
    }
    int policy = attributes.get(JAVA_INT, SCHED_POLICY_OFFSET);
    return IntStream.of(policies).anyMatch(known -> known == policy) ? attributes : null;
  }

  private static boolean schedule(int thread, MemorySegment attributes) {
    return SCHED_SETATTR != null && syscall(SCHED_SETATTR, thread, attributes, 0);
  }

  private static boolean syscall(long number, long thread, MemorySegment attributes, long third) {
    try {
      return SYSCALL != null
          && (long) SYSCALL.invokeExact(number, thread, attributes, third, 0L) == 0;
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
