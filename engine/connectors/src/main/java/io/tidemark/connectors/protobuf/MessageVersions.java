package io.tidemark.connectors.protobuf;

import static java.util.Objects.requireNonNull;

import com.squareup.wire.schema.internal.parser.MessageElement;
import com.squareup.wire.schema.internal.parser.ProtoFileElement;
import com.squareup.wire.schema.internal.parser.TypeElement;
import io.tidemark.connectors.protobuf.FieldNumbers.Numbered;
import io.tidemark.connectors.registry.FieldHistory;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Follows each message's fields through the versions of a subject, from each to the next. */
final class MessageVersions {
  /** The messages of each version by their full names, from the oldest version. */
  private final List<Map<String, FieldNumbers>> files = new ArrayList<>();

  /** By a message's full name, from the oldest, with its versions under other names. */
  private final Map<String, List<FieldNumbers>> byMessage = new LinkedHashMap<>();

  /** The types that are fields of other messages, without their scopes. */
  private final Set<String> parts = new HashSet<>();

  private final boolean ofKey;

  MessageVersions(List<String> texts) {
    this(texts, false);
  }

  MessageVersions(List<String> texts, boolean ofKey) {
    this.ofKey = ofKey;
    for (String text : texts) {
      try {
        ProtoFileElement file = ProtoSchema.parse(text);
        files.add(new LinkedHashMap<>());
        collect(ProtoSchema.scopeOf(file), file.getTypes());
      } catch (RuntimeException | StackOverflowError _) {
        // The records of such a version are rejected, and those of the others go on.
      }
    }
    files.forEach(
        file -> file.keySet().forEach(name -> byMessage.computeIfAbsent(name, this::versionsOf)));
  }

  private List<FieldNumbers> versionsOf(String message) {
    return Stream.concat(
            chainOf(message, -1).reversed().stream(), chainOf(message, 1).stream().skip(1))
        .flatMap(this::versionsNamed)
        .toList();
  }

  private Stream<FieldNumbers> versionsNamed(String message) {
    return files.stream().flatMap(file -> Stream.ofNullable(file.get(message)));
  }

  /** Returns a message's name and its later or earlier ones, as far as each has just one heir. */
  private List<String> chainOf(String message, int step) {
    List<String> names = new ArrayList<>();
    for (List<String> next = List.of(message);
        next.size() == 1;
        next = heirsOf(next.getFirst(), step)) {
      names.addAll(next);
    }
    return names;
  }

  /** Returns what a message may have become or been, of those first used where it ends. */
  private List<String> heirsOf(String message, int step) {
    return successionOf(message, step).heirsOf(lastOf(message, step)).stream()
        .map(FieldNumbers::message)
        .toList();
  }

  private Succession successionOf(String message, int step) {
    int last = endOf(message, step);
    int next = last + step;
    boolean isFinal = next < 0 || next >= files.size();
    return new Succession(
        isFinal ? List.of() : endingIn(last, step),
        isFinal ? List.of() : endingIn(next, -step),
        step > 0,
        this::isOutermost);
  }

  private FieldNumbers lastOf(String message, int step) {
    return requireNonNull(files.get(endOf(message, step)).get(message));
  }

  private List<FieldNumbers> endingIn(int version, int step) {
    return files.get(version).values().stream()
        .filter(each -> endOf(each.message(), step) == version)
        .toList();
  }

  /**
   * Returns, for each of several messages that one may have become or been, the versions that
   * follow in that direction.
   */
  private List<List<FieldNumbers>> forksOf(String message, int step) {
    List<List<FieldNumbers>> forks = new ArrayList<>();
    Set<String> met = new HashSet<>();
    Deque<String> open = new ArrayDeque<>(heirsOf(chainOf(message, step).getLast(), step));
    while (!open.isEmpty()) {
      String heir = open.remove();
      if (met.add(heir)) {
        List<String> names = chainOf(heir, step);
        forks.add(versionsAlong(names, step));
        open.addAll(heirsOf(names.getLast(), step));
      }
    }
    return forks;
  }

  private List<FieldNumbers> versionsAlong(List<String> chain, int step) {
    List<FieldNumbers> versions =
        (step > 0 ? chain : chain.reversed()).stream().flatMap(this::versionsNamed).toList();
    return step > 0 ? versions : versions.reversed();
  }

  /**
   * Returns the versions that follow for each message that may have taken some of one's fields
   * over, although it has changed too much to be its heir.
   */
  private List<List<FieldNumbers>> strangersTo(String message, int step) {
    return chainOf(message, step).stream()
        .flatMap(name -> successionOf(name, step).strangersTo(lastOf(name, step)))
        .map(stranger -> versionsAlong(chainOf(stranger.message(), step), step))
        .toList();
  }

  /** Returns the last version that has a message, or for a step back the first. */
  private int endOf(String message, int step) {
    int at = step > 0 ? files.size() - 1 : 0;
    while (!files.get(at).containsKey(message)) {
      at -= step;
    }
    return at;
  }

  private void collect(String scope, List<TypeElement> types) {
    for (TypeElement type : types) {
      if (type instanceof MessageElement message) {
        FieldNumbers numbers = FieldNumbers.of(scope + type.getName(), message, ofKey);
        files.getLast().put(numbers.message(), numbers);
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
                .flatMap(numbers -> fieldsOf(numbers).values().stream()));
  }

  /** Returns a message's fields by number. One that no version has counts as the newest. */
  Map<Integer, FieldHistory> fieldsOf(String name, MessageElement message) {
    return fieldsOf(FieldNumbers.of(name, message, ofKey));
  }

  private Map<Integer, FieldHistory> fieldsOf(FieldNumbers own) {
    List<FieldNumbers> versions = byMessage.getOrDefault(own.message(), List.of());
    int at = versions.contains(own) ? versions.indexOf(own) : versions.size();
    Map<Integer, FieldHistory> fields = new LinkedHashMap<>();
    Course past = courseOf(own, versions.subList(0, at).reversed(), -1);
    Course future = courseOf(own, versions.subList(at, versions.size()), 1);
    for (Numbered field : own.fields()) {
      List<String> doubtful = new ArrayList<>();
      List<String> earlier = namesAlong(field, own, past, doubtful);
      List<String> later = namesAlong(field, own, future, doubtful);
      fields.put(
          field.number(),
          new FieldHistory(field.name(), earlier, List.of(), true, later, doubtful));
    }
    return fields;
  }

  /** The versions that follow one of a message, in one direction. */
  private record Course(
      List<FieldNumbers> sure,
      List<List<FieldNumbers>> forks,
      List<List<FieldNumbers>> strangers,
      boolean areLater) {}

  private Course courseOf(FieldNumbers own, List<FieldNumbers> sure, int step) {
    boolean isKnown = byMessage.containsKey(own.message());
    return new Course(
        sure,
        isKnown ? forksOf(own.message(), step) : List.of(),
        isKnown ? strangersTo(own.message(), step) : List.of(),
        step > 0);
  }

  /**
   * Returns a field's names in the sure versions. Those that it has only in a fork are doubtful, as
   * are those that a stranger's field of the same name gets.
   */
  private static List<String> namesAlong(
      Numbered field, FieldNumbers own, Course course, List<String> doubtful) {
    List<String> names = namesOf(field, own, course.sure, course.areLater, doubtful);
    List<String> sure = Stream.concat(Stream.of(field.name()), names.stream()).toList();
    for (List<FieldNumbers> fork : course.forks) {
      List<FieldNumbers> all = Stream.concat(course.sure.stream(), fork.stream()).toList();
      namesOf(field, own, all, course.areLater, doubtful).stream()
          .filter(name -> !names.contains(name))
          .forEach(doubtful::add);
    }
    for (List<FieldNumbers> stranger : course.strangers) {
      FieldNumbers first = stranger.getFirst();
      sure.stream()
          .flatMap(name -> Stream.ofNullable(first.byName().get(name)))
          .filter(field::fits)
          .map(same -> namesOf(same, first, stranger, course.areLater, null))
          .flatMap(List::stream)
          .filter(name -> !sure.contains(name))
          .forEach(doubtful::add);
    }
    return names;
  }

  /**
   * A field that a version has removed comes back only with both its number and its name.
   *
   * @param doubtful takes the names that may be another field's. It is null if all of them may.
   */
  private static List<String> namesOf(
      Numbered start,
      FieldNumbers own,
      List<FieldNumbers> others,
      boolean areLater,
      @Nullable List<String> doubtful) {
    List<String> names = new ArrayList<>();
    Numbered field = start;
    FieldNumbers version = own;
    boolean isRemoved = false;
    List<String> into = names;
    for (int i = 0; i < others.size(); i++) {
      FieldNumbers next = others.get(i);
      Numbered rival = isRemoved ? null : version.rivalOf(field, next, areLater);
      Numbered same = version.counterpartOf(field, next);
      if (doubtful != null && rival != null) {
        doubtful.add(rival.name());
        doubtful.addAll(namesOf(rival, next, others.subList(i + 1, others.size()), areLater, null));
      }
      if (doubtful != null && version.mayBeAnotherTypeThan(next)) {
        into = doubtful;
      }
      isRemoved = same == null || (isRemoved && !same.equals(field));
      if (same != null && !isRemoved) {
        if (!same.name().equals(field.name())) {
          into.add(same.name());
        }
        field = same;
        version = next;
      }
    }
    return List.copyOf(names);
  }
}
