package io.tidemark.connectors.protobuf;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import io.tidemark.connectors.protobuf.MessageType.Field;
import io.tidemark.connectors.registry.FieldHistory;
import io.tidemark.connectors.registry.SchemaLanguage.Subject;
import io.tidemark.connectors.registry.SchemaLanguage.Versions;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;

/** Finds the fields to which release 0.4.0 gave another default, or another imported type. */
public final class OldDefinitions {
  private OldDefinitions() {}

  /**
   * Returns those of the rows of a subject's versions.
   *
   * @param then the same versions, with the imports that 0.4.0 chose
   */
  public static List<FieldHistory> in(Versions today, Versions then) {
    ProtobufLanguage language = new ProtobufLanguage();
    Subject<ProtoSchema> subject = language.subject(today, false);
    List<FieldHistory> found = new ArrayList<>();
    for (int version = 0;
        version < Math.min(today.texts().size(), then.texts().size());
        version++) {
      try {
        ProtoSchema right = subject.parse(today.texts().get(version));
        ProtoSchema old =
            new ProtoSchema(
                then.texts().get(version),
                new MessageVersions(List.of()),
                ProtoSchema::parseAsItIs);
        for (String row : language.rowsOf(right, false).keySet()) {
          Field[] fields = requireNonNull(right.messages.get(row)).fields;
          Field[] oldFields = requireNonNull(old.messages.get(row)).fields;
          IntStream.range(0, fields.length)
              .filter(i -> !readAlike(fields[i], oldFields[i], new HashSet<>()))
              .forEach(i -> found.add(fields[i].history()));
        }
      } catch (RuntimeException | StackOverflowError _) {
        // The records of such a schema were rejected.
      }
    }
    return found;
  }

  private static boolean readAlike(Field field, Field old, Set<MessageType> met) {
    MessageType type = field.message();
    MessageType oldType = old.message();
    return field.name().equals(old.name())
        && field.number() == old.number()
        && field.label() == old.label()
        && field.type() == old.type()
        && field.symbols().equals(old.symbols())
        && haveOneDefault(field, old)
        && (type == null
            || oldType == null
            || !met.add(type)
            || (type.fields.length == oldType.fields.length
                && IntStream.range(0, type.fields.length)
                    .allMatch(i -> readAlike(type.fields[i], oldType.fields[i], met))));
  }

  /** That release took each escaped byte of a string for a character. */
  private static boolean haveOneDefault(Field field, Field old) {
    return Arrays.equals(
        requireNonNullElse(field.declaredDefault(), "").getBytes(ISO_8859_1),
        requireNonNullElse(old.declaredDefault(), "")
            .getBytes(old.type() == FieldType.STRING ? UTF_8 : ISO_8859_1));
  }
}
