package io.tidemark.connectors.protobuf;

import io.tidemark.connectors.registry.FieldHistory;
import io.tidemark.connectors.registry.JsonTexts;
import io.tidemark.connectors.registry.UnreadableRecord;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** One type of a schema. Types may refer to themselves, so each gets its fields after all exist. */
final class MessageType {
  /** Fields with smaller numbers are found in an array. */
  private static final int LISTED_NUMBERS = 128;

  /** What it means if a message lacks a field. */
  enum Label {
    /** It has its type's default. */
    PLAIN,
    /** It has its declared default, or else no value. */
    OPTIONAL,
    REQUIRED,
    REPEATED,
    /** It is repeated, and each value is a message with a key and a value. */
    MAP
  }

  /**
   * One field.
   *
   * @param oneOf the number of the set of alternatives that it is in, or -1
   * @param symbols an enum's names
   * @param history its names in other versions of the schema
   */
  record Field(
      String name,
      int number,
      Label label,
      int oneOf,
      FieldType type,
      @Nullable MessageType message,
      Map<Integer, String> symbols,
      @Nullable String declaredDefault,
      FieldHistory history) {
    boolean repeats() {
      return label == Label.REPEATED || label == Label.MAP;
    }
  }

  /** The full name. */
  final String name;

  final WellKnown wellKnown;

  /** The messages that are declared inside it, in the order of the schema's text. */
  final List<MessageType> nested = new ArrayList<>();

  Field[] fields = {};
  int[] wireTypes = {};
  int[] required = {};

  /** About how much text a value has beyond its own bytes, or -1 if that has no bound. */
  int namesBytes;

  boolean suitsRuns;

  private int[] listed = {};
  private final Map<Integer, Integer> byNumber = new HashMap<>();

  MessageType(String name) {
    this.name = name;
    wellKnown = WellKnown.of(name);
  }

  void define(List<Field> all) {
    fields = all.toArray(Field[]::new);
    wireTypes = all.stream().mapToInt(field -> field.type.wireType()).toArray();
    required =
        IntStream.range(0, fields.length).filter(i -> fields[i].label == Label.REQUIRED).toArray();
    IntStream.range(0, fields.length).forEach(i -> byNumber.put(fields[i].number, i));
    int greatest = all.stream().mapToInt(Field::number).max().orElse(0);
    listed =
        IntStream.rangeClosed(0, Math.min(greatest, LISTED_NUMBERS))
            .map(number -> byNumber.getOrDefault(number, -1))
            .toArray();
    boolean isFlat =
        all.stream()
            .noneMatch(field ->
                field.repeats() || (field.message != null && field.message.wellKnown.nests()));
    namesBytes =
        isFlat
            ? (int)
                Math.min(
                    JsonTexts.MAX_BYTES, all.stream().mapToLong(MessageType::namesBytesOf).sum())
            : -1;
    suitsRuns = MessageRun.suits(this);
  }

  private static long namesBytesOf(Field field) {
    return (long) field.name.length()
        + "\"\":false,".length()
        + field.symbols.values().stream().mapToInt(String::length).max().orElse(0);
  }

  /** Returns the position of the field with a number, or -1. */
  int indexOf(int number) {
    return number < listed.length ? listed[number] : byNumber.getOrDefault(number, -1);
  }

  UnreadableRecord misfit(RuntimeException cause) {
    return new UnreadableRecord(
        "it does not fit its schema %s: %s".formatted(name, cause.getMessage()));
  }

  /** Takes a name in full or without its scope, or null for any. */
  boolean isCalled(@Nullable String expected) {
    return expected == null || name.equals(expected) || name.endsWith("." + expected);
  }
}
