package io.tidemark.storage.memory;

import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.MethodType;
import java.lang.reflect.Field;
import java.nio.ByteOrder;

/** Reads and writes by address, unchecked. The caller must own the memory. */
public final class Native {
  private static final MemorySegment ALL = MemorySegment.NULL.reinterpret(Long.MAX_VALUE);

  // With a memory segment's checks, fewer cache misses overlap, and a change costs a sixth more.
  private static final MethodHandle GET_LONG = unchecked("getLong", long.class, long.class);
  private static final MethodHandle PUT_LONG =
      unchecked("putLong", void.class, long.class, long.class);
  private static final MethodHandle GET_INT = unchecked("getInt", int.class, long.class);
  private static final MethodHandle PUT_INT =
      unchecked("putInt", void.class, long.class, int.class);
  private static final MethodHandle GET_IN_ARRAY =
      unchecked("getLong", long.class, Object.class, long.class);
  private static final MethodHandle PUT_IN_ARRAY =
      unchecked("putLong", void.class, Object.class, long.class, long.class);
  private static final MethodHandle GET_BYTE_IN_ARRAY =
      unchecked("getByte", byte.class, Object.class, long.class);
  private static final MethodHandle PUT_BYTE_IN_ARRAY =
      unchecked("putByte", void.class, Object.class, long.class, byte.class);
  private static final long ARRAY_HEADER_BYTES = headerBytes(byte[].class);
  private static final long LONGS_HEADER_BYTES = headerBytes(long[].class);

  private static final int QUAD_BYTES = 4 * Long.BYTES;

  private Native() {}

  public static long getLong(long address) {
    try {
      return (long) GET_LONG.invokeExact(address);
    } catch (Throwable e) {
      throw new AssertionError(e);
    }
  }

  /** Reads a word of an array. One that starts up to eight bytes early has some of its header. */
  public static long getLong(byte[] data, long at) {
    try {
      return (long) GET_IN_ARRAY.invokeExact((Object) data, ARRAY_HEADER_BYTES + at);
    } catch (Throwable e) {
      throw new AssertionError(e);
    }
  }

  public static void putLong(byte[] data, long at, long value) {
    try {
      PUT_IN_ARRAY.invokeExact((Object) data, ARRAY_HEADER_BYTES + at, value);
    } catch (Throwable e) {
      throw new AssertionError(e);
    }
  }

  public static int getUnsignedByte(byte[] data, long at) {
    try {
      return (byte) GET_BYTE_IN_ARRAY.invokeExact((Object) data, ARRAY_HEADER_BYTES + at) & 0xff;
    } catch (Throwable e) {
      throw new AssertionError(e);
    }
  }

  public static void putByte(byte[] data, long at, byte value) {
    try {
      PUT_BYTE_IN_ARRAY.invokeExact((Object) data, ARRAY_HEADER_BYTES + at, value);
    } catch (Throwable e) {
      throw new AssertionError(e);
    }
  }

  public static long get(long[] words, long index) {
    try {
      return (long) GET_IN_ARRAY.invokeExact((Object) words, LONGS_HEADER_BYTES + (index << 3));
    } catch (Throwable e) {
      throw new AssertionError(e);
    }
  }

  public static void set(long[] words, long index, long value) {
    try {
      PUT_IN_ARRAY.invokeExact((Object) words, LONGS_HEADER_BYTES + (index << 3), value);
    } catch (Throwable e) {
      throw new AssertionError(e);
    }
  }

  public static void putLong(long address, long value) {
    try {
      PUT_LONG.invokeExact(address, value);
    } catch (Throwable e) {
      throw new AssertionError(e);
    }
  }

  public static int getInt(long address) {
    try {
      return (int) GET_INT.invokeExact(address);
    } catch (Throwable e) {
      throw new AssertionError(e);
    }
  }

  public static void putInt(long address, int value) {
    try {
      PUT_INT.invokeExact(address, value);
    } catch (Throwable e) {
      throw new AssertionError(e);
    }
  }

  /** Copies a few whole words between places that do not overlap. */
  public static void copyWords(long from, long to, int bytes) {
    if (bytes >= QUAD_BYTES && bytes <= 2 * QUAD_BYTES) {
      // Two copies that may overlap cover the usual lengths without a branch to mispredict.
      copyQuad(from, to);
      copyQuad(from + bytes - QUAD_BYTES, to + bytes - QUAD_BYTES);
    } else if (bytes < QUAD_BYTES) {
      for (; bytes > 0; bytes -= Long.BYTES) {
        putLong(to + bytes - Long.BYTES, getLong(from + bytes - Long.BYTES));
      }
    } else {
      move(from, to, bytes);
    }
  }

  /** Copies bytes between places that may overlap. */
  public static void move(long from, long to, long bytes) {
    MemorySegment.copy(ALL, from, ALL, to, bytes);
  }

  public static void load(long address, byte[] data, int at, int length) {
    MemorySegment.copy(ALL, ValueLayout.JAVA_BYTE, address, data, at, length);
  }

  public static void fill(long address, long bytes, byte value) {
    ALL.asSlice(address, bytes).fill(value);
  }

  private static int headerBytes(Class<?> array) {
    try {
      return (int) unchecked("arrayBaseOffset", int.class, Class.class).invokeExact(array);
    } catch (Throwable e) {
      throw new AssertionError(e);
    }
  }

  /** Finds a method of {@code sun.misc.Unsafe}, which cannot be named without a warning. */
  private static MethodHandle unchecked(String name, Class<?> result, Class<?>... parameters) {
    if (ByteOrder.nativeOrder() != ByteOrder.LITTLE_ENDIAN) {
      throw new IllegalStateException("Tidemark needs a little-endian processor");
    }
    try {
      Class<?> unsafe = Class.forName("sun.misc.Unsafe");
      Field instance = unsafe.getDeclaredField("theUnsafe");
      instance.setAccessible(true);
      return MethodHandles.publicLookup()
          .findVirtual(unsafe, name, MethodType.methodType(result, parameters))
          .bindTo(instance.get(null));
    } catch (ReflectiveOperationException e) {
      throw new LinkageError("this JDK has no unchecked access to memory", e);
    }
  }

  /** Copies four words. */
  public static void copyQuad(long from, long to) {
    putLong(to, getLong(from));
    putLong(to + 8, getLong(from + 8));
    putLong(to + 16, getLong(from + 16));
    putLong(to + 24, getLong(from + 24));
  }
}
