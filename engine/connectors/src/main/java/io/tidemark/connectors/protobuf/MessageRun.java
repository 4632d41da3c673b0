package io.tidemark.connectors.protobuf;

import io.tidemark.connectors.protobuf.MessageType.Field;
import java.util.Comparator;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Finds the fields of many flat messages, one field at a time. That works if they are as
 * serializers write them: with each field at most once, in the order of their numbers.
 */
final class MessageRun {
  static final int CAPACITY = 128;

  /** Larger numbers have tags of over two bytes. */
  private static final int MAX_NUMBER = 2047;

  private static final int MAX_NAMES_BYTES = 4 << 10;
  private static final long MORE_BITS = 0x8080808080808080L;

  /** By field and message, as in {@link MessageFields#values}. */
  final long[][] values;

  final boolean[][] present;

  private final MessageType type;
  private final int[] order;
  private final int[] cursors = new int[CAPACITY];

  MessageRun(MessageType type) {
    this.type = type;
    values = new long[type.fields.length][CAPACITY];
    present = new boolean[type.fields.length][CAPACITY];
    order =
        IntStream.range(0, values.length)
            .boxed()
            .sorted(Comparator.comparingInt(index -> type.fields[index].number()))
            .mapToInt(Integer::intValue)
            .toArray();
  }

  static boolean suits(MessageType type) {
    return type.namesBytes >= 0
        && type.namesBytes <= MAX_NAMES_BYTES
        && type.required.length == 0
        && Stream.of(type.fields).allMatch(MessageRun::isPlain);
  }

  private static boolean isPlain(Field field) {
    return field.oneOf() < 0 && field.number() <= MAX_NUMBER && field.type() != FieldType.UNKNOWN;
  }

  /** Returns false if some message is written in another way, or lies at the array's very end. */
  boolean read(byte[] bytes, long[] spans, int size) {
    boolean isUsual = true;
    for (int i = 0; i < size; i++) {
      cursors[i] = WireReader.startOf(spans[i]);
      isUsual &= WireReader.endOf(spans[i]) < bytes.length - Long.BYTES;
    }
    for (int i = 0; isUsual && i < order.length; i++) {
      readField(order[i], bytes, spans, size);
    }
    for (int i = 0; i < size; i++) {
      isUsual &= cursors[i] == WireReader.endOf(spans[i]);
    }
    return isUsual;
  }

  private void readField(int index, byte[] bytes, long[] spans, int size) {
    int wireType = type.wireTypes[index];
    int number = type.fields[index].number() << 3 | wireType;
    int tagBytes = number < 0x80 ? 1 : 2;
    long tag = number < 0x80 ? number : Long.expand(number, ~MORE_BITS) | 0x80;
    long tagMask = (1L << (Byte.SIZE * tagBytes)) - 1;
    long[] found = values[index];
    boolean[] isFound = present[index];
    for (int i = 0; i < size; i++) {
      int at = cursors[i];
      int end = WireReader.endOf(spans[i]);
      isFound[i] = at < end && (WireReader.wordAt(bytes, at) & tagMask) == tag;
      if (!isFound[i]) {
        found[i] = 0;
        continue;
      }
      at += tagBytes;
      long word = WireReader.wordAt(bytes, at);
      long lastBytes = ~word & MORE_BITS;
      if (wireType == WireReader.VARINT && lastBytes != 0) {
        found[i] = Long.compress(word & (lastBytes ^ (lastBytes - 1)), ~MORE_BITS);
        cursors[i] = at + 1 + (Long.numberOfTrailingZeros(lastBytes) >>> 3);
      } else if (wireType == WireReader.SIZED && (byte) word >= 0) {
        cursors[i] = at + 1 + (byte) word;
        found[i] = WireReader.span(at + 1, cursors[i]);
      } else {
        WireReader in = new WireReader(bytes, at, end);
        found[i] = in.value(wireType);
        cursors[i] = in.at;
      }
    }
  }
}
