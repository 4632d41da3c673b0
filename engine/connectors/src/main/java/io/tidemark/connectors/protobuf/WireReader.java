package io.tidemark.connectors.protobuf;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;

/** Reads Protobuf's encoding in place. Bad bytes give an {@link IllegalArgumentException}. */
final class WireReader {
  static final int VARINT = 0;
  static final int EIGHT_BYTES = 1;
  static final int SIZED = 2;
  static final int GROUP = 3;
  static final int END_OF_GROUP = 4;
  static final int FOUR_BYTES = 5;

  private static final int WIRE_TYPE_BITS = 3;
  private static final VarHandle LONGS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
  private static final VarHandle INTS =
      MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.LITTLE_ENDIAN);

  // Of the last tag.
  int number;
  int wireType;

  int at;
  private final byte[] bytes;
  private final int end;

  WireReader(byte[] bytes, int from, int end) {
    this.bytes = bytes;
    this.end = end;
    at = from;
  }

  static void check(boolean holds, String otherwise) {
    if (!holds) {
      throw new IllegalArgumentException(otherwise);
    }
  }

  /** Packs where some bytes start and end into one number. */
  static long span(int start, int end) {
    return (long) start << Integer.SIZE | end;
  }

  static int startOf(long span) {
    return (int) (span >>> Integer.SIZE);
  }

  static int endOf(long span) {
    return (int) span;
  }

  static int lengthOf(long span) {
    return endOf(span) - startOf(span);
  }

  static long signed(long zigzag) {
    return (zigzag >>> 1) ^ -(zigzag & 1);
  }

  static long wordAt(byte[] bytes, int at) {
    return (long) LONGS.get(bytes, at);
  }

  boolean hasMore() {
    return at < end;
  }

  void readTag() {
    long tag = varint();
    number = (int) (tag >>> WIRE_TYPE_BITS);
    wireType = (int) tag & ((1 << WIRE_TYPE_BITS) - 1);
    check(number > 0 && tag >>> Integer.SIZE == 0, "a field's number is out of range");
  }

  /** Returns a value's bits, or the {@link #span} of one that has a size. A group gives 0. */
  long value(int type) {
    return switch (type) {
      case VARINT -> varint();
      case EIGHT_BYTES -> wordAt(bytes, skip(Long.BYTES));
      case FOUR_BYTES -> (int) INTS.get(bytes, skip(Integer.BYTES));
      case SIZED -> span(skip(varint()), at);
      case GROUP -> {
        skipGroup();
        yield 0;
      }
      default -> throw new IllegalArgumentException("a field has the wire type " + type);
    };
  }

  long varint() {
    long value = 0;
    for (int shift = 0; shift < Long.SIZE; shift += 7) {
      byte next = bytes[skip(1)];
      value |= (next & 0x7FL) << shift;
      if (next >= 0) {
        return value;
      }
    }
    throw new IllegalArgumentException("a number has over ten bytes");
  }

  private void skipGroup() {
    for (int depth = 1; depth > 0; ) {
      readTag();
      if (wireType == GROUP || wireType == END_OF_GROUP) {
        depth += wireType == GROUP ? 1 : -1;
      } else {
        var _ = value(wireType);
      }
    }
  }

  /** Returns where the bytes start. */
  private int skip(long count) {
    check(count >= 0 && count <= end - at, "it ends early");
    int start = at;
    at += (int) count;
    return start;
  }
}
