package io.tidemark.connectors.protobuf;

import io.tidemark.connectors.protobuf.MessageType.Field;
import io.tidemark.connectors.protobuf.MessageType.Label;
import java.util.Arrays;
import java.util.function.LongConsumer;

/**
 * Finds the fields of messages of one type. They may come in any order, and any number of times.
 */
final class MessageFields {
  final MessageType type;
  byte[] bytes = {};

  /** By field, its last {@linkplain WireReader#value value}, or 0. */
  final long[] values;

  private final int[] counts;

  /** By field, where the tag of its first value lies. */
  private final int[] firstTags;

  MessageFields(MessageType type) {
    this.type = type;
    values = new long[type.fields.length];
    counts = new int[values.length];
    firstTags = new int[values.length];
  }

  void read(byte[] array, long span) {
    bytes = array;
    Arrays.fill(values, 0);
    Arrays.fill(counts, 0);
    WireReader in = new WireReader(array, WireReader.startOf(span), WireReader.endOf(span));
    while (in.hasMore()) {
      int tag = in.at;
      in.readTag();
      int index = type.indexOf(in.number);
      int wireType = in.wireType;
      long value = in.value(wireType);
      if (index >= 0) {
        note(index, wireType, tag);
        values[index] = value;
      }
    }
    for (int index : type.required) {
      if (counts[index] == 0) {
        throw problem(index, "is required");
      }
    }
  }

  /** Takes one field of a message that was read as part of a run. */
  void take(byte[] array, MessageRun run, int message, int index) {
    bytes = array;
    values[index] = run.values[index][message];
    counts[index] = run.present[index][message] ? 1 : 0;
  }

  private void note(int index, int wireType, int tag) {
    Field field = type.fields[index];
    if (wireType != type.wireTypes[index]
        && field.type() != FieldType.UNKNOWN
        && !(field.repeats() && wireType == WireReader.SIZED)) {
      throw problem(index, "has the wire type " + wireType);
    }
    if (counts[index]++ == 0) {
      firstTags[index] = tag;
      for (int other = 0; field.oneOf() >= 0 && other < counts.length; other++) {
        if (other != index && type.fields[other].oneOf() == field.oneOf()) {
          counts[other] = 0;
        }
      }
    }
  }

  IllegalArgumentException problem(int index, String what) {
    return new IllegalArgumentException(
        "the field \"%s\" %s".formatted(type.fields[index].name(), what));
  }

  /** Returns how often the message has a field. */
  int count(int index) {
    return counts[index];
  }

  /** Returns whether a field has a value, if only by default. */
  boolean hasValue(int index) {
    return counts[index] > 0
        || type.fields[index].label() != Label.OPTIONAL
        || type.fields[index].declaredDefault() != null;
  }

  /** Returns the integer in the field of a number, or the span of its bytes. */
  long integer(int number) {
    int index = type.indexOf(number);
    return type.fields[index].type().integerOf(values[index]);
  }

  /** Visits all values of a field, packed or not. */
  void forEach(int index, LongConsumer visitor) {
    WireReader in = new WireReader(bytes, firstTags[index], bytes.length);
    for (int left = counts[index]; left > 0; ) {
      in.readTag();
      boolean isOwn = type.indexOf(in.number) == index;
      boolean isPacked = in.wireType != type.wireTypes[index];
      long value = in.value(in.wireType);
      if (isOwn && isPacked) {
        WireReader items =
            new WireReader(bytes, WireReader.startOf(value), WireReader.endOf(value));
        while (items.hasMore()) {
          visitor.accept(items.value(type.wireTypes[index]));
        }
      } else if (isOwn) {
        visitor.accept(value);
      }
      left -= isOwn ? 1 : 0;
    }
  }
}
