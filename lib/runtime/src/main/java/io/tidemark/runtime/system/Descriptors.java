package io.tidemark.runtime.system;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;

import io.tidemark.runtime.Linux;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.invoke.MethodHandle;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/** Opens files for Linux's system calls, since Java gives no access to its own descriptors. */
final class Descriptors {
  static final int READ_ONLY = 0;
  static final int WRITE_ONLY = 1;

  private static final @Nullable MethodHandle OPEN =
      Linux.find(
          "open",
          FunctionDescriptor.of(JAVA_INT, ADDRESS, JAVA_INT),
          Linker.Option.firstVariadicArg(2));
  private static final @Nullable MethodHandle CLOSE =
      Linux.find("close", FunctionDescriptor.ofVoid(JAVA_INT));

  /** System calls on one file. */
  interface Calls {
    boolean succeedOn(int descriptor) throws Throwable;
  }

  private Descriptors() {}

  /** Returns whether the calls succeeded. They do not if the file cannot be opened. */
  static boolean use(Path path, int mode, Calls calls) {
    if (OPEN == null || CLOSE == null) {
      return false;
    }
    try (Arena arena = Arena.ofConfined()) {
      int file = (int) OPEN.invokeExact(arena.allocateFrom(path.toString()), mode);
      if (file < 0) {
        return false;
      }
      boolean succeeded = calls.succeedOn(file);
      CLOSE.invokeExact(file);
      return succeeded;
    } catch (Throwable e) {
      throw new IllegalStateException("a system call failed", e);
    }
  }
}
