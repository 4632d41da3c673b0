package io.tidemark.connectors.protobuf;

import com.squareup.wire.schema.internal.parser.MessageElement;
import com.squareup.wire.schema.internal.parser.ProtoFileElement;
import com.squareup.wire.schema.internal.parser.TypeElement;
import io.tidemark.connectors.protobuf.FieldNumbers.Numbered;
import io.tidemark.connectors.registry.FieldHistory;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;

/** Follows each message's fields through the versions of a subject, from each to the next. */
final class MessageVersions {
  /** By a message's full name, from the oldest. */
  private final Map<String, List<FieldNumbers>> byMessage = new LinkedHashMap<>();

  /** The types that are fields of other messages, without their scopes. */
  private final Set<String> parts = new HashSet<>();

  MessageVersions(List<String> texts) {
    for (String text : texts) {
      try {
        ProtoFileElement file = ProtoSchema.parse(text);
        collect(ProtoSchema.scopeOf(file), file.getTypes());
      } catch (RuntimeException | StackOverflowError _) {
        // The records of such a version are rejected, and those of the others go on.
      }
    }
  }

  private void collect(String scope, List<TypeElement> types) {
    for (TypeElement type : types) {
      if (type instanceof MessageElement message) {
        FieldNumbers numbers = FieldNumbers.of(message);
        byMessage.computeIfAbsent(scope + type.getName(), _ -> new ArrayList<>()).add(numbers);
        numbers.fields().stream()
            .map(field -> field.type().replaceAll("^map<.*, *|>$", ""))
            .filter(name -> !name.equals(type.getName()))
            .forEach(parts::add);
        collect(scope + type.getName() + ".", type.getNestedTypes());
      }
    }
  }

  /** Returns the messages that are no part of another, and so are likely to be records. */
  Stream<String> outermost() {
    return byMessage.keySet().stream().filter(this::isOutermost);
  }

  private boolean isOutermost(String message) {
    return !parts.contains(FieldNumbers.simple(message));
  }

  Stream<String> namesIn(String message) {
    return byMessage.getOrDefault(message, List.of()).stream()
        .flatMap(numbers -> numbers.byName().keySet().stream());
  }

  Stream<FieldHistory> allFields(boolean ofParts) {
    return byMessage.entrySet().stream()
        .filter(message -> ofParts || isOutermost(message.getKey()))
        .flatMap(message ->
            message.getValue().stream()
                .distinct()
                .flatMap(numbers -> fieldsOf(message.getKey(), numbers).values().stream()));
  }

  /** Returns a message's fields by number. One that no version has counts as the newest. */
  Map<Integer, FieldHistory> fieldsOf(String message, FieldNumbers own) {
    List<FieldNumbers> versions = byMessage.getOrDefault(message, List.of());
    int at = versions.contains(own) ? versions.indexOf(own) : versions.size();
    Map<Integer, FieldHistory> fields = new LinkedHashMap<>();
    for (Numbered field : own.fields()) {
      List<String> doubtful = new ArrayList<>();
      List<String> earlier =
          namesOf(field, own, versions.subList(0, at).reversed(), new ArrayList<>());
      List<String> later = namesOf(field, own, versions.subList(at, versions.size()), doubtful);
      fields.put(
          field.number(),
          new FieldHistory(field.name(), earlier, List.of(), true, later, doubtful));
    }
    return fields;
  }

  /** A field that a version has removed comes back only with both its number and its name. */
  private static List<String> namesOf(
      Numbered start, FieldNumbers own, List<FieldNumbers> others, List<String> doubtful) {
    List<String> names = new ArrayList<>();
    Numbered field = start;
    FieldNumbers version = own;
    boolean isRemoved = false;
    for (FieldNumbers next : others) {
      Numbered rival = isRemoved ? null : version.rivalOf(field, next);
      Numbered same = version.counterpartOf(field, next);
      if (rival != null && !rival.equals(same)) {
        doubtful.add(rival.name());
      }
      isRemoved = same == null || (isRemoved && !same.equals(field));
      if (same != null && !isRemoved) {
        if (!same.name().equals(field.name())) {
          names.add(same.name());
        }
        field = same;
        version = next;
      }
    }

    return List.copyOf(names);
  }
}
