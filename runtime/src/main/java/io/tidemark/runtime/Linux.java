package io.tidemark.runtime;

import static java.lang.foreign.ValueLayout.JAVA_INT;

import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.invoke.MethodHandle;
import org.jspecify.annotations.Nullable;

/** System calls that Java lacks. Elsewhere than on Linux they do nothing. */
public final class Linux {
  private static final @Nullable MethodHandle NICE = find("nice");
  private static final @Nullable MethodHandle DUP = find("dup");

  private Linux() {}

  /** Lowers the calling thread's priority, which {@link Thread#setPriority} does not. */
  public static void lowerThreadPriority(int niceness) {
    call(NICE, niceness);
  }

  /** Returns a second descriptor for the same file or socket, or -1. */
  public static int duplicate(int descriptor) {
    return call(DUP, descriptor);
  }

  private static @Nullable MethodHandle find(String function) {
    if (!"Linux".equals(System.getProperty("os.name"))) {
      return null;
    }
    Linker linker = Linker.nativeLinker();
    return linker.downcallHandle(
        linker.defaultLookup().findOrThrow(function), FunctionDescriptor.of(JAVA_INT, JAVA_INT));
  }

  private static int call(@Nullable MethodHandle function, int argument) {
    try {
      return function == null ? -1 : (int) function.invokeExact(argument);
    } catch (Throwable e) {
      throw new IllegalStateException("a system call failed", e);
    }
  }
}
