package io.tidemark.connectors.protobuf;

import com.squareup.wire.schema.internal.parser.MessageElement;
import com.squareup.wire.schema.internal.parser.ProtoFileElement;
import com.squareup.wire.schema.internal.parser.TypeElement;
import io.tidemark.connectors.protobuf.FieldNumbers.Numbered;
import io.tidemark.connectors.registry.FieldHistory;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.function.IntPredicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The messages of a subject's versions, in {@link MessageLine}s. Nothing shows which line has taken
 * another's place, so a name from another line never fills a column. It only raises a doubt.
 */
final class MessageVersions {
  /** Another name that a line's field has or may have had. */
  private record Rename(int line, String name) {}

  private final List<MessageLine> lines = new ArrayList<>();

  /** By a message's name without its scope, the types that it has had fields of. */
  private final Map<String, Set<String>> partsByMessage = new HashMap<>();

  private final Map<String, Set<Rename>> renames = new HashMap<>();

  /** The types that are fields of other messages, without their scopes. */
  private final Set<String> parts = new HashSet<>();

  private final Set<String> returning = new HashSet<>();
  private final boolean ofKey;
  private int versionCount;

  MessageVersions(List<String> texts) {
    this(texts, false);
  }

  MessageVersions(List<String> texts, boolean ofKey) {
    this.ofKey = ofKey;
    for (String text : texts) {
      Map<String, FieldNumbers> messages = new LinkedHashMap<>();
      try {
        ProtoFileElement file = ProtoSchema.parse(text);
        collect(ProtoSchema.scopeOf(file), file.getTypes(), messages);
      } catch (RuntimeException | StackOverflowError _) {
        // The records of such a version are rejected, and those of the others go on.
        continue;
      }
      addVersion(messages);
    }
    IntStream.range(0, lines.size()).forEach(this::index);
  }

  private void collect(String scope, List<TypeElement> types, Map<String, FieldNumbers> into) {
    for (TypeElement type : types) {
      if (type instanceof MessageElement message) {
        FieldNumbers numbers = FieldNumbers.of(scope + type.getName(), message, ofKey);
        into.put(numbers.message(), numbers);
        numbers
            .types()
            .filter(name -> !name.equals(type.getName()))
            .forEach(name -> {
              parts.add(name);
              partsByMessage.computeIfAbsent(type.getName(), _ -> new HashSet<>()).add(name);
            });
        collect(scope + type.getName() + ".", type.getNestedTypes(), into);
      }
    }
  }

  private void addVersion(Map<String, FieldNumbers> messages) {
    for (MessageLine line : lines) {
      FieldNumbers next = line.end() == versionCount ? messages.remove(line.message()) : null;
      if (next != null) {
        line.versions().add(next);
      }
    }
    for (FieldNumbers fresh : messages.values()) {
      if (lines.stream().anyMatch(line -> line.message().equals(fresh.message()))) {
        returning.add(fresh.message());
      }
      lines.add(new MessageLine(versionCount, new ArrayList<>(List.of(fresh))));
    }
    versionCount++;
  }

  private void index(int at) {
    MessageLine line = lines.get(at);
    for (FieldNumbers version : Set.copyOf(line.versions())) {
      for (Numbered field : version.fields()) {
        FieldHistory history = line.historyOf(field, version);
        Stream.concat(history.otherNames(), history.doubtful().stream())
            .forEach(name ->
                renames
                    .computeIfAbsent(field.name(), _ -> new HashSet<>())
                    .add(new Rename(at, name)));
      }
    }
  }

  /** Returns the messages that are no part of another, and so are likely to be records. */
  Stream<String> outermost() {
    return lines.stream().map(MessageLine::message).distinct().filter(this::isOutermost);
  }

  private boolean isOutermost(String message) {
    return !parts.contains(FieldNumbers.simple(message));
  }

  Stream<String> namesIn(String message) {
    return lines.stream()
        .filter(line -> line.message().equals(message))
        .flatMap(MessageLine::fields)
        .map(Numbered::name);
  }

  Stream<FieldHistory> allFields(boolean ofParts) {
    return lines.stream()
        .filter(line -> ofParts || isOutermost(line.message()))
        .flatMap(line -> line.versions().stream())
        .distinct()
        .flatMap(version -> fieldsOf(version).values().stream());
  }

  /** Returns a message's fields by number. One that no version has counts as the newest. */
  Map<Integer, FieldHistory> fieldsOf(String name, MessageElement message) {
    return fieldsOf(FieldNumbers.of(name, message, ofKey));
  }

  private Map<Integer, FieldHistory> fieldsOf(FieldNumbers own) {
    int at = lineOf(own);
    MessageLine line = at < 0 ? new MessageLine(versionCount, List.of(own)) : lines.get(at);
    Set<String> inside = typesInside(own);
    Set<String> elsewhere = namesInLines(other -> other != at);
    // A record that holds a column in one of its parts is an envelope, and has not renamed it.
    elsewhere.removeAll(
        namesInLines(other -> inside.contains(FieldNumbers.simple(lines.get(other).message()))));
    List<Numbered> rivals =
        lines.stream()
            .filter(other -> other.mayFollow(line) || line.mayFollow(other))
            .filter(other -> !takesTurns(other) && !takesTurns(line))
            .flatMap(MessageLine::fields)
            .distinct()
            .toList();
    Map<Integer, FieldHistory> fields = new LinkedHashMap<>();
    for (Numbered field : own.fields()) {
      FieldHistory sure = line.historyOf(field, own);
      List<String> names = Stream.concat(Stream.of(field.name()), sure.otherNames()).toList();
      Set<String> others = line.namesBeside(names);
      Stream<String> byNumber =
          rivals.stream()
              .filter(rival -> rival.number() == field.number() && field.fits(rival))
              .map(Numbered::name)
              .filter(name -> !others.contains(name));
      Set<String> likely = withRenames(names.stream(), at);
      likely.addAll(withRenames(byNumber, at));
      fields.put(
          field.number(),
          sure.doubting(
              likely.stream().filter(name -> !others.contains(name)).toList(), elsewhere, others));
    }
    return fields;
  }

  private Set<String> namesInLines(IntPredicate chosen) {
    return IntStream.range(0, lines.size())
        .filter(chosen)
        .mapToObj(lines::get)
        .flatMap(MessageLine::fields)
        .map(Numbered::name)
        .collect(Collectors.toCollection(HashSet::new));
  }

  /** Returns the types of a message's fields, at any depth. */
  private Set<String> typesInside(FieldNumbers own) {
    Set<String> inside =
        reachedFrom(own.types(), type -> partsByMessage.getOrDefault(type, Set.of()).stream());
    inside.remove(FieldNumbers.simple(own.message()));
    return inside;
  }

  /**
   * Returns whether a message leaves and returns, as those of producers that share a subject do.
   */
  private boolean takesTurns(MessageLine line) {
    return returning.contains(line.message());
  }

  /** Returns the position of the first line that has a version or could go on with it, or -1. */
  private int lineOf(FieldNumbers own) {
    return IntStream.concat(
            IntStream.range(0, lines.size()).filter(at -> lines.get(at).versions().contains(own)),
            IntStream.range(0, lines.size())
                .filter(at -> lines.get(at).end() == versionCount)
                .filter(at -> lines.get(at).message().equals(own.message())))
        .findFirst()
        .orElse(-1);
  }

  /** Returns some names, and all that the renames in the lines but one lead to from those. */
  private Set<String> withRenames(Stream<String> names, int ownLine) {
    return reachedFrom(
        names,
        name ->
            renames.getOrDefault(name, Set.of()).stream()
                .filter(rename -> rename.line != ownLine)
                .map(Rename::name));
  }

  private static Set<String> reachedFrom(
      Stream<String> starts, Function<String, Stream<String>> step) {
    Set<String> reached = new LinkedHashSet<>();
    Deque<String> open = new ArrayDeque<>(starts.toList());
    while (!open.isEmpty()) {
      String name = open.remove();
      if (reached.add(name)) {
        step.apply(name).forEach(open::add);
      }
    }
    return reached;
  }
}
