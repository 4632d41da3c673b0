package io.tidemark.runtime;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Keeps threads that must answer promptly on CPUs apart from each other. On busy CPUs Linux puts a
 * thread that wakes beside its waker, so such threads would gather on one CPU and wait for each
 * other, while work of low priority had the rest. This needs no privilege.
 */
public final class Affinity {
  /** With one CPU, a thread could never step aside for another that has it. */
  private static final int LEAST_CPUS = 2;

  private static final int MASK_WORDS = 64;
  private static final FunctionDescriptor SIGNATURE =
      FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_LONG, ADDRESS);
  private static final @Nullable MethodHandle GET = Linux.find("sched_getaffinity", SIGNATURE);
  private static final @Nullable MethodHandle SET = Linux.find("sched_setaffinity", SIGNATURE);

  private Affinity() {}

  /**
   * Returns a node's part of the process's CPUs, or none if a quota hides which those are. A node
   * with fewer lanes than CPUs shares its machine, and names that count up get different parts.
   */
  public static List<Integer> shareOf(String node, int lanes) {
    List<Integer> cpus = ofProcess().stream().boxed().toList();
    if (cpus.size() != Runtime.getRuntime().availableProcessors()) {
      return List.of();
    }
    int nodes = Math.ceilDiv(cpus.size(), lanes);
    return part(cpus, Math.floorMod(node.hashCode(), nodes), nodes);
  }

  /** Returns one of several even parts of some CPUs, or none if it would be too small. */
  public static List<Integer> part(List<Integer> cpus, int index, int parts) {
    return cpus.size() < LEAST_CPUS * parts
        ? List.of()
        : cpus.subList(cpus.size() * index / parts, cpus.size() * (index + 1) / parts);
  }

  /** Keeps the calling thread on some CPUs. With none, it may use all of the process's. */
  public static void confineTo(List<Integer> cpus) {
    BitSet wanted = cpus.isEmpty() ? ofProcess() : new BitSet();
    cpus.forEach(wanted::set);
    long[] words = Arrays.copyOf(wanted.toLongArray(), MASK_WORDS);
    call(SET, Linux.THIS_THREAD, Arena.ofAuto().allocateFrom(JAVA_LONG, words));
  }

  /** Returns a thread's body that first sheds the CPUs of the thread that happened to start it. */
  public static Runnable unconfined(Runnable body) {
    return () -> {
      confineTo(List.of());
      body.run();
    };
  }

  private static BitSet ofProcess() {
    MemorySegment mask = Arena.ofAuto().allocate(JAVA_LONG, MASK_WORDS);
    call(GET, (int) ProcessHandle.current().pid(), mask);
    return BitSet.valueOf(mask.toArray(JAVA_LONG));
  }

  /** A call that fails changes nothing, and costs only latency. */
  private static void call(@Nullable MethodHandle function, int thread, MemorySegment mask) {
    try {
      if (function != null) {
        int _ = (int) function.invokeExact(thread, mask.byteSize(), mask);
      }
    } catch (Throwable e) {
      throw new IllegalStateException("a system call failed", e);
    }
  }
}
